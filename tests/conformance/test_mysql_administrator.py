"""root.cnf manages schemas, data and accounts, and can neither bypass the log nor gain that ability."""

import asyncio
from functools import partial
from unittest import mock

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.accounts import administrator
from ackctl.engines.mysql.configuration import files
from ackctl.engines.mysql.connection.sessions import (
    MySQLError,
    StatementError,
    connect_as_root,
    read_login,
)
from tests.support.administrator import get_error_code, open_administrator_session
from tests.support.engine_cluster import EngineCluster, wait_until

pytestmark = pytest.mark.mysql

DENIAL_CODES = {1044, 1045, 1142, 1227, 1698, 3630, 3836, 4006}
BYPASSES = [
    "SET sql_log_bin = 0",
    "SET binlog_format = STATEMENT",
    "SET gtid_next = '11111111-1111-1111-1111-111111111111:1'",
    "SET GLOBAL gtid_purged = '+11111111-1111-1111-1111-111111111111:1'",
    "SET GLOBAL rpl_semi_sync_source_enabled = OFF",
    "SET GLOBAL super_read_only = OFF",
    "SET PERSIST_ONLY sync_binlog = 0",
    "STOP REPLICA",
    "RESET REPLICA",
    "RESET BINARY LOGS AND GTIDS",
    "PURGE BINARY LOGS BEFORE NOW()",
    "CHANGE REPLICATION FILTER REPLICATE_IGNORE_DB = (app)",
    "BINLOG 'AA=='",
    "ALTER INSTANCE DISABLE INNODB REDO_LOG",
    "UNINSTALL PLUGIN rpl_semi_sync_source",
    "SELECT 1 INTO OUTFILE 'file'",
    "SHUTDOWN",
    "DELETE FROM mysql.gtid_executed",
    "DROP TABLE IF EXISTS mysql.slave_worker_info",
    "UPDATE performance_schema.setup_consumers SET enabled = 'NO'",
    "DROP DATABASE ackctl",
    "ALTER DATABASE ackctl READ ONLY = 1",
    "CREATE TABLE app.child (id BIGINT UNSIGNED, FOREIGN KEY (id) REFERENCES ackctl.markers (id))",
]
ESCALATIONS = [
    "GRANT SESSION_VARIABLES_ADMIN ON *.* TO root@localhost",
    "GRANT SUPER ON *.* TO app",
    "GRANT ALL ON *.* TO app",
    "GRANT INSERT ON mysql.* TO app",
    "GRANT INSERT ON mysql.user TO app",
    "GRANT INSERT ON *.* TO app AS ackctl_superuser@localhost",
    "GRANT PROXY ON ackctl_superuser@localhost TO app",
    "INSERT INTO mysql.global_grants VALUES ('root', 'localhost', 'SYSTEM_USER', 'N')",
    "RENAME TABLE mysql.user TO app.user",
    "CREATE DEFINER = ackctl_superuser@localhost PROCEDURE app.p() SET sql_log_bin = 0",
    "CREATE USER ackctl_fence@''; CREATE DEFINER = ackctl_fence@'' PROCEDURE app.p() SET sql_log_bin = 0",
    "CREATE PROCEDURE app.unlogged() SET sql_log_bin = 0; CALL app.unlogged()",
    "DROP PROCEDURE ackctl.kill_session",
    "DROP ROLE ackctl_gate",
    *(
        statement.format(account)
        for account in (
            *(f"ackctl_{name}@localhost" for name in ("admin", "clone", "marker", "superuser")),
            *(
                "ackctl_clone",
                "ackctl_fence",
                "ackctl_replica_2",
                "backup",
                "operators",
                "operator",
                "loader",
            ),
        )
        for statement in ("ALTER USER {} IDENTIFIED BY 'known'", "GRANT {} TO root@localhost", "DROP USER {}")
    ),
]
PRIVILEGED_ACCOUNTS = """
    CREATE USER backup, operator, loader; CREATE ROLE operators;
    GRANT CONNECTION_ADMIN ON *.* TO backup; GRANT INSERT ON *.* TO loader;
    GRANT SESSION_VARIABLES_ADMIN ON *.* TO operators; GRANT operators TO operator
"""
ADMINISTRATION = [
    "CREATE DATABASE shop; USE shop; CREATE TABLE orders (id INT PRIMARY KEY)",
    "ALTER TABLE shop.orders ADD total INT",
    "CREATE TRIGGER shop.fill BEFORE INSERT ON shop.orders FOR EACH ROW SET NEW.total = 7",
    "CREATE FUNCTION shop.draw() RETURNS DOUBLE RETURN RAND()",
    "CREATE DEFINER = root@localhost VIEW shop.totals AS SELECT total FROM shop.orders",
    "CREATE EVENT shop.daily ON SCHEDULE EVERY 1 DAY DISABLE DO DO 0",
    "INSERT INTO shop.orders (id) VALUES (1)",
    "CREATE USER clerk IDENTIFIED BY 'first'; CREATE ROLE clerks; GRANT ALL ON shop.* TO clerks",
    "GRANT clerks TO clerk; ALTER USER clerk IDENTIFIED BY 'second' RETAIN CURRENT PASSWORD",
    "CREATE USER capture; GRANT SELECT, UPDATE, PROCESS, REPLICATION SLAVE, BACKUP_ADMIN ON *.* TO capture",
    "DROP USER capture; FLUSH PRIVILEGES",
    "LOCK INSTANCE FOR BACKUP; SELECT * FROM performance_schema.log_status; UNLOCK INSTANCE",
    "FLUSH LOCAL TABLES WITH READ LOCK; SHOW BINARY LOG STATUS; UNLOCK TABLES; XA RECOVER",
]
UNRESTRICTED_ROOT = """
    SET sql_log_bin = 0; GRANT ALL ON *.* TO root@localhost WITH GRANT OPTION;
    SET GLOBAL partial_revokes = OFF, GLOBAL log_bin_trust_function_creators = OFF;
    DROP PROCEDURE ackctl.kill_session; DROP PROCEDURE ackctl.kill_query;
    DROP PROCEDURE IF EXISTS ackctl.revoke_global; DROP USER ackctl_superuser@localhost
"""
"""The accounts of a server that release 0.5.0 has initialized."""


async def list_account_warnings(instance):
    return [
        item.message for item in (await instance.engine.read_status()).warnings if item.kind == "accounts"
    ]


async def drop_look_alike(primary, replica):
    """`ESCALATIONS` create it."""
    assert await get_error_code(primary, "DROP USER ackctl_fence@''") is None
    await replica.wait_until_applied(primary)
    for instance in (primary, replica):
        await wait_until(partial(list_account_warnings, instance), lambda warnings: not warnings)


async def remove_restriction(instance):
    """Leave the engine disconnected, as between two releases of the agent."""
    await instance.engine.disconnect()
    async with instance.open_root_session() as session:
        was_read_only = await session.read_value("SELECT @@global.super_read_only")
        await session.execute(f"SET GLOBAL super_read_only = OFF; {UNRESTRICTED_ROOT}")
        await session.execute("SET GLOBAL super_read_only = %s", was_read_only)
    (instance.context.runtime_directory / "superuser.cnf").unlink()


async def test_administrator_manages_the_cluster_and_cannot_bypass_the_log(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await primary.execute_as_root(PRIVILEGED_ACCOUNTS)
    await primary.engine.connect()

    codes = {statement: await get_error_code(primary, statement) for statement in BYPASSES + ESCALATIONS}
    assert {statement: code for statement, code in codes.items() if code not in DENIAL_CODES} == {}
    await drop_look_alike(primary, replica)
    codes = {statement: await get_error_code(primary, statement) for statement in ADMINISTRATION}
    assert {statement: code for statement, code in codes.items() if code} == {}
    await replica.wait_until_applied(primary)
    assert await replica.execute_as_root("SELECT total FROM shop.totals") == 7
    assert await list_account_warnings(primary) == await list_account_warnings(replica) == []

    await primary.engine.set_gate(is_open=False)
    with pytest.raises(MySQLError, match="offline mode"):
        await connect_as_root(primary.context.runtime_directory)
    assert await primary.execute_as_root("SET sql_log_bin = 0; SELECT @@global.offline_mode")


async def test_administrator_ends_only_the_sessions_of_clients(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    query = "SELECT MIN(id) FROM information_schema.processlist WHERE user = 'ackctl_admin'"
    assert await get_error_code(primary, f"CALL ackctl.kill_session(({query}))") == 1095
    await primary.execute_as_root("GRANT EXECUTE ON *.* TO app")
    async with primary.open_app_session() as session:
        session_id = await session.read_value("SELECT CONNECTION_ID()")
        with pytest.raises(StatementError, match="1227"):
            await session.execute("CALL ackctl.kill_session(%s)", session_id)
        sleep = primary.start_task(session.read_value("SELECT SLEEP(600)"))
        query = "SELECT COUNT(*) FROM information_schema.processlist WHERE state = 'User sleep'"
        await wait_until(lambda: primary.execute_as_root(query))
        assert await get_error_code(primary, f"CALL ackctl.kill_query({session_id})") is None
        assert await sleep == 1
        assert await get_error_code(primary, f"CALL ackctl.kill_session({session_id})") is None
        with pytest.raises(StatementError):
            await session.execute("DO 0")


async def test_administrator_revokes_the_global_privileges_of_ordinary_accounts(series_cluster):
    """MySQL refuses REVOKE ALL ON *.* to an account with a partial revoke, and 8.4 also REVOKE UPDATE."""
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    user = "o'neil\\ `x`, app"
    query = "SELECT CONCAT(select_priv, update_priv) FROM mysql.user WHERE user = %s"
    async with open_administrator_session(primary) as session:
        await session.execute("CREATE USER %s; GRANT SELECT, UPDATE ON *.* TO %s", user, user)
        for privileges, expected in (("update", "YN"), ("ALL", "NN")):
            await session.execute("CALL ackctl.revoke_global(%s, %s, '%%')", privileges, user)
            await replica.wait_until_applied(primary)
            assert [await item.execute_as_root(query, user) for item in (primary, replica)] == [expected] * 2

    expected_codes = {
        "'ALL', 'ackctl_admin', 'localhost'": 1227,
        "'ALL', 'ackctl_admin', 'LOCALHOST'": 1227,
        "'ALL', 'ackctl_admin', 'localhost '": 1227,
        "'ALL', ' ackctl_admin', 'localhost'": 1227,
        "'ALL', 'root', 'localhost'": 1227,
        "'ALL', 'ackctl_replica_2', '%'": 1227,
        "'ALL ON *.* FROM ackctl_admin@localhost #', 'app', '%'": 1210,
        "NULL, 'app', '%'": 1210,
    }
    codes = {
        arguments: await get_error_code(primary, f"CALL ackctl.revoke_global({arguments})")
        for arguments in expected_codes
    }
    assert codes == expected_codes
    await primary.execute_as_root("GRANT EXECUTE ON *.* TO app")
    async with primary.open_app_session() as session:
        with pytest.raises(StatementError, match="1227"):
            await session.execute("CALL ackctl.revoke_global('ALL', %s, '%%')", user)


async def test_existing_servers_are_restricted_while_the_objects_of_root_run(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    for instance in (primary, replica):
        await remove_restriction(instance)
    setup = """
        USE app; CREATE TABLE audit (id SERIAL); CREATE PROCEDURE unlogged() SET sql_log_bin = 0;
        CREATE TRIGGER audit_items AFTER INSERT ON items FOR EACH ROW INSERT INTO audit VALUES ()
    """
    assert await get_error_code(primary, f"{setup}; CALL unlogged()") is None
    outcomes, is_upgraded = [], asyncio.Event()

    async def write_rows():
        while not is_upgraded.is_set():
            outcomes.append(await primary.write_row(f"key-{len(outcomes)}"))

    writer = primary.start_task(write_rows())
    for instance in (replica, primary):
        await instance.engine.connect()
    is_upgraded.set()
    await writer

    assert set(outcomes) == {True}
    status = await replica.wait_until_applied(primary)
    assert status.held_set == (await primary.engine.read_status()).held_set
    assert await replica.execute_as_root("SELECT COUNT(*) FROM app.audit") == len(outcomes)
    assert await get_error_code(primary, "CALL app.unlogged()") == 1227
    assert await get_error_code(primary, "DELETE FROM mysql.db") == 1142
    assert await get_error_code(primary, "DROP PROCEDURE app.unlogged; DROP TRIGGER app.audit_items") is None
    assert await get_error_code(primary, ";".join(ADMINISTRATION[:4])) is None
    await replica.wait_until_applied(primary)
    await replica.restart_process()
    await replica.engine.set_gate(is_open=True)
    for instance in (primary, replica):
        assert await instance.execute_as_root("SELECT CURRENT_USER()") == "ackctl_superuser@localhost"
        assert await get_error_code(instance, "SET sql_log_bin = 0") == 1227
        assert await instance.execute_as_root("SELECT @@global.partial_revokes")
        assert await list_account_warnings(instance) == []


@pytest.mark.parametrize("pattern", ["shop%", "shop\\_1", "shop__"])
async def test_wildcard_grant_keeps_its_meaning_and_system_schemas_are_protected(mysql_cluster, pattern):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await remove_restriction(primary)
    await primary.execute_as_root(
        f"CREATE DATABASE shop_1; CREATE TABLE shop_1.orders (id SERIAL); GRANT ALL ON `{pattern}`.* TO app"
    )
    await primary.engine.connect()

    assert await get_error_code(primary, "DELETE FROM mysql.db WHERE FALSE") == 1142
    async with primary.open_app_session() as session:
        await session.execute("INSERT INTO shop_1.orders VALUES ()")
    assert await list_account_warnings(primary) == []


async def test_administrator_of_a_cluster_with_wildcard_grants_has_the_same_limits(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    for instance in (primary, replica):
        await remove_restriction(instance)
    await primary.execute_as_root(
        f"GRANT ALL ON `tenant\\_%`.* TO app; CREATE DATABASE `日本`; {PRIVILEGED_ACCOUNTS}"
    )
    await wait_until(
        lambda: replica.execute_as_root("SELECT 1 FROM mysql.role_edges WHERE to_user = 'operator'")
    )
    for instance in (replica, primary):
        await instance.engine.connect()

    patterns = ["%", "m%", "mysq_", "my_ql", "mysql%", "_____", "m\\ysql", "\\mysql", "mysql\\", "a%", "s_s"]
    refused = BYPASSES + ESCALATIONS + [f"GRANT INSERT ON `{pattern}`.* TO app" for pattern in patterns]
    codes = {statement: await get_error_code(primary, statement) for statement in refused}
    assert {statement: code for statement, code in codes.items() if code not in DENIAL_CODES} == {}
    await drop_look_alike(primary, replica)
    names = ("m", "my_app", "mysql_2", "Main", "sys2", "performance", "données", "tenant_1")
    permitted = [
        *ADMINISTRATION[:9],
        *ADMINISTRATION[11:],
        *(f"CREATE DATABASE `{name}`; CREATE TABLE `{name}`.items (id SERIAL)" for name in names),
        "CREATE TABLE `日本`.items (id SERIAL); GRANT ALL ON `my\\_app`.* TO app",
        "GRANT ALL ON `shop%`.* TO app; GRANT SELECT, PROCESS, REPLICATION SLAVE ON *.* TO clerk",
    ]
    codes = {statement: await get_error_code(primary, statement) for statement in permitted}
    assert {statement: code for statement, code in codes.items() if code} == {}
    async with primary.open_app_session() as session:
        await session.execute("INSERT INTO tenant_1.items VALUES (); DELETE FROM shop.orders")
    await replica.wait_until_applied(primary)
    await replica.restart_process()
    await replica.detach()
    await replica.promote(ack_count=None)
    assert await get_error_code(replica, "DELETE FROM mysql.db WHERE FALSE") == 1142
    assert await get_error_code(replica, "INSERT INTO `日本`.items VALUES ()") is None
    assert await list_account_warnings(primary) == await list_account_warnings(replica) == []


async def test_patterns_cover_schemas_whose_case_only_python_folds(mysqld_path, tmp_path):
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS | {"lower_case_table_names": "1"})
    async with EngineCluster(tmp_path, mysqld_path, tmp_path / "template") as cluster:
        (primary,) = await cluster.start_copies(1, settings=settings)
        await primary.promote(None)
        await remove_restriction(primary)
        await primary.execute_as_root("GRANT ALL ON `a%`.* TO app; CREATE DATABASE `ẞ`; CREATE DATABASE `Éa`")
        await primary.engine.connect()
        for name in ("ẞ", "Éa"):
            assert await get_error_code(primary, f"CREATE TABLE `{name}`.items (id SERIAL)") is None
        assert await get_error_code(primary, "DELETE FROM MYSQL.db WHERE FALSE") == 1142
        assert await get_error_code(primary, "GRANT INSERT ON `M%`.* TO app") == 1044


@pytest.mark.parametrize("is_interrupted", [False, True])
async def test_upgrade_ends_only_the_earlier_sessions_of_root(mysql_cluster, monkeypatch, is_interrupted):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await remove_restriction(primary)
    async with open_administrator_session(primary) as session, primary.open_app_session() as app_session:
        await session.execute("SET sql_log_bin = 0")
        if is_interrupted:
            with monkeypatch.context() as patch:
                patch.setattr(administrator, "end_pending_logins", mock.AsyncMock(side_effect=OSError))
                await primary.engine.connect()
                await primary.engine.disconnect()
        await primary.engine.connect()
        with pytest.raises(StatementError):
            await session.execute("INSERT INTO app.items VALUES ('unlogged', '')")
        assert await app_session.read_value("SELECT COUNT(*) FROM app.items") == 0


async def test_look_alike_accounts_are_locked_until_they_are_dropped(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    accounts = "ackctl_admin, ackctl_fence@'', ackctl_replica_2@'10.%', ackctl_replica_9, ackctl_superuser"
    assert await get_error_code(primary, f"CREATE USER {accounts}, ackctl_reports") is None
    query = "SELECT COUNT(*) FROM mysql.user WHERE account_locked = 'Y' AND user REGEXP '^ackctl_(?!gate)'"
    for instance in (primary, replica):
        await wait_until(partial(instance.execute_as_root, query), lambda count: count == 5)
        await wait_until(partial(list_account_warnings, instance), lambda warnings: len(warnings) == 4)
    assert await get_error_code(primary, f"DROP USER {accounts}") is None
    await replica.wait_until_applied(primary)
    for instance in (primary, replica):
        await wait_until(partial(list_account_warnings, instance), lambda warnings: not warnings)


async def test_status_names_a_new_wildcard_grant_that_has_no_effect(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    grants = "CREATE DATABASE `a%`; GRANT ALL ON `a%`.* TO app; GRANT ALL ON `shop\\_%`.* TO app"
    assert await get_error_code(primary, grants) is None
    (warning,) = await wait_until(lambda: list_account_warnings(primary))
    assert "app@% on shop\\_%" in warning and "a%" not in warning
    assert await get_error_code(primary, "REVOKE ALL ON `shop\\_%`.* FROM app") is None
    await wait_until(lambda: list_account_warnings(primary), lambda warnings: not warnings)


@pytest.mark.parametrize("lock", ["LOCK INSTANCE FOR BACKUP", "FLUSH TABLES WITH READ LOCK"])
async def test_restriction_waits_for_a_backup_without_blocking_the_agent(mysql_cluster, lock):
    _, replica = await mysql_cluster.start_members(1, ack_count=None)
    await remove_restriction(replica)
    async with open_administrator_session(replica) as session:
        await session.execute(lock)
        await replica.engine.connect()
        await wait_until(lambda: list_account_warnings(replica))
    await wait_until(lambda: get_error_code(replica, "SET sql_log_bin = 0"))


async def test_root_with_an_operators_password_is_left_alone(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await remove_restriction(primary)
    await primary.execute_as_root("ALTER USER root@localhost IDENTIFIED BY 'own'")
    await primary.engine.connect()

    assert await primary.execute_as_root("SELECT super_priv FROM mysql.user WHERE user = 'root'") == "Y"
    for statement in ("SET sql_log_bin = 0", "ALTER USER root@localhost IDENTIFIED BY 'known'"):
        assert await get_error_code(primary, statement) == 1227
    assert await get_error_code(primary, "CREATE DATABASE shop") is None
    await primary.engine.stop()
    await primary.engine.start()
    assert read_login(primary.context.runtime_directory / "root.cnf")[0] == "ackctl_dba"


async def test_root_cnf_names_a_new_account_only_after_its_restriction(mysql_cluster, monkeypatch):
    """A session keeps the static privileges of its login."""
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await primary.engine.disconnect()
    await primary.execute_as_root("ALTER USER root@localhost IDENTIFIED BY 'own'")
    ensure_login_files, codes = files.ensure_login_files, set()

    def write_and_use_login_files(context, user):
        ensure_login_files(context, user)
        codes.add(asyncio.run(get_error_code(primary, "SET sql_log_bin = 0")))

    monkeypatch.setattr(files, "ensure_login_files", write_and_use_login_files)
    await primary.engine.connect()
    await wait_until(lambda: list_account_warnings(primary), lambda warnings: codes and not warnings)
    assert codes == {1227}


async def test_applier_that_has_failed_for_lack_of_the_new_account_does_not_delay_it(mysql_cluster):
    """A global GRANT is logged with the grantor's name, and each agent creates that account itself."""
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    await replica.engine.disconnect()
    await primary.execute_as_root("ALTER USER root@localhost IDENTIFIED BY 'own'")

    async def read_login_user():
        return read_login(primary.context.runtime_directory / "root.cnf")[0]

    await wait_until(read_login_user, lambda user: user == "ackctl_dba")
    assert await get_error_code(primary, "GRANT PROCESS ON *.* TO app") is None
    query = """
        SELECT COUNT(*) FROM performance_schema.replication_applier_status_by_worker
        WHERE last_error_number = 3836 AND last_error_timestamp < NOW(6) - INTERVAL 1 SECOND
    """
    await wait_until(lambda: replica.execute_as_root(query))

    await replica.engine.connect()
    await wait_until(lambda: list_account_warnings(replica), lambda warnings: not warnings)
    await wait_until(lambda: replica.execute_as_root("SELECT 1 FROM mysql.user WHERE user = 'ackctl_dba'"))
    await replica.set_applier_stalled(is_stalled=False)
    assert (await replica.wait_until_applied(primary)).replication_error is None
