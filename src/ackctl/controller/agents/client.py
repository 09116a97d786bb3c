"""Connections to the agents."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Mapping
from typing import NamedTuple, TypeVar

import aiohttp
import msgspec

from ackctl.controller.http.errors import RequestError
from ackctl.controller.settings import ControllerSettings
from ackctl.controller.state.schema import StoredCluster, StoredHost
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.record import Importing, Managed, Placement, Recovering
from ackctl.protocol.recovery.derived_manifest import needs_progressing_start
from ackctl.protocol.recovery.inventory import Inventory, InventoryEntry
from ackctl.transport.client import get_base_url
from ackctl.transport.headers import AGENT_ID_HEADER
from ackctl.transport.settings import SettingsError

MAX_FRAME_SIZE = 64 * 1024**2
SOCKET_CLOSE_TIMEOUT = 0.1
INVENTORY_TIMEOUT = 5.0
INSTANCE_START_TIMEOUT = 30.0
CRASH_RECOVERY_TIMEOUT = 240.0
"""Below the API client's `LONG_REQUEST_TIMEOUT`."""
INSTANCE_START_POLL_INTERVAL = 0.25

ResponseT = TypeVar("ResponseT")
EpochSelector = Callable[[list[InventoryEntry]], Awaitable[dict[str, int]]]
"""Returns, by instance name, the epochs to close among the entries of one host."""


class HostInventory(NamedTuple):
    agent_id: str | None
    entries: list[InventoryEntry]


def find_agent_host(hosts: Mapping[str, StoredHost], agent_id: str | None) -> str | None:
    """Return the host name under which the agent is stored."""
    return min((name for name, host in hosts.items() if agent_id and host.agent_id == agent_id), default=None)


class FleetInventory:
    """The instances that the agents hold, whatever the store says."""

    def __init__(self, hosts: Mapping[str, StoredHost], answers: Mapping[str, HostInventory]) -> None:
        self._placements = {
            name: Placement(name, host.spec.zone, host.spec.address) for name, host in hosts.items()
        }
        self.agent_ids = {host: answer.agent_id for host, answer in answers.items()}
        self.answering_hosts = [
            host
            for host, answer in answers.items()
            if find_agent_host(hosts, answer.agent_id) in (None, host)
        ]
        self._entries: defaultdict[str, dict[str, list[InventoryEntry]]] = defaultdict(dict)
        for host in self.answering_hosts:
            for entry in answers[host].entries:
                self._entries[entry.configuration.cluster].setdefault(host, []).append(entry)
        self.cluster_names = set(self._entries)
        self._may_lack_hosts = bool(hosts) and all(host.is_unconfirmed for host in hosts.values())
        self._is_store_incomplete = False

    def compare_with_store(self, clusters: Mapping[str, StoredCluster]) -> None:
        """Look for signs of a lost or outdated store. `clusters` must be read after this inventory."""
        modes = {
            name: cluster.record.mode for name, cluster in clusters.items() if not cluster.record.is_tombstone
        }
        self._is_store_incomplete = any(isinstance(mode, Recovering) for mode in modes.values()) or any(
            not entry.configuration.is_final
            for name, entries_by_host in self._entries.items()
            if not isinstance(modes.get(name), Managed | Importing)
            for entries in entries_by_host.values()
            for entry in entries
        )

    def get_inventory(self, cluster: str, lost_hosts: Collection[str] = ()) -> Inventory:
        entries = self._entries.get(cluster, {})
        answers = {host: entries.get(host, []) for host in self.answering_hosts}
        is_store_incomplete = self._is_store_incomplete or self._may_lack_hosts
        return Inventory(self._placements, answers, lost_hosts, is_store_incomplete)

    def has_starting_instance(
        self, clusters: Collection[str], lost_hosts: Collection[str], waited_seconds: float
    ) -> bool:
        """After `INSTANCE_START_TIMEOUT`, a start counts only if it delays no cluster that can do without."""
        if waited_seconds >= INSTANCE_START_TIMEOUT and not all(
            needs_progressing_start(self.get_inventory(cluster, lost_hosts)) for cluster in clusters
        ):
            return False
        return waited_seconds < CRASH_RECOVERY_TIMEOUT and any(
            (entry.is_starting or entry.observation.state is InstanceState.UNRESPONSIVE)
            and entry.configuration.manifest is None
            for cluster in clusters
            for host, entries in self._entries.get(cluster, {}).items()
            if host not in lost_hosts
            for entry in entries
        )


class AgentClient:
    def __init__(
        self,
        settings: ControllerSettings,
        session: aiohttp.ClientSession,
        stored_hosts: Mapping[str, StoredHost],
    ) -> None:
        self._settings = settings
        self._session = session
        self._stored_hosts = stored_hosts

    async def open_stream(self, host: str, address: str) -> aiohttp.ClientWebSocketResponse[bool]:
        """A second name of an agent stays unreachable, so it gets no instance."""
        async with self._session.get(self._get_url(address, "/healthz")) as response:
            await response.read()
        stored_host = find_agent_host(self._stored_hosts, response.headers.get(AGENT_ID_HEADER))
        if stored_host not in (None, host):
            raise SettingsError(
                f"address={address} is the agent of host {stored_host}; retire one of the names"
            )
        return await self._session.ws_connect(
            self._get_url(address, "/v1/stream"),
            autoping=False,
            max_msg_size=MAX_FRAME_SIZE,
            timeout=aiohttp.ClientWSTimeout(ws_close=SOCKET_CLOSE_TIMEOUT),
        )

    async def read_inventory(
        self, hosts: Mapping[str, StoredHost], timeout: float, select_epochs: EpochSelector | None = None
    ) -> FleetInventory:
        """From their answer on, the agents reject a promotion in the epochs that `select_epochs` returns."""
        return FleetInventory(hosts, await self._read_answers(hosts, timeout, select_epochs))

    async def preview_inventory(
        self, hosts: Mapping[str, StoredHost], new_names: Collection[str]
    ) -> FleetInventory:
        """Count the hosts of `new_names` as empty, and send them nothing."""
        stored_hosts = {name: host for name, host in hosts.items() if name not in new_names}
        answers = await self._read_answers(stored_hosts, INVENTORY_TIMEOUT, None)
        return FleetInventory(hosts, answers | dict.fromkeys(new_names, HostInventory(None, [])))

    async def _read_answers(
        self, hosts: Mapping[str, StoredHost], timeout: float, select_epochs: EpochSelector | None
    ) -> dict[str, HostInventory]:
        async def read_host(address: str) -> HostInventory | None:
            answer = await self._read_host_inventory(address, b"", timeout)
            if answer and select_epochs and (epochs := await select_epochs(answer.entries)):
                return await self._read_host_inventory(address, msgspec.json.encode(epochs), timeout)
            return answer

        answers = await asyncio.gather(*(read_host(host.spec.address) for host in hosts.values()))
        return {name: answer for name, answer in zip(hosts, answers, strict=True) if answer}

    async def wait_for_inventory(
        self,
        hosts: Mapping[str, StoredHost],
        clusters: Collection[str],
        lost_hosts: Collection[str],
        select_epochs: EpochSelector | None = None,
    ) -> FleetInventory:
        """Give instances without a manifest time to answer, because a recovery needs their GTID sets."""
        started_at = time.monotonic()
        while True:
            inventory = await self.read_inventory(hosts, INVENTORY_TIMEOUT, select_epochs)
            if not inventory.has_starting_instance(clusters, lost_hosts, time.monotonic() - started_at):
                return inventory
            await asyncio.sleep(INSTANCE_START_POLL_INTERVAL)

    async def _read_host_inventory(
        self, address: str, request_body: bytes, timeout: float
    ) -> HostInventory | None:
        try:
            # The entries hold secrets, and only a POST requires the operator role.
            async with (
                asyncio.timeout(timeout),
                self._session.post(self._get_url(address, "/v1/inventory"), data=request_body) as response,
            ):
                response.raise_for_status()
                body = await response.read()
            entries = msgspec.json.decode(body, type=list[InventoryEntry])
            return HostInventory(response.headers.get(AGENT_ID_HEADER), entries)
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
