"""The two ways to fill several new replicas. Both use a fixed rate, so that only the topology differs."""

import asyncio
import contextlib
import secrets
import socket
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path
from subprocess import PIPE

import msgspec

from ackctl.engines.mysql.clone import set_clone_rate
from ackctl.sim import files
from benchmarks.deployment import CLUSTER
from benchmarks.engine_cluster import EngineCluster, Member
from benchmarks.relay import hop

SLOW_HOST_FACTOR = 4


@dataclass(kw_only=True)
class Growth:
    cluster: EngineCluster
    donors: list[Member]
    recipients: list[Member]
    clone_rate: int
    slow_member: Member | None
    """Sends and receives at `clone_rate / SLOW_HOST_FACTOR`."""
    failing_member: Member | None
    """Is killed `failure_delay` seconds into its first copy, and starts again from nothing."""
    failure_delay: float
    ready_times: list[float] = field(default_factory=list)
    staging_duration: float = 0.0
    staging_size: int = 0
    """The additional disk space on the donor."""

    def get_rate_limit(self, *members: Member) -> int:
        return self.clone_rate // (SLOW_HOST_FACTOR if self.slow_member in members else 1)

    async def attach_replica(self, replica: Member) -> None:
        await self.cluster.attach_replica(replica)
        self.ready_times.append(time.monotonic())


async def grow_in_waves(growth: Growth) -> None:
    """One clone for each donor. A recipient is a donor as soon as it has restarted."""
    free_donors: asyncio.Queue[Member] = asyncio.Queue()
    for donor in growth.donors:
        free_donors.put_nowait(donor)
    assignment_lock = asyncio.Lock()

    async def add_replica(recipient: Member) -> None:
        startup = asyncio.create_task(recipient.start_empty())
        async with assignment_lock:
            donor = await free_donors.get()
        await startup
        rate_limit = growth.get_rate_limit(donor, recipient)
        if recipient is growth.failing_member:
            await recipient.engine.start_clone(donor.address, rate_limit)
            await asyncio.sleep(growth.failure_delay)
            growth.cluster.checker.record_fault(CLUSTER, recipient.name)
            await recipient.engine.stop()
            await recipient.delete_data()
            await recipient.start_empty()
        await recipient.clone_from(donor, rate_limit)
        free_donors.put_nowait(donor)
        await recipient.start_process()
        free_donors.put_nowait(recipient)
        await growth.attach_replica(recipient)

    await asyncio.gather(*map(add_replica, growth.recipients))


async def stage_copy(growth: Growth, donor: Member, directory: Path, staging_rate: int) -> None:
    started = time.monotonic()
    if donor.is_mysql:
        # The plugin rewrites pages in files that it has copied, so no byte is final before it returns.
        async with donor.open_root_session() as session:
            await set_clone_rate(session, staging_rate)
            await session.execute("CLONE LOCAL DATA DIRECTORY = %s", str(directory))
        growth.staging_size = sum(size for _, size in list_files(directory))
    else:
        # The simulator never changes these files in place, so hard links are a consistent copy.
        directory.mkdir()
        for name in (files.BULK_FILE, files.SNAPSHOT_FILE):
            (directory / name).hardlink_to(donor.context.data_directory / name)
    growth.staging_duration = time.monotonic() - started


def list_files(directory: Path) -> list[tuple[str, int]]:
    paths = sorted(path for path in directory.rglob("*") if path.is_file())
    return [(str(path.relative_to(directory)), path.stat().st_size) for path in paths]


class Chain:
    """Each new hop receives from the previous one. Hops serve until `exit_stack` closes."""

    def __init__(self, staging_directory: Path, exit_stack: contextlib.AsyncExitStack) -> None:
        self._manifest = list_files(staging_directory)
        self._subdirectories = [
            str(path.relative_to(staging_directory)) for path in staging_directory.glob("**/")
        ]
        self._exit_stack = exit_stack
        self._token = secrets.token_bytes(32)
        self._ports: list[int] = []

    async def append_hop(self, directory: Path, rate_limit: int) -> asyncio.subprocess.Process:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            order = hop.HopOrder(
                directory=str(directory),
                manifest=self._manifest,
                subdirectories=self._subdirectories,
                upstream_ports=self._ports[::-1],
                listener_descriptor=listener.fileno(),
                rate_limit=rate_limit,
                token=self._token,
            )
            self._ports.append(listener.getsockname()[1])
            process = await asyncio.create_subprocess_exec(
                sys.executable, hop.__file__, stdin=PIPE, stdout=PIPE, pass_fds=[listener.fileno()]
            )
        self._exit_stack.push_async_callback(kill_process, process)
        assert process.stdin is not None
        process.stdin.write(msgspec.json.encode(order) + b"\n")
        return process


async def kill_process(process: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    await process.wait()


async def read_digest(process: asyncio.subprocess.Process) -> bytes:
    assert process.stdout is not None
    if not (digest := await process.stdout.readline()):
        raise ConnectionError(f"a hop exited with code {await process.wait()}")
    return digest


async def grow_by_relay(growth: Growth, staging_rate: int) -> None:
    """Stage one copy on a donor, and pass it along a chain of all recipients."""
    donor, staging_directory = growth.donors[0], growth.cluster.directory / "staging"
    await stage_copy(growth, donor, staging_directory, staging_rate)
    async with contextlib.AsyncExitStack() as exit_stack:
        chain = Chain(staging_directory, exit_stack)
        donor_hop = await chain.append_hop(staging_directory, growth.get_rate_limit(donor))
        expected_digest = asyncio.create_task(read_digest(donor_hop))

        async def append_recipient(recipient: Member) -> asyncio.subprocess.Process:
            return await chain.append_hop(get_spool_directory(recipient), growth.get_rate_limit(recipient))

        async def verify_copy(recipient: Member, process: asyncio.subprocess.Process) -> None:
            if recipient is growth.failing_member:
                await asyncio.sleep(growth.failure_delay)
                await kill_process(process)
                process = await append_recipient(recipient)
            if (digest := await read_digest(process)) != await expected_digest:
                raise ValueError(f"{recipient.name} stored a corrupt copy: digest={digest!r}")

        copies = {
            recipient: asyncio.create_task(verify_copy(recipient, await append_recipient(recipient)))
            for recipient in growth.recipients
        }
        final_order = sorted(growth.recipients, key=lambda recipient: recipient is growth.failing_member)

        async def add_replica(index: int, recipient: Member) -> None:
            # A running engine changes the files, so it starts only when the downstream hop has read them.
            await asyncio.gather(*(copies[member] for member in final_order[index : index + 2]))
            get_spool_directory(recipient).replace(recipient.context.data_directory)
            await recipient.start_process()
            await growth.attach_replica(recipient)

        await asyncio.gather(*(add_replica(*item) for item in enumerate(final_order)))


def get_spool_directory(recipient: Member) -> Path:
    return recipient.context.data_directory.with_name("spool")
