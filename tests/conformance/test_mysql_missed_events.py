"""A run that was due without a scheduler is made up once, and no other run is repeated."""

import asyncio
import os
from datetime import UTC, datetime
from pathlib import Path

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.primary.scheduled_events import scheduler
from ackctl.engines.mysql.primary.scheduled_events.schedules import Schedule, find_first_run
from tests.support.engine_cluster import get_result, wait_until

pytestmark = pytest.mark.mysql

DUE_DELAY = 20
"""Seconds in which a test must record an event and stop its primary."""
CREATE_FREQUENT_EVENT = "CREATE EVENT app.tick ON SCHEDULE EVERY 1 SECOND DO DO 1"


@pytest.fixture
async def members(mysql_cluster):
    primary, *replicas = await mysql_cluster.start_members(2, ack_count=1)
    for replica in replicas:
        await replica.attach_to(primary)
    await wait_for_scheduler(primary)
    return primary, *replicas


async def wait_for_scheduler(server):
    await wait_until(lambda: server.execute_as_root("SELECT @@event_scheduler = 'ON'"))
    await server.engine._connection.maintenance.events.reconcile_events()


async def create_events(primary, replica, **delays):
    """Create daily events, or a one-time event `once`. Return the latest due time, once they are recorded."""
    for name, delay in delays.items():
        start = f"NOW() + INTERVAL {delay} SECOND"
        schedule = f"AT {start}" if name == "once" else f"EVERY 1 DAY STARTS {start} - INTERVAL 1 DAY"
        await primary.execute_as_root(
            f"CREATE EVENT app.{name} ON SCHEDULE {schedule} ON COMPLETION PRESERVE "
            f"DO INSERT INTO app.items VALUES (UUID(), '{name}')"
        )
    now = await primary.execute_as_root("SELECT UNIX_TIMESTAMP()")
    await wait_until(lambda: replica.execute_as_root("SHOW TABLES FROM ackctl LIKE 'event_states'"))
    query = "SELECT COUNT(*) FROM ackctl.event_states WHERE event_name IN %s"
    await wait_until(
        lambda: replica.execute_as_root(query, tuple(delays)), lambda count: count == len(delays)
    )
    return now + max(delays.values())


async def wait_until_after(server, timestamp):
    await wait_until(lambda: server.execute_as_root("SELECT UNIX_TIMESTAMP() > %s", timestamp))


async def read_run_counts(server):
    async with server.open_root_session() as session:
        rows = await session.execute("SELECT value, COUNT(*) AS run_count FROM app.items GROUP BY value")
    return {row["value"]: row["run_count"] for row in rows}


async def assert_final_run_counts(server, **expected_counts):
    """The scheduler starts runs in the order of their due times, so a later event follows every repeat."""
    await wait_until(lambda: read_run_counts(server), lambda counts: expected_counts.keys() <= counts.keys())
    await wait_for_scheduler(server)
    await server.execute_as_root(
        "CREATE EVENT app.last ON SCHEDULE AT NOW() + INTERVAL 1 SECOND "
        "DO INSERT INTO app.items VALUES ('last', 'last')"
    )
    await wait_until(lambda: server.read_row("last"))
    workers = "SELECT COUNT(*) = 0 FROM performance_schema.threads WHERE name = 'thread/sql/event_worker'"
    await wait_until(lambda: server.execute_as_root(workers))
    assert await read_run_counts(server) == {**expected_counts, "last": 1}


async def promote_with_acker(successor, acker, predecessor=None):
    if predecessor:
        await successor.wait_until_applied(predecessor)
    await successor.detach()
    await successor.wait_for_status(lambda status: status.held_set == status.applied_set)
    await successor.engine.set_ack_count(1)
    await successor.engine.set_gate(is_open=False)
    await successor.engine.set_read_only(is_read_only=False)
    await acker.attach_to(successor)


async def test_failover_makes_up_only_the_runs_after_the_last_commit(members):
    primary, successor, acker = members
    await create_events(primary, successor, completed=3)
    await wait_until(lambda: read_run_counts(primary))
    due_at = await create_events(primary, successor, missed=DUE_DELAY, once=DUE_DELAY)
    await successor.wait_until_applied(primary)
    await primary.engine.stop()
    await wait_until_after(successor, due_at)
    await promote_with_acker(successor, acker)
    await successor.engine.set_gate(is_open=True)
    await assert_final_run_counts(successor, completed=1, missed=1, once=1)


async def test_failover_repeats_no_recorded_run_after_a_commit_with_an_earlier_time(members):
    """Such a commit is from a primary whose clock has stepped back, or is behind that of its predecessor."""
    primary, successor, acker = members
    await create_events(primary, successor, completed=3)
    await wait_until(lambda: successor.execute_as_root("SHOW TABLES FROM ackctl LIKE 'event_progress'"))
    await wait_until(lambda: successor.execute_as_root("SELECT COUNT(*) FROM ackctl.event_progress"))
    due_at = await create_events(primary, successor, recorded=DUE_DELAY)
    await primary.execute_as_root("UPDATE ackctl.event_progress SET executed_at = %s", due_at)
    await successor.wait_until_applied(primary)
    await primary.engine.stop()
    await wait_until_after(successor, due_at)
    await promote_with_acker(successor, acker)
    await successor.engine.set_gate(is_open=True)
    await assert_final_run_counts(successor, completed=1)


async def test_backup_lock_delays_the_scheduler_of_the_successor(members):
    primary, successor, acker = members
    await create_events(primary, successor, completed=3)
    await wait_until(lambda: read_run_counts(primary))
    due_at = await create_events(primary, successor, missed=DUE_DELAY)
    await primary.engine._connection.maintenance.events.prepare_demotion()
    await wait_until_after(primary, due_at)
    # This commit follows the due time, so only the demotion's record proves that the run is missing.
    assert await primary.write_row("key", "client")
    await primary.engine.set_read_only(is_read_only=True)
    await promote_with_acker(successor, acker, primary)
    async with successor.open_root_session() as backup:
        await backup.execute("LOCK INSTANCE FOR BACKUP")
        await successor.engine.set_gate(is_open=True)
        await successor.wait_for_status(lambda status: "event app." in str(status.warnings))
        await successor.engine.connect()
        await successor.wait_for_status(lambda status: "event app." in str(status.warnings))
        assert await backup.read_value("SELECT @@event_scheduler") == "OFF"
    await assert_final_run_counts(successor, completed=1, missed=1, client=1)


async def test_run_after_a_rolled_back_switchover_is_not_repeated_by_a_failover(members):
    primary, successor, acker = members
    due_at = await create_events(primary, successor, missed=DUE_DELAY)
    await primary.engine.set_read_only(is_read_only=True)
    await wait_until_after(primary, due_at)
    await primary.engine.set_read_only(is_read_only=False)
    await wait_until(lambda: read_run_counts(primary))
    await successor.wait_until_applied(primary)
    await primary.engine.stop()
    await promote_with_acker(successor, acker)
    await successor.engine.set_gate(is_open=True)
    await assert_final_run_counts(successor, missed=1)


@pytest.mark.parametrize("outage", ["closed_gate", "restart"])
async def test_primary_makes_up_its_own_run_once(members, outage):
    primary, acker, _ = members
    await create_events(primary, acker, completed=3)
    await wait_until(lambda: read_run_counts(primary))
    due_at = await create_events(primary, acker, missed=DUE_DELAY)
    for _ in range(2):
        await primary.engine.set_gate(is_open=False)
        await wait_until(lambda: primary.execute_as_root("SELECT @@event_scheduler = 'OFF'"))
        await (primary.restart_process() if outage == "restart" else primary.engine.connect())
        await wait_until_after(primary, due_at)
        await primary.engine.set_ack_count(1)
        await primary.engine.set_read_only(is_read_only=False)
        await acker.attach_to(primary)
        await primary.engine.set_gate(is_open=True)
        await wait_until(lambda: read_run_counts(primary), lambda counts: "missed" in counts)
    await assert_final_run_counts(primary, completed=1, missed=1)


async def test_run_that_an_operator_has_skipped_is_not_made_up(members):
    primary, successor, acker = members
    await primary.execute_as_root("SET GLOBAL event_scheduler = OFF")
    due_at = await create_events(primary, successor, skipped=5)
    await wait_until(lambda: successor.execute_as_root("SELECT COUNT(*) FROM ackctl.event_handover"))
    await primary.engine.stop()
    await wait_until_after(successor, due_at)
    await promote_with_acker(successor, acker)
    await successor.engine.set_gate(is_open=True)
    await successor.wait_for_status(lambda status: "app.skipped may have missed" in str(status.warnings))
    await assert_final_run_counts(successor)


async def skip_daily_run(primary, acker):
    """Return with a closed gate, after the run of the event `missed` was due."""
    due_at = await create_events(primary, acker, missed=DUE_DELAY)
    await primary.engine.set_gate(is_open=False)
    await wait_until(lambda: primary.execute_as_root("SELECT @@event_scheduler = 'OFF'"))
    await wait_until_after(primary, due_at)
    return due_at


async def crash_agent_in_start(primary, monkeypatch, function_name, *, is_after_call):
    """Open the gate, and end the driver at a call of `function_name` without another write to its files."""
    function, has_crashed = getattr(scheduler, function_name), asyncio.Event()

    async def block_at_crash_point(*arguments, **keywords):
        if is_after_call:
            await function(*arguments, **keywords)
        has_crashed.set()
        await asyncio.Future()

    events = primary.engine._connection.maintenance.events
    with monkeypatch.context() as patch:
        patch.setattr(scheduler, function_name, block_at_crash_point)
        await primary.engine.set_gate(is_open=True)
        await get_result(asyncio.create_task(has_crashed.wait()))
        events._state_file._path = events._skipped_runs._path = Path(os.devnull) / "unwritable"
        await primary.engine.disconnect()


async def wait_for_progress(replica, timestamp):
    await wait_until(lambda: replica.execute_as_root("SHOW TABLES FROM ackctl LIKE 'event_progress'"))
    query = "SELECT COUNT(*) FROM ackctl.event_progress WHERE executed_at > %s"
    await wait_until(lambda: replica.execute_as_root(query, timestamp))


async def fail_over(primary, successor, acker, reported_name):
    """Return the warnings of `successor` once they name the event `reported_name`."""
    await successor.wait_until_applied(primary)
    await primary.engine.stop()
    await promote_with_acker(successor, acker)
    await successor.engine.set_gate(is_open=True)
    message = f"app.{reported_name} may have missed"
    return str((await successor.wait_for_status(lambda status: message in str(status.warnings))).warnings)


@pytest.mark.parametrize(
    ("function_name", "is_after_call"),
    [("enable_scheduler", True), ("alter_status", False), ("alter_status", True)],
)
async def test_run_is_made_up_once_after_a_crash_of_the_agent(
    members, monkeypatch, function_name, is_after_call
):
    primary, acker, _ = members
    await skip_daily_run(primary, acker)
    await crash_agent_in_start(primary, monkeypatch, function_name, is_after_call=is_after_call)
    await primary.engine.connect()
    await assert_final_run_counts(primary, missed=1)


async def test_successor_reports_a_run_that_a_crashed_agent_has_not_made_up(members, monkeypatch):
    primary, successor, acker = members
    await primary.execute_as_root(CREATE_FREQUENT_EVENT)
    due_at = await skip_daily_run(primary, successor)
    await crash_agent_in_start(primary, monkeypatch, "enable_scheduler", is_after_call=True)
    query = "SELECT COUNT(*) FROM information_schema.events WHERE UNIX_TIMESTAMP(last_executed) > %s"
    await wait_until(lambda: primary.execute_as_root(query, due_at))
    monkeypatch.setattr(scheduler, "_should_delay_start", lambda *_: True)
    await primary.engine.connect()
    events = primary.engine._connection.maintenance.events
    for _ in range(3):
        await events.reconcile_events()
        await events._recorder.wait_for_recording()
    assert await primary.write_row("key", "client")
    await primary.engine.set_gate(is_open=False)
    await events.reconcile_events()
    monkeypatch.undo()
    await fail_over(primary, successor, acker, "missed")
    assert await read_run_counts(successor) == {"client": 1}


async def test_successor_reports_a_run_that_was_waiting_to_be_made_up(members, monkeypatch):
    async def refuse_statement(*_, **__):
        raise EngineError("the statement has failed")

    primary, successor, acker = members
    await primary.execute_as_root(CREATE_FREQUENT_EVENT)
    due_at = await skip_daily_run(primary, successor)
    monkeypatch.setattr(scheduler, "alter_status", refuse_statement)
    await primary.engine.set_gate(is_open=True)
    await wait_for_progress(successor, due_at)
    await primary.engine.set_gate(is_open=False)
    await wait_until(lambda: primary.execute_as_root("SELECT @@event_scheduler = 'OFF'"))
    monkeypatch.undo()
    await fail_over(primary, successor, acker, "missed")
    assert await read_run_counts(successor) == {}


async def test_successor_repeats_the_warning_of_a_failed_primary(members):
    primary, successor, acker = members
    await primary.execute_as_root("SET GLOBAL event_scheduler = OFF")
    await primary.execute_as_root(CREATE_FREQUENT_EVENT)
    due_at = await create_events(primary, successor, skipped=2)
    await wait_until_after(primary, due_at)
    await primary.engine.set_gate(is_open=False)
    await primary.engine.set_gate(is_open=True)
    await wait_for_progress(successor, due_at)
    await fail_over(primary, successor, acker, "skipped")


@pytest.mark.parametrize("name", ["daily", "once"])
async def test_successor_reports_a_run_that_the_failure_has_interrupted(members, name):
    primary, successor, acker = members
    await create_events(primary, successor, completed=2)
    await wait_until(lambda: read_run_counts(primary))
    await primary.execute_as_root(CREATE_FREQUENT_EVENT)
    await wait_for_progress(successor, await primary.execute_as_root("SELECT UNIX_TIMESTAMP()"))
    async with primary.open_root_session() as blocker:
        await blocker.execute("LOCK TABLES app.items READ")
        due_at = await create_events(primary, successor, **{name: 2})
        await wait_for_progress(successor, due_at + 1)
        await primary.engine.connect()
        await wait_for_progress(successor, await primary.execute_as_root("SELECT UNIX_TIMESTAMP() + 1"))
        assert "app.completed" not in await fail_over(primary, successor, acker, name)
    assert await read_run_counts(successor) == {"completed": 1}


async def test_change_of_the_zone_offset_invents_no_missed_run(mysql_cluster):
    (server,) = await mysql_cluster.start_copies(1)
    ran_at = int(datetime(2026, 10, 24, 10, tzinfo=UTC).timestamp())
    # The zone's offset has fallen by an hour since the run, so its clock shows 3600 s less than has elapsed.
    schedule = Schedule(
        schema_name="app",
        name="daily",
        value="1",
        unit="DAY",
        starts=datetime(2026, 10, 1, 12),
        ends=None,
        now=datetime(2026, 10, 25, 8),
        time_zone="+02:00",
        read_at=ran_at + 21 * 3600,
    )
    async with server.open_root_session() as session:
        await session.execute("SET time_zone = '+00:00'")
        assert await find_first_run(session, schedule, ran_at, schedule.read_at) is None
        assert await find_first_run(session, schedule, ran_at - 1, schedule.read_at) == ran_at
