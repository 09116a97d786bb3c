"""The driver's decisions that need no server."""

import pytest

from ackctl.engines.mysql.checks.effective_settings import create_report
from ackctl.engines.mysql.primary.scheduled_events.statuses import Event, decide_event_status
from ackctl.engines.mysql.server.dump_threads import DumpThread, classify_threads


@pytest.mark.parametrize(
    ("earlier_thread", "registered_uuids", "member_ids", "foreign_ids"),
    [
        (DumpThread("cdc", "", None, False), (), {2}, set()),
        (DumpThread("cdc", "", "other", True), (), {2}, {1}),
        (DumpThread("ackctl_replica_2", "", "copy", True), ("copy", "member"), {2}, {1}),
        (DumpThread("ackctl_replica_2", "", "predecessor", True), ("member",), {1, 2}, set()),
    ],
)
def test_dump_threads_are_classified(earlier_thread, registered_uuids, member_ids, foreign_ids):
    member = DumpThread("ackctl_replica_2", "", "member", True)
    threads = classify_threads({1: earlier_thread, 2: member}, registered_uuids)
    assert (threads.members.keys(), threads.foreign_ackers.keys()) == (member_ids, foreign_ids)


@pytest.mark.parametrize(
    ("status", "execute_at", "recorded_status", "expected_status"),
    [
        ("REPLICA_SIDE_DISABLED", None, True, True),
        ("REPLICA_SIDE_DISABLED", None, False, False),
        ("REPLICA_SIDE_DISABLED", None, None, None),
        ("DISABLED", None, True, False),
        ("REPLICA_SIDE_DISABLED", 101, True, True),
        ("REPLICA_SIDE_DISABLED", 99, True, None),
        ("ENABLED", 99, False, False),
        ("ENABLED", 99, True, True),
    ],
)
def test_event_status_on_a_primary(status, execute_at, recorded_status, expected_status):
    names = dict.fromkeys(("schema_name", "name", "definer", "character_set", "collation_name"), "")
    event = Event(status=status, altered_at=1, execute_at=execute_at, **names)
    assert decide_event_status(event, recorded_status, now=100) is expected_status


@pytest.mark.parametrize(
    ("option", "declared_value", "is_pending"),
    [
        ("max_allowed_packet", "1G", False),
        ("max_allowed_packet", "1M", True),
        ("max_allowed_packet", None, True),
        ("loose_autocommit", "1", False),
        ("default_time_zone", "+02:00", False),
        ("plugin_load_add", "auth_socket.so", True),
    ],
)
def test_changed_option_is_pending_unless_the_server_has_its_value(option, declared_value, is_pending):
    variables = {"time_zone": "+02:00", "max_allowed_packet": str(1024**3), "autocommit": "ON"}
    assert bool(create_report({option: declared_value}, variables).pending_options) == is_pending
