"""Paces a replica's catch-up by the primary's commit latency (journal/decisions/catch-up.md)."""

import asyncio
import contextlib
import math
import time

from msgspec.structs import replace

from ackctl.agent.instance.instance import Instance
from ackctl.agent.provisioning.throttle import Throttle
from ackctl.agent.replica.source import LocalPeer
from ackctl.agent.resources.latency import LatencyFeedback, LatencyState
from ackctl.agent.resources.window_proxy import WindowProxy
from ackctl.agent.timing import RATE_WINDOW, RateMeter
from ackctl.protocol.configuration import Peer, ReplicaRole, Role
from ackctl.relay.rate_law import MAX_GROWTH

START_SHARE = 1 / 32
MIN_BACKLOG_DURATION = 1.0
"""Seconds of commits. A receiver with less is current, within the age of the two positions."""
MIN_RECEIVE_RATE_FACTOR = 1.25
"""A receiver below this multiple of the commit rate does not back off."""
MIN_SLOW_RECEIVE_RATE_FACTOR = 1.05
"""Only a receiver below this multiple is accelerated while commits are slow."""


class CatchUpThrottle(Throttle):
    """Keeps the receiver faster than the primary's commits, whatever their latency, so that it finishes."""

    def __init__(self, instance: Instance) -> None:
        # In repeated pauses of several seconds, the backlog would grow.
        super().__init__(instance, START_SHARE, can_pause_for_tail=False)
        self.is_paused = False
        self._receive_meter = RateMeter()
        self._measured_at = math.inf
        """The meter has no rate before this time."""

    def _apply_feedback(self, feedback_by_cluster: dict[str, LatencyFeedback]) -> None:
        controller, previous_share = self._controller, self._controller.law.rate
        super()._apply_feedback(feedback_by_cluster)
        feedback, held_count = (
            feedback_by_cluster.get(self._instance.cluster),
            len(self._instance.last_held_set),
        )
        self._receive_meter.add_sample(now := time.monotonic(), held_count)
        self._measured_at = min(self._measured_at, now + RATE_WINDOW)
        if feedback and feedback.state is not LatencyState.IDLE:
            if feedback.transaction_count - held_count < MIN_BACKLOG_DURATION * feedback.commit_rate:
                controller.is_paused = False
            min_rate = MIN_RECEIVE_RATE_FACTOR * feedback.commit_rate
            if now >= self._measured_at and self._receive_meter.rate < min_rate:
                is_gaining = self._receive_meter.rate >= MIN_SLOW_RECEIVE_RATE_FACTOR * feedback.commit_rate
                keeps_share = is_gaining and any(map(_is_slow, feedback_by_cluster.values()))
                controller.raise_share(previous_share * (1 if keeps_share else 1 + MAX_GROWTH))
        self.is_paused = controller.is_paused and not self._has_write_outage


def _is_slow(feedback: LatencyFeedback) -> bool:
    states = {feedback.state, (feedback.tail or feedback).state}
    return not states <= {LatencyState.IDLE, LatencyState.NORMAL}


class CatchUpPacer:
    """Routes the receiver through a proxy while the replica neither acks nor serves reads.

    No commit and no client depends on such a replica, so the agent's exit only pauses the catch-up.
    """

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._route: tuple[Peer, LocalPeer] | None = None
        """The configured source, and the proxy that leads to it."""
        self._exit_stack = contextlib.ExitStack()

    async def route_role(self, role: Role) -> Role:
        """Return the role to apply to the engine, and close a proxy that it does not use."""
        # Leaving the proxy starts a stopped applier, so it must precede the confirmation of a hold.
        is_enabled = self._instance.host.settings.paces_clones and not self._instance.configuration.is_held
        if not (is_enabled and isinstance(role, ReplicaRole) and role.source) or role.acking or role.serving:
            self.close_proxy()
            return role
        if self._route is None or self._route[0] != role.source:
            self.close_proxy()
            self._route = (role.source, await self._start_proxy(role.source))
        return replace(role, source=self._route[1])

    def close_proxy(self) -> None:
        self._route = None
        self._exit_stack.close()

    async def _start_proxy(self, source: Peer) -> LocalPeer:
        throttle = CatchUpThrottle(self._instance)
        upstream_address = self._instance.host.settings.translate_address(source.address)
        proxy = WindowProxy(upstream_address, throttle.get_share, lambda: throttle.is_paused)

        async def run_throttle() -> None:
            """An engine takes seconds to start its receiver. An idle window would grow to its maximum."""
            await proxy.has_stream.wait()
            await throttle.run()

        address = await proxy.start_listening()
        self._exit_stack.callback(proxy.close)
        self._exit_stack.callback(asyncio.create_task(run_throttle()).cancel)
        return LocalPeer(source.instance, address, source.agent_address)
