"""Simulator instances that a test drives directly, without an agent."""

import asyncio
import socket
from collections.abc import Callable
from pathlib import Path

from ackctl.config.spec import SimSettings
from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.sim.engine import SimEngine
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.sim.faults import set_faults
from ackctl.sim.resp import encode_array

TIMEOUT = 30.0
POLL_INTERVAL = 0.005
CLUSTER_SECRET = "secret-of-the-test-cluster"
UNLIMITED_RATE = 10**10


class RespClient:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer

    def send_command(self, *arguments: str | bytes) -> None:
        self.writer.write(
            encode_array([item.encode() if isinstance(item, str) else item for item in arguments])
        )

    async def read_reply(self) -> str | bytes | None:
        """Return a bulk string as bytes, and any other reply as its line. The end of the stream is ""."""
        async with asyncio.timeout(TIMEOUT):
            line = (await self.reader.readline()).decode().rstrip()
            if not line.startswith("$"):
                return line
            return None if line == "$-1" else (await self.reader.readexactly(int(line[1:]) + 2))[:-2]

    async def run_command(self, *arguments: str | bytes) -> str | bytes | None:
        self.send_command(*arguments)
        return await self.read_reply()

    async def write_rows(self, row_count: int, value: bytes = b"value", *, group_size: int = 10) -> None:
        for start in range(0, row_count, group_size):
            indexes = range(start, min(row_count, start + group_size))
            for index in indexes:
                self.send_command("SET", f"key{index}", value)
            for _ in indexes:
                assert await self.read_reply() == "+OK"


class SimInstance(SimEngine):
    def __init__(self, directory: Path, name: str, settings: SimSettings) -> None:
        # A bound socket that does not listen keeps other tests from taking the port between two runs.
        self._port_reservation = socket.socket()
        self._port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._port_reservation.bind(("127.0.0.1", 0))
        self.port = self._port_reservation.getsockname()[1]
        self.address = f"127.0.0.1:{self.port}"
        self.name = name
        self.data_directory = directory / name / "data"
        self.runtime_directory = directory / name / "run"
        self._clients: list[RespClient] = []
        super().__init__(
            InstanceContext(
                cluster="test",
                instance=name,
                data_directory=self.data_directory,
                runtime_directory=self.runtime_directory,
                bind_host="127.0.0.1",
                port=self.port,
                settings=settings,
                cluster_secret=CLUSTER_SECRET,
            )
        )

    @property
    def pid(self) -> int:
        return int((self.runtime_directory / "sim.pid").read_text())

    def set_faults(self, **faults: bool) -> None:
        set_faults(self.runtime_directory, **faults)

    async def start_and_connect(self) -> None:
        await self.start()
        async with asyncio.timeout(TIMEOUT):
            while True:
                try:
                    return await self.connect()
                except EngineError as error:
                    if "is not running" in str(error):
                        raise
                    await asyncio.sleep(POLL_INTERVAL)

    async def restart_process(self) -> None:
        await self.stop()
        await self.start_and_connect()

    async def open_client(self) -> RespClient:
        self._clients.append(RespClient(*await asyncio.open_connection("127.0.0.1", self.port)))
        return self._clients[-1]

    async def wait_for_status(self, predicate: Callable[[EngineStatus], object]) -> EngineStatus:
        async with asyncio.timeout(TIMEOUT):
            while not predicate(status := await self.read_status()):
                await asyncio.sleep(POLL_INTERVAL)
        return status

    async def wait_until_applied(self, source: "SimInstance") -> EngineStatus:
        gtid_set = (await source.read_status()).held_set
        return await self.wait_for_status(lambda status: gtid_set <= status.applied_set)

    async def finish_clone(self) -> None:
        await asyncio.wait_for(self.wait_for_exit(), TIMEOUT)
        await self.start_and_connect()

    async def release_resources(self) -> None:
        for client in self._clients:
            client.writer.close()
        await self.stop()
        self._port_reservation.close()


class SimCluster:
    def __init__(self, directory: Path) -> None:
        self.settings = SimSettings()
        self.instances: list[SimInstance] = []
        self._directory = directory

    async def start_instance(self, *, is_first_copy: bool = False) -> SimInstance:
        instance = SimInstance(self._directory, f"test-{len(self.instances) + 1}", self.settings)
        self.instances.append(instance)
        await instance.initialize(is_first_copy=is_first_copy)
        await instance.start_and_connect()
        return instance

    async def clone_instance(self, donor: SimInstance) -> SimInstance:
        instance = await self.start_instance()
        await instance.start_clone(donor.address, UNLIMITED_RATE)
        await instance.finish_clone()
        return instance

    async def attach_replica(
        self, replica: SimInstance, primary: SimInstance, *, acking: bool = True
    ) -> None:
        await primary.set_allowed_replicas((await primary.read_status()).allowed_replicas | {replica.name})
        await replica.set_source(primary.address, acking=acking)
        await replica.set_gate(is_open=True)
        await replica.wait_for_status(lambda status: status.is_source_connected)

    async def start_members(
        self, replica_count: int, ack_count: int | None, **settings: int
    ) -> list[SimInstance]:
        """Return a writable primary, followed by its acking replicas."""
        self.settings = SimSettings(**settings)
        primary = await self.start_instance(is_first_copy=True)
        for _ in range(replica_count):
            await self.attach_replica(await self.clone_instance(primary), primary)
        await primary.set_ack_count(ack_count)
        await primary.set_read_only(is_read_only=False)
        await primary.set_gate(is_open=True)
        return list(self.instances)

    async def stop_instances(self) -> None:
        for instance in self.instances:
            await instance.release_resources()
