"""Which changes of a command become a rollout, and with which defaults. No I/O."""

import hashlib
import math
import secrets
from collections.abc import Mapping

import msgspec

from ackctl.api import types as api
from ackctl.api.rollouts import RolloutCommand, RolloutOptions
from ackctl.config.limits import FleetLimits
from ackctl.config.times import format_time
from ackctl.config.validation import ValidationError
from ackctl.controller.http.fingerprint import compute_fingerprint
from ackctl.controller.rollouts.state import Change, HostDrain, Rollout, RolloutEntry, SpecChange

RolloutRequest = api.ResizeRequest | api.ApplyRequest | api.DrainRequest | api.RebalanceRequest

DEFAULT_CANARY_DURATION = 30.0
DEFAULT_CONCURRENT_SHARE = 0.1
MIN_DEFAULT_CONCURRENT = 10
CLONE_QUEUE_FACTOR = 2
"""Clusters in progress for each clone of the fleet's budget. Others clone while some catch up."""
MAX_ROLLOUT_SIZE = 1024**2
ENTRY_GROWTH = 100
"""The bytes that an entry can gain. The rollout must always fit into one store transaction."""


def get_command(request: RolloutRequest) -> RolloutCommand:
    if isinstance(request, api.DrainRequest):
        return "drain"
    if isinstance(request, api.RebalanceRequest):
        return "rebalance"
    return "resize" if isinstance(request, api.ResizeRequest) else "apply"


def derive_rollout_name(request: RolloutRequest) -> str:
    """Every attempt with one idempotency key derives the same name, so only one creates the rollout."""
    key = request.idempotency_key or secrets.token_hex()
    return f"{get_command(request)}-{hashlib.sha256(key.encode()).hexdigest()[:8]}"


def _get_increase(change: SpecChange, field: str) -> int:
    return int(change.after.get(field, 0) - change.before.get(field, 0))


def _needs_clone(change: Change) -> bool:
    if isinstance(change, SpecChange):
        return _get_increase(change, "replicas") > 0
    return not change.primaries_only if isinstance(change, HostDrain) else change.moves_replicas


def is_additive(change: Change) -> bool:
    """Return whether `change` takes nothing away. The clone budgets pace it, and `cancel` withdraws it."""
    return (
        isinstance(change, SpecChange)
        and change.after.keys() <= {"replicas", "ack_count", "max_clone_rate", "labels"}
        and _get_increase(change, "replicas") >= _get_increase(change, "ack_count") >= 0
    )


def _resolve_times(options: RolloutOptions, now: float) -> RolloutOptions:
    times = {}
    for name, duration in (("ready_by", options.ready_after), ("revert_at", options.revert_after)):
        if duration is not None:
            if getattr(options, name) is not None:
                raise ValidationError(f"{name} is given both as a time and as a duration; omit one")
            times[name] = now + duration
    return msgspec.structs.replace(options, **times)


def validate_options(request: RolloutRequest, options: RolloutOptions, now: float) -> None:
    options = _resolve_times(options, now)
    for name, value in (("ready_by", options.ready_by), ("revert_at", options.revert_at)):
        if value is not None and value <= now:
            raise ValidationError(f"{name}={format_time(value)} has passed; it is {format_time(now)}")
    if options.ready_by and options.revert_at and options.revert_at <= options.ready_by:
        raise ValidationError(
            f"revert_at={format_time(options.revert_at)} must follow ready_by={format_time(options.ready_by)}"
        )
    if options.canary_count is not None and options.canary_count < len(set(options.canary_clusters)):
        raise ValidationError(f"canary_count={options.canary_count} is below the number of canary_clusters")
    if options.revert_at and isinstance(request, api.DrainRequest | api.RebalanceRequest):
        raise ValidationError(f"a {get_command(request)} has no revert; omit revert_at")
    if isinstance(request, api.ResizeRequest) and request.remove:
        raise ValidationError("remove names the instances of one cluster, so it takes no rollout option")


def create_rollout(
    request: RolloutRequest, changes: Mapping[str, Change], limits: FleetLimits, actor: str, now: float
) -> Rollout:
    """The clusters start in the order of `changes`, after the named canaries."""
    options = _resolve_times(request.rollout or RolloutOptions(), now)
    if unknown_names := sorted(set(options.canary_clusters) - changes.keys()):
        raise ValidationError(f"canary_clusters names {unknown_names[0]}, which this command does not change")
    keys = {name: msgspec.json.encode(change) for name, change in changes.items()}
    distinct_changes = {keys[name]: change for name, change in changes.items()}
    indexes = {key: index for index, key in enumerate(distinct_changes)}
    max_concurrent = max(MIN_DEFAULT_CONCURRENT, math.ceil(DEFAULT_CONCURRENT_SHARE * len(changes)))
    if all(map(_needs_clone, changes.values())):
        max_concurrent = CLONE_QUEUE_FACTOR * limits.clones_per_fleet
    canary_count, canary_duration = options.canary_count, options.canary_duration
    if canary_count is None:
        canary_count = len(set(options.canary_clusters)) or 1
    rollout = Rollout(
        name=derive_rollout_name(request),
        command=get_command(request),
        actor=actor,
        fingerprint=compute_fingerprint(get_command(request), request),
        created_at=now,
        changes=tuple(distinct_changes.values()),
        entries={
            name: RolloutEntry(change_index=indexes[keys[name]])
            for name in (*options.canary_clusters, *changes)
        },
        canary_count=min(canary_count, len(changes)),
        canary_clusters=options.canary_clusters,
        canary_duration=DEFAULT_CANARY_DURATION if canary_duration is None else canary_duration,
        max_concurrent=min(options.max_concurrent or max_concurrent, len(changes)),
        max_latency=options.max_latency,
        ready_by=options.ready_by,
        revert_at=options.revert_at,
        start_at=options.ready_by or now,
        phase="scheduled" if options.ready_by else "changing",
    )
    if (size := len(msgspec.json.encode(rollout)) + ENTRY_GROWTH * len(changes)) > MAX_ROLLOUT_SIZE:
        raise ValidationError(
            f"a rollout of these {len(changes)} clusters needs {size} bytes, and the limit is "
            f"{MAX_ROLLOUT_SIZE}; change fewer clusters in one command"
        )
    return rollout
