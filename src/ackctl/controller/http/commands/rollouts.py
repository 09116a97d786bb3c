"""The handlers of the commands that pause, resume and cancel a rollout."""

import time
from collections.abc import Callable

from ackctl.api import types as api
from ackctl.controller.http.commands.common import CommandContext
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.http.selection import create_not_found_error
from ackctl.controller.rollouts.decisions import cancel_rollout, pause_rollout, resume_rollout
from ackctl.controller.rollouts.state import Rollout
from ackctl.controller.rollouts.writer import get_event_cursor
from ackctl.controller.state.schema import NewEvent, StoredRollout


async def handle_pause(context: CommandContext, request: api.PauseRolloutRequest) -> list[Edit]:
    return _create_edits(context, request.rollout, "paused", pause_rollout)


async def handle_resume(context: CommandContext, request: api.ResumeRolloutRequest) -> list[Edit]:
    return _create_edits(
        context,
        request.rollout,
        "resumed",
        lambda rollout: resume_rollout(rollout, request.ignored_clusters, get_event_cursor(context.cache)),
        f", ignoring {', '.join(request.ignored_clusters)}" if request.ignored_clusters else "",
    )


async def handle_cancel(context: CommandContext, request: api.CancelRolloutRequest) -> list[Edit]:
    return _create_edits(
        context,
        request.rollout,
        "reverting" if request.revert else "cancelled",
        lambda rollout: cancel_rollout(rollout, time.time(), reverts=request.revert),
    )


def _create_edits(
    context: CommandContext,
    name: str,
    outcome: str,
    change_rollout: Callable[[Rollout], Rollout],
    detail: str = "",
) -> list[Edit]:
    def compute_value() -> tuple[StoredRollout, NewEvent]:
        rollouts = context.cache.rollouts.values
        if name not in rollouts:
            raise create_not_found_error("rollout", name, rollouts)
        event = NewEvent(f"rollout_{outcome}", f"rollout {name}: {outcome}{detail}", {"rollout": name})
        return StoredRollout(rollout=change_rollout(rollouts[name].rollout)), event

    return [Edit("rollout", name, compute_value)]
