"""Whether a tablespace is readable is the server's answer, and not a line in its log."""

import contextlib
from unittest import mock

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS, validate_mysql_options
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.configuration import files
from ackctl.engines.mysql.engine import MysqlEngine
from tests.conformance.test_mysql_encryption import start_encrypted_primary

pytestmark = pytest.mark.mysql

VALIDATION = "innodb_validate_tablespace_paths"


async def read_checked_status(server):
    maintenance = server.engine._connection.maintenance
    assert not (await server.engine.read_status()).is_log_failed
    # The periodic task can be writing the same result.
    with contextlib.suppress(FileNotFoundError):
        await maintenance.tablespaces.update_error()
    return await server.engine.read_status()


@pytest.mark.parametrize("validation", ["ON", "OFF"])
async def test_missing_file_is_found_without_the_error_log(mysql_cluster, validation):
    (server,) = await mysql_cluster.start_copies(1)
    await server.shut_down_process()
    (server.context.data_directory / "app/items.ibd").unlink()
    with mock.patch.dict(files.DEFAULT_OPTIONS, {VALIDATION: validation}):
        await server.start_process()
    await server.engine.disconnect()
    (server.context.runtime_directory / files.ERROR_LOG_NAME).write_bytes(b"")
    server.engine = MysqlEngine(server.context)
    await server.engine.connect()
    status = await server.wait_for_status(lambda status: status.is_log_failed)
    assert "app/items" in status.replication_error


async def test_failed_rename_and_discarded_tablespace_are_no_defect(mysql_cluster):
    primary = await start_encrypted_primary(mysql_cluster)
    await primary.execute_as_root("ALTER TABLE app.items DISCARD TABLESPACE")
    error_log_path = primary.context.runtime_directory / files.ERROR_LOG_NAME
    for index in range(20):
        with pytest.raises(EngineError, match="1146"):
            await primary.execute_as_root(
                f"USE app; CREATE TABLE new_{index} (id INT PRIMARY KEY); "
                f"RENAME TABLE new_{index} TO rates, absent TO fees"
            )
    assert b"MY-012226" in error_log_path.read_bytes()
    assert not (await read_checked_status(primary)).is_log_failed


@pytest.mark.parametrize("name", [VALIDATION, "innodb_native_foreign_keys"])
def test_required_switch_is_accepted_only_if_on(name):
    validate_mysql_options({name: "ON", f"loose_{name}": "1"})
    for options in ({name: "OFF"}, {f"loose-{name}": "0"}, {f"skip_{name}": "ON"}, {name: ""}):
        with pytest.raises(ValueError, match=name):
            validate_mysql_options(options)


async def test_stored_spec_starts_without_a_refused_value(mysql_cluster):
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS | {VALIDATION: "OFF"})
    (server,) = await mysql_cluster.start_copies(1, settings=settings)
    assert await server.execute_as_root(f"SELECT @@{VALIDATION}") == 1
