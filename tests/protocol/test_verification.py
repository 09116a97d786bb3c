"""When rows are compared, with which reference, and what each result causes. db-1 is the primary."""

from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from ackctl.controller.preview import preview_changes
from ackctl.controller.state.schema import StoredCluster, decode_value
from ackctl.protocol import commands, steps
from ackctl.protocol.findings import MAX_SUSPECT_COUNT, SuspectTable, append_suspect
from ackctl.protocol.instance.activity import Activity, ActivityKind, ActivityState
from ackctl.protocol.planner.failure_detection import can_failover_restore_writes
from ackctl.protocol.reasons import Converged, FailoverUnsafe
from ackctl.protocol.status import get_cluster_state
from ackctl.protocol.steps.verification import CompareRows
from ackctl.protocol.verification import Difference, VerificationState
from ackctl.protocol.view import ClusterView
from tests.support.planned_cluster import PlannedCluster, get_kinds

SUSPECT = SuspectTable(sequence=1, table="app.a", reason="test")
HOSTS = "a1 b1 c1 a2 b2 c2 a3 b3 c3 a4 b4 c4"
INTERVAL = 0.1


class ComparedCluster(PlannedCluster):
    """`results` has the state that an instance reports for its orders, and `reports` its other fields."""

    def __init__(self, hosts=HOSTS, **settings):
        self.results, self.reports = {}, {}
        super().__init__(hosts, **settings)

    def get_observations(self):
        observations = super().get_observations()
        for name, observation in observations.items():
            if (report := observation.verification) and (state := self.results.get(name)):
                is_different = state is VerificationState.DIFFERENT
                differences = (Difference(table="app.a", reference=""),) * is_different
                report = replace(report, state=state, differences=differences, error="test")
            observations[name] = replace(observation, verification=report, **self.reports.get(name, {}))
        return observations

    def run_for(self, duration, interval=INTERVAL):
        return super().run_for(duration, interval)

    def run_command(self, command, *arguments, **options):
        self.record = command(self.record, *arguments, **options)
        return self.run_for(12)


def list_comparisons(taken):
    return [(step.instance, step.reference.instance) for step in taken if isinstance(step, CompareRows)]


def list_donors(taken):
    return [step.order.donor.instance for step in taken if isinstance(step, steps.StartClone)]


@pytest.mark.parametrize("hosts", [HOSTS, "a1 b1 b2 b3 c1 d1"])
@pytest.mark.parametrize("ack_count", [1, 2])
def test_weekly_growth_and_shrink_compares_nothing(hosts, ack_count):
    cluster, taken = ComparedCluster(hosts, ack_count=ack_count), []
    for replicas, current_ack_count in [(4, 2), (2, ack_count)] * 2:
        cluster.declare(replicas=replicas, ack_count=current_ack_count)
        taken += cluster.run_for(12)
        assert isinstance(cluster.outcome.reason, Converged)
    assert list_comparisons(taken) == []


def test_removal_compares_the_new_copy_with_the_leaving_one_and_waits():
    cluster = ComparedCluster(ack_count=2)
    cluster.results["db-4"] = VerificationState.RUNNING
    taken = cluster.run_command(commands.request_replacement, "db-3")
    assert (list_donors(taken), list_comparisons(taken)) == (["db-2"], [("db-4", "db-3")])
    assert cluster.outcome.reason.code == "awaiting_verification" and "begin_removal" not in get_kinds(taken)
    cluster.results.clear()
    assert get_kinds(cluster.run_for(5)).startswith("rows_verified begin_removal")


def test_repair_compares_nothing():
    cluster = ComparedCluster(ack_count=2, replace_after=2)
    cluster.unreachable.add("db-3")
    taken = cluster.run_for(15)
    assert "stop_instance" in get_kinds(taken) and list_comparisons(taken) == []


def test_request_reads_the_primary_once():
    cluster = ComparedCluster(replicas=3)
    taken = cluster.run_command(commands.request_verification, frozenset(), cluster.now)
    assert list_comparisons(taken) == [("db-2", "db-1"), ("db-3", "db-2"), ("db-4", "db-2")]
    assert cluster.record.verification.differences == {} and cluster.record.verification.finished_at


def test_comparison_keeps_its_number_when_its_reference_fails():
    cluster = ComparedCluster()
    cluster.results["db-3"] = VerificationState.RUNNING
    cluster.run_command(commands.request_verification, frozenset(), cluster.now)
    order = cluster.record.instances["db-3"].configuration.verification
    cluster.unreachable.add("db-2")
    cluster.run_for(5)
    resumed = cluster.record.instances["db-3"].configuration.verification
    assert (order.reference.instance, resumed.reference.instance) == ("db-2", "db-1")
    assert resumed.number == order.number


def test_held_replica_does_not_keep_the_others_from_the_primary():
    cluster = ComparedCluster()
    cluster.run_command(commands.hold_instance, "db-2", 3600.0, cluster.now)
    taken = cluster.run_command(commands.request_verification, frozenset(), cluster.now)
    assert (list_comparisons(taken), cluster.record.verification.finished_at) == ([("db-3", "db-1")], None)


def test_reference_whose_applier_waits_for_a_lock_is_replaced_by_the_primary():
    cluster = ComparedCluster(ack_count=2)
    cluster.results["db-4"] = VerificationState.RUNNING
    cluster.run_command(commands.request_replacement, "db-3")
    activities = {ActivityKind.APPLY: Activity(ActivityState.BLOCKED, "a lock")}
    cluster.reports["db-3"] = {"lag_seconds": 5.0, "activities": activities}
    assert list_comparisons(cluster.run_for(1)) == [("db-4", "db-1")]


def test_refused_request_ends_with_its_error():
    cluster = ComparedCluster()
    cluster.results["db-2"] = VerificationState.REFUSED
    cluster.run_command(commands.request_verification, frozenset({"absent"}), cluster.now)
    assert (cluster.record.verification.error, cluster.record.verification_error) == ("db-2: test", None)
    assert isinstance(cluster.outcome.reason, Converged)


def test_lost_agent_of_the_primary_starts_no_failover_that_has_no_candidate():
    cluster = ComparedCluster()
    cluster.reports["db-1"] = {"suspect_tables": (replace(SUSPECT, blocks_promotion=True),)}
    cluster.results["db-2"] = VerificationState.RUNNING
    assert can_failover_restore_writes(ClusterView(cluster.record, cluster.get_observations(), cluster.now))
    cluster.run_for(1)
    assert not can_failover_restore_writes(
        ClusterView(cluster.record, cluster.get_observations(), cluster.now)
    )


def test_interval_repeats_the_verification():
    cluster = ComparedCluster()
    cluster.declare(verify_interval=5.0)
    assert get_kinds(cluster.run_for(5.5)).count("start_verification") == 1
    assert get_kinds(cluster.run_for(15)).count("finish_verification") == 3


def test_interval_spreads_the_clusters_of_a_fleet():
    clusters, start_times = [ComparedCluster(name=f"shard{index}") for index in range(12)], []
    for cluster in clusters:
        cluster.declare(verify_interval=1000.0)
        cluster.run_for(1)
        cluster.run_for(1100, interval=10)
        start_times.append(cluster.record.verification.requested_at)
    assert max(Counter(time % 1000 // 250 for time in start_times).values()) <= len(clusters) / 2


def test_interval_does_not_scan_an_unreadable_primary_again():
    cluster = ComparedCluster()
    cluster.results["db-2"] = VerificationState.REFERENCE_UNREADABLE
    cluster.declare(verify_interval=2.0)
    assert list_comparisons(cluster.run_for(10)) == [("db-2", "db-1")]


def test_shorter_interval_replaces_the_scheduled_verification():
    cluster = ComparedCluster()
    cluster.declare(verify_interval=10.0**7)
    assert list_comparisons(cluster.run_for(1)) == []
    cluster.declare(verify_interval=5.0)
    assert "finish_verification" in get_kinds(cluster.run_for(7))


def test_suspect_table_holds_a_switchover_and_a_removal_until_it_is_compared():
    cluster = ComparedCluster(replicas=3)
    cluster.reports["db-1"] = {"suspect_tables": (SUSPECT,)}
    cluster.results["db-2"] = VerificationState.RUNNING
    (comparison,) = (step for step in cluster.run_for(1) if isinstance(step, CompareRows))
    assert comparison.check.tables == {"app.a"}
    assert get_cluster_state(cluster.record, cluster.get_observations(), cluster.outcome) == "degraded"
    cluster.declare(replicas=2)
    assert cluster.run_command(commands.request_switchover, "db-3", cluster.now) == []
    cluster.results.clear()
    kinds = get_kinds(cluster.run_for(5))
    assert "promote" in kinds and "begin_removal" in kinds and "suspect_table" not in kinds


def test_suspect_replica_that_lags_holds_only_its_own_removal():
    cluster = ComparedCluster(replicas=3)
    cluster.reports = {"db-1": {"suspect_tables": (SUSPECT,)}, "db-4": {"lag_seconds": 100.0}}
    cluster.run_for(2)
    assert "promote" in get_kinds(cluster.run_command(commands.request_switchover, "db-2", cluster.now))
    assert "begin_removal" in get_kinds(cluster.run_command(commands.request_replacement, "db-3"))
    assert "begin_removal" not in get_kinds(cluster.run_command(commands.request_replacement, "db-4"))
    assert cluster.outcome.reason.code == "awaiting_verification"


@pytest.mark.parametrize(("doubts_reporter", "code"), [(False, "converged"), (True, "copies_differ")])
def test_primary_is_right_about_its_suspect_unless_it_doubts_itself(doubts_reporter, code):
    cluster = ComparedCluster()
    cluster.reports["db-1"] = {"suspect_tables": (replace(SUSPECT, doubts_reporter=doubts_reporter),)}
    cluster.results = dict.fromkeys(("db-2", "db-3"), VerificationState.DIFFERENT)
    assert set(list_donors(cluster.run_for(20))) <= {"db-1", "db-4"}
    assert cluster.outcome.reason.code == code
    assert ("db-2" in cluster.record.instances) == doubts_reporter


@pytest.mark.parametrize(
    ("late_suspect", "is_own_suspect", "code"),
    [
        (SUSPECT, True, "converged"),
        (replace(SUSPECT, table="app.b"), True, "copies_differ"),
        (replace(SUSPECT, doubts_reporter=True), True, "copies_differ"),
        (SUSPECT, False, "copies_differ"),
    ],
)
def test_primary_can_report_its_suspect_after_the_replica_was_compared(late_suspect, is_own_suspect, code):
    cluster = ComparedCluster(replicas=1)
    cluster.results["db-2"] = VerificationState.DIFFERENT
    if is_own_suspect:
        cluster.reports["db-2"] = {"suspect_tables": (SUSPECT,)}
    else:
        cluster.record = commands.request_verification(cluster.record, frozenset(), cluster.now)
    cluster.run_for(20)
    assert cluster.outcome.reason.code == "copies_differ"
    cluster.reports["db-1"] = {"suspect_tables": (late_suspect,)}
    cluster.run_for(20)
    assert cluster.outcome.reason.code == code


def test_primary_that_doubts_itself_blocks_no_promotion_of_a_replica():
    cluster = ComparedCluster()
    suspect = replace(SUSPECT, blocks_promotion=True, doubts_reporter=True)
    cluster.reports["db-1"] = {"suspect_tables": (suspect,)}
    cluster.results = dict.fromkeys(("db-2", "db-3"), VerificationState.RUNNING)
    cluster.run_for(1)
    cluster.unreachable.add("db-1")
    assert "promote" in get_kinds(cluster.run_for(20))


@pytest.mark.parametrize("blocks_promotion", [False, True])
def test_suspect_outlives_a_failover_or_blocks_it(blocks_promotion):
    cluster = ComparedCluster()
    cluster.reports["db-1"] = {"suspect_tables": (replace(SUSPECT, blocks_promotion=blocks_promotion),)}
    cluster.results = dict.fromkeys(("db-2", "db-3"), VerificationState.RUNNING)
    cluster.run_for(1)
    cluster.unreachable.add("db-1")
    taken = cluster.run_for(20)
    if blocks_promotion:
        assert isinstance(cluster.outcome.reason, FailoverUnsafe)
    else:
        assert list_comparisons(taken) == [("db-3", "db-2")]
        assert cluster.record.instances["db-1"].rows.suspicions


def test_suspect_of_a_replica_concerns_only_that_replica_and_a_renamed_table_widens_it():
    cluster = ComparedCluster()
    cluster.reports["db-3"] = {"suspect_tables": (SUSPECT,)}
    cluster.results["db-3"] = VerificationState.REFUSED
    taken = [step for step in cluster.run_for(2) if isinstance(step, CompareRows)]
    assert [(step.instance, step.check.tables) for step in taken] == [("db-3", {"app.a"}), ("db-3", set())]


def test_nondeterministic_table_is_compared_before_each_switchover():
    cluster = ComparedCluster()
    cluster.reports = {name: {"nondeterministic_tables": frozenset({"app.a"})} for name in ("db-1", "db-2")}
    assert cluster.run_for(2) == []
    taken = cluster.run_command(commands.request_switchover, "db-2", cluster.now)
    assert get_kinds(taken).startswith("compare_rows rows_verified " * 2 + "gate_writes promote")
    cluster.results["db-1"] = VerificationState.DIFFERENT
    assert "promote" not in get_kinds(cluster.run_command(commands.request_switchover, "db-3", cluster.now))
    assert cluster.outcome.reason.code == "copies_differ"


def test_unreadable_copy_is_rebuilt():
    cluster = ComparedCluster()
    cluster.results["db-3"] = VerificationState.UNREADABLE
    cluster.run_command(commands.request_verification, frozenset(), cluster.now)
    assert "cannot be read" in cluster.record.verification.differences["db-3"]
    assert list(cluster.record.instances) == ["db-1", "db-2", "db-4"]


def test_unreadable_primary_is_not_scanned_again_and_blocks_its_replacement():
    cluster = ComparedCluster()
    cluster.results["db-2"] = VerificationState.REFERENCE_UNREADABLE
    taken = cluster.run_command(commands.request_replacement, "db-1")
    assert (list_comparisons(taken), cluster.outcome.reason.code) == (
        [("db-2", "db-1")],
        "verification_failed",
    )
    assert "promote" in get_kinds(cluster.run_command(commands.waive_verification))


def test_diverged_replica_gives_its_host_to_its_successor_if_no_other_is_free():
    cluster = ComparedCluster("a1 b1 c1")
    cluster.results["db-3"] = VerificationState.DIFFERENT
    cluster.run_command(commands.request_verification, frozenset(), cluster.now)
    assert list(cluster.record.instances) == ["db-1", "db-2", "db-4"]


@pytest.mark.parametrize(("replicas", "expected"), [(1, "db-1"), (2, "db-3")])
def test_replaced_replica_is_no_donor(replicas, expected):
    cluster = ComparedCluster("a1 b1 c1 b2", replicas=replicas)
    assert list_donors(cluster.run_command(commands.request_replacement, "db-2")) == [expected]


def test_clones_of_the_replaced_replica_are_no_donors():
    cluster = ComparedCluster(replicas=1)
    cluster.declare(replicas=2)
    assert list_donors(cluster.run_for(12)) == ["db-2"]
    assert list_donors(cluster.run_command(commands.request_replacement, "db-2"))[0] == "db-1"


@pytest.mark.parametrize("donor", ["db-1", "db-2", "db-3"])
def test_requested_donor_is_used(donor):
    taken = ComparedCluster().run_command(commands.request_replacement, "db-2", donor=donor)
    assert list_donors(taken) == [donor]


def test_repair_does_not_wait_for_a_requested_donor_that_cannot_donate():
    cluster = ComparedCluster(replicas=3, replace_after=2)
    cluster.reports["db-3"] = {"clone_precondition_error": "test"}
    assert list_donors(cluster.run_command(commands.request_replacement, "db-2", donor="db-3")) == []
    cluster.unreachable.add("db-4")
    assert list_donors(cluster.run_for(20)) == ["db-1"]


@pytest.mark.parametrize(("donor", "message"), [("db-9", "no instance is named"), ("db-1", "has donor=db-3")])
def test_unknown_or_conflicting_donor_is_refused(donor, message):
    record = commands.request_replacement(ComparedCluster().record, "db-2", donor="db-3")
    with pytest.raises(commands.CommandError, match=message):
        commands.request_replacement(record, "db-3", donor=donor)


def test_plan_includes_the_time_of_a_comparison():
    cluster = ComparedCluster()
    observations = {
        name: replace(item, data_size=2 * 10**12) for name, item in cluster.get_observations().items()
    }
    record = commands.request_verification(cluster.record, frozenset(), cluster.now)
    (plan,) = preview_changes([record], {"db": observations}, cluster.resources, cluster.now).clusters
    assert "db-2 with db-1 (request), in about 2h46m" in plan.steps[1].description
    assert plan.estimated_seconds == pytest.approx(20_000, abs=1)
    record = commands.request_verification(cluster.record, frozenset({"app.a"}), cluster.now)
    (plan,) = preview_changes([record], {"db": observations}, cluster.resources, cluster.now).clusters
    assert plan.steps[1].description.endswith("if that is all its data")


def test_only_the_copies_of_an_unfinished_growth_are_unverified_after_an_upgrade():
    cluster = ComparedCluster()
    cluster.declare(replicas=3)
    cluster.run_for(0.5)
    document = msgspec.to_builtins(StoredCluster(record=cluster.record), enc_hook=str) | {"format_version": 4}
    del document["record"]["instances"]["db-4"]["rows"]
    record = decode_value(msgspec.json.encode(document), StoredCluster).record
    assert [instance.rows.is_verified for instance in record.instances.values()] == [True] * 3 + [False]
    assert record.instances["db-4"].rows.ancestors == (record.instances["db-4"].cloned_from,)


@pytest.mark.parametrize(("engine", "is_waived"), [("sim", True), ("mysql", False)])
def test_replacement_on_old_simulators_awaits_no_comparison_after_an_upgrade(engine, is_waived):
    record = commands.request_replacement(ComparedCluster().record, "db-1")
    document = msgspec.to_builtins(StoredCluster(record=record), enc_hook=str) | {"format_version": 4}
    document["record"]["spec"]["engine"] = engine
    record = decode_value(msgspec.json.encode(document), StoredCluster).record
    assert record.is_verification_waived == is_waived


def test_many_suspects_become_one_that_keeps_their_flags():
    suspects = append_suspect((), "app.first", "test", 1.0, blocks_promotion=True)
    for number in range(MAX_SUSPECT_COUNT):
        suspects = append_suspect(suspects, f"app.t{number}", "test", 1.0)
    assert suspects == (
        SuspectTable(sequence=1000 + MAX_SUSPECT_COUNT, table=None, reason="test", blocks_promotion=True),
    )
