"""Conversion of rollouts to the API's status types and to events. No I/O."""

from collections import Counter
from collections.abc import Collection, Iterable
from typing import get_args

from msgspec.structs import replace

from ackctl.api.rollouts import EntryState, RolloutClusterStatus, RolloutStateName, RolloutStatus
from ackctl.api.types import ClusterStatus
from ackctl.config.times import format_time
from ackctl.controller.rollouts.changes import describe_change
from ackctl.controller.rollouts.decisions import have_canaries_passed
from ackctl.controller.rollouts.schedule import find_deadline_problem
from ackctl.controller.rollouts.state import Rollout
from ackctl.controller.state.schema import NewEvent

MAX_LISTED_ITEMS = 3


def summarize_items(items: Iterable[str], separator: str = ", ") -> str:
    texts = list(items)
    omitted_count = len(texts) - MAX_LISTED_ITEMS
    return separator.join(texts[:MAX_LISTED_ITEMS]) + (
        f" and {omitted_count} more" if omitted_count > 0 else ""
    )


def _get_state(rollout: Rollout) -> RolloutStateName:
    return "halted" if rollout.halt else "paused" if rollout.is_paused else rollout.phase


def _describe_rollout(rollout: Rollout) -> str:
    return f"{rollout.command} {summarize_items(map(describe_change, rollout.changes), '; ')}"


def _describe_progress(rollout: Rollout, now: float) -> str:
    if rollout.halt:
        return rollout.halt.detail
    if rollout.phase == "scheduled":
        return f"it starts at {format_time(rollout.start_at)}"
    outcome = "reverted" if rollout.is_reverted or rollout.phase == "reverting" else "done"
    terms = [f"{len(rollout.list_clusters('done'))} of {len(rollout.entries)} clusters are {outcome}"]
    for state in ("skipped", "ignored"):
        if names := rollout.list_clusters(state):
            terms.append(f"{state}: {summarize_items(names)}")
    if rollout.phase == "holding" and rollout.revert_at is not None:
        terms.append(f"the revert starts at {format_time(rollout.revert_at)}")
    elif rollout.is_in_progress:
        has_passed = have_canaries_passed(rollout, now)
        if names := rollout.list_clusters("changing"):
            terms.append(f"{'changing' if has_passed else 'canaries'}: {summarize_items(names)}")
        elif not has_passed and rollout.canaries_done_at is not None:
            end = format_time(rollout.canaries_done_at + rollout.canary_duration)
            terms.append(f"the canaries are observed until {end}")
        elif not rollout.is_stopped and (names := rollout.list_clusters("pending")):
            terms.append(f"{names[0]} starts unless it is paused or a changed cluster is unhealthy")
    return "; ".join(terms)


def _get_next_action(rollout: Rollout) -> str | None:
    resume, cancel = (f"`ackctl rollout {verb} {rollout.name}`" for verb in ("resume", "cancel"))
    if rollout.halt:
        return f"check the cause, then run {resume} or {cancel}"
    return f"run {resume}" if rollout.is_paused else None


def create_rollout_status(
    rollout: Rollout, now: float, names: Collection[str] | None = None
) -> RolloutStatus:
    """List only the clusters in `names`, if it is given."""
    counts = Counter(entry.state for entry in rollout.entries.values())
    return RolloutStatus(
        name=rollout.name,
        description=_describe_rollout(rollout),
        actor=rollout.actor,
        created_at=rollout.created_at,
        state=_get_state(rollout),
        phase=rollout.phase,
        reason=_describe_progress(rollout, now),
        next_action=_get_next_action(rollout),
        halt_code=rollout.halt.code if rollout.halt else None,
        halt_cluster=rollout.halt.cluster if rollout.halt else None,
        cluster_counts={state: counts[state] for state in get_args(EntryState)},
        canary_count=rollout.canary_count,
        canary_duration=rollout.canary_duration,
        max_concurrent=rollout.max_concurrent,
        start_at=rollout.start_at,
        estimated_finish_at=max(now, rollout.estimate.finish_at) if rollout.estimate else None,
        ready_by=rollout.ready_by,
        ready_at=rollout.ready_at,
        revert_at=None if rollout.phase == "cancelled" else rollout.revert_at,
        is_reverted=rollout.is_reverted,
        deadline_problem=find_deadline_problem(rollout, now),
        clusters=tuple(
            RolloutClusterStatus(name=name, state=entry.state, skip_cause=entry.skip_cause)
            for name, entry in rollout.entries.items()
            if names is None or name in names
        ),
    )


def add_rollouts(status: ClusterStatus, rollouts: Iterable[Rollout], *, is_wait: bool) -> ClusterStatus:
    """A cluster is not ready while a rollout in progress has yet to change it.

    Once that rollout stops, the cluster is ready again, except for a wait, which must not report success.
    """
    for rollout in rollouts:
        if not rollout.has_work_for(status.name):
            continue
        status = replace(status, rollouts=(*status.rollouts, rollout.name))
        is_awaited = rollout.is_in_progress and rollout.entries[status.name].state in ("pending", "changing")
        is_idle = status.state == "ready" or status.reason_code == "servers_unguarded"
        if is_awaited and is_idle and (is_wait or not rollout.is_stopped):
            status = replace(
                status,
                state="paused" if rollout.is_stopped else "resizing",
                reason=f"waiting for rollout {rollout.name}, which is {_get_state(rollout)}",
                reason_code="awaiting_rollout",
                next_action=_get_next_action(rollout),
            )
    return status


def create_rollout_events(before: Rollout | None, after: Rollout, now: float) -> list[NewEvent]:
    messages = {}
    if before is None:
        messages["created"] = f"{_describe_rollout(after)} on {len(after.entries)} clusters"
    elif names := [
        name for name in after.list_clusters("skipped") if before.entries[name].state != "skipped"
    ]:
        causes = (f"{name} ({after.entries[name].skip_cause})" for name in names)
        messages["skipped"] = f"skipped {summarize_items(causes)}"
    if (state := _get_state(after)) != (_get_state(before) if before else "changing"):
        messages[state] = f"{state}: {_describe_progress(after, now)}"
    if after.is_behind_schedule and not (before and before.is_behind_schedule):
        messages["slipping"] = find_deadline_problem(after, now) or ""
    return [
        NewEvent(f"rollout_{kind}", f"rollout {after.name}: {message}", {"rollout": after.name})
        for kind, message in messages.items()
    ]
