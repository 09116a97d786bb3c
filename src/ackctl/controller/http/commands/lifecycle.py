"""The handlers of `restart`, `rotate-passwords`, `delete` and `release`."""

import functools
import secrets

from ackctl.api import types as api
from ackctl.controller.http.commands.common import CommandContext, create_cluster_edits
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.http.selection import create_not_found_error
from ackctl.protocol.configuration import Disposition
from ackctl.protocol.lifecycle_commands import request_decommission, request_restart, request_rotation


async def handle_restart(context: CommandContext, request: api.RestartRequest) -> list[Edit]:
    return create_cluster_edits(context.cache, "restart", request, request_restart)


async def handle_rotation(context: CommandContext, request: api.RotatePasswordsRequest) -> list[Edit]:
    return create_cluster_edits(
        context.cache,
        "rotate-passwords",
        request,
        lambda record: request_rotation(record, secrets.token_hex(32)),
    )


async def handle_delete(context: CommandContext, request: api.DeleteRequest) -> list[Edit]:
    return _create_confirmed_edits(context, "delete", request, Disposition.DELETION)


async def handle_release(context: CommandContext, request: api.ReleaseRequest) -> list[Edit]:
    return _create_confirmed_edits(context, "release", request, Disposition.RELEASE)


def _create_confirmed_edits(
    context: CommandContext, command: str, request: api.ConfirmedChange, disposition: Disposition
) -> list[Edit]:
    if len(request.clusters) != 1 or request.labels:
        raise RequestError("invalid", f"{command} takes the name of one cluster, and no pattern or label")
    (name,) = request.clusters
    if name not in context.cache.clusters.values:
        raise create_not_found_error("cluster name", name, context.cache.clusters.values)
    if request.confirm != name and not request.dry_run:
        raise RequestError(
            "invalid", f"{name}: confirm={request.confirm!r} is not the cluster's name; nothing has changed"
        )
    change_record = functools.partial(request_decommission, disposition=disposition)
    return create_cluster_edits(context.cache, command, request, change_record)
