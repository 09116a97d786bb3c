"""One instance's operations block more threads than a pool has."""

import asyncio
import threading

from tests.support.agent_harness import PRIMARY, REPLICA

BLOCKED_CALL_COUNT = 64


async def test_blocked_threads_of_one_instance_do_not_delay_another(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    is_blocked, is_released = asyncio.Event(), threading.Event()

    async def block_threads():
        calls = [asyncio.create_task(asyncio.to_thread(is_released.wait)) for _ in range(BLOCKED_CALL_COUNT)]
        is_blocked.set()
        await asyncio.wait(calls)
        raise TimeoutError

    monkeypatch.setattr(agent.host.instances[REPLICA].engine, "read_status", block_threads)
    try:
        await is_blocked.wait()
        # A thread stores the configuration before it is applied.
        observation = await agent.change_role(PRIMARY, commit_timeout=30.0)
        assert observation.confirmed_version == agent.configurations[PRIMARY].version
    finally:
        is_released.set()
