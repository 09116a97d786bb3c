"""The limiter's process under an agent, on a device whose counters the test writes."""

import asyncio
import contextlib
import math
import os
import socket
import subprocess
import sys
import time
from signal import SIGCONT, SIGSTOP
from unittest import mock

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from ackctl.agent.provisioning import disk_pacing, start_pacer
from ackctl.agent.provisioning.process_pacer import PROGRESS_INTERVAL, CatchUpProgress
from ackctl.agent.resources import disk_limiters
from ackctl.engines.disk import server, write_behind
from ackctl.engines.disk.capacity_file import load_capacity
from ackctl.engines.disk.client import DiskClient, LimiterConnection
from ackctl.engines.disk.messages import MIN_RUNNING_SHARE, Direction, DiskCapacity, DiskReport, ProcessJob
from ackctl.protocol.configuration import FENCED_ROLE, ReplicaRole
from ackctl.protocol.instance.provisioning import ProvisioningPhase
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.pacing import DeclaredCapacity, LimitKind
from tests.support.agent_harness import PRIMARY, REPLICA, SECOND_REPLICA, WAIT_TIMEOUT, AgentHarness

LIMITER_SCRIPT = """
import pathlib, runpy, sys
from ackctl.engines.disk import device
device.get_counters_path = lambda _, path=pathlib.Path(sys.argv.pop(1)): path
runpy.run_module("ackctl.engines.disk", run_name="__main__")
"""


async def wait_until(predicate):
    async with asyncio.timeout(WAIT_TIMEOUT):
        while not (result := predicate()):
            await asyncio.sleep(0.002)
    return result


def list_limiters(counters_path):
    limiters = []
    for child in psutil.Process().children():
        with contextlib.suppress(psutil.Error):
            limiters += [child] if str(counters_path) in child.cmdline() else []
    return limiters


@pytest.fixture
async def counters_path(tmp_path, monkeypatch):
    """The device writes a gigabyte every 10 ms, so the budget is always exceeded."""
    path = tmp_path / "stat"
    monkeypatch.setattr(disk_limiters, "get_counters_path", lambda _: path)
    monkeypatch.setattr(disk_limiters, "LIMITER_COMMAND", (sys.executable, "-c", LIMITER_SCRIPT, path))

    async def write_counters(file):
        while True:
            os.pwrite(file.fileno(), b"0 0 0 0 0 0 %20d 0 5 0 0\n" % (time.monotonic() * 2e8), 0)
            await asyncio.sleep(0.01)

    with path.open("wb") as file:
        task = asyncio.create_task(write_counters(file))
        await asyncio.sleep(0)
        yield path
        task.cancel()
    for limiter in list_limiters(path):
        with contextlib.suppress(psutil.NoSuchProcess):
            limiter.kill()


@pytest.fixture
async def ensure_limiter(tmp_path, counters_path, monkeypatch):
    """A limiter exits without connections, so no timeout may close them while its process starts."""
    monkeypatch.setattr(disk_limiters, "USAGE_TIMEOUT", WAIT_TIMEOUT)
    monkeypatch.setattr("ackctl.engines.disk.client.ANSWER_TIMEOUT", WAIT_TIMEOUT)
    with contextlib.closing(disk_limiters.DiskLimiters(tmp_path)) as limiters:
        yield lambda: limiters.ensure_limiter(tmp_path, DiskCapacity()).socket_path


@pytest.fixture
async def agent(tmp_path, counters_path):
    harness = AgentHarness(tmp_path, heartbeat_interval=3600.0)
    await harness.start_agent()
    yield harness
    await harness.close()


async def send_until_limited(connection, job, ensure_limiter):
    async with asyncio.timeout(WAIT_TIMEOUT):
        while ensure_limiter():
            report = await connection.exchange_message(job, DiskReport)
            if report and report.is_limiting:
                return
            await asyncio.sleep(0.01)


async def test_end_of_the_connection_resumes_the_process(ensure_limiter):
    with psutil.Popen(["sleep", "600"]) as process:
        try:
            connection = LimiterConnection(ensure_limiter())
            await send_until_limited(
                connection, ProcessJob(process.pid, min_running_share=1e-9), ensure_limiter
            )
            await wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
            connection.close()
            await wait_until(lambda: process.status() == psutil.STATUS_SLEEPING)
        finally:
            process.kill()


@pytest.mark.parametrize("is_closed", [False, True])
def test_job_of_a_closed_connection_suspends_no_process(monkeypatch, is_closed):
    """A paused limiter reads a job after the agent's timeout, when the process may be a primary."""
    monkeypatch.setattr(server, "DiskBudget", mock.Mock(return_value=mock.Mock(report=DiskReport())))
    monkeypatch.setattr(server, "LimitedProcess", limited_process := mock.Mock())
    device = mock.Mock(read_sample=lambda: mock.Mock(time=0.0))
    limiter = server.LimiterServer(mock.Mock(), device, DiskCapacity(), print)
    connection, peer = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with connection, peer:
        limiter._connections.append(connection)
        peer.send(msgspec.msgpack.encode(ProcessJob(os.getpid())))
        if is_closed:
            peer.close()
        limiter._receive_message(connection)
    assert limited_process.called != is_closed


@pytest.mark.parametrize("share", [MIN_RUNNING_SHARE, 0.25])
def test_process_above_the_budget_runs_for_only_its_minimum_share(monkeypatch, share):
    """The monotonic clock of a host that booted a day ago."""
    signals, now = [], 86_400.0
    monkeypatch.setattr(server, "WriteBehind", mock.Mock())
    monkeypatch.setattr(server.signal, "pidfd_send_signal", lambda _, number: signals.append(number))
    budget = mock.Mock(should_suspend=lambda **_: True)
    process = server.LimitedProcess(ProcessJob(os.getpid(), min_running_share=share), 0, budget, now)
    last_signals = []
    for step in range(60_000):
        process.apply_budget(now + step * server.SAMPLE_INTERVAL)
        last_signals.append(signals[-1])
    process.close()
    assert last_signals[:300] == [SIGSTOP] * 300
    assert last_signals.count(SIGCONT) / len(last_signals) == pytest.approx(share, rel=0.05)


async def test_job_progresses_on_a_saturated_device_and_without_a_limiter(ensure_limiter, counters_path):
    with contextlib.closing(DiskClient(Direction.WRITE)) as client:
        client.socket_path = ensure_limiter()
        async with asyncio.timeout(WAIT_TIMEOUT):
            for _ in range(3):
                await client.acquire(4096)
            (limiter,) = await wait_until(lambda: list_limiters(counters_path))
            limiter.kill()
            await client.acquire(4096)
        await wait_until(lambda: ensure_limiter() and set(list_limiters(counters_path)) - {limiter})


async def test_limiter_exits_without_jobs(ensure_limiter, counters_path, monkeypatch):
    ensure_limiter()
    await wait_until(lambda: list_limiters(counters_path))
    monkeypatch.setattr(disk_limiters, "USAGE_TIMEOUT", 0)
    await wait_until(lambda: not list_limiters(counters_path))


async def test_file_system_without_counters_has_no_limiter(tmp_path, counters_path):
    counters_path.unlink()
    assert disk_limiters.DiskLimiters(tmp_path).ensure_limiter(tmp_path, DiskCapacity()) is None


async def test_limiter_runs_only_beside_commits(agent):
    await agent.create_cluster(REPLICA)
    primary = agent.host.instances[PRIMARY]

    def ensure_at_rate(apply_rate):
        for instance in agent.host.instances.values():
            instance.observation = replace(instance.observation, apply_rate=apply_rate)
        return disk_pacing.ensure_disk_limiter(primary)

    assert not ensure_at_rate(0.0)
    assert ensure_at_rate(100.0)
    primary.pacing.is_paced = lambda: False
    assert not ensure_at_rate(100.0)


async def test_recovery_is_suspended_and_outlives_its_limiter(agent, counters_path, monkeypatch):
    await agent.bootstrap_primary()
    monkeypatch.setattr(disk_pacing, "MIN_COMMIT_RATE", 0)
    agent.engine_settings = replace(agent.engine_settings, recovery_time=5.0)
    await agent.send_configuration(REPLICA, provisioning=agent.create_clone_order())
    await agent.wait_for_state(REPLICA, InstanceState.DOWN)
    process = await wait_until(agent.host.instances[REPLICA].engine.find_process)
    await wait_until(lambda: process.status() == psutil.STATUS_STOPPED)

    monkeypatch.setattr(disk_limiters, "LIMITER_COMMAND", ("true",))
    for limiter in list_limiters(counters_path):
        limiter.kill()

    await agent.wait_for_state(REPLICA, InstanceState.RUNNING)


async def test_suspended_recovery_reports_the_disk_as_its_limit(agent, monkeypatch):
    await agent.bootstrap_primary()
    monkeypatch.setattr(disk_pacing, "MIN_COMMIT_RATE", 0)
    agent.host.jobs.declared_capacity = DeclaredCapacity(disk_bandwidth=10**6)
    agent.engine_settings = replace(agent.engine_settings, recovery_time=3600.0)
    await agent.send_configuration(REPLICA, provisioning=agent.create_clone_order())
    await agent.wait_until(
        REPLICA,
        lambda seen: (
            seen.provisioning_phase is ProvisioningPhase.RECOVERING
            and seen.limited_by
            and (seen.limited_by.kind, seen.limited_by.instance) == (LimitKind.DISK, REPLICA)
        ),
    )

    monkeypatch.setattr(disk_pacing, "MIN_COMMIT_RATE", 1000)
    await agent.wait_until(
        REPLICA, lambda seen: not seen.limited_by or seen.limited_by.kind != LimitKind.DISK
    )


async def test_catch_up_is_released_when_it_acks_or_is_fenced(agent, monkeypatch):
    monkeypatch.setattr(start_pacer, "FIRST_FENCE_DURATION", 3600.0)
    await agent.create_cluster(REPLICA)
    await agent.confirm_configuration(SECOND_REPLICA, provisioning=agent.create_clone_order())
    await agent.change_role(PRIMARY, allowed_replicas=frozenset({REPLICA, SECOND_REPLICA}))
    agent.host.jobs.declared_capacity = DeclaredCapacity(disk_bandwidth=10**6)
    engine, source = agent.host.instances[SECOND_REPLICA].engine, agent.get_peer(PRIMARY)
    process, marker_path = engine.find_process(), engine.context.runtime_directory / start_pacer.MARKER_FILE
    for role in (FENCED_ROLE, ReplicaRole(source, acking=True)):
        monkeypatch.setattr(disk_pacing, "MIN_COMMIT_RATE", math.inf)
        await wait_until(lambda: not marker_path.exists())
        await agent.confirm_role(SECOND_REPLICA, ReplicaRole(source))
        monkeypatch.setattr(disk_pacing, "MIN_COMMIT_RATE", 0)
        await wait_until(lambda: marker_path.exists() and process.status() == psutil.STATUS_STOPPED)

        await agent.confirm_role(SECOND_REPLICA, role)

        await wait_until(lambda: not marker_path.exists() and process.status() != psutil.STATUS_STOPPED)


async def test_returning_replica_is_suspended_only_while_it_has_a_backlog(agent, monkeypatch):
    await agent.create_cluster(REPLICA, SECOND_REPLICA)
    await agent.change_role(SECOND_REPLICA, serving=True)
    await agent.wait_until(SECOND_REPLICA, lambda seen: seen.provisioning_phase is ProvisioningPhase.READY)
    agent.host.jobs.declared_capacity = DeclaredCapacity(disk_bandwidth=10**6)
    engine, source = agent.host.instances[SECOND_REPLICA].engine, agent.get_peer(PRIMARY)
    process, marker_path = engine.find_process(), engine.context.runtime_directory / start_pacer.MARKER_FILE
    await agent.confirm_role(SECOND_REPLICA, ReplicaRole(source))
    monkeypatch.setattr(disk_pacing, "MIN_COMMIT_RATE", 0)
    for role in (None, ReplicaRole(source, acking=True)):
        monkeypatch.setattr(start_pacer, "MIN_BACKLOG_DURATION", 0.0)
        await wait_until(lambda: marker_path.exists() and process.status() == psutil.STATUS_STOPPED)

        if role:
            await agent.confirm_role(SECOND_REPLICA, role)
        else:
            monkeypatch.setattr(start_pacer, "MIN_BACKLOG_DURATION", math.inf)

        await wait_until(lambda: not marker_path.exists() and process.status() != psutil.STATUS_STOPPED)


@pytest.mark.parametrize("value", ["1", "-5", "1e308", '"fast"'])
@pytest.mark.parametrize("name", DiskCapacity.__struct_fields__)
def test_implausible_stored_capacity_is_learned_again(tmp_path, name, value):
    (path := tmp_path / "capacity.json").write_text(f'{{"{name}": {value}}}')
    assert load_capacity(path) == DiskCapacity()
    path.write_text(f'{{"{name}": 2e6}}')
    assert load_capacity(path) == DiskCapacity(**{name: 2e6})


async def test_write_behind_covers_only_files_that_are_open_for_writing(tmp_path, monkeypatch):
    inodes = set()
    monkeypatch.setattr(write_behind, "_sync_file_range", lambda file, *_: inodes.add(os.fstat(file).st_ino))
    (tmp_path / "input").touch()
    script = "exec <input >log 2>/dev/null; while :; do echo x; sleep 0.01; done"
    with subprocess.Popen(["sh", "-c", script], cwd=tmp_path, stdout=subprocess.DEVNULL) as process:
        writer = write_behind.WriteBehind(process.pid, tmp_path.stat().st_dev, lambda: 1)
        try:
            await wait_until(lambda: inodes)
        finally:
            writer.stop()
            process.kill()
    assert inodes == {(tmp_path / "log").stat().st_ino}


@pytest.mark.parametrize(("lags", "expected_factor"), [([50, 40, 30], 1), ([50, 55, 60], 4), ([1, 1, 1], 1)])
def test_catch_up_gets_more_time_only_while_its_backlog_does_not_shrink(lags, expected_factor):
    progress = CatchUpProgress()
    for index, lag in enumerate(lags):
        progress.add_lag(lag, index * PROGRESS_INTERVAL)
    assert progress.min_running_share == expected_factor * MIN_RUNNING_SHARE


async def test_returning_replica_keeps_its_running_share_after_an_interruption(monkeypatch):
    """A restart of the applier, or a status query that times out, makes the lag unknown."""
    instance, shares = mock.MagicMock(), []

    async def pace_catch_up(instance, pacer, progress, fence_deadline):
        shares.append(progress.min_running_share)
        progress.min_running_share = 1.0

    monkeypatch.setattr(start_pacer, "_pace_catch_up", pace_catch_up)
    task = asyncio.create_task(start_pacer.pace_returning_replica(instance))
    await wait_until(lambda: len(shares) > 1)
    task.cancel()
    assert shares[:2] == [MIN_RUNNING_SHARE, 1.0]
