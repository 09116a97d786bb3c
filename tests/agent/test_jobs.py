"""Jobs get their grants from measured loads, and share a host's workers by priority."""

import asyncio
import socket
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from ackctl.agent.jobs.duty_cycle import DutyCycle
from ackctl.agent.jobs.scheduler import JobKind, JobScheduler
from ackctl.agent.jobs.workers import WorkerPool
from ackctl.agent.resources import cpu_quota, meters
from ackctl.agent.resources.allocator import Demand, JobLoad, Priority
from ackctl.engines.disk import client
from ackctl.engines.disk.client import shorten_socket_path
from ackctl.engines.disk.messages import Direction, Permit, PermitRequest
from ackctl.protocol.grant import Grant, Usage
from tests.support.agent_harness import WAIT_TIMEOUT


def test_only_the_cores_of_the_affinity_are_measured(monkeypatch):
    times = [SimpleNamespace(idle=10.0**core, iowait=0.5) for core in range(4)]
    monkeypatch.setattr(meters.psutil, "cpu_times", lambda percpu: times)
    monkeypatch.setattr(meters.os, "sched_getaffinity", lambda pid: {1, 2})
    assert meters.read_idle_seconds() == (2, 111.0)


def create_unified_cgroup(quota, used_seconds):
    return {
        "system/cpu.max": f"{'max' if quota < 0 else quota} 100000",
        "system/cpu.stat": f"usage_usec {used_seconds * 10**6}\nnr_periods 7\n",
        "system/agent/cpu.max": "3200000 100000",
        "system/agent/cpu.stat": "usage_usec 0\n",
    }


def create_legacy_cgroup(quota, used_seconds):
    """A container has its own cgroup as the root."""
    return {
        "cpu/cpu.cfs_quota_us": quota,
        "cpu/cpu.cfs_period_us": 100000,
        "cpuacct/cpuacct.usage": used_seconds * 10**9,
    }


@pytest.mark.parametrize("create_cgroup", [create_unified_cgroup, create_legacy_cgroup])
@pytest.mark.parametrize(("quota", "expected_counts"), [(350_000, (4, 0.5)), (-1, (16, 13))])
def test_a_cgroup_quota_bounds_the_idle_cores(tmp_path, monkeypatch, create_cgroup, quota, expected_counts):
    (tmp_path / "cgroup").write_text("2:cpu,cpuacct:/docker/1\n1:pids:/other\n0::/system/agent\n")
    monkeypatch.setattr(cpu_quota, "MEMBERSHIP_PATH", tmp_path / "cgroup")
    monkeypatch.setattr(cpu_quota, "CGROUP_ROOT", tmp_path)
    meter = meters.HostMeter()
    for second in (100, 101):
        monkeypatch.setattr(meters, "read_idle_seconds", lambda second=second: (16, 13.0 * second))
        for name, content in create_cgroup(quota, 3 * second).items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(str(content))
        load = meter.measure_load(None, second)
    assert (load.core_count, load.idle_core_count) == expected_counts


def test_the_load_of_a_job_follows_its_usage_and_ends_with_its_reports():
    meter = meters.JobMeter()
    for second in range(5):
        # The counter of CPU time restarts with the process.
        meter.add_usage(Usage(link_size=1000 * second, cpu_seconds=0 if second else 9), second)
    assert meter.get_load(4.5) == pytest.approx(JobLoad(core_count=0.0, rate=1000.0))
    assert meter.get_load(4 + meters.USAGE_LIFETIME) == JobLoad()


def test_a_backup_ranks_last_and_stays_paced_during_a_write_outage():
    with JobScheduler().open_job(JobKind.BACKUP, lambda: Demand(priority=Priority.REPAIR)) as job:
        assert (job.measure_demand().priority, job.grant.is_paced) == (max(Priority), True)


def test_a_new_job_takes_its_share_from_the_others_at_once(monkeypatch):
    monkeypatch.setattr(meters, "read_idle_seconds", lambda: (16, 0.0))
    monkeypatch.setattr(meters, "MIN_SAMPLE_INTERVAL", 1000.0)
    scheduler = JobScheduler()
    with scheduler.open_job(JobKind.SOURCE, Demand) as first:
        budget = first.grant.core_count
        with scheduler.open_job(JobKind.MEMBER, Demand) as second:
            assert first.grant.core_count == second.grant.core_count == budget / 2


@pytest.mark.parametrize(("running_core_count", "expected_share"), [(1.0, 0.3), (0.5, 0.6), (0.2, 1.0)])
def test_a_process_that_waits_for_its_disk_may_run_longer(running_core_count, expected_share):
    duty_cycle, cpu_seconds = DutyCycle(mock.Mock(grant=Grant(core_count=0.3)), 0.1), 0.0
    for step in range(1, 40):
        share = duty_cycle.update_share(cpu_seconds, step / 4)
        cpu_seconds += share * running_core_count / 4
    assert share == pytest.approx(expected_share)


async def test_a_worker_with_a_part_of_a_core_rests_after_each_step():
    pool, loop = WorkerPool(), asyncio.get_running_loop()
    pool.set_core_count(0.25)
    async with pool.acquire_worker(0):
        await asyncio.sleep(0.02)
        ended_at = loop.time()
    async with pool.acquire_worker(0):
        assert loop.time() - ended_at >= 0.05


async def test_a_step_waits_for_the_limiter_of_its_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(client, "ANSWER_TIMEOUT", WAIT_TIMEOUT)
    has_run, path = asyncio.Event(), str(tmp_path / "disk.sock")

    async def run_step(job):
        job.get_disk_socket = lambda: path
        async with job.acquire_worker():
            has_run.set()

    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
        with shorten_socket_path(path) as name:
            listener.bind(name)
        listener.listen()
        listener.setblocking(False)
        job, loop = JobScheduler().start_job("scan", Priority.NORMAL, run_step), asyncio.get_running_loop()
        async with asyncio.timeout(WAIT_TIMEOUT):
            with (await loop.sock_accept(listener))[0] as connection:
                request = msgspec.msgpack.decode(await loop.sock_recv(connection, 4096), type=PermitRequest)
                assert request.direction is Direction.READ and not has_run.is_set()
                connection.send(msgspec.msgpack.encode(Permit(request.size, 0, 1e6)))
                await job.task
    assert has_run.is_set()


async def test_a_free_worker_goes_to_the_most_urgent_job_that_still_waits():
    scheduler, names, may_finish = JobScheduler(), [], asyncio.Event()

    async def run_step(job):
        async with job.acquire_worker():
            names.append(job.name)
            await may_finish.wait()

    priorities = {"running": Priority.NORMAL, "normal": Priority.NORMAL}
    priorities |= {"cancelled": Priority.URGENT, "urgent": Priority.URGENT}
    jobs = {name: scheduler.start_job(name, priority, run_step) for name, priority in priorities.items()}
    await asyncio.sleep(0)
    assert names == ["running"]
    jobs["cancelled"].cancel()
    jobs["running"].cancel()
    may_finish.set()
    await asyncio.gather(jobs["normal"].task, jobs["urgent"].task)
    assert names == ["running", "urgent", "normal"]


async def test_the_end_of_the_scheduler_ends_its_jobs():
    scheduler = JobScheduler()
    scheduling = asyncio.create_task(scheduler.run())
    job = scheduler.start_job("endless", Priority.NORMAL, lambda _: asyncio.Event().wait())
    await asyncio.sleep(0)
    scheduling.cancel()
    await asyncio.wait([scheduling])
    assert job.task.cancelled()
