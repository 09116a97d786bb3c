"""What prevents or blocks a clone on a MySQL donor."""

import asyncio
import contextlib
import dataclasses
import json
import os
import shutil
import signal
import subprocess

import pytest

from ackctl.agent.supervision.program_version import MysqldVersion
from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.configuration import files
from ackctl.lab.tools import find_program
from tests.support.engine_cluster import TIMEOUT, UNLIMITED_RATE, get_result, wait_until
from tests.support.paced_proxy import PacedProxy

pytestmark = pytest.mark.mysql

LOW_RATE = 1024**2
BUILT_IN_REDO_CAPACITY = 100 * 1024**2


async def wait_for_thread(instance, condition, *, exists=True):
    query = f"SELECT COUNT(*) FROM information_schema.processlist WHERE {condition}"
    await wait_until(lambda: instance.execute_as_root(query), lambda count: bool(count) == exists)


async def wait_for_precondition_error(instance, text):
    async def get_error():
        return str(instance.engine.get_clone_precondition_error())

    await wait_until(get_error, lambda error: text in error)


async def test_deadlock_of_a_clone_with_the_applier_ends_and_an_abandoned_clone_leaves(mysql_cluster):
    (primary, donor), recipient = await asyncio.gather(
        mysql_cluster.start_members(1, ack_count=None), mysql_cluster.start_recipient()
    )
    await donor.attach_to(primary, acking=False)
    await primary.execute_as_root(
        "CREATE TABLE app.rebuilt (id INT PRIMARY KEY); INSERT INTO app.rebuilt VALUES (1)"
    )
    await donor.wait_until_applied(primary)
    proxy = PacedProxy(donor, LOW_RATE)
    await recipient.engine.start_clone(await proxy.start_server(), UNLIMITED_RATE)
    await recipient.wait_for_clone(lambda status: status.copied_bytes)
    # These pages make the page copy last long enough for the rebuild to meet it.
    await primary.execute_as_root("INSERT INTO app.items VALUES ('large', REPEAT('x', 40000000))")
    await donor.wait_until_applied(primary)
    await donor.detach()
    assert await primary.write_row("first after the reconnection, which runs alone")

    # An applier runs a transaction beside a DDL statement only if they overlapped on the primary.
    async with primary.open_app_session() as session:
        await session.execute("BEGIN; INSERT INTO items VALUES ('prepared', 'value')")
        await primary.execute_as_root("ALTER TABLE app.rebuilt ENGINE = InnoDB")
        await session.execute("COMMIT")
    proxy.rate = 20 * LOW_RATE
    await recipient.wait_for_clone(lambda status: status.activity.detail == "page copy")
    recipient.send_signal(signal.SIGSTOP)
    await donor.attach_to(primary, acking=False)
    await wait_for_thread(donor, "state = 'Waiting for clone PAGE_COPY state'")
    await wait_for_thread(donor, "state = 'Waiting for preceding transaction to commit'")
    recipient.send_signal(signal.SIGCONT)

    abandoned = await mysql_cluster.start_recipient()
    await get_result(recipient.engine.wait_for_exit())
    assert recipient.engine.has_complete_clone()
    await donor.wait_for_status(lambda status: not status.is_applier_running)
    await recipient.start_process()
    for replica in (donor, recipient):
        await replica.attach_to(primary, acking=False)
        await replica.wait_until_applied(primary)
        await replica.engine.set_gate(is_open=True)
        assert await replica.read_row("prepared") == "value"

    await abandoned.engine.start_clone(await PacedProxy(donor, LOW_RATE).start_server(), UNLIMITED_RATE)
    await abandoned.wait_for_clone(lambda status: status.copied_bytes)
    await abandoned.engine.stop()
    await donor.engine.abort_donor_sessions()
    await wait_for_thread(donor, "user = 'ackctl_clone'", exists=False)


@contextlib.contextmanager
def stall_thread(thread_id, calls="write,pwrite64,sendfile"):
    """strace holds the thread at the next of `calls`, as a busy disk or CPU would."""
    options = (f"--trace={calls}", f"--inject={calls}:delay_enter=3600s", f"--output={os.devnull}")
    command = [find_program("strace"), *options, f"--attach={thread_id}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline()
            yield
        finally:
            tracer.kill()


async def test_donor_commits_and_finishes_its_clone_while_the_redo_archiver_lags(mysql_cluster, monkeypatch):
    """With BUILT_IN_REDO_CAPACITY, these commits wait for as long as the archiver does."""
    monkeypatch.setattr("ackctl.engines.mysql.status.DATA_SIZE_INTERVAL", 0)
    (donor,), recipient = await asyncio.gather(
        mysql_cluster.start_members(0, ack_count=None), mysql_cluster.start_recipient()
    )
    # The server allocates its whole capacity, so the test uses a quarter of the default.
    await donor.execute_as_root(
        "SET GLOBAL innodb_redo_log_capacity = %s", int(files.DEFAULT_REDO_CAPACITY) // 4
    )

    async def rewrite_rows(characters):
        for character in characters:
            rows = ",".join(f"('{key}', REPEAT('{character}', 7000))" for key in range(3000))
            await donor.execute_as_root(f"SET sql_log_bin = OFF; REPLACE INTO app.items VALUES {rows}")

    await rewrite_rows("a")
    proxy = PacedProxy(donor, LOW_RATE)
    await recipient.engine.start_clone(await proxy.start_server(), UNLIMITED_RATE)
    await recipient.wait_for_clone(lambda status: status.copied_bytes)
    await donor.engine.read_status()
    # The donor archives redo while it sends the pages that these writes change.
    await rewrite_rows("bc")
    proxy.rate = 40 * LOW_RATE
    query = "SELECT MAX(thread_os_id) FROM performance_schema.threads WHERE INSTR(name, 'log_archiver')"
    archiver_id = await wait_until(lambda: donor.execute_as_root(query))
    recipient.send_signal(signal.SIGSTOP)
    with stall_thread(archiver_id):
        await get_result(rewrite_rows("def"))
        # `plan` computes the page copy and the redo copy from these three values.
        status = await donor.engine.read_status()
        assert status.page_write_rate and status.redo_rate > BUILT_IN_REDO_CAPACITY / (2 * TIMEOUT)
        await donor.wait_for_status(lambda status: status.recovery_size > BUILT_IN_REDO_CAPACITY)

    proxy.rate = UNLIMITED_RATE
    recipient.send_signal(signal.SIGCONT)
    clone_status = await recipient.finish_clone()
    assert clone_status.is_complete and clone_status.recovery_size > BUILT_IN_REDO_CAPACITY
    assert await recipient.execute_as_root("SELECT SUM(LEFT(value, 1) = 'f') FROM app.items") == 3000


async def test_donor_names_what_no_clone_can_copy(mysql_cluster, tmp_path, monkeypatch):
    # Only an imported server can have this option.
    external_directory = tmp_path / "external"
    external_directory.mkdir()
    monkeypatch.setitem(files.DEFAULT_OPTIONS, "innodb_directories", str(external_directory))
    (donor,) = await mysql_cluster.start_members(0, ack_count=None)

    await donor.execute_as_root("SET GLOBAL max_allowed_packet = 1048576")
    await wait_for_precondition_error(donor, "max_allowed_packet=1048576")
    await donor.execute_as_root("SET GLOBAL max_allowed_packet = 2097152")
    await donor.execute_as_root(
        f"CREATE TABLE app.external (id INT PRIMARY KEY) DATA DIRECTORY = '{external_directory}'"
    )
    await wait_for_precondition_error(donor, "app/external is outside the data directory")
    await donor.execute_as_root("DROP TABLE app.external")
    await wait_for_precondition_error(donor, "None")


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, ['innodb_redo_log_capacity="2147483648"']),
        ({"innodb-log-file-size": "4G"}, []),
        ({"innodb_dedicated_server": "ON"}, []),
    ],
)
async def test_default_redo_capacity_yields_to_the_options_that_size_it(mysql_cluster, options, expected):
    context = mysql_cluster.create_instance(settings=MysqlSettings(options)).context
    files.write_option_files(context)
    lines = (context.runtime_directory / files.OPTION_FILE_NAME).read_text().splitlines()
    assert [line for line in lines if "redo_log_capacity" in line] == expected


def install_mysqld_with_local_keyring(mysqld_path, directory, data_directory):
    """Return a mysqld that loads a keyring only for `data_directory`."""
    prefix = mysqld_path.resolve().parent.parent
    shutil.copytree(prefix / "lib", directory / "lib", copy_function=os.symlink)
    (directory / "share").symlink_to(prefix / "share")
    (directory / "bin").mkdir()
    (directory / "bin" / "mysqld.my").write_text(json.dumps({"read_local_manifest": True}))
    (data_directory / "mysqld.my").write_text(json.dumps({"components": "file://component_keyring_file"}))
    keyring_settings = json.dumps({"path": str(directory / "keyring"), "read_only": False})
    (directory / "lib" / "plugin" / "component_keyring_file.cnf").write_text(keyring_settings)
    return shutil.copy(mysqld_path, directory / "bin")


async def test_encrypted_tablespace_is_an_obstacle_without_a_keyring_for_new_instances(
    mysql_cluster, mysqld_path, tmp_path
):
    (donor,) = await mysql_cluster.start_copies(1)
    await donor.engine.stop()
    program = install_mysqld_with_local_keyring(mysqld_path, tmp_path / "mysql", donor.context.data_directory)
    donor.engine = donor.engine_class(dataclasses.replace(donor.context, mysqld_path=program))
    await donor.start_process()
    await donor.promote(ack_count=None)

    await donor.execute_as_root("ALTER TABLE app.items ENCRYPTION = 'Y'")
    await wait_for_precondition_error(donor, "app/items is encrypted")
    shutil.copy(donor.context.data_directory / "mysqld.my", tmp_path / "mysql" / "bin")
    await wait_for_precondition_error(donor, "None")
    os.unlink(program)


async def test_server_started_without_the_donor_defaults_gets_them_while_it_runs(mysql_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(files, "get_default_options", lambda context: {})
        (donor,) = await mysql_cluster.start_copies(1)
        await donor.engine.stop()
        donor.engine = donor.engine_class(dataclasses.replace(donor.context, settings=MysqlSettings()))
        await donor.engine.start()
    await donor.start_process()

    query = (
        "SELECT @@innodb_redo_log_capacity = 2147483648 AND @@clone_donor_timeout_after_network_failure = 30"
    )
    await wait_until(lambda: donor.execute_as_root(query))


@pytest.mark.parametrize("has_release_0_2_accounts", [False, True])
async def test_relay_logs_in_at_a_donor_that_resolves_host_names(mysql_cluster, has_release_0_2_accounts):
    (donor,) = await mysql_cluster.start_copies(1)
    if has_release_0_2_accounts:
        await donor.execute_as_root(
            "SET sql_log_bin = OFF; SET GLOBAL super_read_only = OFF; "
            "REVOKE BACKUP_ADMIN ON *.* FROM ackctl_clone@localhost"
        )
    await donor.engine.stop()
    settings = MysqlSettings(donor.context.settings.options | {"skip_name_resolve": "OFF"})
    donor.engine = donor.engine_class(dataclasses.replace(donor.context, settings=settings))
    await donor.start_process()

    connection = await donor.engine.get_clone_endpoint().connect_to_donor(donor.address)
    await wait_for_thread(donor, "user = 'ackctl_clone' AND host LIKE 'localhost:%%'")
    await connection.close()
    assert await donor.execute_as_root("SELECT @@super_read_only")


async def test_clone_outlasts_the_idle_timeout_of_its_donor(mysql_cluster):
    (donor,), recipient = await asyncio.gather(mysql_cluster.start_copies(1), mysql_cluster.start_recipient())
    await donor.execute_as_root("SET GLOBAL wait_timeout = 1")
    await recipient.engine.start_clone(await PacedProxy(donor, 15 * LOW_RATE).start_server(), UNLIMITED_RATE)
    assert (await recipient.finish_clone()).is_complete


async def test_agent_reads_the_version_that_a_server_reports(mysql_cluster, mysqld_path):
    (server,), version = await mysql_cluster.start_copies(1), MysqldVersion(str(mysqld_path))
    await version.refresh_value()
    assert version.value == (await server.engine.read_status()).engine_version


async def test_option_that_names_data_applies_only_after_the_clone(mysql_cluster):
    (donor,) = await mysql_cluster.start_members(0, ack_count=None)
    await donor.execute_as_root(
        "INSERT INTO mysql.time_zone VALUES (1, 'N');"
        "INSERT INTO mysql.time_zone_name VALUES ('Asia/Tokyo', 1);"
        "INSERT INTO mysql.time_zone_transition_type VALUES (1, 0, 32400, 0, 'JST');"
        "INSTALL PLUGIN connection_control SONAME 'connection_control.so'"
    )
    options = {"default_time_zone": "Asia/Tokyo", "connection_control_min_connection_delay": "1234"}
    recipient = await mysql_cluster.start_recipient(
        settings=MysqlSettings(donor.context.settings.options | options)
    )
    await recipient.engine.stop()
    recipient.engine = recipient.engine_class(recipient.context)
    await recipient.start_process()

    await recipient.engine.start_clone(donor.address, UNLIMITED_RATE)
    assert (await recipient.finish_clone()).is_complete
    query = "SELECT CONCAT(@@global.time_zone, ' ', @@connection_control_min_connection_delay)"
    assert await recipient.execute_as_root(query) == "Asia/Tokyo 1234"
