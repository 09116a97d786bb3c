"""A replica with a backlog runs without log writer threads, but never with a nearly full redo log."""

import pytest

from ackctl.engines.mysql.replica import backlog_tuning
from ackctl.engines.mysql.syscall_guard.log_writer_threads import (
    MAX_REDO_USAGE,
    REDO_STATE_QUERY,
    parse_redo_state,
)
from tests.support.engine_cluster import wait_until

pytestmark = pytest.mark.mysql

THREADS_QUERY = (
    "SELECT variable_value FROM performance_schema.global_variables "
    "WHERE variable_name = 'innodb_log_writer_threads'"
)
NO_BACKGROUND_FLUSHING = (
    "SET GLOBAL innodb_adaptive_flushing = OFF, GLOBAL innodb_idle_flush_pct = 0, "
    "GLOBAL innodb_max_dirty_pages_pct_lwm = 0"
)


@pytest.mark.parametrize("end", ["redo_usage", "small_capacity", "promotion", "release"])
async def test_log_writer_threads_return(mysql_cluster, monkeypatch, end):
    monkeypatch.setattr(backlog_tuning, "MIN_BACKLOG_COUNT", 2)
    monkeypatch.setattr(backlog_tuning, "MIN_REDO_CAPACITY", 0)
    monkeypatch.setattr(backlog_tuning, "HOLD_DURATION", 3600.0)
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)

    async def read_setting():
        async with replica.open_root_session() as session:
            return await session.read_value(THREADS_QUERY)

    async def poll_replica():
        await replica.engine.read_status()
        return await read_setting()

    async def add_redo():
        """Stop just above the guard's limit, so that the log cannot fill while the guard pauses."""
        async with replica.open_root_session() as session:
            state = parse_redo_state(tuple(row.values()) for row in await session.execute(REDO_STATE_QUERY))
            if state.usage < MAX_REDO_USAGE + 0.05:
                await primary.execute_as_root("INSERT INTO app.filler (payload) VALUES (REPEAT('x', 500000))")
                applied_set = (await primary.engine.read_status()).applied_set
                await session.execute("DO WAIT_FOR_EXECUTED_GTID_SET(%s)", str(applied_set))
        return state.has_log_threads

    await primary.execute_as_root("CREATE TABLE app.filler (id SERIAL PRIMARY KEY, payload LONGBLOB)")
    await replica.wait_until_applied(primary)
    async with replica.open_root_session() as lock_holder:
        await lock_holder.execute("LOCK TABLES app.items READ LOCAL")
        assert await primary.write_row("first") and await primary.write_row("second")
        await wait_until(poll_replica, lambda value: value == "OFF")
    await replica.wait_until_applied(primary)
    if end == "redo_usage":
        await replica.engine.disconnect()
        await replica.execute_as_root(NO_BACKGROUND_FLUSHING)
        await wait_until(add_redo)
    elif end == "small_capacity":
        await replica.execute_as_root("SET GLOBAL innodb_redo_log_capacity = %s", 31 * 1024**2)
        monkeypatch.setattr(backlog_tuning, "MIN_REDO_CAPACITY", 32 * 1024**2)
        await wait_until(poll_replica, lambda value: value == "ON")
    elif end == "promotion":
        await replica.detach()
        await replica.engine.set_read_only(is_read_only=False)
        await wait_until(poll_replica, lambda value: value == "ON")
    else:
        await replica.engine.restore_user_settings()
        assert await read_setting() == "ON"
