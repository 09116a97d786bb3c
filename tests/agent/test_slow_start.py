"""Both ends of a clone start slowly if the copy is large and a cluster on their host takes writes."""

import pytest

from ackctl.agent.transfer import rate_control, throttle
from ackctl.agent.transfer.latency import LatencyFeedback, LatencyState
from tests.support.agent_harness import PRIMARY, REPLICA

MAX_RATE = 8 * 1024


@pytest.mark.parametrize("paced_name", [PRIMARY, REPLICA])
async def test_large_copy_keeps_its_start_share_until_a_window_ends(agent, monkeypatch, paced_name):
    async def fetch_feedback(self):
        busy = LatencyFeedback(state=LatencyState.NORMAL, tail=LatencyFeedback(state=LatencyState.NORMAL))
        return {"ledger": busy if self._instance.name == paced_name else LatencyFeedback()}

    monkeypatch.setattr(throttle.Throttle, "_fetch_feedback_by_cluster", fetch_feedback)
    monkeypatch.setattr(rate_control, "MIN_SLOW_START_SIZE", 1)
    await agent.bootstrap_primary()

    await agent.send_configuration(REPLICA, provisioning=agent.create_clone_order(max_rate=MAX_RATE))

    await agent.wait_until(REPLICA, lambda seen: seen.clone and seen.clone.rate_limit == MAX_RATE / 32)
