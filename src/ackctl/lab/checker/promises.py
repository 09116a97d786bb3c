"""The checks of the five promises. They are derived from the promises' text, not from the planner."""

import itertools
import math
import re
import sys
from collections.abc import Callable, Iterator

import numpy as np

from ackctl.lab.checker.evidence import ClusterEvidence, Declaration
from ackctl.lab.checker.report import SLOW_SCALE_UP, ClusterReport, Promise, Violation
from ackctl.lab.checker.rows import (
    check_checksums,
    check_ledger,
    check_reads,
    check_updated_rows,
    judge_recorded_reads,
)
from ackctl.lab.checker.scale_up import MAX_CAUGHT_UP_LAG, judge_scale_ups
from ackctl.lab.checker.timeline import Counts, Mask, Timeline
from ackctl.lab.load.history import Outcome

DECLARATION_DELAY = 5.0
"""A spec may still govern a step for this duration after the next one was recorded."""
REMOVAL_DELAY = 2.0
"""A copy that a fault destroys within this duration before a deletion still counts toward its proof."""

_GATE_ERROR_PREFIXES = ("NOREPLICAS", "UNKNOWN")
_END_OF_TIME = sys.float_info.max


def check_cluster(evidence: ClusterEvidence, max_p99_ratio: float | None = None) -> ClusterReport:
    """A missed latency bound is always reported, but is a violation only with `max_p99_ratio`."""
    timeline = Timeline(evidence)
    is_excused = _find_excused_writes(timeline)
    read_judgment = judge_recorded_reads(timeline, is_excused)
    scale_ups = list(judge_scale_ups(timeline, max_p99_ratio))
    replica_counts = timeline.count_holders(timeline.receipt_times, timeline.finished) - 1
    violations = [
        *check_replica_counts(timeline, replica_counts),
        *check_final_copies(timeline),
        *check_stored_values(timeline),
        *check_updated_rows(timeline, is_excused),
        *check_ledger(evidence),
        *check_reads(timeline, read_judgment),
        *check_checksums(evidence),
        *check_ack_floor(timeline),
        *check_gate_errors(timeline),
        *check_deletions(timeline),
        *check_ack_count_increases(timeline),
        *(
            Violation(Promise.SMOOTH_SCALE_UP, evidence.history.cluster, SLOW_SCALE_UP, item.message)
            for item in scale_ups
            if max_p99_ratio and item.result == "missed"
        ),
        *check_completion(evidence),
    ]
    writes = evidence.history.writes
    counts, totals = np.unique(np.maximum(replica_counts, 0), return_counts=True)
    return ClusterReport(
        cluster=evidence.history.cluster,
        success_count=len(timeline.writes),
        failure_count=int((~writes["is_probe"] & (writes["outcome"] != Outcome.SUCCEEDED)).sum()),
        replica_counts=dict(zip(counts.tolist(), totals.tolist(), strict=True)),
        violations=violations,
        read_count=len(evidence.history.reads),
        unfenced_read_count=int(read_judgment.is_stale_in_fencing_gap.sum()),
        compared_copies=sorted(evidence.checksums),
        uncompared_copies=sorted(evidence.final_states.keys() - evidence.checksums.keys()),
        scale_ups=scale_ups,
    )


def check_replica_counts(timeline: Timeline, replica_counts: Counts) -> Iterator[Violation]:
    required = np.maximum(timeline.lowest_ack_counts, _compute_floors(timeline))
    yield from _report_writes(
        timeline,
        replica_counts < required,
        Promise.DURABLE_WRITES,
        "under_replicated",
        lambda index: (
            f"succeeded on too few replicas ({max(replica_counts[index], 0)} held the first; "
            f"{required[index]} required)"
        ),
    )
    gtids = timeline.writes["text_index"].astype(np.int64) << 40 | timeline.writes["number"]
    is_duplicate = np.ones(len(gtids), np.bool_)
    is_duplicate[np.unique(gtids, return_index=True)[1]] = False
    yield from _report_writes(
        timeline, is_duplicate, Promise.DURABLE_WRITES, "duplicate_gtid", "reused a GTID"
    )


def check_final_copies(timeline: Timeline) -> Iterator[Violation]:
    """Each write is on every primary that takes clients, or, without one, on some intact copy."""
    evidence = timeline.evidence
    held = {name: timeline.find_writes_in(state.held_set) for name, state in evidence.final_states.items()}
    if primaries := evidence.get_open_primaries():
        is_present = np.all([held[name] for name in primaries], axis=0)
        location = f"primary {', '.join(primaries)}"
    else:
        unreachable = timeline.receipt_times.keys() - evidence.deletion_times.keys() - held.keys()
        unreachable_counts = timeline.count_intact_holders(unreachable, _END_OF_TIME, _END_OF_TIME)
        is_present = np.any([unreachable_counts > 0, *held.values()], axis=0)
        location = "any remaining instance"
    yield from _report_writes(
        timeline,
        ~is_present & ~_find_excused_writes(timeline),
        Promise.DURABLE_WRITES,
        "lost",
        f"are lost: they are not on {location}",
    )


def check_stored_values(timeline: Timeline) -> Iterator[Violation]:
    """The final primary stores each write, or one that may have followed it, and no refused write."""
    evidence = timeline.evidence
    if evidence.stored_write_ids is None:
        return
    writes = evidence.history.writes
    may_commit = np.isin(writes["outcome"], (Outcome.SUCCEEDED, Outcome.UNKNOWN))
    if unexpected := np.setdiff1d(evidence.stored_write_ids, writes["write_id"][may_commit]).tolist():
        message = f"{len(unexpected):,} stored writes were refused or never sent, such as ID {unexpected[0]}"
        yield Violation(Promise.ACK_FLOOR, evidence.history.cluster, "refused_write_stored", message)
    if evidence.history.load.engine == "sim":  # Its writes overwrite keys; those on MySQL insert rows.
        stored = writes[np.isin(writes["write_id"], evidence.stored_write_ids)]
        latest_commit_times = np.full(writes["key"].max(initial=0) + 1, -np.inf)
        latest_commit_times[stored["key"]] = np.where(
            stored["outcome"] == Outcome.SUCCEEDED, stored["finished"], np.inf
        )
        is_missing = timeline.writes["sent"] > latest_commit_times[timeline.writes["key"]]
    else:
        is_missing = ~np.isin(timeline.writes["write_id"], evidence.stored_write_ids)
    yield from _report_writes(
        timeline,
        is_missing & ~_find_excused_writes(timeline),
        Promise.DURABLE_WRITES,
        "missing_value",
        "are lost: a read of the final primary returns no value or an older one",
    )


def check_ack_floor(timeline: Timeline) -> Iterator[Violation]:
    floors = _compute_floors(timeline)
    yield from _report_writes(
        timeline,
        timeline.highest_ack_counts < floors,
        Promise.ACK_FLOOR,
        "below_floor",
        lambda index: f"committed at K={timeline.highest_ack_counts[index]}, below ack_floor={floors[index]}",
    )
    for previous, change in itertools.pairwise(timeline.get_ack_count_changes()):
        floor = min(spec.ack_floor for spec in _get_active_specs(timeline, change.earliest, change.latest))
        if change.ack_count < min(previous.ack_count, floor):
            message = (
                f"K fell from {previous.ack_count} to {change.ack_count} at "
                f"{timeline.describe_time(change.latest)}, with ack_floor={floor}"
            )
            yield Violation(Promise.ACK_FLOOR, timeline.evidence.history.cluster, "fell_below_floor", message)


def check_gate_errors(timeline: Timeline) -> Iterator[Violation]:
    history = timeline.evidence.history
    for text, count in history.count_errors().items():
        if text.startswith(_GATE_ERROR_PREFIXES) and len(re.findall(r"[0-9]+", text)) < 2:
            message = f"the error {text!r} does not name the required and available acks"
            yield Violation(Promise.ACK_FLOOR, history.cluster, "unclear_error", message, count)


def check_deletions(timeline: Timeline) -> Iterator[Violation]:
    """At each deletion, the other copies held each earlier write K + 1 times, at the lowest K since."""
    evidence = timeline.evidence
    changes = timeline.get_ack_count_changes()
    for instance, time in evidence.deletion_times.items():
        deleted = {name for name, deletion_time in evidence.deletion_times.items() if deletion_time <= time}
        remaining = timeline.receipt_times.keys() - deleted
        holder_counts = timeline.count_intact_holders(remaining, time, time - REMOVAL_DELAY)
        required = np.maximum(timeline.lowest_ack_counts, 1)
        for change in changes:
            if change.earliest <= time:
                is_earlier = timeline.writes["sent"] <= change.latest
                required[is_earlier] = np.minimum(required[is_earlier], change.ack_count)
        was_held = (timeline.finished <= time) & (timeline.count_intact_holders([instance], time, time) > 0)
        description = f"were left on fewer than K + 1 copies by the deletion of {instance}"
        yield from _report_writes(
            timeline,
            was_held & (holder_counts <= required),
            Promise.SAFE_REMOVAL,
            "unsafe_deletion",
            f"{description} at {timeline.describe_time(time)}",
        )


def check_ack_count_increases(timeline: Timeline) -> Iterator[Violation]:
    """K rises with K replicas caught up; in a scale-up without faults, with all that were declared."""
    evidence = timeline.evidence
    changes = timeline.get_ack_count_changes()
    for index, change in enumerate(changes):
        if index == 0 or change.ack_count < changes[index - 1].ack_count:
            continue
        time = change.latest
        required = change.ack_count
        is_new_maximum = change.ack_count > max(earlier.ack_count for earlier in changes[:index])
        if is_new_maximum and not any(fault.time <= time for fault in evidence.faults):
            specs = _get_active_specs(timeline, change.earliest, time)
            required = min((spec.replicas for spec in specs if spec.ack_count >= required), default=required)
        due_count = np.searchsorted(timeline.finished, change.earliest - MAX_CAUGHT_UP_LAG)
        instances = {
            run.instance for run in evidence.incarnations if any(item.time <= time for item in run.receipts)
        }
        caught_up_count = sum(
            bool((timeline.receipt_times[instance][:due_count] <= time).all())
            for instance in instances
            if evidence.deletion_times.get(instance, math.inf) > time
        )
        if caught_up_count - 1 < required:
            message = (
                f"K rose to {change.ack_count} at {timeline.describe_time(time)} "
                f"with {caught_up_count - 1} of {required} replicas caught up"
            )
            yield Violation(Promise.SMOOTH_SCALE_UP, evidence.history.cluster, "early_ack_count", message)


def check_completion(evidence: ClusterEvidence) -> Iterator[Violation]:
    primaries = evidence.get_open_primaries()
    spec = evidence.declarations[-1]
    if len(primaries) > 1 or not (primaries or evidence.stop_reason):
        message = f"{len(primaries)} primaries take writes: {primaries}"
    elif evidence.stop_reason:
        return
    elif (ack_count := evidence.final_states[primaries[0]].ack_count) != spec.ack_count:
        message = f"K is {ack_count}, but ack_count={spec.ack_count} was declared"
    elif (replica_count := evidence.final_states[primaries[0]].connected_replica_count) != spec.replicas:
        message = f"{replica_count} replicas are attached, but replicas={spec.replicas} was declared"
    else:
        return
    yield Violation(Promise.RESIZE_COMPLETION, evidence.history.cluster, "incomplete", message)


def _report_writes(
    timeline: Timeline, is_affected: Mask, promise: Promise, kind: str, problem: str | Callable[[int], str]
) -> Iterator[Violation]:
    if count := int(is_affected.sum()):
        index = int(is_affected.argmax())
        text = problem if isinstance(problem, str) else problem(index)
        message = f"{count:,} writes {text}; the first is {timeline.describe_write(index)}"
        yield Violation(promise, timeline.evidence.history.cluster, kind, message, count)


def _find_excused_writes(timeline: Timeline) -> Mask:
    """With `allows_loss`, return the writes for which faults destroyed more than K copies."""
    evidence = timeline.evidence
    faults = [fault for fault in evidence.faults if fault.destroys_data and evidence.allows_loss]
    counts = timeline.count_holders({fault.instance for fault in faults if fault.instance}, _END_OF_TIME)
    return counts > np.maximum(timeline.lowest_ack_counts, _compute_floors(timeline))


def _compute_floors(timeline: Timeline) -> Counts:
    """Return the floor that binds each write. A raised floor binds once K has reached it."""
    specs = timeline.evidence.declarations
    floors = np.full(len(timeline.writes), min(spec.ack_floor for spec in specs))
    changes = timeline.get_ack_count_changes()
    change_ends = [*(change.earliest for change in changes[1:]), math.inf]
    for index, spec in enumerate(specs):
        start = -math.inf
        if index > 0:
            effective_at = spec.time + DECLARATION_DELAY
            reached_times = [
                max(change.latest, effective_at)
                for change, change_end in zip(changes, change_ends, strict=False)
                if change.ack_count >= spec.ack_floor and change_end > effective_at
            ]
            start = min(reached_times, default=math.inf)
        end = next((later.time for later in specs[index:] if later.ack_floor < spec.ack_floor), math.inf)
        is_bound = (timeline.writes["sent"] >= start) & (timeline.finished < end)
        floors[is_bound] = np.maximum(floors[is_bound], spec.ack_floor)
    return floors


def _get_active_specs(timeline: Timeline, start: float, end: float) -> list[Declaration]:
    specs = timeline.evidence.declarations
    expiry_times = [*(spec.time + DECLARATION_DELAY for spec in specs[1:]), math.inf]
    return [
        spec
        for spec, expiry_time in zip(specs, expiry_times, strict=True)
        if expiry_time >= start and (spec.time <= end or spec is specs[0])
    ]
