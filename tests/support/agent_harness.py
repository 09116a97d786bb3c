"""An agent in the test's event loop, with real simulator processes, driven as a controller would."""

import asyncio
import contextlib
import itertools
import os
import socket
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from ackctl.agent.http.server import serve_host
from ackctl.agent.settings import AgentSettings
from ackctl.agent.supervision.host import open_host
from ackctl.config.spec import EngineSettings, SimSettings
from ackctl.engines.registry import create_engine
from ackctl.lab.errors import WaitTimeoutError
from ackctl.lab.local.addresses import reserve_host
from ackctl.protocol.configuration import (
    Bootstrap,
    CloneOrder,
    Configuration,
    Peer,
    PrimaryRole,
    ReplicaRole,
    Role,
    Version,
)
from ackctl.protocol.instance.activity import ActivityKind, ActivityState
from ackctl.protocol.messages import Configure, ControllerMessage, Report, Subscribe
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.sim import faults
from ackctl.transport.client import create_session
from ackctl.transport.settings import SecuritySettings

CLUSTER = "orders"
PRIMARY, REPLICA, SECOND_REPLICA = "orders-1", "orders-2", "orders-3"
WAIT_TIMEOUT = 60.0
PROVISIONING_TIMEOUT = 240.0
"""For the set-up of a test. A recipient has a tenth of the CPU weight of the other processes."""
HOSTS = [f"127.255.{index // 250}.{index % 250 + 1}" for index in range(2000)]


class AgentHarness:
    def __init__(self, directory: Path, **settings: Any) -> None:
        self._host_reservation = reserve_host(HOSTS)
        bind_host = self._host_reservation.getsockname()[0]
        with socket.create_server((bind_host, 0)) as probe:
            listen_port = probe.getsockname()[1]
        self.settings = AgentSettings(
            state_directory=str(directory / "agent"),
            security=SecuritySettings(token_file=str(directory / "token")),
            listen_address=f"{bind_host}:{listen_port}",
            bind_host=bind_host,
            **settings,
        )
        self.engine_settings: EngineSettings = SimSettings(data_size=256 * 1024, compression_ratio=1)
        self.engine_factory = create_engine
        self.configurations: dict[str, Configuration] = {}
        self.observations: dict[str, Observation] = {}
        self.history: list[Observation] = []
        self.base_url = f"http://{self.settings.listen_address}"
        self._version_numbers = itertools.count(1)
        self._has_report = asyncio.Condition()
        self._is_subscribed = False
        self._stack = contextlib.AsyncExitStack()

    async def start_agent(self) -> None:
        self.host = await self._stack.enter_async_context(open_host(self.settings, self.engine_factory))
        await self._stack.enter_async_context(serve_host(self.host))
        self.session = await self._stack.enter_async_context(create_session(self.settings.security))
        self._socket = await self._stack.enter_async_context(
            self.session.ws_connect(f"{self.base_url}/v1/stream")
        )
        self._stack.callback(asyncio.create_task(self._read_reports()).cancel)
        self.observations, self._is_subscribed = {}, False
        await self.send_message(Subscribe(added_clusters=(CLUSTER,)))
        async with asyncio.timeout(WAIT_TIMEOUT), self._has_report:
            await self._has_report.wait_for(lambda: self._is_subscribed)

    async def stop_agent(self) -> None:
        await self._stack.aclose()

    async def disconnect_controller(self) -> None:
        await self._socket.close()

    async def restart_agent(self) -> None:
        await self.stop_agent()
        await self.start_agent()

    async def close(self) -> None:
        await self.stop_agent()
        await asyncio.gather(*(instance.engine.stop() for instance in self.host.instances.values()))
        self._host_reservation.close()

    async def _read_reports(self) -> None:
        async for frame in self._socket:
            report = msgspec.msgpack.decode(frame.data, type=Report)
            async with self._has_report:
                self.history += report.observations
                self.observations |= {
                    observation.instance: observation for observation in report.observations
                }
                self._is_subscribed |= CLUSTER in report.subscribed_clusters
                self._has_report.notify_all()

    async def send_message(self, message: ControllerMessage) -> None:
        await self._socket.send_bytes(msgspec.msgpack.encode(message))

    async def send_configuration(self, name: str, **changes: Any) -> Configuration:
        """Send the previous configuration of `name` with `changes` and a new version."""
        version = Version(1, next(self._version_numbers))
        previous = self.configurations.get(name) or Configuration(
            cluster=CLUSTER,
            instance=name,
            version=version,
            engine_settings=self.engine_settings,
            cluster_secret="secret-of-the-test-cluster",
        )
        self.configurations[name] = configuration = replace(previous, version=version, **changes)
        await self.send_message(Configure(configuration))
        return configuration

    async def confirm_configuration(
        self, name: str, *, timeout: float | None = None, **changes: Any
    ) -> Observation:
        version = (await self.send_configuration(name, **changes)).version
        return await self.wait_until(name, lambda seen: seen.confirmed_version == version, timeout)

    async def confirm_role(self, name: str, role: Role) -> Observation:
        return await self.confirm_configuration(
            name, role=role, incarnation=self.observations[name].incarnation
        )

    async def change_role(self, name: str, **changes: Any) -> Observation:
        return await self.confirm_role(name, replace(self.configurations[name].role, **changes))

    async def wait_until(
        self, name: str, predicate: Callable[[Observation], object], timeout: float | None = None
    ) -> Observation:
        try:
            async with asyncio.timeout(timeout or WAIT_TIMEOUT), self._has_report:
                await self._has_report.wait_for(
                    lambda: name in self.observations and predicate(self.observations[name])
                )
        except TimeoutError:
            raise WaitTimeoutError(
                f"timed out; the last observation is {self.observations.get(name)}"
            ) from None
        return self.observations[name]

    async def wait_for_state(self, name: str, state: InstanceState) -> Observation:
        return await self.wait_until(name, lambda seen: seen.state is state)

    async def wait_for_activity(self, name: str, kind: ActivityKind, state: ActivityState) -> Observation:
        return await self.wait_until(
            name, lambda seen: kind in seen.activities and seen.activities[kind].state is state
        )

    async def wait_for_notice(self, name: str, kind: str) -> str:
        observation = await self.wait_until(name, lambda seen: kind in get_notice_kinds(seen))
        return next(notice.message for notice in observation.notices if notice.kind == kind)

    def get_peer(self, name: str) -> Peer:
        return Peer(name, self.observations[name].peer_address, self.settings.listen_address)

    def create_clone_order(self, **changes: Any) -> CloneOrder:
        primary = self.get_peer(PRIMARY)
        return replace(CloneOrder(1, primary, primary, 1024**3, WAIT_TIMEOUT), **changes)

    async def bootstrap_primary(self, commit_timeout: float = WAIT_TIMEOUT) -> Observation:
        await self.confirm_configuration(PRIMARY, timeout=PROVISIONING_TIMEOUT, provisioning=Bootstrap())
        return await self.confirm_role(PRIMARY, PrimaryRole(1, commit_timeout, retains_logs=True))

    async def attach_replica(self, name: str) -> None:
        role = self.configurations[PRIMARY].role
        assert isinstance(role, PrimaryRole)
        await self.change_role(PRIMARY, allowed_replicas=role.allowed_replicas | {name})
        await self.confirm_role(name, ReplicaRole(self.get_peer(PRIMARY), acking=True, serving=True))
        await self.wait_until(name, lambda seen: seen.is_source_connected)

    async def create_cluster(self, *replicas: str, commit_timeout: float = WAIT_TIMEOUT) -> None:
        await self.bootstrap_primary(commit_timeout)
        for name in replicas:
            await self.confirm_configuration(
                name, timeout=PROVISIONING_TIMEOUT, provisioning=self.create_clone_order()
            )
        for name in replicas:
            await self.attach_replica(name)
        await self.wait_until(
            PRIMARY,
            lambda seen: (
                seen.is_gate_open and seen.barrier_set and seen.connected_acker_count == len(replicas)
            ),
        )

    def get_directory(self, name: str) -> Path:
        return Path(self.settings.state_directory) / "instances" / name

    def signal_process(self, name: str, signal_number: int) -> None:
        os.kill(int((self.get_directory(name) / "run" / "sim.pid").read_text()), signal_number)

    def call_admin(self, name: str, method: str, **arguments: object) -> Any:
        return faults.call_admin(self.get_directory(name) / "run", method, **arguments)

    def set_faults(self, name: str, **switches: bool) -> None:
        faults.set_faults(self.get_directory(name) / "run", **switches)

    async def write_key(self, name: str = PRIMARY) -> str:
        """Return the first word of the reply, or `CLOSED`."""
        port = self.host.instances[name].state_file.current.port
        reader, writer = await asyncio.open_connection(self.settings.bind_host, port)
        try:
            writer.write(b"*3\r\n$3\r\nSET\r\n$3\r\nkey\r\n$5\r\nvalue\r\n")
            reply = await asyncio.wait_for(reader.readline(), WAIT_TIMEOUT)
            return reply[1:].split()[0].decode() if reply else "CLOSED"
        except ConnectionResetError:
            return "CLOSED"
        finally:
            writer.close()

    async def start_waiting_write(self) -> asyncio.Task[str]:
        """Make the acks of `REPLICA` vanish, and return a write that the primary has logged."""
        self.set_faults(REPLICA, lose_acks=True)
        write = asyncio.create_task(self.write_key())
        async with asyncio.timeout(WAIT_TIMEOUT):
            while not self.call_admin(PRIMARY, "read_status")["has_waiting_commits"]:
                await asyncio.sleep(0.005)
        return write


def get_notice_kinds(observation: Observation) -> list[str]:
    return [notice.kind for notice in observation.notices]
