"""Connections to the agents."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import TypeVar

import aiohttp
import msgspec

from ackctl.controller.http.errors import RequestError
from ackctl.controller.settings import ControllerSettings
from ackctl.controller.state.schema import StoredHost
from ackctl.protocol.record import Placement
from ackctl.protocol.recovery.inventory import Inventory, InventoryEntry
from ackctl.transport.client import get_base_url
from ackctl.transport.settings import SettingsError

MAX_FRAME_SIZE = 64 * 1024**2
SOCKET_CLOSE_TIMEOUT = 0.1
ADOPTION_INVENTORY_TIMEOUT = 5.0
INSTANCE_START_TIMEOUT = 30.0
INSTANCE_START_POLL_INTERVAL = 0.25

ResponseT = TypeVar("ResponseT")


class FleetInventory:
    """The instances that the agents hold, whatever the store says."""

    def __init__(self, hosts: Mapping[str, StoredHost], entries: Mapping[str, list[InventoryEntry]]) -> None:
        self._placements = {
            name: Placement(name, host.spec.zone, host.spec.address) for name, host in hosts.items()
        }
        self._answering_hosts = list(entries)
        self.has_silent_host = len(entries) < len(hosts)
        self._entries: defaultdict[str, dict[str, list[InventoryEntry]]] = defaultdict(dict)
        for host, host_entries in entries.items():
            for entry in host_entries:
                self._entries[entry.configuration.cluster].setdefault(host, []).append(entry)

    def has_cluster(self, cluster: str) -> bool:
        return cluster in self._entries

    def get_inventory(self, cluster: str, lost_hosts: Collection[str] = ()) -> Inventory:
        entries = self._entries.get(cluster, {})
        answers = {host: entries.get(host, []) for host in self._answering_hosts}
        return Inventory(self._placements, answers, lost_hosts)

    def has_starting_instance(self, clusters: Collection[str], lost_hosts: Collection[str]) -> bool:
        return any(
            entry.is_starting
            for cluster in clusters
            for host, entries in self._entries.get(cluster, {}).items()
            if host not in lost_hosts
            for entry in entries
        )


class AgentClient:
    def __init__(self, settings: ControllerSettings, session: aiohttp.ClientSession) -> None:
        self._settings = settings
        self._session = session

    async def open_stream(self, address: str) -> aiohttp.ClientWebSocketResponse[bool]:
        return await self._session.ws_connect(
            self._get_url(address, "/v1/stream"),
            max_msg_size=MAX_FRAME_SIZE,
            timeout=aiohttp.ClientWSTimeout(ws_close=SOCKET_CLOSE_TIMEOUT),
        )

    async def read_inventory(self, hosts: Mapping[str, StoredHost], timeout: float) -> FleetInventory:
        answers = await asyncio.gather(
            *(self.read_entries(host.spec.address, timeout) for host in hosts.values())
        )
        entries = {name: answer for name, answer in zip(hosts, answers, strict=True) if answer is not None}
        return FleetInventory(hosts, entries)

    async def wait_for_inventory(
        self, hosts: Mapping[str, StoredHost], clusters: Collection[str], lost_hosts: Collection[str]
    ) -> FleetInventory:
        """Give the instances of `clusters` time to start, because an adoption may need their GTID sets."""
        deadline = time.monotonic() + INSTANCE_START_TIMEOUT
        while True:
            inventory = await self.read_inventory(hosts, ADOPTION_INVENTORY_TIMEOUT)
            if time.monotonic() >= deadline or not inventory.has_starting_instance(clusters, lost_hosts):
                return inventory
            await asyncio.sleep(INSTANCE_START_POLL_INTERVAL)

    async def read_entries(self, address: str, timeout: float) -> list[InventoryEntry] | None:
        try:
            # The entries hold secrets, and only a POST requires the operator role.
            async with (
                asyncio.timeout(timeout),
                self._session.post(self._get_url(address, "/v1/inventory")) as response,
            ):
                response.raise_for_status()
                body = await response.read()
            return msgspec.json.decode(body, type=list[InventoryEntry])
        except (aiohttp.ClientError, OSError, msgspec.DecodeError, SettingsError):
            return None

    async def post_request(
        self, address: str, path: str, request: object, response_type: type[ResponseT], timeout: float
    ) -> ResponseT:
        """Raise `RequestError` with the agent's message if it refuses `request` or does not answer."""
        try:
            async with (
                asyncio.timeout(timeout),
                self._session.post(
                    self._get_url(address, path), data=msgspec.json.encode(request)
                ) as response,
            ):
                body = await response.read()
            if response.ok:
                return msgspec.json.decode(body, type=response_type)
            message = msgspec.json.decode(body, type=dict[str, str]).get("error", f"status {response.status}")
        except (aiohttp.ClientError, OSError, msgspec.DecodeError, SettingsError) as error:
            message = f"the agent at {address} gave no valid answer: {str(error) or type(error).__name__}"
        raise RequestError("conflict", message)

    def _get_url(self, address: str, path: str) -> str:
        security = self._settings.agent_security or self._settings.security
        return get_base_url(self._settings.translate_address(address), security.tls) + path
