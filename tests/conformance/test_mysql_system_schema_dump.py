"""A dump of all databases replaces the tables of the schema `mysql`."""

import asyncio
import subprocess
from pathlib import Path

import pytest

from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.password_hash import format_identification
from tests.support.administrator import get_error_code
from tests.support.engine_cluster import get_result

pytestmark = pytest.mark.mysql


async def test_passwords_from_another_clusters_dump_do_not_lock_the_agent_out(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    foreign_hash = format_identification("foreign").split("'")[1]
    await primary.execute_as_root(
        "UPDATE mysql.user SET authentication_string = %s WHERE user = %s", foreign_hash, ADMIN_USER
    )

    await primary.wait_for_status(lambda _: primary.engine.has_pending_passwords())
    await get_result(primary.engine.update_passwords())
    assert not primary.engine.has_pending_passwords()
    await primary.restart_process()

    assert (await primary.engine.read_status()).is_read_only


async def test_administrator_restores_only_a_dump_that_replicates(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    assert await primary.write_row("key")
    objects = """
        CREATE VIEW app.names AS SELECT name FROM app.items; CREATE PROCEDURE app.pay() DO 0;
        CREATE TRIGGER app.fill BEFORE INSERT ON app.items FOR EACH ROW SET NEW.value = 'filled'
    """
    assert await get_error_code(primary, objects) is None

    async def run_client(program, *arguments, script=None):
        command = [Path(primary.context.mysqld_path).with_name(program), "--defaults-file=root.cnf"]
        return await asyncio.to_thread(
            subprocess.run,
            [*command, "--socket=mysqld.sock", *arguments],
            cwd=primary.context.runtime_directory,
            input=script,
            capture_output=True,
        )

    async def dump_databases(*arguments):
        result = await run_client("mysqldump", "--routines", "--events", *arguments)
        assert result.returncode == 0, result.stderr
        return result.stdout

    default_dump = await dump_databases("--single-transaction", "--source-data=2", "--databases", "app")
    system_dump = await dump_databases("--set-gtid-purged=OFF", "--all-databases")
    plain_dump = await dump_databases("--set-gtid-purged=OFF", "--databases", "app")
    assert await get_error_code(primary, "DROP DATABASE app") is None

    assert b"ERROR 1227" in (await run_client("mysql", script=default_dump)).stderr
    assert b"ERROR 1142" in (await run_client("mysql", "--force", script=system_dump)).stderr
    assert (await run_client("mysql", script=plain_dump)).returncode == 0
    assert (await replica.wait_until_applied(primary)).replication_error is None
    assert await replica.execute_as_root("CALL app.pay(); SELECT name FROM app.names") == "key"
