"""The handler of the command that changes the pacing of clones for a limited time."""

import time

from ackctl.api import types as api
from ackctl.config.units import format_duration, format_rate
from ackctl.controller.http.commands.common import CommandContext, create_cluster_edits
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.idempotency import Edit
from ackctl.protocol import commands
from ackctl.protocol.pacing import PacingMode
from ackctl.protocol.throttle import Throttle

MIN_RATE = 1000**2
"""A relay keeps up to half of this rate under any override."""
MAX_RATE = 1000**4


async def handle_throttle(context: CommandContext, request: api.ThrottleRequest) -> list[Edit]:
    throttle = _create_throttle(request)
    return create_cluster_edits(
        context.cache, "throttle", request, lambda record: commands.set_throttle(record, throttle)
    )


def _create_throttle(request: api.ThrottleRequest) -> Throttle | None:
    if (request.mode == "rate") != (request.rate is not None):
        raise RequestError("invalid", "mode=rate needs a rate, and no other mode takes one")
    if request.mode == "reset":
        if request.duration is not None:
            raise RequestError("invalid", "a reset ends the throttle, so it takes no duration")
        return None
    if request.rate is not None and not MIN_RATE <= request.rate <= MAX_RATE:
        raise RequestError(
            "invalid",
            f"rate={format_rate(request.rate)} is invalid; expected {format_rate(MIN_RATE)} to "
            f"{format_rate(MAX_RATE)}, or a suspension",
        )
    duration = api.DEFAULT_THROTTLE_DURATION if request.duration is None else request.duration
    if not 1 <= duration <= api.MAX_THROTTLE_DURATION:
        raise RequestError(
            "invalid",
            f"duration={duration:g}s is invalid; expected 1s to {format_duration(api.MAX_THROTTLE_DURATION)}",
        )
    return Throttle(mode=PacingMode(request.mode), rate=request.rate or 0, expires_at=time.time() + duration)
