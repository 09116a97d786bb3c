"""The planner acts on a primary's last report, which its failure has outdated."""

from ackctl.protocol.observation import InstanceState
from ackctl.protocol.reasons import Blocked
from tests.protocol.test_incomplete_replicas import FAILOVER, REPLICA_NAMES, create_report, run_planner
from tests.support.guard_refusals import NOW, create_state


def test_failover_blocks_after_an_import_by_the_superuser():
    reports = dict.fromkeys(("db-1", *REPLICA_NAMES), create_report("new-db-1:1-9"))
    reports["db-1"] = create_report("new-db-1:1-9,dump:1-50", "dump:1-50")
    record = run_planner(*create_state([], reports), NOW).record
    progress = run_planner(*create_state([lambda _: record, *FAILOVER], reports | {"db-1": None}), NOW + 20)
    assert progress.record.primary.instance == "db-1" and isinstance(progress.outcome, Blocked)


def test_last_report_of_a_closed_gate_does_not_block_the_failover():
    """K falls only after the primary has confirmed that it denies the failed acker."""
    reports = {name: {"state": InstanceState.UNRESPONSIVE} for name in ("db-3", "db-4")}
    record, observations = create_state([], reports | {"db-1": {"is_gate_open": False}})
    for now in (NOW, NOW + 4):
        record = run_planner(record, observations, now).record
    assert record.durability.retiring and record.durability.min_ack_count == 2
    state = create_state([lambda _: record, *FAILOVER], {"db-1": None, "db-4": None})
    assert run_planner(*state, NOW + 20).record.primary.instance != "db-1"
