"""One handler for each command. A handler translates its request into edits of the store."""

from collections.abc import Awaitable, Callable
from typing import Any

from ackctl.api import types as api
from ackctl.controller.http.commands import (
    apply,
    backups,
    clusters,
    hosts,
    lifecycle,
    rebalance,
    recovery,
    rollouts,
    throttle,
)
from ackctl.controller.http.commands.common import CommandContext
from ackctl.controller.http.idempotency import Edit

Handler = Callable[[CommandContext, api.RequestT], Awaitable[list[Edit]]]


def _bind_handler(
    route: api.Route[api.RequestT, api.ChangeResponse], handler: Handler[api.RequestT]
) -> tuple[api.Route[Any, Any], Handler[Any]]:
    """Make the type checker compare the request types of `route` and `handler`."""
    return route, handler


COMMAND_HANDLERS = dict(
    [
        _bind_handler(api.APPLY, apply.handle_apply),
        _bind_handler(api.ADOPT, recovery.handle_adopt),
        _bind_handler(api.DELETE_ORPHAN, recovery.handle_delete_orphan),
        _bind_handler(api.RESIZE, clusters.handle_resize),
        _bind_handler(api.REPLACE, clusters.handle_replace),
        _bind_handler(api.REBALANCE, rebalance.handle_rebalance),
        _bind_handler(api.VERIFY, clusters.handle_verify),
        _bind_handler(api.THROTTLE, throttle.handle_throttle),
        _bind_handler(api.BACKUP, backups.handle_backup),
        _bind_handler(api.RESTORE, backups.handle_restore),
        _bind_handler(api.SWITCHOVER, clusters.handle_switchover),
        _bind_handler(api.FAILOVER, clusters.handle_failover),
        _bind_handler(api.HOLD, clusters.handle_hold),
        _bind_handler(api.SKIP_WAIT, clusters.handle_skip_wait),
        _bind_handler(api.RESTART, lifecycle.handle_restart),
        _bind_handler(api.ROTATE_PASSWORDS, lifecycle.handle_rotation),
        _bind_handler(api.DELETE, lifecycle.handle_delete),
        _bind_handler(api.RELEASE, lifecycle.handle_release),
        _bind_handler(api.PAUSE, clusters.handle_pause),
        _bind_handler(api.RESUME, clusters.handle_resume),
        _bind_handler(api.CANCEL, clusters.handle_cancel),
        _bind_handler(api.CORDON, hosts.handle_cordon),
        _bind_handler(api.UNCORDON, hosts.handle_uncordon),
        _bind_handler(api.DRAIN, hosts.handle_drain),
        _bind_handler(api.RETIRE, hosts.handle_retire),
        _bind_handler(api.PAUSE_ROLLOUT, rollouts.handle_pause),
        _bind_handler(api.RESUME_ROLLOUT, rollouts.handle_resume),
        _bind_handler(api.CANCEL_ROLLOUT, rollouts.handle_cancel),
    ]
)
