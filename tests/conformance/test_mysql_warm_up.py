"""The load of the buffer pool is parallel and not throttled before a server has clients."""

import dataclasses

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.warm_up import buffer_pool, lookups
from ackctl.engines.mysql.warm_up.load_throttle import IO_CAPACITY_OFFSET
from tests.support.engine_cluster import get_result, wait_until

pytestmark = pytest.mark.mysql

CAPACITY_QUERY = """
    SELECT CONCAT_WS(',', @@innodb_io_capacity, @@innodb_io_capacity_max,
        CAST(@@innodb_max_dirty_pages_pct_lwm AS DECIMAL(3, 1)), @@innodb_adaptive_flushing_lwm)
"""
USER_CAPACITIES = "100,300,12.5,15"
RAISED_CAPACITIES = f"{IO_CAPACITY_OFFSET + 100},{IO_CAPACITY_OFFSET + 300},0.0,70"


async def start_server(mysql_cluster):
    (server,) = await mysql_cluster.start_copies(1)
    await server.engine.stop()
    options = {"innodb_io_capacity": "100", "innodb_io_capacity_max": "300"}
    options |= {"innodb_max_dirty_pages_pct_lwm": "12.5", "innodb_adaptive_flushing_lwm": "15"}
    settings = MysqlSettings(server.context.settings.options | options)
    server.engine = server.engine_class(dataclasses.replace(server.context, settings=settings))
    await server.start_process()
    query = "SELECT variable_value FROM performance_schema.global_status WHERE variable_name = %s"
    await wait_until(
        lambda: server.execute_as_root(query, "Innodb_buffer_pool_load_status"),
        lambda text: "completed" in text,
    )
    return server


async def add_pages(server):
    """Write 25 MB, after the driver has seen the end of the first load."""
    await wait_for_capacities(server, USER_CAPACITIES)
    await server.execute_as_root(
        "SET GLOBAL super_read_only = OFF; SET sql_log_bin = OFF; "
        "CREATE TABLE app.blobs (id INT PRIMARY KEY, data LONGBLOB); INSERT INTO app.blobs VALUES "
        + ",".join(f"({n}, REPEAT('x', 1e6))" for n in range(25))
    )


async def wait_for_capacities(server, expected):
    await wait_until(lambda: server.execute_as_root(CAPACITY_QUERY), lambda actual: actual == expected)


async def test_second_load_starts_unthrottled_and_leaves_the_user_capacities(mysql_cluster, monkeypatch):
    server, capacities = await start_server(mysql_cluster), []
    original_execute = buffer_pool.Session.execute

    async def record_load(session, statement, *parameters):
        if "load_now" in statement:
            capacities.append(await server.execute_as_root(CAPACITY_QUERY))
        return await original_execute(session, statement, *parameters)

    monkeypatch.setattr(buffer_pool.Session, "execute", record_load)
    await add_pages(server)
    await wait_until(server.engine.warm_up_cache, lambda blocker: blocker is None)
    assert capacities == [RAISED_CAPACITIES]
    await wait_for_capacities(server, USER_CAPACITIES)


@pytest.mark.parametrize("end", ["gate", "reconnection", "release"])
async def test_user_capacities_return_after_an_interrupted_warm_up(mysql_cluster, monkeypatch, end):
    monkeypatch.setattr(buffer_pool, "_is_loading", lambda status: True)
    server = await start_server(mysql_cluster)
    await wait_for_capacities(server, RAISED_CAPACITIES)
    if end == "gate":
        await server.engine.set_gate(is_open=True)
    elif end == "release":
        await server.engine.restore_user_settings()
    else:
        await server.engine.disconnect()
        monkeypatch.undo()
        await server.engine.connect()
    await wait_for_capacities(server, USER_CAPACITIES)


async def test_load_that_outlasts_the_catch_up_is_not_repeated(mysql_cluster, monkeypatch):
    server = await start_server(mysql_cluster)
    with monkeypatch.context() as patch:
        patch.setattr(buffer_pool, "_is_loading", lambda status: True)
        assert await server.engine.warm_up_cache()
    assert await server.engine.warm_up_cache() is None


async def test_load_is_not_repeated_after_few_evictions(mysql_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(buffer_pool, "_is_loading", lambda status: True)
        patch.setattr(buffer_pool, "_count_added_pages", lambda status: 10**6)
        server = await start_server(mysql_cluster)
        await wait_for_capacities(server, RAISED_CAPACITIES)
    monkeypatch.setattr(buffer_pool, "_count_added_pages", lambda status: 10**6 + 1)
    assert await server.engine.warm_up_cache() is None


ROW_COUNT = 12_000
TABLES = {
    "integers": (
        "(id BIGINT PRIMARY KEY, a INT, b MEDIUMINT UNSIGNED NOT NULL, c DATETIME(6), d DATE, "
        "e TIMESTAMP(3), f ENUM('x', 'y'), padding CHAR(200), KEY (a, c), KEY (f, b), KEY (d, e))",
        "n - 5000, n %% 97 - 50, n * 7 %% 1000, NOW(6) + INTERVAL n SECOND, "
        "CURDATE() + INTERVAL n %% 50 DAY, NOW(3) - INTERVAL n MINUTE, 1 + n %% 2, ''",
    ),
    "texts": (
        "(id VARCHAR(300) PRIMARY KEY, a BINARY(16) UNIQUE, b CHAR(40), c VARBINARY(20), KEY (b, c))",
        "REPEAT(LEFT(SHA2(n, 256), 32), 1 + n %% 6), UNHEX(LEFT(SHA2(n, 256), 32)), "
        "LEFT(SHA2(n %% 100, 256), 32), UNHEX(LEFT(SHA2(n, 256), n %% 9 * 2))",
    ),
}
PAGE_QUERY = """
    SELECT space AS space_id, page_number AS number, CONCAT(table_name, index_name) AS index_name
    FROM information_schema.innodb_buffer_page WHERE page_type = 'INDEX' AND table_name LIKE '`app`.`warm%'
"""


async def read_cached_pages(server):
    async with server.open_root_session() as session:
        return {
            (row["space_id"], row["number"]): row["index_name"] for row in await session.execute(PAGE_QUERY)
        }


async def test_prefetch_reads_the_listed_leaves_of_encrypted_tables(mysql_cluster, monkeypatch):
    """InnoDB's own load is off, and every third leaf is listed."""
    options = {"innodb_buffer_pool_size": "64M", "innodb_buffer_pool_load_at_startup": "OFF"}
    server = mysql_cluster.create_instance(
        settings=MysqlSettings(SMALL_FOOTPRINT_OPTIONS | options, encryption=True)
    )
    await server.engine.initialize(is_first_copy=True)
    await server.start_process()
    await server.promote(ack_count=None)
    for name, (definition, values) in TABLES.items():
        await server.execute_as_root(
            f"CREATE TABLE app.warm_{name} {definition}; SET cte_max_recursion_depth = %s; "
            f"INSERT INTO app.warm_{name} WITH RECURSIVE numbers AS "
            f"(SELECT 1 AS n UNION ALL SELECT n + 1 FROM numbers WHERE n < {ROW_COUNT}) "
            f"SELECT {values} FROM numbers; ANALYZE TABLE app.warm_{name}",
            ROW_COUNT,
        )
    pages = await read_cached_pages(server)
    await server.shut_down_process()
    data_directory, keyring_path = server.context.data_directory, server.context.keyring_path
    inner_pages = set()
    for path in data_directory.glob("app/warm_*.ibd"):
        with path.open("rb") as file:
            space_id, reader = (
                int.from_bytes(file.read(42)[38:]),
                lookups.TablespaceReader(file.fileno(), keyring_path),
            )
            inner_pages |= {
                page for page in pages if page[0] == space_id and any(reader.read_page(page[1])[64:66])
            }
    listed = inner_pages | set(sorted(pages.keys() - inner_pages)[::3])
    (data_directory / "ib_buffer_pool").write_text("".join(f"{space},{number}\n" for space, number in listed))

    monkeypatch.setattr(buffer_pool, "_is_loading", lambda status: True)
    monkeypatch.setattr(
        buffer_pool, "_get_listed_count", lambda status: buffer_pool.MIN_PREFETCHED_PAGE_COUNT
    )
    await server.start_process()
    assert await server.engine.warm_up_cache()
    await get_result(server.engine._connection.maintenance.buffer_pool.prefetch._task)
    cached = (await read_cached_pages(server)).keys()
    for index_name in set(pages.values()):
        expected = {page for page in listed if pages[page] == index_name}
        assert len(expected & cached) >= 0.7 * len(expected), index_name
    assert len(cached & listed) >= 0.9 * len(listed)
    assert len(cached - listed) <= 0.2 * len(listed)
