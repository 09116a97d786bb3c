"""Encrypted clones through relays that decrypt, transform and check their pages."""

import base64
import binascii
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from ackctl.agent.instance.compression_sampler import MIN_SHARE, CompressionSampler
from ackctl.engines.mysql.cloning import page_files
from ackctl.engines.mysql.cloning.page_check import find_clone_damage
from ackctl.engines.mysql.cloning.page_files import CloneLayout
from ackctl.engines.mysql.cloning.tablespace_keys import fetch_stream_keys
from ackctl.engines.mysql.formats.redo_blocks import REDO_SPACE_ID
from ackctl.lab.tools import install_package
from ackctl.protocol.configuration import Bootstrap
from ackctl.protocol.observation import InstanceState
from ackctl.relay.messages import RelayUpdate
from benchmarks.mysql_data import BATCH_SIZE, NUMBERS_TABLE, SCHEMAS
from benchmarks.relay.relay_chain import clone_through_chain
from tests.conformance.test_clone_delta import wait_for_checkpoint
from tests.mysql.test_deferred_pages import (
    PAGE_SIZE,
    SETTINGS,
    create_workload_tables,
    run_workloads,
    start_pair,
    wait_for_clone_exit,
)
from tests.support.agent_harness import PRIMARY, REPLICA
from tests.support.engine_cluster import TIMEOUT, UNLIMITED_RATE, EngineCluster, get_result, wait_until
from tests.support.mysql_agent import run_mysql_agent
from tests.support.pages import overwrite_bytes
from tests.support.relay_programs import replace_relay_program

pytestmark = pytest.mark.mysql

MIB = 1024**2
PAYMENT_FILES = ("app/payments.ibd", "app/ledger.ibd", "app/accounts.ibd")


@pytest.fixture(params=["mysql-8.4", "mysql-9"])
async def cluster(request, tmp_path):
    mysqld_path = install_package(request.param) / "bin" / "mysqld"
    async with EngineCluster(tmp_path, mysqld_path, tmp_path / "template") as cluster:
        yield cluster


async def create_payments(donor):
    schema = SCHEMAS["payments"]
    batches = (f"SET @first = {index * BATCH_SIZE}; {schema.batch}" for index in range(20))
    flush = "FLUSH TABLES payments, ledger, accounts FOR EXPORT; UNLOCK TABLES"
    await donor.execute_as_root(";".join(["USE app", NUMBERS_TABLE, schema.tables, *batches, flush]))
    await wait_for_checkpoint(donor)


async def receive_clone(donor, recipient, max_rate=UNLIMITED_RATE, bases=()):
    """Return the source's last status."""
    async with clone_through_chain(donor.engine, {recipient.engine: bases}, max_rate, TIMEOUT) as chain:
        await wait_for_clone_exit(recipient)
        assert recipient.engine.has_complete_clone()
        return await wait_until(lambda: chain.source.exchange_update(RelayUpdate()))


def check_clone(recipient):
    """Return the damage, and the names of the tablespaces that were read again."""
    names, check_pages = set(), page_files.TablespaceFiles.check_pages
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(
            page_files.TablespaceFiles,
            "check_pages",
            lambda files, keys: names.add(files.name) or check_pages(files, keys),
        )
        return find_clone_damage(CloneLayout.from_context(recipient.context), None), names


def assert_equal_pages(donor, recipient):
    """The recipient encrypts the key in each first page with its own master key."""
    for name in PAYMENT_FILES:
        expected, actual = ((item.context.data_directory / name).read_bytes() for item in (donor, recipient))
        assert actual[PAGE_SIZE : len(expected)] == expected[PAGE_SIZE:], name


async def test_encrypted_clone_shrinks_is_exact_and_is_not_read_again(cluster):
    donor, recipient = await start_pair(cluster)
    await create_payments(donor)
    status = await receive_clone(donor, recipient, max_rate=4 * MIB)
    assert status.key_error is None and status.link_bytes < status.offset / 12
    assert_equal_pages(donor, recipient)
    # The stream does not join the two files of this system tablespace.
    assert check_clone(recipient) == (None, {"first"})

    second_recipient = await cluster.start_recipient(settings=SETTINGS)
    delta_status = await receive_clone(donor, second_recipient, bases=[recipient.context.data_directory])
    assert delta_status.link_bytes < status.link_bytes / 3
    assert_equal_pages(donor, second_recipient)
    assert check_clone(second_recipient) == (None, {"first"})

    result_path = recipient.context.runtime_directory / "stream-check.json"
    overwrite_bytes(recipient.context.data_directory / "app/ledger.ibd", 7 * PAGE_SIZE + 500, b"damage")
    for lose_result in (lambda: result_path.write_text("{"), result_path.unlink):
        lose_result()
        assert check_clone(recipient)[0] == "page 7 of app/ledger.ibd is damaged"


async def test_damaged_and_zeroed_pages_do_not_pass_the_stream(cluster):
    donor, recipient = await start_pair(cluster)
    await create_payments(donor)
    for name, offset, content in zip(PAYMENT_FILES, (500, 0), (b"damage", bytes(PAGE_SIZE)), strict=False):
        overwrite_bytes(donor.context.data_directory / name, 12 * PAGE_SIZE + offset, content)
    await receive_clone(donor, recipient)
    assert_equal_pages(donor, recipient)
    for _ in range(2):
        name = check_clone(recipient)[0].removeprefix("page 12 of ").removesuffix(" is damaged")
        assert name in PAYMENT_FILES[:2]
        (recipient.context.data_directory / name).unlink()
    assert check_clone(recipient) == (None, {"first"})


async def test_clone_under_writes_key_rotations_and_new_tables_is_accepted(cluster):
    donor, recipient = await start_pair(cluster)
    await create_workload_tables(donor)
    async with run_workloads(donor):
        status = await receive_clone(donor, recipient, max_rate=8 * MIB)
    damage, names = check_clone(recipient)
    assert (damage, status.key_error) == (None, None)
    assert not names & {"app/large.ibd", "mysql.ibd"}
    await recipient.start_process()
    assert await recipient.engine.find_clone_defect() is None
    assert await recipient.execute_as_root("SELECT COUNT(DISTINCT name) FROM app.large") == 2**13


async def test_redo_shrinks_and_no_file_of_a_relay_has_a_key_or_a_row(cluster):
    donor, recipient = await start_pair(cluster)
    await donor.execute_as_root(
        "SET GLOBAL innodb_redo_log_capacity = 1 << 30, innodb_idle_flush_pct = 0, "
        "innodb_adaptive_flushing = OFF, innodb_max_dirty_pages_pct_lwm = 0; "
        "CREATE TABLE app.notes (id SERIAL, body VARCHAR(6000)); "
        "INSERT INTO app.notes (body) VALUES (''), (''), (''), (''); "
        # These rows' pages stay dirty, so the checkpoint stays behind 20 MB of redo.
        + "".join(
            f"UPDATE app.notes SET body = REPEAT('secret row {index % 2}', 500); " for index in range(400)
        )
        + "DO 0"
    )
    keys = await fetch_stream_keys(donor.engine.get_clone_endpoint(), donor.address)
    assert REDO_SPACE_ID in keys
    async with clone_through_chain(donor.engine, {recipient.engine: ()}, MIB // 64) as chain:
        await recipient.wait_for_clone(lambda status: status.copied_bytes)
        for relay in (chain.source, *chain.members):
            assert int(Path(f"/proc/{relay.find_process().pid}/coredump_filter").read_text(), 16) == 0
        limits = replace(chain.source.read_settings().limits, version=(0, 1), max_rate=UNLIMITED_RATE)
        await wait_until(lambda: chain.source.exchange_update(RelayUpdate(limits)))
        await get_result(recipient.engine.wait_for_exit())
        status = await wait_until(lambda: chain.source.exchange_update(RelayUpdate()))
    assert status.link_bytes < 6 * MIB
    directories = (item.context.runtime_directory for item in (donor, recipient))
    paths = [path for directory in directories for path in directory.glob("relays/*/*") if path.is_file()]
    content = b"".join(
        path.read_bytes() for path in [*paths, Path(recipient.engine.get_clone_endpoint().check_result_path)]
    )
    secrets = [key.secret for key in keys.values()]
    for secret in (b"secret row", *secrets, *map(base64.b64encode, secrets), *map(binascii.hexlify, secrets)):
        assert secret not in content
    await recipient.start_process()
    query = "SELECT SUM(body = REPEAT('secret row 1', 500)) FROM app.notes"
    assert await recipient.execute_as_root(query) == 4


async def test_clone_continues_raw_with_an_event_if_the_donor_refuses_the_key_fetch(
    tmp_path, mysqld_path, monkeypatch
):
    script = (
        "import runpy; from ackctl.engines.mysql.cloning import tablespace_keys; "
        "tablespace_keys.START_TIMEOUT, tablespace_keys.REINIT = 0, bytes([77]); "
        "runpy.run_module('ackctl.relay', run_name='__main__')"
    )
    replace_relay_program(monkeypatch, ("-c", script), lambda settings: settings.member is None)
    monkeypatch.setattr("tests.support.agent_harness.WAIT_TIMEOUT", 240.0)
    async with run_mysql_agent(tmp_path, mysqld_path) as agent:
        agent.engine_settings = SETTINGS
        await agent.confirm_configuration(PRIMARY, provisioning=Bootstrap())
        agent.host.instances[PRIMARY].log = log = mock.Mock()
        await agent.send_configuration(REPLICA, provisioning=agent.create_clone_order())
        observation = await agent.wait_until(
            REPLICA, lambda seen: seen.incarnation or (seen.clone and seen.clone.error)
        )
        assert observation.state is InstanceState.RUNNING, observation.error
        event = mock.call("clone_keys_unavailable", error=mock.ANY)
        await wait_until(mock.AsyncMock(side_effect=lambda: event in log.warning.call_args_list))
    assert log.warning.call_args_list.count(event) == 1


async def test_sample_for_the_estimates_is_decrypted(tmp_path, mysqld_path):
    async with EngineCluster(tmp_path, mysqld_path, tmp_path / "template") as cluster:
        (donor,) = await cluster.start_copies(1, settings=SETTINGS)
        await donor.promote(ack_count=None)
        await donor.execute_as_root(
            "CREATE TABLE app.notes (id SERIAL, body LONGTEXT); "
            f"INSERT INTO app.notes (body) VALUES {','.join(['(REPEAT(UUID(), 100000))'] * 20)}; "
            "FLUSH TABLES app.notes FOR EXPORT"
        )
        sampler = CompressionSampler()
        read_share = mock.AsyncMock(side_effect=lambda: sampler.get_share(donor.engine, 200 * MIB))
        assert await wait_until(read_share, lambda share: share < 1) == MIN_SHARE
