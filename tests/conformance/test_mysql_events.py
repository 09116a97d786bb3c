"""Scheduled events run on the primary only, with the status that their user gave them."""

import pytest

from ackctl.engines.mysql.primary.scheduled_events.tables import STATUS_TABLE, read_table
from tests.support.engine_cluster import UNLIMITED_RATE, wait_until

pytestmark = pytest.mark.mysql

EVENT_QUERY = (
    "SELECT event_name AS name, status AS status, definer, sql_mode, time_zone, starts, last_altered, "
    "character_set_client, collation_connection FROM information_schema.events ORDER BY 1"
)


def format_event(name, status="ENABLE"):
    return (
        f"CREATE EVENT app.`{name}` ON SCHEDULE EVERY 1 SECOND {status} "
        f"DO REPLACE INTO app.items VALUES ('{name}', @@port)"
    )


async def read_events(server):
    async with server.open_root_session() as session:
        return await session.execute(EVENT_QUERY)


async def wait_for_execution(server, name):
    await wait_until(lambda: server.read_row(name), lambda port: port == str(server.context.port))


async def wait_until_recorded(primary, name):
    """A primary withdraws the record of a change in the current second, and stores it again afterward."""
    query = "SELECT last_altered < UTC_TIMESTAMP() FROM information_schema.events WHERE event_name = %s"
    await wait_until(lambda: primary.execute_as_root(f"SET time_zone = '+00:00'; {query}", name))
    events = primary.engine._connection.maintenance.events
    await events.reconcile_events()
    await events._recorder.wait_for_recording()
    async with primary.open_root_session() as session:
        await wait_until(
            lambda: read_table(session, STATUS_TABLE), lambda rows: name in (row[1] for row in rows)
        )


def list_unexpected_warnings(status):
    """An event with an interval of 1 s can be due during any change of the primary."""
    return [warning for warning in status.warnings if "app.50% tick may have missed" not in warning.message]


async def test_events_follow_a_switchover_and_a_failover_to_a_clone(mysql_cluster):
    first, second = await mysql_cluster.start_members(1, ack_count=1)
    await second.attach_to(first)
    await first.execute_as_root(
        f"SET NAMES latin1, sql_mode = 'ANSI', time_zone = '+05:00'; {format_event('50% tick')}; "
        f"{format_event('off', 'DISABLE')}; {format_event('late')}; CREATE EVENT app.once ON SCHEDULE "
        "AT NOW() + INTERVAL 2 SECOND ON COMPLETION PRESERVE "
        "DO REPLACE INTO app.items VALUES ('once', @@port)"
    )
    await wait_for_execution(first, "once")
    clone = await mysql_cluster.start_recipient()
    await clone.engine.start_clone(first.address, UNLIMITED_RATE)
    await clone.finish_clone()

    await first.execute_as_root("ALTER EVENT app.late DISABLE")
    expected_events = await read_events(first)
    assert [event["name"] for event in expected_events if event["status"] == "ENABLED"] == ["50% tick"]
    await first.engine.set_gate(is_open=False)
    await first.engine.set_read_only(is_read_only=True)
    await first.engine.set_ack_count(None)
    await second.wait_until_applied(first)
    await second.detach()
    await second.promote(1)
    for replica in (first, clone):
        await replica.attach_to(second)
    await wait_for_execution(second, "50% tick")
    assert await read_events(second) == expected_events
    assert not list_unexpected_warnings(await second.engine.read_status())
    for replica in (first, clone):
        assert await replica.execute_as_root("SELECT @@event_scheduler") == "OFF"
        held_set = (await replica.engine.read_status()).held_set
        assert held_set <= (await second.engine.read_status()).held_set

    await wait_until_recorded(second, "late")
    # The primary fails before its agent has seen this event.
    await second.engine.disconnect()
    await second.execute_as_root(format_event("unseen", "DISABLE"))
    await wait_until(lambda: read_events(clone), lambda events: len(events) == 5)
    await second.engine.stop()
    await clone.detach()
    await clone.promote(None)
    await wait_for_execution(clone, "50% tick")
    assert (await read_events(clone))[:4] == expected_events
    (warning,) = list_unexpected_warnings(await clone.wait_for_status(list_unexpected_warnings))
    assert "app.unseen does not run" in warning.message
    assert [await clone.read_row(name) for name in ("off", "unseen")] == [None, None]
    assert await clone.read_row("once") == str(first.context.port)
