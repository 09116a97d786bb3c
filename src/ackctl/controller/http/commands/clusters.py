"""The handlers of the commands that change existing clusters' records."""

import functools
import time

from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.config.times import parse_window
from ackctl.config.validation import validate_cluster
from ackctl.controller.http.commands.common import (
    CommandContext,
    create_cluster_edits,
)
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.http.selection import require_known_hosts
from ackctl.protocol import commands
from ackctl.protocol.lifecycle_commands import cancel_change
from ackctl.protocol.record import ClusterRecord


async def handle_resize(context: CommandContext, request: api.ResizeRequest) -> list[Edit]:
    if request.replica_delta is not None:
        if request.replicas is not None or request.remove:
            raise RequestError(
                "invalid", "a relative replica count cannot be combined with replicas or remove"
            )
        if request.idempotency_key is None and request.expected_generation is None and not request.dry_run:
            raise RequestError(
                "invalid",
                "replica_delta needs idempotency_key or expected_generation, so that it applies once",
            )
    return create_cluster_edits(context.cache, "resize", request, functools.partial(resize_record, request))


async def handle_replace(context: CommandContext, request: api.ReplaceRequest) -> list[Edit]:
    require_known_hosts([] if request.to_host is None else [request.to_host], context.cache.hosts.values)
    return create_cluster_edits(
        context.cache,
        "replace",
        request,
        lambda record: commands.request_replacement(
            record, request.instance, request.to_host, donor=request.donor
        ),
    )


async def handle_verify(context: CommandContext, request: api.VerifyRequest) -> list[Edit]:
    def request_verification(record: ClusterRecord) -> ClusterRecord:
        return commands.request_verification(record, frozenset(request.tables), time.time())

    if request.skip and request.tables:
        raise RequestError("invalid", "skip ends the comparisons of all tables, so it takes no table")
    change = commands.waive_verification if request.skip else request_verification
    return create_cluster_edits(context.cache, "verify", request, change)


async def handle_switchover(context: CommandContext, request: api.SwitchoverRequest) -> list[Edit]:
    def request_switchover(record: ClusterRecord) -> ClusterRecord:
        now, window = time.time(), record.spec.switchover_window
        if window and not (request.ignore_window or parse_window(window).is_open(now)):
            raise commands.CommandError(
                f"{record.name}: switchover_window={window!r} is closed; wait, or pass --ignore-window"
            )
        return commands.request_switchover(record, request.target, now)

    return create_cluster_edits(context.cache, "switchover", request, request_switchover)


async def handle_failover(context: CommandContext, request: api.FailoverRequest) -> list[Edit]:
    return create_cluster_edits(
        context.cache,
        "failover",
        request,
        lambda record: commands.order_failover(record, request.accept_data_loss, time.time()),
    )


async def handle_hold(context: CommandContext, request: api.HoldRequest) -> list[Edit]:
    return create_cluster_edits(
        context.cache,
        "hold",
        request,
        lambda record: commands.hold_instance(record, request.instance, request.duration, time.time()),
    )


async def handle_skip_wait(context: CommandContext, request: api.SkipWaitRequest) -> list[Edit]:
    return create_cluster_edits(
        context.cache, "skip_wait", request, lambda record: commands.skip_waits(record, time.time())
    )


async def handle_pause(context: CommandContext, request: api.PauseRequest) -> list[Edit]:
    return create_cluster_edits(
        context.cache, "pause", request, lambda record: commands.set_paused(record, True)
    )


async def handle_resume(context: CommandContext, request: api.ResumeRequest) -> list[Edit]:
    return create_cluster_edits(
        context.cache, "resume", request, lambda record: commands.set_paused(record, False)
    )


async def handle_cancel(context: CommandContext, request: api.CancelRequest) -> list[Edit]:
    return create_cluster_edits(context.cache, "cancel", request, cancel_change)


def resize_record(request: api.ResizeRequest, record: ClusterRecord) -> ClusterRecord:
    counts = (request.replicas, request.replica_delta, request.ack_count, request.ack_floor)
    if all(count is None for count in counts) and not request.remove:
        raise RequestError("invalid", "resize needs replicas, replica_delta, ack_count, ack_floor or remove")
    spec = record.spec
    replicas = spec.replicas
    for name in dict.fromkeys(request.remove):
        replicas -= commands.is_in_declared_size(record, name)
        record = commands.request_removal(record, name)
    if request.replicas is not None:
        replicas = request.replicas
    elif request.replica_delta is not None:
        replicas = spec.replicas + request.replica_delta
    spec = replace(
        spec,
        replicas=replicas,
        ack_count=spec.ack_count if request.ack_count is None else request.ack_count,
        ack_floor=spec.ack_floor if request.ack_floor is None else request.ack_floor,
    )
    validate_cluster(record.name, spec)
    return commands.declare_spec(record, spec)
