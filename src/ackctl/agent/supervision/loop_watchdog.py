"""Supervises the gates of a host while a system call on a hung volume blocks the agent's event loop.

Each instance gets a thread with an event loop of its own, so the one on that volume delays no other.
"""

import asyncio
import contextlib
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterable

from ackctl.agent.instance.instance import Instance
from ackctl.agent.supervision.fallback import FallbackSupervisor, may_serve_as_replica
from ackctl.agent.timing import align_poll_interval

HEARTBEAT_INTERVAL = 0.25
HEARTBEAT_TIMEOUT = 0.75


class LoopWatchdog:
    def __init__(self, list_instances: Callable[[], Iterable[Instance]]) -> None:
        self._list_instances = list_instances
        self._loop = asyncio.get_running_loop()
        self._heartbeat_at = time.monotonic()
        self._is_stopped = False

    @contextlib.asynccontextmanager
    async def watch_loop(self) -> AsyncIterator[None]:
        heartbeats = asyncio.create_task(self._record_heartbeats())
        threading.Thread(target=self._check_heartbeats, name="loop-watchdog", daemon=True).start()
        try:
            yield
        finally:
            self._is_stopped = True
            heartbeats.cancel()

    async def _record_heartbeats(self) -> None:
        while True:
            self._heartbeat_at = time.monotonic()
            await asyncio.sleep(align_poll_interval(HEARTBEAT_INTERVAL))

    def _check_heartbeats(self) -> None:
        started_keys: set[tuple[Instance, float]] = set()
        while not self._is_stopped:
            heartbeat_at = self._heartbeat_at
            time.sleep(max(heartbeat_at + HEARTBEAT_TIMEOUT - time.monotonic(), HEARTBEAT_INTERVAL))
            if heartbeat_at != self._heartbeat_at:
                started_keys.clear()
                continue
            # The host can be out of threads, and a loop that is only slow can add an instance.
            with contextlib.suppress(RuntimeError):
                for key in {(instance, heartbeat_at) for instance in self._list_instances()} - started_keys:
                    threading.Thread(target=self._supervise_instance, args=key, daemon=True).start()
                    started_keys.add(key)

    def _supervise_instance(self, instance: Instance, heartbeat_at: float) -> None:
        def is_blocked() -> bool:
            return heartbeat_at == self._heartbeat_at and not self._is_stopped

        def add_notice(kind: str, message: str) -> None:
            self._loop.call_soon_threadsafe(instance.add_notice, kind, message)

        state, control = instance.state_file.current, instance.engine.create_fallback_control()
        if not (control and state.configuration.is_supervised):
            return
        supervisor = FallbackSupervisor(instance, control, is_blocked, add_notice)
        if state.guarantee:
            asyncio.run(supervisor.enforce_lease())
        elif may_serve_as_replica(instance):
            asyncio.run(supervisor.drain_stale_replica())
