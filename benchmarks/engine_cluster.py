"""A cluster of either engine under load, driven through `Engine` without agents or a controller."""

import asyncio
import contextlib
import os
import shutil
import socket
import tempfile
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from unittest import mock

from ackctl.api.mysql_account import MysqlAccount
from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import EngineName, MysqlSettings, SimSettings
from ackctl.engines.interface import Engine, EngineError, InstanceContext
from ackctl.engines.mysql.connection.sessions import Session, connect_as_superuser
from ackctl.engines.mysql.engine import MysqlEngine
from ackctl.engines.sim.engine import EVIDENCE_DIRECTORY_VARIABLE, SimEngine
from ackctl.lab.checker import Checker, Report
from ackctl.lab.instances import InstanceLocation
from ackctl.lab.load import ClusterLoad, History, LoadGenerator, summarize_latency
from ackctl.lab.load.sessions import RespConnection
from ackctl.lab.local.mysql import ensure_application_account, get_bootstrap_path
from ackctl.lab.tools import find_program
from ackctl.protocol.node.engine_status import EngineStatus
from benchmarks.deployment import CLUSTER, MIB

UNLIMITED_RATE = 4000 * MIB
POLL_INTERVAL = 0.02
CLONE_POLL_INTERVAL = 1.0
STEP_TIMEOUT = 600.0
FILLER_ROW_SIZE = 1024
FILLER_BATCH_ROW_COUNT = 64
SIM_FILLER_COMMIT_COUNT = 3200
"""The simulator never splits a commit, so fewer and larger ones would add queueing of their own."""
LATENCY_COLUMNS = "baseline_p99_ms p99_ms worst_window_ms stall_ms failed"

Interval = tuple[float, float]


class Member:
    def __init__(self, directory: Path, name: str, engine_name: EngineName, data_size: int) -> None:
        # A bound socket that does not listen reserves the port while the process restarts.
        self.port_reservation = socket.socket()
        self.port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.port_reservation.bind(("127.0.0.1", 0))
        self.is_mysql = engine_name == "mysql"
        self.context = InstanceContext(
            cluster=CLUSTER,
            instance=name,
            data_directory=directory / name / "data",
            runtime_directory=directory / name / "run",
            bind_host="127.0.0.1",
            port=self.port_reservation.getsockname()[1],
            settings=MysqlSettings(SMALL_FOOTPRINT_OPTIONS) if self.is_mysql else SimSettings(data_size),
            cluster_secret="benchmark",
            mysqld_path=str(find_program("mysqld")) if self.is_mysql else "mysqld",
            mysql_bootstrap_file=get_bootstrap_path(directory),
        )
        self.context.data_directory.mkdir(parents=True)
        self.context.runtime_directory.mkdir()
        self.engine: Engine = MysqlEngine(self.context) if self.is_mysql else SimEngine(self.context)
        self.name = name
        self.address = f"127.0.0.1:{self.context.port}"
        self.location = InstanceLocation(
            cluster=CLUSTER,
            name=name,
            engine=engine_name,
            address=self.address,
            data_directory=str(self.context.data_directory),
            runtime_directory=str(self.context.runtime_directory),
        )

    async def start_process(self) -> None:
        await self.engine.start()
        async with asyncio.timeout(STEP_TIMEOUT):
            while True:
                with contextlib.suppress(EngineError):
                    return await self.engine.connect()
                await asyncio.sleep(POLL_INTERVAL)

    async def start_empty(self) -> None:
        await self.engine.initialize(is_first_copy=False)
        await self.start_process()

    async def delete_data(self) -> None:
        await asyncio.to_thread(shutil.rmtree, self.context.data_directory)
        self.context.data_directory.mkdir()

    async def clone_from(self, donor: "Member", rate_limit: int) -> None:
        """Return when the process has exited with a complete copy."""
        await self.engine.start_clone(donor.address, rate_limit)
        process_exit = asyncio.create_task(self.engine.wait_for_exit())
        async with asyncio.timeout(STEP_TIMEOUT):
            while not (await asyncio.wait([process_exit], timeout=CLONE_POLL_INTERVAL))[0]:
                status = None
                with contextlib.suppress(EngineError):  # The process ends its sessions before it exits.
                    status = await self.engine.read_clone_status()
                if status and status.error:
                    raise EngineError(f"{self.name}: the clone from {donor.name} failed: {status.error}")

    async def wait_for_status(self, predicate: Callable[[EngineStatus], bool]) -> None:
        async with asyncio.timeout(STEP_TIMEOUT):
            while not predicate(await self.engine.read_status()):
                await asyncio.sleep(POLL_INTERVAL)

    async def wait_for_position(self, source: "Member") -> None:
        position = (await source.engine.read_status()).held_set
        await self.wait_for_status(lambda status: position <= status.applied_set)

    @contextlib.asynccontextmanager
    async def open_root_session(self) -> AsyncIterator[Session]:
        with contextlib.closing(await connect_as_superuser(self.context.runtime_directory)) as connection:
            yield Session(connection)

    async def write_filler_rows(self, size: int) -> None:
        """Append about `size` bytes to the log. On MySQL the data grows by as much."""
        if self.is_mysql:
            rows = ",".join([f"(RANDOM_BYTES({FILLER_ROW_SIZE}))"] * FILLER_BATCH_ROW_COUNT)
            async with self.open_root_session() as session:
                await session.execute("CREATE TABLE IF NOT EXISTS app.filler (id SERIAL, content BLOB)")
                for _ in range(size // (FILLER_ROW_SIZE * FILLER_BATCH_ROW_COUNT)):
                    await session.execute(f"INSERT INTO app.filler (content) VALUES {rows}")
        else:
            with contextlib.closing(await RespConnection.open(self.address)) as connection:
                for _ in range(SIM_FILLER_COMMIT_COUNT):
                    await connection.execute("COMMIT", "filler", "x" * (size // SIM_FILLER_COMMIT_COUNT))


class EngineCluster:
    def __init__(self, directory: Path, engine_name: EngineName, write_rate: float, data_size: int) -> None:
        self.members: list[Member] = []
        """The primary, then the replicas from oldest to newest."""
        self.directory = directory
        self.checker = Checker(self._list_instances, directory)
        account = ensure_application_account(directory)
        mysql_account = MysqlAccount(account.user, account.password, account.database)
        load = ClusterLoad(CLUSTER, write_rate, engine_name, mysql_account=mysql_account)
        self.load = LoadGenerator([load], self._list_instances, directory)
        self._engine_name = engine_name
        self._data_size = data_size

    @property
    def primary(self) -> Member:
        return self.members[0]

    def add_member(self) -> Member:
        name = f"{CLUSTER}-{len(self.members) + 1}"
        self.members.append(Member(self.directory, name, self._engine_name, self._data_size))
        return self.members[-1]

    def declare_spec(self, replicas: int, ack_count: int) -> None:
        self.checker.record_spec(CLUSTER, replicas=replicas, ack_count=ack_count, ack_floor=1)

    async def allow_all_replicas(self) -> None:
        await self.primary.engine.set_allowed_replicas(frozenset(item.name for item in self.members[1:]))

    async def attach_replica(self, replica: Member) -> None:
        """Catch up without acking, and then ack, as the product does."""
        await replica.engine.set_source(self.primary.address, acking=False)
        await replica.wait_for_position(self.primary)
        await replica.wait_for_position(self.primary)
        await replica.engine.set_source(self.primary.address, acking=True)
        await replica.wait_for_status(lambda status: status.is_source_connected)

    async def create_members(self, replicas: int, ack_count: int) -> None:
        primary = self.add_member()
        await primary.engine.initialize(is_first_copy=True)
        await primary.start_process()
        await primary.engine.set_log_retention(retains_logs=True)
        await primary.engine.set_read_only(is_read_only=False)
        if primary.is_mysql:
            while (missing_size := self._data_size - (await primary.engine.read_status()).data_size) > MIB:
                await primary.write_filler_rows(max(MIB, missing_size // 2))

        donor_lock = asyncio.Lock()

        async def create_replica(replica: Member) -> None:
            await replica.start_empty()
            async with donor_lock:
                await replica.clone_from(primary, UNLIMITED_RATE)
            await replica.start_process()
            await replica.engine.set_log_retention(retains_logs=True)
            await self.attach_replica(replica)

        new_members = [self.add_member() for _ in range(replicas)]
        await self.allow_all_replicas()
        await asyncio.gather(*map(create_replica, new_members))
        await primary.engine.set_ack_count(ack_count)
        await primary.engine.set_gate(is_open=True)
        self.declare_spec(replicas, ack_count)

    async def check_history(self) -> tuple[History, Report]:
        histories = await asyncio.to_thread(self.load.stop)
        return histories[CLUSTER], await asyncio.to_thread(self.checker.check, histories)

    def _list_instances(self) -> list[InstanceLocation]:
        return [member.location for member in list(self.members)]


@contextlib.asynccontextmanager
async def start_cluster(
    engine_name: EngineName, *, replicas: int, ack_count: int, write_rate: float, data_size: int
) -> AsyncIterator[EngineCluster]:
    with (
        tempfile.TemporaryDirectory() as directory,
        mock.patch.dict(os.environ, {EVIDENCE_DIRECTORY_VARIABLE: f"{directory}/evidence"}),
    ):
        cluster = EngineCluster(Path(directory), engine_name, write_rate, data_size)
        try:
            with cluster.checker, cluster.load:
                await cluster.create_members(replicas, ack_count)
                cluster.checker.start()
                await asyncio.to_thread(cluster.load.start)
                yield cluster
        finally:
            for member in cluster.members:
                await member.engine.stop()
                member.port_reservation.close()


def format_latency(history: History, baseline: Interval, measured: Interval) -> str:
    """Return the values of `LATENCY_COLUMNS`."""
    summary = summarize_latency(history, *measured)
    durations = (summarize_latency(history, *baseline).p99, summary.p99, summary.worst_window_p99)
    values = " ".join(f"{duration * 1000:.1f}" for duration in durations)
    return f"{values} {summary.longest_stall * 1000:.0f} {summary.failed_count}"


def format_verdict(report: Report) -> str:
    return "ok" if report.is_ok else f"VIOLATION\n{report.describe()}"
