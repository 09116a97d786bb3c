"""The agent's proxy and control law, with the primary's latency read from its engine instead of its agent."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

from ackctl.agent.incarnation import BUSY_PRIMARY_POLL_INTERVAL
from ackctl.agent.transfer.latency import AckWaitHistory
from ackctl.agent.transfer.rate_control import REFERENCE_INTERVAL, RateController
from ackctl.agent.transfer.window_proxy import WindowProxy
from benchmarks.engine_cluster import Member


async def record_baseline(primary: Member, duration: float) -> AckWaitHistory:
    history, deadline = AckWaitHistory(), time.monotonic() + duration
    while time.monotonic() < deadline:
        history.add_status(await primary.engine.read_status(), time.monotonic())
        await asyncio.sleep(BUSY_PRIMARY_POLL_INTERVAL)
    return history


async def update_share_forever(primary: Member, history: AckWaitHistory, controller: RateController) -> None:
    previous = None
    while True:
        sample = history.create_sample_for_clone(await primary.engine.read_status(), time.monotonic())
        if previous:
            elapsed = sample.sampled_at - previous.sampled_at
            controller.update_share(sample.compute_mean_latency(previous), sample.latency_threshold, elapsed)
        previous = sample
        await asyncio.sleep(REFERENCE_INTERVAL)


@contextlib.asynccontextmanager
async def start_paced_proxy(primary: Member, history: AckWaitHistory) -> AsyncIterator[str]:
    controller = RateController(REFERENCE_INTERVAL)
    proxy = WindowProxy(primary.address, lambda: controller.share)
    address = await proxy.start_listening()
    task = asyncio.create_task(update_share_forever(primary, history, controller))
    try:
        yield address
    finally:
        task.cancel()
        proxy.close()
