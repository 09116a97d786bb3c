"""Paces a transfer by the feedback of the primaries that it can slow, read from their agents directly."""

import asyncio
import heapq
import time
from collections.abc import Callable

import aiohttp
import msgspec

from ackctl.agent.supervision.instance import Instance
from ackctl.agent.timing import align_poll_interval
from ackctl.agent.transfer.latency import LatencyFeedback, LatencyState
from ackctl.agent.transfer.rate_control import MIN_SHARE, LatencyController
from ackctl.protocol.configuration import Peer, PrimaryRole, ReplicaRole
from ackctl.transport.client import get_base_url
from ackctl.transport.settings import SettingsError

FEEDBACK_PATH = "/v1/instances/{instance}/latency-verdict"
REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=1.0)
POLL_INTERVAL = 0.1
IDLE_POLL_INTERVAL = 0.5
CLONE_START_SHARE = 1 / 2
MAX_COLOCATED_CLUSTER_COUNT = 2
"""The instances of a host share its disk, CPUs and link, so its busiest clusters stand for the others."""
MIN_COLOCATED_COMMIT_RATE = 50.0


def get_local_feedback(instance: Instance) -> LatencyFeedback:
    is_primary = isinstance(instance.state_file.current.configuration.role, PrimaryRole)
    is_serving = is_primary and instance.observation is not None and instance.observation.is_gate_open
    return instance.ack_waits.request_feedback(time.monotonic()) if is_serving else LatencyFeedback()


class Throttle:
    """Protects the cluster of `instance` if that replicates, and those whose commits depend on its host."""

    def __init__(self, instance: Instance, start_share: float) -> None:
        self.primary: Peer | None = None
        """One more primary to protect."""
        self._instance = instance
        self._controller = LatencyController(start_share)
        self._is_enabled = instance.host.settings.paces_clones
        self._has_logged_failure = False

    def get_share(self) -> float:
        if not self._is_enabled:
            return 1.0
        return MIN_SHARE if self._controller.is_paused else self._controller.law.rate

    async def run(self, notify_share_change: Callable[[], None] = lambda: None) -> None:
        while True:
            share = self.get_share()
            feedback_by_cluster = await self._fetch_feedback_by_cluster() if self._is_enabled else {}
            self._apply_feedback(feedback_by_cluster)
            if self.get_share() != share:
                notify_share_change()
            is_idle = all(feedback.state is LatencyState.IDLE for feedback in feedback_by_cluster.values())
            await asyncio.sleep(align_poll_interval(IDLE_POLL_INTERVAL if is_idle else POLL_INTERVAL))

    def _apply_feedback(self, feedback_by_cluster: dict[str, LatencyFeedback]) -> None:
        self._controller.update_share(feedback_by_cluster)

    async def _fetch_feedback_by_cluster(self) -> dict[str, LatencyFeedback]:
        """Return them by cluster."""
        own, feedback_by_cluster, primaries = self._instance, {}, {}
        colocated = (item for item in own.host.list_instances() if item.cluster != own.cluster)
        busiest = heapq.nlargest(MAX_COLOCATED_CLUSTER_COUNT, colocated, key=_get_dependent_commit_rate)
        for instance in (own, *filter(_get_dependent_commit_rate, busiest)):
            role = instance.configuration.role
            source = role.source if isinstance(role, ReplicaRole) else None
            if primary := source or (self.primary if instance is own else None):
                primaries[instance.cluster] = primary
            else:
                feedback_by_cluster[instance.cluster] = get_local_feedback(instance)
        fetched = await asyncio.gather(*map(self._fetch_feedback, primaries.values()))
        return feedback_by_cluster | {
            name: feedback for name, feedback in zip(primaries, fetched, strict=True) if feedback
        }

    async def _fetch_feedback(self, primary: Peer) -> LatencyFeedback | None:
        host = self._instance.host
        try:
            address = host.settings.translate_address(primary.agent_address)
            url = get_base_url(address, host.settings.security.tls)
            url += FEEDBACK_PATH.format(instance=primary.instance)
            async with host.http_session.get(url, timeout=REQUEST_TIMEOUT, raise_for_status=True) as response:
                return msgspec.json.decode(await response.read(), type=LatencyFeedback)
        except (aiohttp.ClientError, TimeoutError, SettingsError, msgspec.DecodeError) as error:
            if not self._has_logged_failure:
                self._has_logged_failure = True
                # The text of an aiohttp response error omits the request's headers; its repr does not.
                cause = str(error) or type(error).__name__
                self._instance.log.warning("no_clone_feedback", primary=primary.instance, error=cause)
            return None


def _get_dependent_commit_rate(instance: Instance) -> float:
    """Return the commits per second that wait for `instance`, or 0 if they are too few to measure."""
    role = instance.state_file.current.configuration.role
    rate = instance.observation.apply_rate if instance.observation else 0.0
    is_needed = isinstance(role, PrimaryRole) or role.acking
    return rate if is_needed and rate >= MIN_COLOCATED_COMMIT_RATE else 0.0
