"""The probe of a released server whose accounts another adoption has replaced."""

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.configuration.files import ERROR_LOG_NAME

pytestmark = pytest.mark.mysql


async def test_refused_login_is_not_repeated(mysql_cluster):
    (server,) = await mysql_cluster.start_copies(1)
    await server.engine.disconnect()
    await server.execute_as_root(
        "SET sql_log_bin = OFF, GLOBAL super_read_only = OFF; "
        "ALTER USER ackctl_admin@localhost IDENTIFIED BY 'another password'"
    )
    for _ in range(3):
        with pytest.raises(EngineError, match="Access denied"):
            await server.engine.probe_service()
    # The server can send a refusal before it logs it.
    log_path = server.context.runtime_directory / ERROR_LOG_NAME
    await server.shut_down_process()
    assert log_path.read_text().count("Access denied for user 'ackctl_admin'") == 1
