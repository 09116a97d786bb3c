"""When a failover starts. The controller's own loss of the primary is never sufficient."""

from ackctl.protocol.configuration import WriteMode
from ackctl.protocol.eligibility import may_promote
from ackctl.protocol.instance.activity import ActivityKind
from ackctl.protocol.instance.health import is_configuration_unstored
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.planner.decisions import Decision
from ackctl.protocol.reasons import Blocked, PrimaryLogStalled, PrimaryUnreachable, Wait
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.steps import StartFailover
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.protocol.view import ClusterView

DISK_RETURN_TIMEOUT = 300.0
"""Seconds to wait for a stalled log if a failover would stop writes until a clone has finished."""


def plan_failure_detection(view: ClusterView, primary: InstanceRecord) -> Decision | None:
    """Return None while the primary is healthy."""
    if view.primary_observation and not primary.is_defective:
        if has_stuck_backlog(view, view.primary_observation):
            return StartFailover(f"{primary.name} cannot apply the transactions that it has received")
        if is_unconfigurable(view, primary) and _has_replica_quorum(view):
            return StartFailover(f"{primary.name} refuses writes, and its agent cannot store a configuration")
        return _plan_log_failure(view, primary, view.primary_observation)
    observation = view.get_current_observation(primary)
    if view.record.primary_role is None or (observation and observation.state is InstanceState.DOWN):
        return StartFailover(f"the process of {primary.name} has exited")
    replicas = [(replica, live) for replica in view.replicas if (live := view.get_live_observation(replica))]
    is_agent_reachable = primary.name in view.observations
    receivers = [live for _, live in replicas if _is_receiving(live, is_agent_reachable)]
    # A replica that was never attached, or has been detached, is disconnected from a healthy primary too.
    has_attached_replica = any(
        (replica.is_caught_up and _has_received_from(live, primary)) or view.is_past_grace_period(primary)
        for replica, live in replicas
    )
    if has_attached_replica and not receivers:
        return _plan_lost_primary(view, primary)
    cause = "replicas are still connected to it" if receivers else "no attached replica is reachable either"
    reason = PrimaryUnreachable(view.record.name, primary.name, primary.placement.host, cause)
    if not receivers:
        return Blocked(reason) if view.is_past_grace_period(primary) else Wait(reason)
    # Without an agent that reaches it, a primary fails its health checks and gets no new connections.
    is_unsupervised = is_agent_reachable or all(live.is_source_agent_lost for live in receivers)
    # Only a configuration makes a read-only primary writable again, or lowers its K.
    is_unwritable = view.record.primary_role.write_mode is WriteMode.READ_ONLY or _lacks_ackers(view)
    if (
        not (is_unsupervised or is_unwritable)
        or primary.unhealthy_since is None
        or not can_failover_restore_writes(view)
    ):
        return Wait(reason)
    if view.now < (deadline := primary.unhealthy_since + TIMEOUTS.agent_return):
        return Wait(reason, deadline)
    loss = "no agent has a session with" if is_unsupervised else "the controller has lost the unwritable"
    return StartFailover(f"{loss} {primary.name}", is_primary_running=True)


def _plan_lost_primary(view: ClusterView, primary: InstanceRecord) -> Decision:
    """Plan for a primary from which no observed replica receives.

    An acker without a report may still receive and ack. If the observed replicas cannot meet rule 9, a
    failover would promote nothing and only fence that acker, so it waits for the agents to return.
    """
    unobserved_names = [
        replica.name
        for replica in view.replicas
        if view.is_acker(replica) and replica.name not in view.observations
    ]
    deadline = (primary.unhealthy_since or view.now) + TIMEOUTS.agent_return
    if unobserved_names and view.now < deadline and not _has_replica_quorum(view):
        cause = f"{', '.join(unobserved_names)} may still replicate from it"
        reason = PrimaryUnreachable(view.record.name, primary.name, primary.placement.host, cause)
        return (Blocked if view.is_past_grace_period(primary) else Wait)(reason, deadline)
    return StartFailover(
        f"the controller and the replicas have lost {primary.name}",
        is_host_lost=primary.name not in view.observations,
    )


def _lacks_ackers(view: ClusterView) -> bool:
    """Return whether so many ackers report a lasting disconnection that no commit can get K acks."""
    possible_count = sum(
        view.is_acker(replica) and not (replica.name in view.observations and view.has_acker_failed(replica))
        for replica in view.replicas
    )
    return possible_count < view.record.durability.min_ack_count


def is_unconfigurable(view: ClusterView, primary: InstanceRecord) -> bool:
    """Return whether writes have stopped, and the primary can neither admit an acker nor lower K."""
    if (observation := view.primary_observation) is None or observation.is_gate_open:
        return False
    return is_configuration_unstored(primary, observation) and view.is_past_grace_period(primary)


def has_stuck_backlog(view: ClusterView, primary: Observation) -> bool:
    """A recovery can continue a promotion that never took effect, of a member that has replicated since."""
    if not primary.is_applier_failed:
        return False
    if primary.held_set == primary.applied_set:
        # Both sets omit no-ops. The agent waits for those too, unless it can discard a damaged relay log.
        return bool(primary.unapplied_no_op_set) and not primary.is_relay_log_damaged
    role = view.record.primary_role
    return not (role and role.abandons(primary.held_set - primary.applied_set))


def _has_received_from(replica: Observation, primary: InstanceRecord) -> bool:
    """A replica stays caught up through a switchover, before it has connected to the new primary."""
    return primary.configuration.incarnation in dict(replica.held_set.entries)


def _is_receiving(replica: Observation, is_primary_agent_reachable: bool) -> bool:
    """An engine notices a source that does not answer only after its own, longer timeout."""
    is_confirmed = replica.is_source_agent_lost or is_primary_agent_reachable
    return replica.is_source_connected and not (replica.is_stalled(ActivityKind.RECEIVE) and is_confirmed)


def _plan_log_failure(
    view: ClusterView, primary: InstanceRecord, observation: Observation
) -> Decision | None:
    if not observation.is_log_failed:
        return None
    deadline = (primary.unhealthy_since or view.now) + DISK_RETURN_TIMEOUT
    is_stalled = observation.is_stalled(ActivityKind.LOG_WRITE)
    if is_stalled and view.now < deadline and not can_failover_restore_writes(view):
        return Wait(PrimaryLogStalled(view.record.name, primary.name, primary.placement.host), deadline)
    return StartFailover(f"{primary.name} cannot write its log")


def _list_live_replicas(view: ClusterView) -> list[InstanceRecord]:
    return [replica for replica in view.get_attachable_replicas() if view.get_live_observation(replica)]


def _has_replica_quorum(view: ClusterView) -> bool:
    durability, members = view.record.durability, (replica.member for replica in _list_live_replicas(view))
    may_be_exposed = view.primary_observation is None and view.may_primary_shut_down_unobserved()
    return not (durability.is_exposed or may_be_exposed) and durability.is_quorum(members)


def can_failover_restore_writes(view: ClusterView) -> bool:
    """Return whether the replicas alone can meet rule 9, and then `ack_floor`."""
    replicas = _list_live_replicas(view)
    has_candidate = any(map(may_promote, replicas))
    return has_candidate and _has_replica_quorum(view) and len(replicas) > view.record.spec.ack_floor
