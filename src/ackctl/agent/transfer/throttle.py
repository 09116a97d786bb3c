"""Paces a transfer by the primary's ack-wait latency, read from the primary's agent without a controller."""

import asyncio
from collections.abc import Callable

import aiohttp
import msgspec

from ackctl.agent.instance import Instance
from ackctl.agent.transfer.latency import AckWaitSample
from ackctl.agent.transfer.rate_control import REFERENCE_INTERVAL, RateController
from ackctl.protocol.configuration import Peer
from ackctl.transport.client import get_base_url
from ackctl.transport.settings import SettingsError

ACK_WAITS_PATH = "/v1/instances/{instance}/ack-waits"
REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=2.0)
MAX_SAMPLE_INTERVAL = 0.5
MIN_WINDOW_WAIT_COUNT = 5
"""A primary with few commits is sampled less often, so that a window's mean is meaningful."""


class Throttle:
    def __init__(self, instance: Instance, primary: Peer, reaction_time: float = 0.0) -> None:
        """`reaction_time` is the number of seconds that the transfer needs to follow a new share."""
        self.primary = primary
        self._instance = instance
        self._min_interval = max(REFERENCE_INTERVAL, reaction_time)
        self._controller = RateController(self._min_interval)
        self._is_enabled = instance.host.settings.paces_clones
        self._has_logged_failure = False

    def get_share(self) -> float:
        return self._controller.share if self._is_enabled else 1.0

    async def run(self, report_change: Callable[[], None] = lambda: None) -> None:
        """Call `report_change` whenever the share changes."""
        previous: AckWaitSample | None = None
        interval = self._min_interval
        while self._is_enabled:
            sample, share = await self._fetch_sample(), self.get_share()
            if sample is None:
                self._controller.hold_share()
                interval = max(self._min_interval, MAX_SAMPLE_INTERVAL)
            elif previous is not None and previous.incarnation == sample.incarnation:
                elapsed = sample.sampled_at - previous.sampled_at
                latency = sample.compute_mean_latency(previous)
                self._controller.update_share(latency, sample.latency_threshold, elapsed)
                interval = self._choose_interval(elapsed, sample.wait_count - previous.wait_count, sample)
            previous = sample
            if self.get_share() != share:
                report_change()
            await asyncio.sleep(interval)

    def _choose_interval(self, elapsed: float, wait_count: int, sample: AckWaitSample) -> float:
        if wait_count == 0:
            is_converging = sample.has_waiting_clients or self._controller.share < 1.0
            interval = 0.0 if is_converging else 2 * elapsed
        else:
            interval = elapsed * MIN_WINDOW_WAIT_COUNT / wait_count
        return max(self._min_interval, min(interval, MAX_SAMPLE_INTERVAL))

    async def _fetch_sample(self) -> AckWaitSample | None:
        host, primary = self._instance.host, self.primary
        try:
            address = host.settings.translate_address(primary.agent_address)
            url = get_base_url(address, host.settings.security.tls)
            url += ACK_WAITS_PATH.format(instance=primary.instance)
            async with host.http_session.get(url, timeout=REQUEST_TIMEOUT, raise_for_status=True) as response:
                return msgspec.json.decode(await response.read(), type=AckWaitSample)
        except (aiohttp.ClientError, TimeoutError, SettingsError, msgspec.DecodeError) as error:
            if not self._has_logged_failure:
                self._has_logged_failure = True
                # The text of an aiohttp response error omits the request's headers; its repr does not.
                cause = str(error) or type(error).__name__
                self._instance.log.warning("no_clone_feedback", primary=primary.instance, error=cause)
            return None
