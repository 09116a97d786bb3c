"""Encrypted clones through relays that decrypt, transform and check their pages."""

import pytest

from ackctl.engines.mysql.cloning import page_files
from ackctl.engines.mysql.cloning.page_check import find_clone_damage
from ackctl.engines.mysql.cloning.page_files import CloneLayout
from ackctl.lab.tools import install_package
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
)
from tests.support.engine_cluster import TIMEOUT, UNLIMITED_RATE, EngineCluster, get_result, wait_until
from tests.support.pages import overwrite_bytes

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
        await get_result(recipient.engine.wait_for_exit())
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
