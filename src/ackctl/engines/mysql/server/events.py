"""Starts and stops the threads of MySQL's event scheduler."""

import asyncio

from ackctl.engines.mysql.connection.sessions import POLL_INTERVAL, Session

IS_EVENT_WORKER = "name = 'thread/sql/event_worker'"

_PLANNING_QUERY = """
    SELECT @@global.event_scheduler = 'ON' AND NOT EXISTS (
        SELECT 1 FROM performance_schema.threads WHERE name = 'thread/sql/event_scheduler'
            AND processlist_state IN ('Waiting for next activation', 'Waiting on empty queue')
    )
"""


async def stop_scheduler(session: Session) -> None:
    """An event with a privileged definer passes both offline_mode and read_only."""
    await session.kill_threads(await disable_scheduler(session))


async def disable_scheduler(session: Session) -> set[int]:
    """Return the threads of the events that still run."""
    if await session.read_value("SELECT @@global.event_scheduler = 'ON'"):
        await session.execute("SET GLOBAL event_scheduler = OFF")
    return await list_event_workers(session)


async def list_event_workers(session: Session) -> set[int]:
    workers = await session.execute(
        "SELECT processlist_id AS id FROM performance_schema.threads "
        f"WHERE {IS_EVENT_WORKER} AND processlist_id IS NOT NULL"
    )
    return {row["id"] for row in workers}


async def enable_scheduler(session: Session) -> tuple[int, int]:
    """Return the bounds of the second from which the scheduler's thread has planned the runs."""
    earliest = await session.read_value("SELECT UNIX_TIMESTAMP()")
    await session.execute("SET GLOBAL event_scheduler = ON")
    while await session.read_value(_PLANNING_QUERY):
        await asyncio.sleep(POLL_INTERVAL)
    return earliest, await session.read_value("SELECT UNIX_TIMESTAMP()")
