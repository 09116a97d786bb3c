"""The order of the planner's operations. The first step is taken, and the first wait is the status."""

import contextlib
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from ackctl.protocol.configuration import Bootstrap, PrimaryRole, WriteMode
from ackctl.protocol.instance.health import HEALTHY, HealthState
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.planner import (
    acks,
    backup,
    cloning,
    completion,
    decommission,
    departures,
    failover,
    failure_detection,
    isolation,
    preparation,
    primary_return,
    rebalance,
    recomputed_values,
    removal,
    replication,
    restart,
    rotation,
    settings,
    sizing,
    slow_disk,
    switchover,
    throttle,
    tracking,
    unsynced,
    verification,
    window,
)
from ackctl.protocol.planner.decisions import Decisions
from ackctl.protocol.reasons import (
    AwaitingBarrier,
    AwaitingConfirmation,
    AwaitingHosts,
    Blocked,
    CatchingUp,
    GateClosed,
    InstanceUnhealthy,
    Paused,
    Provisioning,
    Recovering,
    Wait,
)
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.recovery.modes import find_awaited_hosts, find_unmanaged_reason
from ackctl.protocol.resources import Resources
from ackctl.protocol.steps import AbortSwitchover, DiscardInstance, Promote
from ackctl.protocol.verification_reasons import ReplicaDiverged
from ackctl.protocol.view import ClusterView


class Context(NamedTuple):
    """A cluster whose primary runs, outside a failover and a gated switchover."""

    view: ClusterView
    primary: InstanceRecord
    role: PrimaryRole
    observation: Observation
    resources: Resources


class Operation(NamedTuple):
    reason: str
    """Why the operation has this priority."""
    plan: Callable[[Context], Decisions]
    is_pausable: bool = False
    is_essential: bool = False
    """Writes depend on it, so it also runs after another operation has failed."""


def _explain_closed_gate(view: ClusterView) -> Wait:
    return Wait(GateClosed(view.record.ack_count, view.count_available_ackers()))


def _plan_write_start(context: Context) -> Decisions:
    if context.role.write_mode is WriteMode.READ_ONLY:
        yield from acks.plan_write_enablement(context.view, context.primary)
    elif not context.observation.is_gate_open and context.view.record.established_ack_count:
        yield _explain_closed_gate(context.view)


def _plan_switchover(context: Context) -> Decisions:
    view, request = context.view, context.view.record.switchover
    if request and context.role.write_mode is not WriteMode.READ_ONLY:
        if request.is_automatic and view.record.is_paused:
            yield AbortSwitchover("the cluster is paused")
        targets = rebalance.list_primary_targets(view, context.primary, context.resources)
        targets += primary_return.list_return_targets(view, context.primary, context.resources)
        is_move = any(target.name == request.target for target in targets)
        if request.is_automatic and not (context.primary.replacement_cause or view.record.restart or is_move):
            yield AbortSwitchover("its replacement or restart has ended")
        yield from restart.refuse_newer_target(view, request)
        if wait := departures.explain_switchover_wait(view, context.primary):
            yield wait
        else:
            yield from switchover.plan_switchover_preparation(view, request)


def _explain_pause(view: ClusterView) -> Decisions:
    if view.record.is_paused:
        yield Wait(Paused(view.record.name))


def _explain_problems(view: ClusterView) -> Decisions:
    for replica in view.replicas:
        if difference := replica.rows.difference:
            yield Wait(ReplicaDiverged(replica.name, difference.detail))
        if replica.is_defective:
            continue
        health = view.get_health(replica) if view.is_past_grace_period(replica) else HEALTHY
        if health.state not in (HealthState.HEALTHY, HealthState.CONNECTING):
            reason = InstanceUnhealthy(replica.name, replica.placement.host, health.describe())
            if replica.replacement_cause:
                reason = replace(reason, replacement_state="its replacement has begun")
            yield Wait(reason)
        elif replica.has_data and view.is_starting(replica):
            yield Wait(Recovering(replica.name))


def _explain_convergence(context: Context) -> Decisions:
    view = context.view
    if unconfirmed := tuple(instance.name for instance in view.instances if not view.get_evidence(instance)):
        yield Wait(AwaitingConfirmation(unconfirmed))
    if lagging := tuple(replica.name for replica in view.replicas if not view.is_ready(replica)):
        yield Wait(CatchingUp(lagging))
    if not view.has_barrier_passed():
        yield Wait(AwaitingBarrier(view.record.ack_count))
    if not context.observation.is_gate_open:
        yield _explain_closed_gate(view)


PRIORITIES = (
    Operation("refused writes matter most, also in the status", _plan_write_start, is_essential=True),
    Operation(
        "another primary restores writes sooner than any repair below",
        lambda c: isolation.plan_isolated_primary(c.view, c.primary, c.observation),
        is_essential=True,
    ),
    Operation(
        "a slow disk delays every write and every barrier below",
        lambda c: slow_disk.plan_slow_primary(c.view, c.primary),
    ),
    Operation(
        "a replica that cannot follow must not be attached or counted as an acker",
        lambda c: replication.plan_purged_replicas(c.view, c.observation),
        is_essential=True,
    ),
    Operation(
        "a restart detaches its instance before the next two operations readmit it",
        lambda c: restart.plan_current_instance(c.view),
    ),
    Operation(
        "a further admission voids the primary's confirmation, which an admitted acker needs to attach",
        lambda c: replication.plan_acker_attachment(c.view, c.primary, c.role),
        is_essential=True,
    ),
    Operation(
        "ackers restore writes, and one that joins first attaches only once",
        lambda c: switchover.defer_spare_admissions(c.view, acks.plan_ackers(c.view)),
        is_essential=True,
    ),
    Operation(
        "an acker or a catch-up needs a source",
        lambda c: switchover.defer_spare_admissions(
            c.view, replication.plan_attachment(c.view, c.primary, c.role)
        ),
        is_essential=True,
    ),
    Operation(
        "a hold must take effect before any step disturbs it", lambda c: preparation.plan_holds(c.view)
    ),
    Operation(
        "a drain that has lost its purpose keeps readers out",
        lambda c: preparation.plan_preparation_ends(
            c.view, removal.get_removal_candidates(c.view) | restart.get_draining_names(c.view)
        ),
    ),
    Operation(
        "replacements decide how many instances count toward the size",
        lambda c: sizing.plan_replacements(c.view, c.resources),
    ),
    Operation(
        "a replica moves only if no replacement restores its zone",
        lambda c: rebalance.plan_replica_moves(c.view, c.resources),
        is_pausable=True,
    ),
    Operation(
        "all new instances must exist before a clone starts, so that they share its stream",
        lambda c: isolation.defer_rebuilds(
            c.view,
            c.observation,
            verification.release_diverged_hosts(c.view, sizing.plan_additions(c.view, c.resources)),
        ),
        is_pausable=True,
    ),
    Operation(
        "a surplus instance must not start a clone",
        lambda c: removal.plan_surplus_discard(c.view),
        is_pausable=True,
    ),
    Operation("a failure explains the waits below", lambda c: _explain_problems(c.view)),
    Operation(
        "a clone must start under the throttle, and one that writes wait for must not",
        lambda c: throttle.plan_throttle(c.view, c.resources),
        is_essential=True,
    ),
    Operation(
        "a clone takes longest, and its donor must be chosen before it stops syncing",
        lambda c: cloning.plan_clones(c.view, c.primary, c.resources),
    ),
    Operation(
        "a flush precedes the end of a catch-up",
        lambda c: unsynced.plan_fsync_changes(c.view),
        is_essential=True,
    ),
    Operation(
        "K rises only after the catch-up",
        lambda c: replication.plan_catch_up(c.view, c.observation),
        is_essential=True,
    ),
    Operation(
        "a declared K must be in effect before a switchover or a removal relies on it",
        lambda c: acks.plan_ack_count(c.view, c.primary),
        is_essential=True,
    ),
    Operation(
        "a former primary's comparison must be due before its removal is planned",
        lambda c: recomputed_values.plan_former_primaries(c.view),
    ),
    Operation(
        "only a later comparison counts for a switchover or a removal",
        lambda c: departures.plan_departures(c.view, c.primary, c.observation.nondeterministic_tables),
    ),
    Operation(
        "a switchover or a removal can wait for a comparison of rows",
        lambda c: verification.plan_verification(c.view, c.primary),
    ),
    Operation("the primary can be removed only after its switchover", _plan_switchover),
    Operation(
        "a removal could take the target of a requested move",
        lambda c: rebalance.plan_primary_move(c.view, c.primary, c.resources),
        is_pausable=True,
    ),
    Operation(
        "a requested move can end in `primary_zones` too, which saves a switchover",
        lambda c: primary_return.plan_primary_return(c.view, c.primary, c.resources),
        is_pausable=True,
    ),
    Operation("a pause explains why nothing is removed", lambda c: _explain_pause(c.view)),
    Operation(
        "a cluster grows before it shrinks",
        lambda c: removal.plan_removals(c.view, c.primary),
        is_pausable=True,
    ),
    Operation(
        "a deletion cannot be undone, so every blocker above must be known",
        lambda c: removal.plan_deletions(c.view, c.primary, c.resources),
        is_pausable=True,
    ),
    Operation(
        "`replace` accepts lost commits before recomputed values, so they are reported in that order",
        lambda c: recomputed_values.explain_former_primaries(c.view),
    ),
    Operation(
        "the primary's settings follow from all the steps above",
        lambda c: replication.plan_settings(c.view, c.primary, c.role, c.observation),
        is_essential=True,
    ),
    Operation(
        "a new password can wait for every repair",
        lambda c: rotation.plan_rotation(c.view, c.primary),
    ),
    Operation(
        "a withheld replica needs an operator, unlike the waits below",
        lambda c: settings.explain_withheld_replicas(c.view),
    ),
    Operation(
        "the waits below can last until a failed replica is replaced",
        lambda c: rebalance.defer_completion(
            c.view, c.primary, c.resources, completion.plan_completion(c.view)
        ),
        is_pausable=True,
    ),
    Operation("these waits have no more specific cause", _explain_convergence),
    Operation(
        "a restart takes a copy away, so it yields to all other work",
        lambda c: restart.plan_next_instance(c.view, c.resources),
        is_pausable=True,
    ),
    Operation("a backup yields its replica to every step above", lambda c: backup.plan_backup(c.view)),
    Operation(
        "a release ends all other work",
        lambda c: decommission.plan_release(c.view, c.resources),
        is_pausable=True,
    ),
)


def iterate_decisions(view: ClusterView, resources: Resources, *, is_restricted: bool = False) -> Decisions:
    """Update the record from the reports, and then plan for the one phase that the cluster is in."""
    record, primary = view.record, view.primary
    if reason := find_unmanaged_reason(record, view.observations.values()):
        yield Blocked(reason)
        return
    if decommission.is_out_of_service(view):
        yield from decommission.plan_decommission(view, resources)
        return
    if hosts := find_awaited_hosts(record, resources.get_unchecked_hosts()):
        yield Blocked(AwaitingHosts(record.name, hosts))
        return
    yield from tracking.plan_tracking(view)
    yield from unsynced.plan_durability(view)
    yield from settings.plan_engine_settings(view, resources)
    yield from settings.plan_key_rotation(view)
    yield from rotation.plan_fenced_secrets(view)
    if primary is None:
        yield from _plan_creation(view, resources)
    elif record.failover:
        yield from failover.plan_failover(view, primary, record.failover)
    elif decision := failure_detection.plan_failure_detection(view, primary):
        yield decision
    elif record.primary_role and view.primary_observation:
        if withdrawal := acks.find_raise_withdrawal(view):
            yield withdrawal
        yield from acks.plan_barrier(view, primary)
        if record.switchover and record.switchover.target and record.switchover.gated_at is not None:
            target, gated_at = record.switchover.target, record.switchover.gated_at
            yield from switchover.plan_gated_switchover(view, primary, target, gated_at)
        else:
            context = Context(view, primary, record.primary_role, view.primary_observation, resources)
            yield from window.confine_switchovers(
                view, _plan_operations(context, is_restricted=is_restricted)
            )


def _plan_operations(context: Context, *, is_restricted: bool) -> Decisions:
    for operation in PRIORITIES:
        if is_restricted and not operation.is_essential:
            continue
        if not (operation.is_pausable and context.view.record.is_paused):
            # The first error is reported. A second one must not drop a promotion of the same advance.
            with contextlib.suppress(Exception) if is_restricted else contextlib.nullcontext():
                yield from operation.plan(context)


def _plan_creation(view: ClusterView, resources: Resources) -> Decisions:
    for instance in view.instances:
        if instance.member and not instance.is_defective and (evidence := view.get_evidence(instance)):
            yield Promote(instance.member, evidence.held_set)
        observation = view.get_current_observation(instance)
        is_empty = observation is not None and observation.state is InstanceState.PROVISIONING
        if (
            is_empty
            and not instance.has_data
            and not isinstance(instance.configuration.provisioning, Bootstrap)
        ):
            # A recovery can find clone recipients whose only donor is lost.
            yield DiscardInstance(instance.name)
    if outcome := backup.explain_restore(view):
        yield outcome
    if isinstance(outcome, Blocked):
        return
    yield from sizing.plan_replacements(view, resources)
    yield from sizing.plan_additions(view, resources)
    yield from _explain_problems(view)
    for instance in view.instances:
        yield Wait(Provisioning(instance.name))
