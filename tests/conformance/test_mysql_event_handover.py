"""A change of the primary neither repeats an event nor, if it is planned, interrupts one."""

import re

import pytest

from tests.support.engine_cluster import get_result, is_blocked, wait_until


async def test_former_primary_does_not_run_an_event_that_became_due_under_another_one(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.engine.set_read_only(is_read_only=True)
    await server.execute_as_root(
        "SET GLOBAL super_read_only = OFF; CREATE EVENT app.once ON SCHEDULE AT NOW() + INTERVAL 1 SECOND "
        "DO INSERT INTO app.items VALUES ('once', 'ran'); SET GLOBAL super_read_only = ON"
    )
    await wait_until(
        lambda: server.execute_as_root("SELECT execute_at < NOW() FROM information_schema.events")
    )
    await server.promote(None)
    await wait_until(lambda: server.execute_as_root("SELECT @@event_scheduler = 'ON'"))
    assert (
        await server.execute_as_root("SELECT status FROM information_schema.events")
        == "REPLICA_SIDE_DISABLED"
    )
    await server.wait_for_status(lambda status: "app.once does not run" in str(status.warnings))
    assert await server.read_row("once") is None
    await server.execute_as_root("ALTER EVENT app.once ON SCHEDULE AT NOW() + INTERVAL 1 SECOND ENABLE")
    await wait_until(lambda: server.read_row("once"))


async def test_planned_demotion_waits_for_a_running_event(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    async with server.open_root_session() as root:
        await root.execute(
            "DO GET_LOCK('pause', 0); CREATE EVENT app.settle ON SCHEDULE EVERY 1 SECOND DO "
            "IF GET_LOCK('single', 0) THEN START TRANSACTION; INSERT INTO app.items VALUES ('debit', '1'); "
            "DO GET_LOCK('pause', -1); INSERT INTO app.items VALUES ('credit', '1'); COMMIT; END IF"
        )
        await wait_until(lambda: root.list_threads("state = 'User lock'"))
        assert any(session.is_writing for session in await server.engine.list_client_sessions())
        assert any(session.is_scheduled_event for session in await server.engine.list_client_sessions())
        demotion = server.start_task(server.engine.set_read_only(is_read_only=True))
        assert await is_blocked(demotion, lambda: root.read_value("SELECT @@event_scheduler = 'OFF'"))
    await get_result(demotion)
    assert await server.read_row("credit") == "1"


async def test_recurring_event_that_is_due_during_a_switchover_runs(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.engine.set_read_only(is_read_only=True)
    await server.execute_as_root(
        "SET GLOBAL super_read_only = OFF; "
        "CREATE EVENT app.daily ON SCHEDULE EVERY 1 DAY DO INSERT INTO app.items VALUES ('daily', 'ran'); "
        "CREATE EVENT app.tick ON SCHEDULE EVERY 1 SECOND DO INSERT INTO app.items VALUES (UUID(), 'tick'); "
        "SET GLOBAL super_read_only = ON; DO SLEEP(2)"
    )
    await server.promote(None)
    await wait_until(lambda: server.execute_as_root("SELECT COUNT(*) > 2 FROM app.items"))
    assert await server.read_row("daily") == "ran"


async def test_event_that_a_switchover_would_skip_is_found(mysql_cluster, monkeypatch):
    monkeypatch.setattr("ackctl.engines.mysql.primary.scheduled_events.scheduler.DUE_EVENT_WINDOW", 120)
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await wait_until(lambda: server.execute_as_root("SELECT @@event_scheduler = 'ON'"))
    for interval, start_delay, is_due in [
        ("1 DAY", 100, True),
        ("1 DAY", 100 - 86_400, True),
        ("1 DAY", 100 + 86_400, False),
        ("1 DAY", -100, False),
        ("1 WEEK", 100 - 86_400, False),
        ("1 MONTH", 100, True),
        ("'1:30' HOUR_MINUTE", 100 - 5400, True),
        ("'1:30' HOUR_MINUTE", 100 - 3600, False),
        ("5 SECOND", 0, False),
    ]:
        async with server.open_root_session() as root:
            await root.execute(
                "SET time_zone = '+05:45'; DROP EVENT IF EXISTS app.job; CREATE EVENT app.job "
                f"ON SCHEDULE EVERY {interval} STARTS NOW() + INTERVAL {start_delay} SECOND DO DO 1"
            )
        expected = "the next run of event app.job" if is_due else None
        assert await server.engine.find_due_event() == expected, (interval, start_delay)


async def test_staggered_events_leave_time_for_a_switchover(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await wait_until(lambda: server.execute_as_root("SELECT @@event_scheduler = 'ON'"))
    statement = "CREATE EVENT app.{} ON SCHEDULE EVERY {} STARTS NOW() + INTERVAL {} SECOND DO DO 1"
    await server.execute_as_root(
        "; ".join(statement.format(f"job{delay}", "10 MINUTE", delay) for delay in range(0, 600, 8))
    )
    assert await server.engine.find_due_event() is None
    await server.execute_as_root(statement.format("daily", "1 DAY", 10))
    assert await server.engine.find_due_event() == "the next run of event app.daily"


async def test_successor_reports_only_the_runs_that_were_skipped(mysql_cluster):
    primary, successor = await mysql_cluster.start_members(1, ack_count=1)
    await successor.attach_to(primary)
    await wait_until(lambda: primary.execute_as_root("SELECT @@event_scheduler = 'ON'"))

    async def create_event(name, interval, start):
        await primary.execute_as_root(
            f"SET time_zone = '+05:45'; CREATE EVENT app.{name} ON SCHEDULE EVERY {interval} "
            f"STARTS NOW() + INTERVAL {start} SECOND DO DO 1"
        )

    await create_event("completed", "1 DAY", 1)
    for query in ("SHOW TABLES FROM ackctl LIKE 'event_progress'", "SELECT * FROM ackctl.event_progress"):
        await wait_until(lambda query=query: successor.execute_as_root(query))
    await primary.execute_as_root("SET GLOBAL event_scheduler = OFF")
    await create_event("daily", "1 DAY", 1 - 86_400)
    await create_event("monthly", "1 MONTH", 1)
    for index, interval in enumerate(["1 WEEK", "1 MONTH", "1 QUARTER", "'1-1' YEAR_MONTH"]):
        await create_event(f"later{index}", interval, 1 - 86_400)
    await wait_until(lambda: successor.execute_as_root("SELECT COUNT(*) = 7 FROM ackctl.event_states"))
    await primary.engine.stop()
    await successor.detach()
    await successor.execute_as_root("DO SLEEP(2)")
    await successor.promote(None)
    status = await successor.wait_for_status(lambda status: "missed" in str(status.warnings))
    assert sorted(re.findall(r"event app\.(\w+) may have missed", str(status.warnings))) == [
        "daily",
        "monthly",
    ]
    await successor.engine.connect()
    await successor.wait_for_status(lambda status: str(status.warnings).count("may have missed") == 2)
    await successor.execute_as_root("ALTER EVENT app.daily ENABLE; DROP EVENT app.monthly")
    await successor.wait_for_status(lambda status: "missed" not in str(status.warnings))


async def test_only_a_scheduler_that_the_agent_has_not_stopped_is_reported(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    events = server.engine._connection.maintenance.events
    await server.execute_as_root(
        "CREATE EVENT app.daily ON SCHEDULE EVERY 1 DAY STARTS NOW() + INTERVAL 1 HOUR DO DO 1"
    )
    await wait_until(lambda: server.execute_as_root("SELECT @@event_scheduler = 'ON'"))

    await events.prepare_demotion()
    assert await events.reconcile_events() == []

    await server.engine.set_read_only(is_read_only=False)
    await wait_until(lambda: server.execute_as_root("SELECT @@event_scheduler = 'ON'"))
    await server.execute_as_root("SET GLOBAL event_scheduler = OFF")
    await server.wait_for_status(lambda status: "no event runs" in str(status.warnings))


@pytest.mark.parametrize("is_stopped_by_operator", [False, True])
async def test_brief_read_only_changes_neither_the_scheduler_nor_its_warning(
    mysql_cluster, is_stopped_by_operator
):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    events = server.engine._connection.maintenance.events
    await server.execute_as_root(
        "CREATE EVENT app.daily ON SCHEDULE EVERY 1 DAY STARTS NOW() + INTERVAL 1 HOUR DO DO 1"
    )
    await wait_until(lambda: server.execute_as_root("SELECT @@event_scheduler = 'ON'"))
    if is_stopped_by_operator:
        await server.execute_as_root("SET GLOBAL event_scheduler = OFF")

    for value in ("ON", "OFF"):
        await server.execute_as_root(f"SET GLOBAL read_only = {value}")
        warnings = await events.reconcile_events()

    assert await server.execute_as_root("SELECT @@event_scheduler = 'OFF'") == is_stopped_by_operator
    assert ("no event runs" in str(warnings)) == is_stopped_by_operator
