"""The usual manual procedure, on the same simulated engine as ackctl.

It raises K first, clones from the primary without a throttle and one replica at a time, checks a position
and then removes, and leaves the ack timeout at the engine's default. The fair variant raises K last.
The capped variant also limits each clone to the fixed rate that ackctl has as its cap.
"""

import asyncio
import contextlib
import os
import shutil
import socket
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest import mock

from ackctl.config.spec import SimSettings
from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.sim.engine import EVIDENCE_DIRECTORY_VARIABLE, SimEngine
from ackctl.lab.checker import Checker, Report
from ackctl.lab.instances import InstanceLocation
from ackctl.lab.load import ClusterLoad, History, LoadGenerator
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.sim.faults import call_admin
from benchmarks.deployment import CLUSTER, Deployment, Parameters

DEFAULT_ACK_TIMEOUT = 10.0
UNTHROTTLED_RATE = 10**12
POLL_INTERVAL = 0.005
STEP_TIMEOUT = 600.0


class Server(SimEngine):
    def __init__(self, directory: Path, name: str, settings: SimSettings) -> None:
        # A bound socket that does not listen reserves the port while the process restarts.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservation.bind(("127.0.0.1", 0))
        context = InstanceContext(
            cluster=CLUSTER,
            instance=name,
            data_directory=directory / name / "data",
            runtime_directory=directory / name / "run",
            bind_host="127.0.0.1",
            port=self._reservation.getsockname()[1],
            settings=settings,
            cluster_secret="runbook",
        )
        super().__init__(context)
        self.name = name
        self.address = f"127.0.0.1:{context.port}"
        self.location = InstanceLocation(
            cluster=CLUSTER,
            name=name,
            engine="sim",
            address=self.address,
            data_directory=str(context.data_directory),
            runtime_directory=str(context.runtime_directory),
        )

    def call_admin(self, method: str, **arguments: object) -> Any:
        return call_admin(self.context.runtime_directory, method, **arguments)

    async def start_and_connect(self) -> None:
        await self.start()
        async with asyncio.timeout(STEP_TIMEOUT):
            while True:
                with contextlib.suppress(EngineError):
                    return await self.connect()
                await asyncio.sleep(POLL_INTERVAL)

    async def wait_for_status(self, predicate: Callable[[EngineStatus], bool]) -> None:
        async with asyncio.timeout(STEP_TIMEOUT):
            while not predicate(await self.read_status()):
                await asyncio.sleep(POLL_INTERVAL)

    async def wait_for_position(self, other: "Server") -> None:
        position = (await other.read_status()).held_set
        await self.wait_for_status(lambda status: position <= status.applied_set)

    async def delete_instance(self) -> None:
        await self.stop()
        self._reservation.close()
        shutil.rmtree(self.context.data_directory, ignore_errors=True)


class Runbook(Deployment):
    def __init__(
        self,
        directory: Path,
        parameters: Parameters,
        runner: asyncio.Runner,
        *,
        is_fair: bool,
        is_capped: bool,
    ) -> None:
        super().__init__(parameters)
        self.servers: list[Server] = []
        """The primary, then the replicas from oldest to newest."""
        self.run = runner.run
        self.checker = Checker(self._list_instances, directory)
        load = ClusterLoad(
            CLUSTER, parameters.write_rate, bursts=parameters.bursts, workload=parameters.workload
        )
        self.load = LoadGenerator([load], self._list_instances, directory)
        self._directory = directory
        self._is_fair = is_fair
        self._clone_rate = parameters.clone_rate if is_capped else UNTHROTTLED_RATE
        self._ack_count = parameters.ack_count
        self._created_count = 0

    def create_cluster(self) -> None:
        primary = self._create_server(is_first_copy=True)
        primary.call_admin("set_link_bandwidth", bandwidth=UNTHROTTLED_RATE)
        for _ in range(self.parameters.replicas):
            self.add_replica(UNTHROTTLED_RATE)
        primary.call_admin("set_link_bandwidth", bandwidth=self.parameters.link_bandwidth)
        self.promote_server(primary, self._ack_count)
        self.declare_spec(self.parameters.replicas, self._ack_count)

    def declare_spec(self, replicas: int, ack_count: int) -> None:
        self.checker.record_spec(CLUSTER, replicas=replicas, ack_count=ack_count, ack_floor=1)

    def promote_server(self, server: Server, ack_count: int | None) -> None:
        server.call_admin("set_ack_timeout", seconds=DEFAULT_ACK_TIMEOUT)
        self.run(server.set_source(None, acking=False))
        self.run(server.set_ack_count(ack_count))
        self.run(server.set_read_only(is_read_only=False))
        self.run(server.set_gate(is_open=True))

    def add_replica(self, clone_rate: int | None = None) -> None:
        primary, replica = self.servers[0], self._create_server(is_first_copy=False)
        self.run(primary.set_log_retention(retains_logs=True))
        self.run(replica.start_clone(primary.address, clone_rate or self._clone_rate))
        self.run(asyncio.wait_for(replica.wait_for_exit(), STEP_TIMEOUT))
        self.run(replica.start_and_connect())
        self.run(primary.set_allowed_replicas(frozenset(server.name for server in self.servers[1:])))
        self.run(replica.set_source(primary.address, acking=True))
        self.run(replica.wait_for_status(lambda status: status.is_source_connected))
        self.run(replica.wait_for_position(primary))
        self.run(primary.set_log_retention(retains_logs=False))

    def remove_replica(self, after_check: Callable[[], None] = lambda: None) -> None:
        """Remove the oldest replica once the next one has reached the position that it showed."""
        self.run(self.servers[2].wait_for_position(self.servers[1]))
        after_check()
        self.run(self.servers.pop(1).delete_instance())

    def set_ack_count(self, ack_count: int) -> None:
        self._ack_count = ack_count
        self.run(self.servers[0].set_ack_count(ack_count))

    def resize_cluster(self, replicas: int, ack_count: int) -> None:
        self.declare_spec(replicas, ack_count)
        if ack_count < self._ack_count or not self._is_fair:
            self.set_ack_count(ack_count)
        while len(self.servers) - 1 < replicas:
            self.add_replica()
        while len(self.servers) - 1 > replicas:
            self.remove_replica()
        if ack_count != self._ack_count:
            self.set_ack_count(ack_count)

    def replace_replica(self) -> None:
        self.add_replica()
        self.remove_replica()

    def check_history(self) -> tuple[History, Report, list[str]]:
        histories = self.load.stop()
        return histories[CLUSTER], self.checker.check(histories), []

    def delete_servers(self) -> None:
        while self.servers:
            self.run(self.servers.pop().delete_instance())

    def _list_instances(self) -> list[InstanceLocation]:
        return [server.location for server in list(self.servers)]

    def _create_server(self, *, is_first_copy: bool) -> Server:
        self._created_count += 1
        parameters = self.parameters
        settings = SimSettings(data_size=parameters.data_size, link_bandwidth=parameters.link_bandwidth)
        server = Server(self._directory, f"{CLUSTER}-{self._created_count}", settings)
        self.servers.append(server)
        self.run(server.initialize(is_first_copy=is_first_copy))
        self.run(server.start_and_connect())
        return server


@contextlib.contextmanager
def start_runbook(
    directory: Path, parameters: Parameters, *, is_fair: bool = False, is_capped: bool = False
) -> Iterator[Runbook]:
    with (
        mock.patch.dict(os.environ, {EVIDENCE_DIRECTORY_VARIABLE: str(directory / "evidence")}),
        asyncio.Runner() as runner,
    ):
        runbook = Runbook(directory, parameters, runner, is_fair=is_fair, is_capped=is_capped)
        try:
            with runbook.checker, runbook.load:
                runbook.create_cluster()
                runbook.checker.start()
                runbook.load.start()
                yield runbook
        finally:
            runbook.delete_servers()
