"""The load of the buffer pool is not throttled before a server has clients."""

import dataclasses

import pytest

from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.cloning import buffer_pool
from tests.support.engine_cluster import wait_until

pytestmark = pytest.mark.mysql

CAPACITY_QUERY = "SELECT CONCAT(@@innodb_io_capacity, ',', @@innodb_io_capacity_max)"
USER_CAPACITIES = "100,300"
RAISED_CAPACITIES = f"{buffer_pool.IO_CAPACITY_OFFSET + 100},{buffer_pool.IO_CAPACITY_OFFSET + 300}"


async def start_server(mysql_cluster):
    (server,) = await mysql_cluster.start_copies(1)
    await server.engine.stop()
    options = {"innodb_io_capacity": "100", "innodb_io_capacity_max": "300"}
    settings = MysqlSettings(server.context.settings.options | options)
    server.engine = server.engine_class(dataclasses.replace(server.context, settings=settings))
    await server.start_process()
    query = "SELECT variable_value FROM performance_schema.global_status WHERE variable_name = %s"
    await wait_until(
        lambda: server.execute_as_root(query, "Innodb_buffer_pool_load_status"),
        lambda text: "completed" in text,
    )
    return server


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
