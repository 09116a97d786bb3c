"""Tells a replica's agent when its new primary admits it. A refused receiver would retry only after 1 s."""

import asyncio
import contextlib

from ackctl.agent.peers import PeerClient, PeerError
from ackctl.protocol.configuration import Peer

ADMISSION_PATH = "/v1/instances/{instance}/admissions/{replica}"
ADMISSION_TIMEOUT = 1.0


class AdmissionList:
    """The last known allow list of an instance. It only times a login, which the engine decides."""

    def __init__(self) -> None:
        self._replicas: frozenset[str] = frozenset()
        self._is_changed = asyncio.Event()

    def set_replicas(self, replicas: frozenset[str]) -> None:
        if replicas != self._replicas:
            self._replicas = replicas
            self._is_changed.set()
            self._is_changed = asyncio.Event()

    async def wait_for_replica(self, replica: str) -> bool:
        """Return whether `replica` is admitted within `ADMISSION_TIMEOUT`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ADMISSION_TIMEOUT):
                while replica not in self._replicas:
                    await self._is_changed.wait()
        return replica in self._replicas


async def wait_for_admission(peers: PeerClient, source: Peer, replica: str) -> None:
    """Return after any answer or failure, because the receiver retries by itself."""
    with contextlib.suppress(PeerError):
        path = ADMISSION_PATH.format(instance=source.instance, replica=replica)
        await peers.call_route(source.agent_address, path, bool, timeout=ADMISSION_TIMEOUT)
