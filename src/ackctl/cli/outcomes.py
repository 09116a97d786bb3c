"""Whether a change has taken effect. A cluster also becomes ready after an abort or a cancellation."""

from collections.abc import Callable, Iterator
from typing import Any

import msgspec

from ackctl.api import types
from ackctl.api.client import Client

_COUNT_FIELDS = ("replicas", "ack_count", "ack_floor")
_PROMOTION_KINDS = ("promote", "promote_with_data_loss")
_ABORT_KINDS = ("abort_failover", "resume_primary", "abort_switchover")


def find_unmet_results(
    client: Client, request: types.Change, generation: int, status: types.ClusterStatus
) -> Iterator[str]:
    """Yield what `request`, which has declared `generation`, asked for and the final `status` lacks."""
    is_superseded = status.generation > generation
    if isinstance(request, types.ConfirmedChange):
        expected_state = "deleted" if isinstance(request, types.DeleteRequest) else "released"
        if status.state != expected_state:
            yield f"it is {status.state}, expected {expected_state}"
        elif expected_state == "released":
            yield from _check_released_servers(status)
    elif status.state in ("deleted", "released"):
        # A pattern or a fleet file skips a cluster that was decommissioned before the request.
        if is_superseded:
            yield f"it was {status.state} during the wait"
    elif isinstance(request, types.SwitchoverRequest | types.FailoverRequest):
        yield from _check_promotion(client, request, status)
    elif isinstance(request, types.RestartRequest):
        yield from _check_restart(client, generation, status)
    elif isinstance(request, types.ResizeRequest):
        yield from _check_resize(client, request, generation, status)
    elif isinstance(request, types.ReplaceRequest):
        yield from _check_removals((request.instance,), status)
    elif isinstance(request, types.VerifyRequest):
        yield from () if request.skip else _check_verification(client, request, status)
    elif isinstance(request, types.BackupRequest):
        if status.backup and status.backup.is_requested:
            yield f"{status.backup.failure_count} attempts failed, and more follow: {status.backup.error}"
    elif isinstance(request, types.ThrottleRequest):
        if (throttle := status.throttle) and (throttle.mode, throttle.rate) != (request.mode, request.rate):
            yield "another throttle has superseded it"
    elif isinstance(request, types.HoldRequest):
        if request.duration and all(item.name != request.instance for item in status.instances):
            yield f"{request.instance} was removed"
    elif isinstance(request, types.ApplyRequest) and (is_superseded or not status.rollouts):
        # An `apply` leaves fields to a scheduled rollout, with a warning.
        yield from _check_spec(msgspec.structs.asdict(request.clusters[status.name]), status)


def _check_spec(expected_values: dict[str, Any], status: types.ClusterStatus) -> Iterator[str]:
    for field, expected in expected_values.items():
        if (actual := getattr(status.spec, field)) != expected:
            is_number = isinstance(expected, int | float)
            yield f"it declares {field}={actual}, expected {expected}" if is_number else f"{field} differs"


def _check_released_servers(status: types.ClusterStatus) -> Iterator[str]:
    """An agent also confirms the release of a server that has exited, and nothing restarts that."""
    for instance in status.instances:
        if instance.error:
            yield (
                f"it is released, but {instance.name} does not answer ({instance.error}); "
                "start it with the command in its event `released`"
            )


def _check_removals(names: tuple[str, ...], status: types.ClusterStatus) -> Iterator[str]:
    return (f"{item.name} is still a member" for item in status.instances if item.name in names)


def _check_resize(
    client: Client, request: types.ResizeRequest, generation: int, status: types.ClusterStatus
) -> Iterator[str]:
    counts = {field: count for field in _COUNT_FIELDS if (count := getattr(request, field)) is not None}
    if request.replica_delta and status.generation > generation:
        if events := _read_events_since(client, status.name, ("resize",), _match_request(request)):
            counts["replicas"] = events[0].details["replicas"]
        else:
            yield "the result is unknown, because the event log no longer has the resize"
    yield from _check_spec(counts, status)
    yield from _check_removals(request.remove, status)


def _find_restart_ending(events: tuple[types.Event, ...]) -> str | None:
    """The events from a `delete` through the next `cancel` belong to that deletion."""
    is_deleting = False
    for event in events:
        if is_deleting or event.kind == "delete":
            is_deleting = event.kind != "cancel"
        elif event.kind != "restart":
            return event.kind
    return None


def _check_restart(client: Client, generation: int, status: types.ClusterStatus) -> Iterator[str]:
    def is_order(event: types.Event) -> bool:
        return event.kind == "restart" and event.details["generation"] <= generation

    if status.generation > generation:
        kinds = ("restart", "delete", "cancel", "complete_resize")
        kind = _find_restart_ending(_read_events_since(client, status.name, kinds, is_order))
        if kind != "complete_resize":
            yield "the restart was cancelled" if kind else "the event log has no completion of the restart"
    for instance in status.instances:
        if instance.pending_options:
            yield f"{instance.name} needs another restart for {', '.join(instance.pending_options)}"


def _check_promotion(
    client: Client, request: types.SwitchoverRequest | types.FailoverRequest, status: types.ClusterStatus
) -> Iterator[str]:
    command = "failover" if isinstance(request, types.FailoverRequest) else "switchover"
    target = request.target if isinstance(request, types.SwitchoverRequest) else None
    kinds = (command, *_PROMOTION_KINDS, *_ABORT_KINDS)
    events = _read_events_since(client, status.name, kinds, _match_request(request))
    kind = next((event.kind for event in events if event.kind != command), None)
    if not events:
        yield f"the result is unknown, because the event log no longer has the {command}"
    elif kind not in _PROMOTION_KINDS or target not in (None, status.primary):
        yield f"the {command} did not complete and the primary is {status.primary}"


def _check_verification(
    client: Client, request: types.VerifyRequest, status: types.ClusterStatus
) -> Iterator[str]:
    """The status can show an earlier or a later verification than that of `request`."""
    events = _read_events_since(
        client, status.name, ("verify", "finish_verification"), _match_request(request)
    )
    result = next((event.details for event in events if event.kind != "verify"), None)
    if result is None:
        yield "the result is unknown, because the event log has no end of the verification"
        return
    yield from (f"{name} differs: {detail}" for name, detail in result["differences"].items())
    if result["error"]:
        yield f"the verification is incomplete: {result['error']}"


def _match_request(request: types.Change) -> Callable[[types.Event], bool]:
    """A repeated request finds the event of its first attempt."""
    return lambda event: event.details.get("idempotency_key") == request.idempotency_key


def _read_events_since(
    client: Client, cluster: str, kinds: tuple[str, ...], is_start: Callable[[types.Event], bool]
) -> tuple[types.Event, ...]:
    """Return the last event that satisfies `is_start` and the later ones, or nothing."""
    events = client.call(types.EVENTS, types.EventsRequest(cluster=cluster, kinds=kinds)).events
    indexes = [index for index, event in enumerate(events) if is_start(event)]
    return events[indexes[-1] :] if indexes else ()
