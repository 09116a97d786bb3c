"""Open bugs of the controller and its planner. Each test asserts the correct behavior."""

from msgspec.structs import replace

from ackctl.config.spec import MysqlSettings
from ackctl.protocol.commands import order_failover
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.instance.activity import ActivityState
from tests.controller.test_placement import create_fleet
from tests.protocol.test_lag import ClusterAtPeakLoad, ClusterWithBacklogs
from tests.protocol.test_slow_provisioning import HOUR, LargeCluster, create_clone_fields, create_start_fields
from tests.support.controller_records import create_placed_record
from tests.support.known_issues import mark_known_issue
from tests.support.planned_cluster import get_kinds


@mark_known_issue("space has no claim of its own, and the lowest free slot can differ between two views")
def test_two_controllers_conflict_over_the_last_space_although_a_slot_was_freed():
    outdated, current = create_fleet(4000), create_fleet(4000)
    outdated.ledger.set_claims("deleted", frozenset({"claims/slots/b1/0"}))
    first = outdated.choose_claims(create_placed_record("pay", "a1 b1"))
    second = current.choose_claims(create_placed_record("other", "a1 b1"))
    assert any("/b1/" in key for key in first & second)


@mark_known_issue("an agent reports a log volume only once one of its instances uses it")
def test_no_instance_is_placed_on_a_log_volume_of_unknown_size():
    record = create_placed_record("pay", "a1")
    spec = replace(record.spec, mysql=MysqlSettings(options={"log_bin": "/logs/binlog"}))
    assert create_fleet(8000).choose_host(replace(record, spec=spec), None) is None


@mark_known_issue("rule 10 keeps a clone that can have finished until K ackers are connected")
def test_hung_first_start_is_replaced_without_k_ackers_and_without_a_spare_host():
    cluster = LargeCluster(hosts="a1 b1 c1", replicas=1)
    cluster.unreachable.add("db-2")
    cluster.overrides["db-3"] = create_clone_fields(ActivityState.PROGRESSING)
    cluster.list_kinds(60)
    cluster.overrides["db-3"] = create_start_fields(ActivityState.STALLED)
    assert "discard_instance" in cluster.list_kinds(24 * HOUR), cluster.outcome.reason


@mark_known_issue("rule 10 needs K ackers that have applied a recent barrier")
def test_shrink_completes_while_the_ackers_are_outpaced():
    cluster = ClusterAtPeakLoad()
    cluster.run_for(1)
    cluster.declare(replicas=1)
    assert "complete_resize" in get_kinds(cluster.run_for(600, interval=1)), cluster.outcome.reason


@mark_known_issue("a promotion abandons only the backlog of a damaged relay log, not a skipped part")
def test_last_copy_with_a_gap_is_promoted_with_accepted_data_loss():
    cluster = ClusterWithBacklogs(replicas=1)
    cluster.set_position("db-2", 1000, 1000, is_applier_failed=True)
    cluster.changes["db-2"]["applied_set"] -= GtidSet.parse(f"{cluster.origin}:900-905")
    cluster.unreachable.add("db-1")
    cluster.run_for(10, interval=0.1)
    cluster.record = order_failover(cluster.record, accepts_data_loss=True, now=cluster.now)
    assert "promote" in get_kinds(cluster.run_for(60, interval=0.1)), cluster.outcome.reason
