"""`decide_gate` on a simulated clock."""

import math

import pytest
from msgspec.structs import replace

from ackctl.lab.model.gate import EMPTY_ENGINE_STATUS
from ackctl.protocol.configuration import PrimaryRole, WriteMode
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.instance.activity import ActivityKind, ActivitySample
from ackctl.protocol.node import gate_policy
from ackctl.protocol.node.gate_policy import (
    CloseGate,
    ClosureCause,
    CommitReleaseCause,
    DisconnectReplicas,
    GateState,
    GateStatus,
    OpenGate,
    ReleaseCommits,
    WriteMarker,
)
from ackctl.protocol.node.lease import ReplicaProgress, advance_lease
from ackctl.protocol.timeouts import TIMEOUTS

REPLICAS = frozenset("ab")
POLL_INTERVAL = 1 / 16


def create_set(count):
    return GtidSet.parse(f"p:1-{count}")


class Primary:
    """Starts open at K=2, with 10 committed transactions."""

    def __init__(self, commit_timeout=1.0):
        self.role = PrimaryRole(2, commit_timeout, allowed_replicas=REPLICAS)
        self.engine = replace(
            EMPTY_ENGINE_STATUS, is_gate_open=True, connected_replicas=REPLICAS, connected_acker_count=2
        )
        self.set_log(10, 10)
        self.replicas = dict.fromkeys(REPLICAS, ReplicaProgress(granted_at=0.0, held_set=create_set(10)))
        self.grantors = REPLICAS
        self.responsive_acker_count, self.is_marker_pending, self.is_controller_silent = 0, False, False
        self.state, self.now = GateState(), 0.0
        assert self.decide() == []

    def set_log(self, held_count, applied_count):
        self.engine = replace(
            self.engine,
            held_set=create_set(held_count),
            applied_set=create_set(applied_count),
            has_waiting_commits=held_count > applied_count,
        )

    def update_replica(self, name, **changes):
        self.replicas[name] = replace(self.replicas[name], **changes)

    def decide(self, elapsed=POLL_INTERVAL):
        self.now += elapsed
        for name in self.grantors:
            self.update_replica(name, granted_at=self.now)
        status = GateStatus(
            engine=self.engine,
            replicas=self.replicas,
            released_at=None,
            has_barrier=True,
            is_marker_pending=self.is_marker_pending,
            responsive_acker_count=self.responsive_acker_count,
            is_controller_silent=self.is_controller_silent,
        )
        self.state, actions = gate_policy.decide_gate(self.state, self.role, status, self.now)
        self.engine = replace(self.engine, is_gate_open=isinstance(self.state.phase, gate_policy.Open))
        self.late_replicas = gate_policy.get_late_replicas(self.state, self.role, status)
        return actions

    def run_until_closure(self, before_decision=lambda: None, max_duration=100):
        """Return the cause and the elapsed seconds, or None if the gate stays open."""
        started_at = self.now
        while self.now < started_at + max_duration:
            before_decision()
            for action in self.decide():
                if isinstance(action, CloseGate):
                    return action.cause, pytest.approx(self.now - started_at, abs=0.15)
        return None


def test_granted_lease_needs_no_marker():
    primary = Primary()
    assert not any(primary.decide() for _ in range(100))


@pytest.mark.parametrize("grantors", ["", "a"])
def test_gate_closes_before_the_grants_of_a_lost_quorum_expire(grantors):
    primary = Primary(commit_timeout=120)
    primary.grantors, granted_at = grantors, primary.now
    assert primary.run_until_closure() == (ClosureCause.LEASE_EXPIRED, 1.75)
    assert primary.now - granted_at <= TIMEOUTS.grant - 0.2


def test_grant_of_a_denied_replica_does_not_count():
    primary = Primary()
    primary.role = replace(primary.role, allowed_replicas=frozenset("ac"))
    assert primary.run_until_closure() == (ClosureCause.LEASE_EXPIRED, 1.75)


def test_acked_markers_renew_the_lease_without_grants():
    primary, count = Primary(), 10
    primary.grantors = ""
    for _ in range(200):
        if actions := primary.decide():
            assert actions == [WriteMarker()]
            primary.set_log(count := count + 1, count)
        assert primary.now < primary.state.lease.expires_at


def test_late_ack_renews_the_lease_only_from_before_its_transaction():
    primary = Primary(commit_timeout=120)
    primary.grantors, logged_after = "", primary.now
    primary.set_log(11, 10)
    primary.decide()
    primary.set_log(11, 11)
    primary.decide(1.0)
    assert primary.state.lease.renewed_at == logged_after


def test_paused_agent_tries_a_renewal_before_it_closes_the_gate():
    primary = Primary()
    primary.grantors = ""
    assert primary.decide(30) == [WriteMarker()]
    assert primary.now > primary.state.lease.expires_at
    assert primary.run_until_closure() == (ClosureCause.LEASE_EXPIRED, 1.0)


@pytest.mark.parametrize(
    ("held_count", "expected"),
    [
        pytest.param(10, None, id="receives the waiting commit"),
        pytest.param(5, (ClosureCause.COMMIT_TIMEOUT, 1.0), id="receives a backlog"),
        pytest.param(11, (ClosureCause.COMMIT_TIMEOUT, 1.0), id="receives later markers"),
    ],
)
def test_commit_timeout_runs_unless_an_acker_receives_the_waiting_commit(held_count, expected):
    primary = Primary()
    primary.set_log(11, 10)

    def receive_bytes():
        primary.update_replica("a", held_set=create_set(held_count), received_position=int(primary.now * 4))

    assert primary.run_until_closure(receive_bytes) == expected


def test_commit_timeout_allows_for_the_fsync_of_a_large_transaction():
    primary = Primary()
    primary.set_log(11, 10)
    primary.engine = replace(
        primary.engine, activities={ActivityKind.ACK: ActivitySample(unsynced_size=4 * 10**8)}
    )
    assert primary.run_until_closure() == (ClosureCause.COMMIT_TIMEOUT, 21.0)


def test_late_acker_is_named_until_a_later_commit_opens_the_gate():
    primary = Primary()
    primary.set_log(11, 10)
    primary.update_replica("a", held_set=create_set(11))
    assert primary.run_until_closure() == (ClosureCause.COMMIT_TIMEOUT, 1.0)
    primary.set_log(11, 11)
    assert (primary.decide(), primary.late_replicas) == ([WriteMarker()], {"b"})
    primary.set_log(12, 12)
    assert (primary.decide(), primary.late_replicas) == ([OpenGate(ends_outage=True)], set())


def test_replica_with_a_long_round_trip_is_late_while_it_does_not_ack():
    primary = Primary()
    primary.replicas["c"] = ReplicaProgress(granted_at=-math.inf, held_set=create_set(10), answer_delay=1.4)
    assert (primary.decide(), primary.late_replicas) == ([], {"c"})


@pytest.mark.parametrize(
    ("waiting_size", "responsive_acker_count", "expected_duration"),
    [
        pytest.param(None, 2, None, id="a lock blocks the marker"),
        pytest.param(None, 1, 1.75, id="a lock and a partition"),
        pytest.param(4 * 10**8, 2, 21.0, id="a large transaction"),
        pytest.param(4 * 10**8, 1, 1.75, id="a large transaction and a partition"),
        pytest.param(100, 2, 1.75, id="a partition behind a proxy"),
    ],
)
def test_connections_renew_the_lease_only_while_the_workload_delays_markers(
    waiting_size, responsive_acker_count, expected_duration
):
    primary = Primary(commit_timeout=120)
    primary.grantors, primary.is_marker_pending = "", True
    primary.responsive_acker_count = responsive_acker_count
    if waiting_size:
        primary.set_log(11, 10)
        sample = ActivitySample(unsynced_size=waiting_size)
        primary.engine = replace(primary.engine, activities={ActivityKind.ACK: sample})
    assert primary.run_until_closure() == (
        expected_duration and (ClosureCause.LEASE_EXPIRED, expected_duration)
    )


def test_connections_do_not_renew_the_lease_for_a_wait_that_began_while_the_monitor_was_blocked():
    primary = Primary(commit_timeout=120)
    primary.grantors, primary.responsive_acker_count, granted_at = "", 2, primary.now
    primary.set_log(11, 10)
    sample = ActivitySample(unsynced_size=4 * 10**6)
    primary.engine = replace(primary.engine, activities={ActivityKind.ACK: sample})
    while primary.now < granted_at + 1.25:
        primary.now += POLL_INTERVAL
        lease = advance_lease(primary.state.lease, primary.role, primary.replicas, None, primary.now)
        primary.state = replace(primary.state, lease=lease)
    assert primary.run_until_closure()[0] == ClosureCause.LEASE_EXPIRED
    assert primary.now - granted_at <= TIMEOUTS.grant - 0.2


@pytest.mark.parametrize("is_isolated", [False, True])
def test_commits_that_block_the_log_are_released_unless_no_replica_reports(is_isolated):
    primary = Primary()
    primary.set_log(11, 10)
    if is_isolated:
        primary.grantors, primary.replicas = (), {}
    actions = [action for _ in range(200) for action in primary.decide()]
    assert any(isinstance(action, gate_policy.ReleaseCommits) for action in actions) != is_isolated


@pytest.mark.parametrize(("ack_count", "is_acking"), [(2, True), (1, False)])
def test_replica_in_the_isolated_zone_causes_no_release_unless_it_is_a_quorum(ack_count, is_acking):
    primary = Primary()
    primary.role = replace(primary.role, ack_count=ack_count)
    primary.set_log(11, 10)
    primary.grantors = ("a",) if is_acking else ()
    primary.replicas = {"a": ReplicaProgress(granted_at=-math.inf, held_set=create_set(11))}

    def has_released():
        actions = [action for _ in range(200) for action in primary.decide()]
        return any(isinstance(action, gate_policy.ReleaseCommits) for action in actions)

    assert not has_released()
    primary.role, primary.grantors = replace(primary.role, ack_count=1), ("a",)
    assert has_released()


@pytest.mark.parametrize(("grantors", "duration"), [(REPLICAS, TIMEOUTS.switchover + 3.75), ((), 3.75)])
def test_read_only_primary_keeps_its_readers_until_it_has_lost_its_ackers_or_its_switchover(
    grantors, duration
):
    primary = Primary()
    primary.role = replace(primary.role, write_mode=WriteMode.READ_ONLY)

    def keep_sessions():
        primary.engine = replace(primary.engine, is_read_only=True, is_gate_open=True)

    primary.grantors = grantors
    assert primary.run_until_closure(keep_sessions) == (ClosureCause.LEASE_EXPIRED, duration)


def test_old_report_from_a_healed_partition_releases_no_commit():
    def has_released(answer_delay):
        progress = ReplicaProgress(granted_at=0.0, held_set=create_set(10), answer_delay=answer_delay)
        primary.replicas = dict.fromkeys(REPLICAS, progress)
        return any(isinstance(action, gate_policy.ReleaseCommits) for action in primary.decide())

    primary = Primary()
    primary.set_log(11, 10)
    primary.grantors = ()
    for _ in range(2):
        assert not any(has_released(index * POLL_INTERVAL) for index in range(160))
    assert any(has_released(0.0) for _ in range(160))


@pytest.mark.parametrize(
    ("is_donor", "receiving_names", "silent_names"),
    [(True, "", "ab"), (True, "a", "b"), (True, "ab", ""), (False, "", "")],
)
def test_donor_disconnects_the_replicas_that_receive_nothing(is_donor, receiving_names, silent_names):
    primary = Primary()
    primary.role, primary.grantors = replace(primary.role, is_donor=is_donor), receiving_names
    actions = []
    for position in range(12):
        primary.set_log(21 + position, 20)
        for name in receiving_names:
            primary.update_replica(name, received_position=position)
        actions += [
            action for action in primary.decide(1.0) if not isinstance(action, CloseGate | WriteMarker)
        ]
    release = [DisconnectReplicas(frozenset(silent_names)), ReleaseCommits(CommitReleaseCause.CLONE_BLOCKED)]
    assert actions == (release if silent_names else [])


def test_donor_without_a_controller_keeps_its_waiting_commits():
    primary = Primary()
    primary.role, primary.grantors = replace(primary.role, is_donor=True), ""
    for position in range(30 + int(TIMEOUTS.silent_replica) - 1):
        # A controller that returns needs time to deliver its order to fence.
        primary.is_controller_silent = position < 30
        primary.set_log(21 + position, 20)
        assert all(isinstance(action, CloseGate | WriteMarker) for action in primary.decide(1.0))
    assert ReleaseCommits(CommitReleaseCause.CLONE_BLOCKED) in primary.decide(1.0)
