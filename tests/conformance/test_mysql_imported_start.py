"""The agent's start of an imported server."""

import msgspec
import pytest

from ackctl.engines.mysql.configuration.imported import IMPORT_FILE_NAME, ImportedServer

pytestmark = pytest.mark.mysql


async def test_adopted_server_starts_without_the_directory_of_its_pid_file(
    mysql_cluster, mysqld_path, tmp_path
):
    (server,) = await mysql_cluster.start_copies(1)
    imported_server = ImportedServer(
        program=str(mysqld_path),
        options={"pid_file": str(tmp_path / "removed/mysqld.pid")},
        option_files=(),
        locked_accounts=frozenset(),
        error_log_offset=0,
    )
    await server.engine.stop()
    (server.context.runtime_directory / IMPORT_FILE_NAME).write_bytes(msgspec.json.encode(imported_server))
    await server.start_process()
    assert (await server.engine.read_status()).incarnation
