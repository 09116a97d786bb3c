"""A relay's pool of workers, with real processes."""

import asyncio
import os
import signal
import socket
import time
from pathlib import Path

import psutil
import pytest

from ackctl.relay import worker_pool
from ackctl.relay.shared_memory import MIN_SHARED_SIZE, SLOT_COUNT, SLOT_SIZE, SharedMemory
from ackctl.relay.worker_pool import WorkerPool
from tests.support.engine_cluster import wait_until


def fill_buffer(buffer, value):
    buffer[:] = bytes([value]) * len(buffer)
    return os.getpid()


def signal_worker(relay_pid, signal_number, buffer):
    """Leave `buffer` half written in a worker."""
    buffer[:100] = b"\1" * 100
    if os.getpid() != relay_pid:
        os.kill(os.getpid(), signal_number)
    return fill_buffer(buffer, 2)


def raise_error():
    raise LookupError("from the job")


async def start_worker(pool):
    pool.add_workers(1)
    return await wait_until(lambda: pool.run_job(os.getpid), lambda pid: pid != os.getpid())


async def wait_for_exit(pid):
    await wait_until(lambda: asyncio.to_thread(psutil.pid_exists, pid), lambda exists: not exists)


@pytest.fixture
def pool(monkeypatch):
    monkeypatch.setattr(worker_pool, "IDLE_TIMEOUT", 600.0)
    monkeypatch.setattr(worker_pool, "JOB_TIMEOUT", 600.0)
    return WorkerPool(lambda: 2)


@pytest.mark.parametrize("size", [0, 1, MIN_SHARED_SIZE - 1, MIN_SHARED_SIZE, SLOT_SIZE, SLOT_SIZE + 1])
async def test_job_writes_to_a_buffer_of_any_size(pool, size):
    pid, buffer = await start_worker(pool), pool.memory.allocate_buffer(size)
    expected_pid = pid if MIN_SHARED_SIZE <= size <= SLOT_SIZE else os.getpid()
    assert await pool.run_job(fill_buffer, buffer, 7) == expected_pid
    assert buffer == b"\7" * size


async def test_arguments_and_results_can_exceed_a_slot(pool):
    await start_worker(pool)
    assert await pool.run_job(len, memoryview(bytes(2 * SLOT_SIZE))) == 2 * SLOT_SIZE
    assert await pool.run_job(bytes, 2 * SLOT_SIZE) == bytes(2 * SLOT_SIZE)


async def test_exception_of_a_job_reaches_the_caller(pool):
    pid = await start_worker(pool)
    with pytest.raises(LookupError, match="from the job"):
        await pool.run_job(raise_error)
    assert await pool.run_job(os.getpid) == pid


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
async def test_jobs_of_a_killed_or_suspended_worker_are_repeated(pool, monkeypatch, signal_number):
    pid, buffers = await start_worker(pool), [pool.memory.allocate_buffer(SLOT_SIZE) for _ in range(5)]
    monkeypatch.setattr(worker_pool, "JOB_TIMEOUT", 0.2)
    pids = await asyncio.gather(
        *(pool.run_job(signal_worker, os.getpid(), signal_number, buffer) for buffer in buffers)
    )
    assert pids == [os.getpid()] * 5 and all(buffer == b"\2" * SLOT_SIZE for buffer in buffers)
    await wait_for_exit(pid)


async def test_slot_of_a_cancelled_job_is_not_reused_before_the_job_ends(pool):
    pid = await start_worker(pool)
    os.kill(pid, signal.SIGSTOP)
    pool.run_job(fill_buffer, pool.memory.allocate_buffer(SLOT_SIZE), 1).cancel()
    await asyncio.sleep(0)
    buffers = [pool.memory.allocate_buffer(SLOT_SIZE) for _ in range(4)]
    for buffer in buffers:
        fill_buffer(buffer, 2)
    os.kill(pid, signal.SIGCONT)
    assert await pool.run_job(os.getpid) == pid
    assert all(buffer == b"\2" * SLOT_SIZE for buffer in buffers)


async def test_worker_keeps_no_descriptor_of_the_relay(pool):
    first, second = socket.socketpair()
    with first, second:
        pid = await start_worker(pool)
    assert len(list(Path(f"/proc/{pid}/fd").iterdir())) == len(["stdin", "stdout", "stderr", "socket"])


async def test_idle_worker_exits(pool, monkeypatch):
    pid = await start_worker(pool)
    monkeypatch.setattr(worker_pool, "IDLE_TIMEOUT", 0.0)
    await wait_for_exit(pid)
    assert await pool.run_job(os.getpid) == os.getpid()


async def test_worker_gets_no_job_after_its_core_is_withdrawn():
    core_counts = [2]
    await start_worker(pool := WorkerPool(lambda: core_counts[-1]))
    core_counts.append(1)
    assert await pool.run_job(os.getpid) == os.getpid()


@pytest.mark.parametrize(
    ("core_count", "load", "expected_count"),
    [(8, 0.3, 0), (8, 0.5, 1), (8, 1, 2), (8, 3.5, 6), (4, 3.5, 4), (2.2, 1, 2), (1, 1, 0), (64, 20, 8)],
)
async def test_worker_count_follows_the_load_and_the_grant(monkeypatch, core_count, load, expected_count):
    times = [0.0]
    monkeypatch.setattr(worker_pool, "time", clock := type(time)("time"))
    clock.monotonic = lambda: times[-1]
    monkeypatch.setattr(worker_pool, "_measure_job", lambda function: (function(), load))
    pool = WorkerPool(lambda: core_count)
    await pool.run_job(times.append, 1.0)
    assert len(pool._tasks) == expected_count


def test_slot_is_freed_with_its_last_view():
    memory = SharedMemory()
    views = [memory.allocate_buffer(SLOT_SIZE)[5:10] for _ in range(SLOT_COUNT)]
    assert len({memory.locate_buffer(view) for view in views}) == SLOT_COUNT
    with pytest.raises(ValueError, match="not in shared memory"):
        memory.locate_buffer(memory.allocate_buffer(SLOT_SIZE))
    start, _ = memory.locate_buffer(views.pop())
    assert memory.locate_buffer(memory.allocate_buffer(SLOT_SIZE))[0] == start - 5
