"""The decisions and the schedule of a rollout, on a simulated clock."""

import msgspec
import pytest
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.rollouts import RolloutOptions
from ackctl.config.limits import FleetLimits
from ackctl.config.spec import ClusterSpec
from ackctl.config.times import parse_window
from ackctl.config.validation import ValidationError
from ackctl.controller.rollouts.changes import apply_change, compare_specs
from ackctl.controller.rollouts.creation import create_rollout, is_additive
from ackctl.controller.rollouts.decisions import (
    RolloutInputs,
    advance_rollout,
    cancel_rollout,
    pause_rollout,
    resume_rollout,
)
from ackctl.controller.rollouts.schedule import (
    MIN_ESTIMATE_INTERVAL,
    Durations,
    are_concurrent,
    find_deadline_problem,
    update_schedule,
)
from ackctl.controller.rollouts.state import HostDrain, Rollout
from ackctl.controller.rollouts.status import create_rollout_status
from ackctl.protocol import commands
from ackctl.protocol.configuration import Disposition
from ackctl.protocol.lifecycle_commands import request_decommission
from ackctl.protocol.observation import Notice
from ackctl.protocol.safety.invariant import Member
from ackctl.protocol.steps import RecordNotice, StartFailover
from tests.support.api_statuses import create_status

SPEC = ClusterSpec(engine="sim", replicas=2, ack_count=1, ack_floor=1)
GROWTH = compare_specs(SPEC, replace(SPEC, replicas=4))
HOUR = 3600


class SimulatedRollout:
    def __init__(self, names="abcde", change=GROWTH, **options):
        request = api.ResizeRequest(rollout=RolloutOptions(**options))
        self.rollout = create_rollout(request, dict.fromkeys(names, change), FleetLimits(), "alice", 0)
        self.records = {name: commands.create_record(name, SPEC, "secret") for name in names}
        self.statuses = {name: create_status(name) for name in names}
        self.now, self.unhealthy_since = 0, {}

    def advance_time(self, duration=0, **inputs):
        """Return the clusters that no longer have `SPEC`."""
        self.now += duration
        for _ in range(3):
            rollout, self.unhealthy_since = advance_rollout(
                self.rollout,
                RolloutInputs(
                    now=self.now,
                    records=self.records,
                    statuses=self.statuses,
                    unhealthy_since=self.unhealthy_since,
                    **inputs,
                ),
            )
            self.rollout = msgspec.json.decode(msgspec.json.encode(rollout), type=Rollout)
            for name in rollout.list_clusters("changing"):
                self.records[name] = apply_change(self.records[name], rollout.get_change(name))
        return "".join(name for name, record in self.records.items() if record.spec != SPEC)

    def complete_resizes(self, names):
        for name in names:
            self.records[name] = replace(
                self.records[name], completed_generation=self.records[name].generation
            )
        return self.advance_time()


def create_step_event(step):
    details = msgspec.to_builtins(step)
    return api.Event(sequence=5, time=0, cluster="a", kind=step.kind, message="", actor="", details=details)


def test_clusters_change_in_stages_and_revert_in_stages():
    run = SimulatedRollout(canary_duration=60, max_concurrent=2, revert_at=HOUR)
    assert run.advance_time(600) == run.complete_resizes("a") == run.advance_time(59) == "a"
    assert run.advance_time(1) == "abc"
    assert run.complete_resizes("c") == "abcd"
    assert run.complete_resizes("bd") == run.complete_resizes("e") == "abcde"
    assert (run.rollout.phase, run.rollout.ready_at) == ("holding", 660)
    assert run.advance_time(HOUR) == run.complete_resizes("a") == "bcde"
    assert run.advance_time(60) == "de"
    assert run.complete_resizes("bc") == run.complete_resizes("de") == ""
    assert run.rollout.phase == "completed"
    assert {record.generation for record in run.records.values()} == {3}


@pytest.mark.parametrize(
    ("fields", "code"),
    [
        ({"state": "blocked"}, "blocked"),
        ({"is_gate_open": False}, "gate_closed"),
        ({"commit_latency": 0.03}, "latency_exceeded"),
    ],
)
def test_lasting_problem_halts_and_a_brief_one_only_delays(fields, code):
    run = SimulatedRollout(canary_duration=0, max_concurrent=1)
    run.advance_time()
    run.statuses["a"] = create_status("a", **fields)
    assert run.complete_resizes("a") == run.advance_time(4) == "a"
    run.statuses["a"] = create_status("a")
    assert run.advance_time() == "ab"
    run.statuses["a"] = create_status("a", **fields)
    assert run.complete_resizes("b") == run.advance_time(10) == "ab"
    assert (run.rollout.halt.code, run.rollout.halt.cluster) == (code, "a")
    run.rollout = resume_rollout(run.rollout, (), 0)
    assert run.advance_time() == run.advance_time(10) == "ab"
    assert run.rollout.halt
    run.rollout = resume_rollout(run.rollout, ("a",), 0)
    assert run.advance_time() == "abc"


def test_latency_bound_follows_the_baseline_of_each_cluster():
    run = SimulatedRollout()
    for latency, is_halted in ((0.05, False), (0.09, False), (0.11, True)):
        run.statuses["a"] = create_status("a", commit_latency=latency)
        run.advance_time()
        run.advance_time(10)
        assert bool(run.rollout.halt) == is_halted


def test_outage_between_two_polls_halts_only_for_a_changed_cluster_and_only_once():
    run = SimulatedRollout()
    run.advance_time()
    event = api.Event(sequence=5, time=0, cluster="b", kind="gate_closed", message="", actor="")
    run.advance_time(events=[event])
    assert run.rollout.halt is None
    run.advance_time(events=[replace(event, cluster="a")])
    assert run.rollout.halt.cluster == "a"
    run.rollout = resume_rollout(run.rollout, (), event.sequence)
    run.advance_time(events=[replace(event, cluster="a")])
    assert run.rollout.halt is None


@pytest.mark.parametrize(
    ("replicas", "canary_duration", "is_host_lost", "is_halted"),
    [(4, 0, True, False), (4, 0, False, True), (4, 60, True, True), (1, 0, True, True)],
    ids=["growth", "the host answers", "canary", "shrink"],
)
def test_failover_halts_unless_a_growth_loses_a_host(replicas, canary_duration, is_host_lost, is_halted):
    change = compare_specs(SPEC, replace(SPEC, replicas=replicas))
    run = SimulatedRollout(change=change, canary_duration=canary_duration)
    run.advance_time()
    run.complete_resizes("a")
    run.advance_time(events=[create_step_event(StartFailover("test", is_host_lost=is_host_lost))])
    assert bool(run.rollout.halt) == is_halted


@pytest.mark.parametrize(
    ("replicas", "primary", "is_halted"),
    [(4, "a-2", False), (4, "a-1", True), (1, "a-2", True)],
    ids=["former primary", "primary", "shrink"],
)
def test_closed_gate_halts_a_growth_only_on_the_primary(replicas, primary, is_halted):
    """A partitioned primary reports its closed gate when its host returns, long after the failover."""
    run = SimulatedRollout(change=compare_specs(SPEC, replace(SPEC, replicas=replicas)), canary_duration=0)
    run.advance_time()
    run.complete_resizes("a")
    run.records["a"] = replace(run.records["a"], primary=Member(primary, "incarnation"))
    run.advance_time(events=[create_step_event(RecordNotice("a-1", Notice(1, "gate_closed", "")))])
    assert bool(run.rollout.halt) == is_halted


def test_unobserved_canary_does_not_pass():
    run = SimulatedRollout()
    run.advance_time()
    run.complete_resizes("a")
    run.statuses["a"] = create_status("a", "degraded", is_gate_open=None)
    assert run.advance_time(HOUR) == "a"


def test_canary_that_another_command_undoes_is_replaced():
    run = SimulatedRollout()
    run.advance_time()
    run.complete_resizes("a")
    run.rollout = run.rollout.skip_clusters({"a": "superseded"})
    assert run.advance_time(HOUR) == "ab"


def test_paused_deleted_and_concurrently_resized_clusters_are_not_overwritten():
    run = SimulatedRollout(canary_count=0)
    run.records["a"] = commands.set_paused(run.records["a"], True)
    del run.records["b"]
    run.records["c"] = commands.declare_spec(run.records["c"], replace(SPEC, replicas=3))
    run.records["d"] = commands.declare_spec(run.records["d"], replace(SPEC, ack_count=2))
    run.advance_time()
    counts = [(record.spec.replicas, record.spec.ack_count) for record in run.records.values()]
    assert counts == [(2, 1), (3, 1), (4, 2), (4, 1)]
    assert run.rollout.list_clusters("skipped") == ["b", "c"]


@pytest.mark.parametrize("disposition", Disposition)
def test_decommissioned_canary_does_not_hold_up_the_rollout(disposition):
    run = SimulatedRollout()
    run.advance_time()
    run.complete_resizes("a")
    run.records["a"] = request_decommission(run.records["a"], disposition)
    run.statuses["a"] = create_status("a", "deleted", is_gate_open=None)
    assert run.advance_time(HOUR) == "ab"


def test_revert_leaves_a_later_cluster_of_the_same_name_alone():
    run = SimulatedRollout("ab", canary_count=0, revert_at=HOUR)
    run.advance_time()
    run.complete_resizes("ab")
    run.records["a"] = request_decommission(run.records["a"], Disposition.DELETION)
    run.advance_time()
    run.records["a"] = commands.create_record("a", replace(SPEC, replicas=4), "other")
    assert run.advance_time(HOUR) == "a"


def test_revert_skips_a_cluster_whose_ack_count_needs_the_added_replicas():
    run = SimulatedRollout("ab", canary_count=0, revert_at=HOUR)
    run.advance_time()
    run.records["a"] = commands.declare_spec(run.records["a"], replace(SPEC, replicas=4, ack_count=3))
    assert run.advance_time(HOUR) == "a"
    assert "ack_count=3 is above replicas=2" in run.rollout.entries["a"].skip_cause


@pytest.mark.parametrize("stop_rollout", [pause_rollout, Rollout.halt_after_restore])
def test_stopped_rollout_neither_continues_nor_reverts(stop_rollout):
    run = SimulatedRollout(revert_at=HOUR)
    run.advance_time()
    run.rollout = stop_rollout(run.rollout)
    assert run.complete_resizes("a") == run.advance_time(60) == run.advance_time(HOUR) == "a"


def test_uncordon_ends_a_drain():
    run = SimulatedRollout(change=HostDrain(("old-1", "old-2")))
    run.advance_time(cordoned_hosts={"old-2"})
    assert run.rollout.changes == (HostDrain(("old-2",)),)
    run.advance_time()
    assert run.rollout.phase == "cancelled"


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"replicas": 4, "ack_count": 2}, True),
        ({"labels": {"tier": "gold"}}, True),
        ({"replicas": 1}, False),
        ({"ack_count": 2}, False),
        ({"replicas": 4, "commit_timeout": 0.01}, False),
    ],
)
def test_only_changes_that_take_nothing_away_are_additive(fields, expected):
    assert is_additive(compare_specs(SPEC, replace(SPEC, **fields))) == expected


def test_rollout_that_exceeds_one_transaction_is_refused():
    with pytest.raises(ValidationError, match="change fewer clusters"):
        SimulatedRollout([f"cluster-{index}" for index in range(20_000)])


@pytest.mark.parametrize(
    ("options", "budget_hours", "expected_hours"),
    [
        ({"canary_count": 0}, 3, 3),
        ({"canary_count": 0}, 12, 12),
        ({"canary_count": 0, "max_concurrent": 2}, 3, 6),
        ({"canary_duration": 0}, 3, 6),
        ({"canary_duration": 0}, 8, 9),
    ],
)
def test_start_leaves_a_margin_over_stages_and_budgets(options, budget_hours, expected_hours):
    durations = Durations(by_cluster=dict.fromkeys("abcd", 3 * HOUR), budget_seconds=budget_hours * HOUR)
    rollout = update_schedule(SimulatedRollout("abcd", ready_by=48 * HOUR, **options).rollout, durations, 0)
    assert rollout.estimate.finish_at - rollout.start_at == expected_hours * HOUR
    assert rollout.start_at == (48 - 1.5 * expected_hours) * HOUR - 30
    assert find_deadline_problem(rollout, 0) is None
    assert (
        update_schedule(rollout, Durations(by_cluster={}, budget_seconds=0), 0).start_at == rollout.start_at
    )
    now = (49 - expected_hours) * HOUR
    assert "is 1h after" in find_deadline_problem(update_schedule(rollout, durations, now), now)


@pytest.mark.parametrize("is_halted", [True, False], ids=["halted", "paused"])
@pytest.mark.parametrize("resume_delay", [0, MIN_ESTIMATE_INTERVAL])
def test_estimate_of_a_stopped_rollout_holds_after_its_resume(is_halted, resume_delay):
    run = SimulatedRollout("ab", canary_duration=40)
    run.advance_time()
    run.complete_resizes("a")
    run.advance_time(30)
    run.rollout = run.rollout.halt_after_restore() if is_halted else pause_rollout(run.rollout)
    durations = Durations(by_cluster={"b": 10}, budget_seconds=10)
    estimate = update_schedule(run.rollout, durations, run.now).estimate
    run.advance_time(resume_delay)
    run.rollout = resume_rollout(run.rollout, (), 0)
    run.advance_time()
    while run.advance_time(1) != "ab":
        pass
    run.advance_time(10)
    run.complete_resizes("b")
    assert 0 <= estimate.finish_at - run.rollout.ready_at <= MIN_ESTIMATE_INTERVAL


def test_rollouts_compete_for_budgets_only_if_their_periods_overlap():
    durations = Durations(by_cluster={"a": 4 * HOUR}, budget_seconds=0)
    stored = update_schedule(SimulatedRollout("a", ready_by=48 * HOUR).rollout, durations, 0)
    for ready_hours, expected in ((41, False), (43, True), (48, True), (53, True), (55, False)):
        other = update_schedule(SimulatedRollout("a", ready_by=ready_hours * HOUR).rollout, durations, 0)
        assert are_concurrent(stored, other, 0) == are_concurrent(other, stored, 0) == expected


def test_start_precedes_the_last_switchover_window_before_the_deadline():
    durations = Durations(
        by_cluster={"a": 2 * HOUR}, budget_seconds=0, windows={"a": parse_window("02:00-04:00Z")}
    )
    rollout = update_schedule(SimulatedRollout("a", ready_by=40 * HOUR).rollout, durations, 0)
    assert 24 * HOUR < rollout.start_at < 25 * HOUR


@pytest.mark.parametrize(("canary_clusters", "expected"), [((), "b"), (("a",), "")])
def test_paused_canary_is_replaced_unless_it_is_named(canary_clusters, expected):
    run = SimulatedRollout("ab", canary_clusters=canary_clusters)
    run.records["a"] = commands.set_paused(run.records["a"], True)
    assert run.advance_time() == expected


def test_paused_canary_does_not_stop_the_revert_of_other_clusters():
    run = SimulatedRollout("ab", canary_clusters=("a",), canary_duration=0, revert_at=HOUR)
    run.advance_time()
    assert run.complete_resizes("a") == run.complete_resizes("b") == "ab"
    run.records["a"] = commands.set_paused(run.records["a"], True)
    assert run.advance_time(HOUR) == "a"


@pytest.mark.parametrize(
    ("revert_at", "reverts", "expected_time"), [(HOUR, False, None), (HOUR, True, 5), (None, True, None)]
)
def test_status_after_a_cancellation_shows_whether_and_when_it_reverted(revert_at, reverts, expected_time):
    run = SimulatedRollout("a", revert_at=revert_at)
    run.advance_time(5)
    run.rollout = cancel_rollout(run.rollout, run.now, reverts=reverts)
    run.advance_time()
    run.complete_resizes("a")
    status = create_rollout_status(run.rollout, run.now)
    assert (status.revert_at, "are reverted" in status.reason) == (expected_time, reverts)
    assert status.is_reverted == reverts
