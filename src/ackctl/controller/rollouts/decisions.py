"""The transitions of a rollout. No I/O."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from ackctl.api.types import ClusterStatus, Event
from ackctl.config.validation import ValidationError
from ackctl.controller.rollouts.changes import apply_change, is_change_complete
from ackctl.controller.rollouts.creation import is_additive
from ackctl.controller.rollouts.health import find_halt, find_problem
from ackctl.controller.rollouts.state import HostDrain, Rollout
from ackctl.protocol.commands import CommandError
from ackctl.protocol.record import ClusterRecord


class RolloutInputs(Struct, frozen=True, kw_only=True):
    now: float
    records: Mapping[str, ClusterRecord]
    statuses: Mapping[str, ClusterStatus] = {}
    """Of the changed clusters, and of those that start next."""
    events: Sequence[Event] = ()
    cordoned_hosts: Collection[str] = ()
    unhealthy_since: Mapping[str, float] = {}
    """From the previous decision. A controller that takes over measures the durations again."""


class RolloutDecision(NamedTuple):
    rollout: Rollout
    unhealthy_since: Mapping[str, float] = {}


def advance_rollout(rollout: Rollout, inputs: RolloutInputs) -> RolloutDecision:
    """The caller stores the result, and then applies the change to each cluster in the state `changing`."""
    now = inputs.now
    if rollout.is_finished:
        return RolloutDecision(rollout)
    if isinstance(drain := rollout.changes[0], HostDrain):
        if not (hosts := tuple(host for host in drain.hosts if host in inputs.cordoned_hosts)):
            return RolloutDecision(cancel_rollout(rollout, now, reverts=False))
        rollout = replace(rollout, changes=(replace(drain, hosts=hosts),))
    rollout = _skip_decommissioned_clusters(rollout, inputs.records)
    if rollout.is_stopped:
        return RolloutDecision(rollout)
    if rollout.phase != "reverting" and rollout.revert_at is not None and now >= rollout.revert_at:
        return RolloutDecision(_begin_revert(rollout))
    if rollout.phase == "scheduled" and now >= rollout.start_at:
        return RolloutDecision(replace(rollout, phase="changing"))
    if not rollout.is_in_progress:
        return RolloutDecision(rollout)
    return _advance_clusters(_skip_outdated_clusters(rollout, inputs.records), inputs)


def _advance_clusters(rollout: Rollout, inputs: RolloutInputs) -> RolloutDecision:
    now, changed_names = inputs.now, rollout.list_clusters("changing", "done")
    statuses = [inputs.statuses[name] for name in changed_names if name in inputs.statuses]
    problems = {status.name: problem for status in statuses if (problem := find_problem(rollout, status))}
    unhealthy_since = {name: inputs.unhealthy_since.get(name, now) for name in problems}
    durations = {name: now - since for name, since in unhealthy_since.items()}
    events = (event for event in inputs.events if not _is_tolerated_host_loss(rollout, event, inputs))
    if halt := find_halt(rollout, problems, durations, events):
        return RolloutDecision(replace(rollout, halt=halt))
    healthy_names = {status.name for status in statuses if status.is_gate_open} - problems.keys()
    rollout = rollout.replace_states(
        {
            name: "done"
            for name in rollout.list_clusters("changing")
            if name in healthy_names and is_change_complete(inputs.records[name], rollout.get_change(name))
        }
    )
    if not rollout.list_clusters("pending", "changing"):
        return RolloutDecision(_finish_phase(rollout, now))
    if len(rollout.list_clusters("done")) < rollout.canary_count:
        rollout = replace(rollout, canaries_done_at=None)
    elif rollout.canaries_done_at is None:
        rollout = replace(rollout, canaries_done_at=now)
    # An unobserved cluster may be failing, so it also delays further starts.
    if len(healthy_names) == len(changed_names):
        rollout = _skip_outdated_clusters(_start_clusters(rollout, inputs), inputs.records)
    return RolloutDecision(rollout, unhealthy_since)


def _is_tolerated_host_loss(rollout: Rollout, event: Event, inputs: RolloutInputs) -> bool:
    """A large fleet loses hosts during a long growth, and a halt would only withhold the added replicas."""
    return (
        event.cluster in rollout.entries
        and (bool(event.details.get("is_host_lost")) or _is_from_former_primary(event, inputs.records))
        and is_additive(rollout.get_change(event.cluster))
        and have_canaries_passed(rollout, inputs.now)
    )


def _is_from_former_primary(event: Event, records: Mapping[str, ClusterRecord]) -> bool:
    """A partitioned primary reports its closed gate when its host returns, which can follow the failover."""
    record = records.get(event.cluster or "")
    primary = record.primary if record and event.kind == "gate_closed" else None
    return primary is not None and event.details.get("instance", primary.instance) != primary.instance


def _skip_decommissioned_clusters(rollout: Rollout, records: Mapping[str, ClusterRecord]) -> Rollout:
    """This runs in every phase, so that no change or revert reaches a later cluster of the same name."""
    names = rollout.list_clusters("pending", "changing", "done", "ignored")
    ended_names = [name for name in names if name not in records or records[name].decommission]
    return rollout.skip_clusters(dict.fromkeys(ended_names, "the cluster was deleted or released"))


def _skip_outdated_clusters(rollout: Rollout, records: Mapping[str, ClusterRecord]) -> Rollout:
    causes = {}
    for name in rollout.list_clusters("changing"):
        if records[name].is_managed:
            try:
                apply_change(records[name], rollout.get_change(name))
            except (ValidationError, CommandError) as error:
                causes[name] = str(error)
    return rollout.skip_clusters(causes)


def have_canaries_passed(rollout: Rollout, now: float) -> bool:
    done_at = rollout.canaries_done_at
    return not rollout.canary_count or (done_at is not None and now >= done_at + rollout.canary_duration)


def list_next_clusters(rollout: Rollout, records: Mapping[str, ClusterRecord], now: float) -> list[str]:
    """Return the pending clusters that start as soon as `max_concurrent` admits them."""

    def can_start(name: str) -> bool:
        return name in records and records[name].is_managed and not records[name].is_paused

    # Another cluster replaces a paused canary, unless the operator has named it for the change.
    named_canaries = () if rollout.phase == "reverting" else rollout.canary_clusters
    names = [name for name in rollout.list_clusters("pending") if name in named_canaries or can_start(name)]
    if not have_canaries_passed(rollout, now):
        names = names[: max(0, rollout.canary_count - len(rollout.list_clusters("changing", "done")))]
    return list(filter(can_start, names))[: rollout.max_concurrent]


def _start_clusters(rollout: Rollout, inputs: RolloutInputs) -> Rollout:
    free_count = rollout.max_concurrent - len(rollout.list_clusters("changing"))
    entries = {
        name: replace(rollout.entries[name], state="changing", baseline_latency=status.commit_latency)
        for name in list_next_clusters(rollout, inputs.records, inputs.now)[:free_count]
        if (status := inputs.statuses.get(name))
    }
    return replace(rollout, entries=rollout.entries | entries)


def _finish_phase(rollout: Rollout, now: float) -> Rollout:
    rollout = replace(rollout, estimate=None)
    if rollout.phase == "changing":
        rollout = replace(rollout, ready_at=now)
        if rollout.revert_at is not None:
            return replace(rollout, phase="holding")
    return replace(rollout, phase="completed", finished_at=now)


def _begin_revert(rollout: Rollout) -> Rollout:
    rollout = rollout.skip_clusters(dict.fromkeys(rollout.list_clusters("pending"), "never started"))
    rollout = rollout.replace_states(
        dict.fromkeys(rollout.list_clusters("changing", "done", "ignored"), "pending")
    )
    return replace(rollout, phase="reverting", canaries_done_at=None, estimate=None)


def _require_unfinished(rollout: Rollout) -> None:
    if rollout.is_finished:
        raise CommandError(f"rollout {rollout.name} is {rollout.phase}; start a new one")


def pause_rollout(rollout: Rollout) -> Rollout:
    _require_unfinished(rollout)
    return replace(rollout, is_paused=True)


def resume_rollout(rollout: Rollout, ignored_clusters: Collection[str], event_cursor: int) -> Rollout:
    _require_unfinished(rollout)
    if names := sorted(set(ignored_clusters) - set(rollout.list_clusters("changing", "done", "ignored"))):
        raise CommandError(f"rollout {rollout.name} has not changed {names[0]}, so it cannot ignore it")
    rollout = rollout.replace_states(dict.fromkeys(ignored_clusters, "ignored"))
    if rollout.halt:
        rollout = replace(rollout, halt=None, event_cursor=event_cursor)
        if len(rollout.list_clusters("changing", "done")) <= rollout.canary_count:
            rollout = replace(rollout, canaries_done_at=None)
    return replace(rollout, is_paused=False)


def cancel_rollout(rollout: Rollout, now: float, *, reverts: bool) -> Rollout:
    _require_unfinished(rollout)
    if not reverts:
        rollout = replace(rollout, phase="cancelled", finished_at=now, estimate=None)
    elif rollout.command == "drain":
        raise CommandError(f"rollout {rollout.name} is a drain, which has no revert; run `ackctl uncordon`")
    elif rollout.command == "rebalance":
        raise CommandError(f"rollout {rollout.name} is a rebalance, which has no revert; omit --revert")
    elif rollout.phase == "reverting":
        raise CommandError(f"rollout {rollout.name} is reverting already")
    else:
        # The cluster that has halted the rollout must not wait for the reverts of the others.
        name = rollout.halt.cluster if rollout.halt else None
        first_entries = {name: rollout.entries[name]} if name else {}
        rollout = _begin_revert(replace(rollout, entries=first_entries | rollout.entries, canary_count=0))
        rollout = replace(rollout, revert_at=rollout.revert_at and min(rollout.revert_at, now))
    return replace(rollout, is_paused=False, halt=None)
