"""Which replicas serve readers while some lag, and which candidate a failover promotes."""

import pytest
from msgspec.structs import replace

from ackctl.controller.monitoring.failover_time import estimate_failover_seconds
from ackctl.controller.preview.dry_run import ClusterRun
from ackctl.protocol.backlog import Backlog
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.pacing import Limit, LimitKind
from ackctl.protocol.status import get_cluster_state
from ackctl.protocol.view import ClusterView
from tests.support.planned_cluster import PlannedCluster, get_kinds

FULL_DATA_SIZE = 2 * 10**12


class ClusterWithBacklogs(PlannedCluster):
    def __init__(self, **settings):
        self.changes = {}
        super().__init__(**settings)
        self.origin = self.record.primary.incarnation

    def set_position(self, name, held_count, applied_count, **fields):
        checkpoint = self.record.durability.checkpoint
        self.changes[name] = {
            "held_set": checkpoint | GtidSet.parse(f"{self.origin}:1-{held_count}"),
            "applied_set": checkpoint | GtidSet.parse(f"{self.origin}:1-{applied_count}"),
            **fields,
        }

    def set_lags(self, *lags):
        for number, lag in enumerate(lags, 2):
            self.set_position(f"db-{number}", 10_000, 10_000 - int(lag * 10), lag_seconds=lag)
        self.run_for(0.1)

    def get_observations(self):
        observations = super().get_observations()
        return {name: replace(item, **self.changes.get(name, {})) for name, item in observations.items()}

    def list_draining(self):
        roles = {name: instance.configuration.role for name, instance in self.record.instances.items()}
        names = [name for name, role in roles.items() if getattr(role, "draining", False)]
        assert all(roles[name].max_lag == self.record.spec.max_replica_lag for name in names)
        return names


@pytest.mark.parametrize(
    ("lag_sequence", "expected_draining", "expected_state"),
    [
        ([(2, 0)], [], "ready"),
        ([(3, 0)], ["db-2"], "degraded"),
        ([(30, 30)], [], "degraded"),
        ([(30, 20)], [], "degraded"),
        ([(30, 10)], ["db-2"], "degraded"),
        ([(3, 0), (1.5, 0)], ["db-2"], "degraded"),
        ([(3, 0), (1, 0)], [], "ready"),
        ([(3, 0), (30, 30)], [], "degraded"),
        ([(3, 0), (3, 30)], ["db-3"], "degraded"),
    ],
)
def test_only_a_fresher_replica_takes_the_readers_of_another(lag_sequence, expected_draining, expected_state):
    cluster = ClusterWithBacklogs()
    for lags in lag_sequence:
        cluster.set_lags(*lags)
    assert cluster.list_draining() == expected_draining
    assert get_cluster_state(cluster.record, cluster.get_observations(), cluster.outcome) == expected_state
    assert ("readers again at a lag of 1s" in cluster.outcome.reason.describe()) == bool(expected_draining)


def test_older_report_from_the_same_position_is_not_fresher():
    cluster = ClusterWithBacklogs()
    cluster.set_position("db-2", 100, 50, lag_seconds=3)
    cluster.set_position("db-3", 100, 50, lag_seconds=1)
    assert not cluster.run_for(1)


def test_drained_replica_serves_again_when_the_fresher_one_is_lost():
    cluster = ClusterWithBacklogs()
    cluster.set_lags(30, 0)
    cluster.unreachable.add("db-3")
    assert "readmit_readers" in get_kinds(cluster.run_for(0.1))


@pytest.mark.parametrize(
    ("settings", "apply_rate", "expected_primary"),
    [
        pytest.param({"replicas": 3, "ack_count": 2}, 1000, "db-3", id="ready ackers are a quorum"),
        pytest.param({"replicas": 3, "ack_count": 2}, 0, "db-3", id="one long statement"),
        pytest.param({"replicas": 3, "ack_count": 2}, 500_000, "db-1", id="the backlog is about to end"),
        pytest.param({"replicas": 3, "ack_count": 1}, 1000, "db-1", id="only db-2 may hold a write"),
        pytest.param({"replicas": 2, "ack_count": 2}, 1000, "db-1", id="writes would wait for a clone"),
    ],
)
def test_failover_promotes_the_safe_candidate_that_takes_writes_first(settings, apply_rate, expected_primary):
    cluster = ClusterWithBacklogs(**settings)
    cluster.set_position("db-2", 1_000_001, 10, apply_rate=apply_rate, data_size=FULL_DATA_SIZE)
    for name in ("db-3", "db-4"):
        cluster.set_position(name, 1_000_000, 1_000_000, data_size=FULL_DATA_SIZE)
    cluster.unreachable.add("db-1")
    assert "promote" not in get_kinds(cluster.run_for(4))
    cluster.run_for(1.1)
    assert cluster.record.primary.instance == expected_primary


@pytest.mark.parametrize(("no_op_numbers", "is_errant"), [("1-2", False), ("2", True)])
def test_only_a_proved_no_op_is_not_errant(no_op_numbers, is_errant):
    cluster = ClusterWithBacklogs()
    observation = cluster.get_observations()["db-2"]
    held_set = observation.held_set | GtidSet.parse(f"{observation.incarnation}:1-2")
    no_op_set = GtidSet.parse(f"{observation.incarnation}:{no_op_numbers}")
    cluster.changes["db-2"] = {"held_set": held_set, "applied_set": held_set, "no_op_set": no_op_set}
    assert ("mark_errant" in get_kinds(cluster.run_for(0.1))) == is_errant
    assert cluster.record.primary_role.no_op_set == no_op_set


def start_relaxed_catch_up(apply_rate=3000):
    cluster = ClusterWithBacklogs()
    cluster.changes["db-1"] = {"apply_rate": 2000}
    cluster.changes["db-4"] = {"applied_set": GtidSet(), "lag_seconds": 600, "apply_rate": apply_rate}
    cluster.declare(replicas=3)
    assert get_kinds(cluster.run_for(10)).endswith("finish_provisioning relax_syncs")
    return cluster


def test_relaxed_replica_is_flushed_before_it_serves_or_acks():
    cluster = start_relaxed_catch_up()
    del cluster.changes["db-4"]
    assert get_kinds(cluster.run_for(1)) == "mark_durable mark_caught_up start_acking complete_resize"


def test_relaxed_replica_is_flushed_when_commits_need_it():
    cluster = start_relaxed_catch_up()
    cluster.changes |= {name: {"is_source_connected": False} for name in ("db-2", "db-3")}
    assert get_kinds(cluster.run_for(4)).startswith("mark_durable start_acking")


def test_restarts_of_a_failed_applier_do_not_relax_the_syncs_again():
    cluster = start_relaxed_catch_up()
    steps = []
    for _ in range(3):
        for lag, is_failed in ((None, False), (600, True)):
            cluster.changes["db-4"] |= {"lag_seconds": lag, "is_applier_failed": is_failed}
            steps += cluster.run_for(0.2)
    assert get_kinds(steps) == "mark_durable"


def test_relaxed_replica_is_no_donor():
    cluster = start_relaxed_catch_up()
    clones = []
    for replicas in (4, 5, 6):
        cluster.declare(replicas=replicas)
        clones += [step for step in cluster.run_for(0.1) if step.kind == "start_clone"]
    assert {step.order.donor.instance for step in clones} == {"db-2", "db-3"}


@pytest.mark.parametrize(
    ("apply_rate", "expected_code"), [(3000, "catching_up"), (1500, "catch_up_diverging")]
)
def test_status_reports_a_catch_up_that_cannot_converge(apply_rate, expected_code):
    assert start_relaxed_catch_up(apply_rate).outcome.reason.code == expected_code


def test_catch_up_that_an_operator_slows_is_not_reported_as_diverging():
    cluster = start_relaxed_catch_up(1500)
    cluster.changes["db-4"]["limited_by"] = Limit(LimitKind.SUSPENSION, 0.0)
    cluster.run_for(0.1)
    assert cluster.outcome.reason.code == "catch_up_throttled"


@pytest.mark.parametrize(
    ("lags", "apply_rate", "is_diverging"),
    [((9, 9), 1500, True), ((9, 0), 1500, False), ((9, 9), 3000, False)],
)
def test_plan_warns_if_no_replica_follows_the_primary(lags, apply_rate, is_diverging):
    cluster = ClusterWithBacklogs()
    cluster.changes = {"db-1": {"apply_rate": 2000}} | {
        f"db-{number}": {"lag_seconds": lag, "apply_rate": apply_rate} for number, lag in enumerate(lags, 2)
    }
    cluster.declare(replicas=3)
    run, now = (
        ClusterRun(cluster.record, cluster.get_observations(), cluster.resources, cluster.now),
        cluster.now,
    )
    while now is not None:
        now = run.advance_cluster(cluster.resources, now)
    warnings = " ".join(run.create_plan(cluster.resources).warnings)
    assert ("none can follow" in warnings) == is_diverging
    assert ("db-2 cannot follow" in warnings) == (lags == (9, 0))


@pytest.mark.parametrize(("backlog", "expected_seconds"), [(Backlog(73, 1500), 74), (Backlog(73), 8)])
def test_failover_estimate_counts_the_slowest_acker_unless_it_is_blocked(backlog, expected_seconds):
    cluster = ClusterWithBacklogs()
    cluster.changes = {"db-2": {"backlog": Backlog(7, 2000)}, "db-3": {"backlog": backlog}}
    view = ClusterView(cluster.record, cluster.get_observations(), cluster.now)
    assert estimate_failover_seconds(view) == expected_seconds


@pytest.mark.parametrize(
    ("changes", "is_raised"),
    [
        pytest.param({}, True, id="the primary is faster than its applier"),
        pytest.param({"apply_rate": 3000}, False, id="it is catching up"),
        pytest.param({"apply_rate": 0}, False, id="its applier has stopped"),
        pytest.param({"held_set": GtidSet()}, False, id="its receiver is behind"),
    ],
)
def test_new_replica_that_falls_behind_again_holds_the_raise_unless_it_is_outpaced(changes, is_raised):
    cluster = ClusterWithBacklogs()
    cluster.changes = {"db-1": {"apply_rate": 2000}, "db-5": {"applied_set": GtidSet()}}
    cluster.declare(replicas=4, ack_count=2)
    assert "mark_caught_up" in get_kinds(cluster.run_for(10))
    cluster.changes["db-4"] = cluster.changes.pop("db-5") | {"lag_seconds": 5, "apply_rate": 1500} | changes
    assert ("raise_ack_count" in get_kinds(cluster.run_for(10))) == is_raised
    assert cluster.outcome.reason.code == ("replica_lagging" if is_raised else "catching_up")


class ClusterAtPeakLoad(ClusterWithBacklogs):
    """A replica with fsyncs applies nothing. One without follows the primary if `has_fast_batches`."""

    def __init__(self):
        self.applied_sets, self.has_fast_batches, self.is_overloaded = {}, False, False
        super().__init__()
        self.is_overloaded = True

    def get_observations(self):
        observations = super().get_observations()
        for name, item in observations.items() if self.is_overloaded else ():
            instance = self.record.instances[name]
            if instance.name == "db-1" or (self.has_fast_batches and instance.skips_fsync):
                self.applied_sets[name] = item.applied_set
                observations[name] = replace(item, apply_rate=10_000, lag_seconds=0)
            elif instance.has_data:
                applied_set = self.applied_sets.setdefault(name, GtidSet())
                observations[name] = replace(item, applied_set=applied_set, apply_rate=7000, lag_seconds=9)
        return observations


def test_growth_completes_although_no_replica_with_fsyncs_can_follow_the_primary():
    cluster = ClusterAtPeakLoad()
    cluster.declare(replicas=3, ack_count=2)
    assert get_kinds(cluster.run_for(60)).endswith("relax_syncs")
    cluster.has_fast_batches = True
    kinds = get_kinds(cluster.run_for(1))
    assert kinds == "mark_durable mark_caught_up start_acking raise_ack_count complete_resize"
    assert cluster.outcome.reason.code == "replica_lagging"


def test_cluster_is_not_ready_while_an_agent_refuses_the_readers_of_a_replica():
    cluster = ClusterWithBacklogs(replicas=2, ack_count=1)
    for refuses_readers, expected_code in [(True, "awaiting_confirmation"), (False, "converged")]:
        cluster.changes["db-2"] = {"refuses_readers": refuses_readers}
        cluster.run_for(0.1)
        assert cluster.outcome.reason.code == expected_code
