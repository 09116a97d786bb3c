"""Global variables that have no startup option, or a value that SHOW VARIABLES truncates."""

import pytest

from ackctl.engines.mysql.takeover.inspection import inspect_server
from ackctl.engines.mysql.takeover.options import get_cluster_options
from tests.conformance.test_mysql_settings import restart_with_options

pytestmark = pytest.mark.mysql

VALUES_WITHOUT_OPTION = {
    "default_collation_for_utf8mb4": "utf8mb4_general_ci",
    "sql_select_limit": 1,
    **dict.fromkeys(("profiling", "sql_auto_is_null", "sql_buffer_result", "sql_log_off"), 1),
    **dict.fromkeys(("sql_safe_updates", "sql_warnings"), 1),
    **dict.fromkeys(("foreign_key_checks", "sql_big_selects", "sql_notes"), 0),
    **dict.fromkeys(("sql_quote_show_create", "unique_checks"), 0),
}


@pytest.mark.parametrize(
    "expected_values",
    [
        pytest.param(VALUES_WITHOUT_OPTION, id="without_option"),
        pytest.param(
            {
                "init_connect": f"SET @a = '{'€' * 2000}'",
                "mandatory_roles": ",".join(f"role_{index}" for index in range(200)),
            },
            id="long",
        ),
    ],
)
async def test_adopted_values_survive_a_start(mysql_cluster, expected_values):
    (server,) = await mysql_cluster.start_copies(1)
    async with server.open_root_session() as session:
        for name, value in expected_values.items():
            await session.execute(f"SET PERSIST {name} = %s", value)
        options = get_cluster_options(await inspect_server(session, server.context.bind_host, None))
    await restart_with_options(
        server, **{f"loose_{name}": options.get(f"loose_{name}", "") for name in expected_values}
    )
    values = {name: await server.execute_as_root(f"SELECT @@global.{name}") for name in expected_values}
    assert values == expected_values
    report = (await server.engine.read_status()).settings
    assert report.pending_options == ()
    assert report.values.get("init_connect") == expected_values.get("init_connect")


async def test_declared_variable_without_effect_is_pending(mysql_cluster):
    (server,) = await mysql_cluster.start_copies(1)
    options = {"loose_sql_notes": "0; SET GLOBAL offline_mode = OFF", "loose_sql_safe_updates": "invalid"}
    await restart_with_options(server, **options)
    assert (await server.engine.read_status()).settings.pending_options == tuple(options)
    assert await server.execute_as_root("SELECT @@offline_mode AND @@super_read_only") == 1
