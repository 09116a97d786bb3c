"""A load process. It reads one plan per line from standard input, and stops when that input ends."""

import asyncio
import gc
import itertools
import sys
from functools import partial
from pathlib import Path
from time import monotonic

import msgspec
import numpy as np
import uvloop

from ackctl.lab.load.client import ClusterClient
from ackctl.lab.load.history import HistoryWriter, Outcome, Reply, Request
from ackctl.lab.load.reader import ClusterReader
from ackctl.lab.load.workload import ClusterLoad
from ackctl.lab.open_files import raise_open_file_limit

SCHEDULE_INTERVAL = 0.05
"""Arrivals are drawn, and timeouts checked, once per this duration."""
TIMER_RESOLUTION = 0.001
MAX_PLAN_SIZE = 1 << 26
FULL_COLLECTION_THRESHOLD = 1_000_000


class WorkerPlan(msgspec.Struct, frozen=True, kw_only=True):
    worker_index: int
    run_id: int
    seed: int
    history_path: str
    counter_path: str
    """A memory-mapped array with the number of successes for each of `loads`."""
    loads: list[ClusterLoad]
    addresses: dict[str, list[str]]
    start_time: float | None
    """When the schedule begins. Until it is set, the worker only finds the primaries and connects."""


class Worker:
    def __init__(self, plan: WorkerPlan, task_group: asyncio.TaskGroup) -> None:
        self.history = HistoryWriter(Path(plan.history_path), plan.run_id, plan.loads)
        self._success_counts = np.memmap(plan.counter_path, np.int64, "r+").data
        self._random = np.random.default_rng([plan.seed, plan.worker_index])
        self._start_time: float | None = None
        write_ids = itertools.count(plan.worker_index << 32)
        self._clients = [
            ClusterClient(load, plan.run_id, write_ids, partial(self._record_write, index), task_group)
            for index, load in enumerate(plan.loads)
        ]
        self._readers = {
            load.cluster: ClusterReader(
                load,
                plan.run_id,
                self._random.spawn(1)[0],
                partial(self.history.append_read, index),
                task_group,
            )
            for index, load in enumerate(plan.loads)
            if load.read_rate
        }
        self.apply_plan(plan)

    def apply_plan(self, plan: WorkerPlan) -> None:
        self._start_time = plan.start_time
        for client, load in zip(self._clients, plan.loads, strict=True):
            client.load = load
            client.addresses = plan.addresses.get(load.cluster, [])
        for cluster, reader in self._readers.items():
            reader.set_addresses(plan.addresses.get(cluster, []) if plan.start_time else [])

    async def run_schedule(self) -> None:
        interval_start = monotonic()
        while True:
            self._check_timeouts()
            for scheduled, key, client_index in self._draw_arrivals(interval_start):
                while (delay := scheduled - monotonic()) > 0:
                    await asyncio.sleep(max(delay, TIMER_RESOLUTION))
                self._clients[client_index].submit_write(key, scheduled)
            interval_start += SCHEDULE_INTERVAL
            await asyncio.sleep(interval_start - monotonic())

    async def drain_clients(self) -> None:
        for reader in self._readers.values():
            reader.set_addresses([])
        while True:
            await asyncio.sleep(SCHEDULE_INTERVAL)
            self._check_timeouts()
            if not any(client.has_pending_writes() for client in self._clients):
                break
        for client in self._clients:
            client.close()

    def _check_timeouts(self) -> None:
        for client in self._clients:
            client.check_timeouts()

    def _draw_arrivals(self, interval_start: float) -> list[tuple[float, int, int]]:
        if self._start_time is None or interval_start < self._start_time:
            return []
        rates = np.array(
            [client.load.get_rate(interval_start - self._start_time) for client in self._clients]
        )
        counts = self._random.poisson(rates * SCHEDULE_INTERVAL)
        arrivals: list[tuple[float, int, int]] = []
        for index in np.flatnonzero(counts).tolist():
            times = interval_start + SCHEDULE_INTERVAL * self._random.random(counts[index])
            keys = self._clients[index].load.draw_keys(self._random, counts[index])
            arrivals.extend(zip(times.tolist(), keys.tolist(), itertools.repeat(index)))
        return sorted(arrivals)

    def _record_write(
        self, cluster_index: int, request: Request, address: str, sent: float, finished: float, reply: Reply
    ) -> None:
        self.history.append(cluster_index, request, address, sent, finished, reply)
        if reply.outcome is Outcome.SUCCEEDED:
            self._success_counts[cluster_index] += 1


async def run_worker() -> None:
    reader = asyncio.StreamReader(limit=MAX_PLAN_SIZE)
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(reader), sys.stdin
    )
    decoder = msgspec.json.Decoder(WorkerPlan)
    async with asyncio.TaskGroup() as task_group:
        worker = Worker(decoder.decode(await reader.readline()), task_group)
        schedule = task_group.create_task(worker.run_schedule())
        async for line in reader:
            worker.apply_plan(decoder.decode(line))
        schedule.cancel()
        await worker.drain_clients()
    worker.history.close()


def main() -> None:
    raise_open_file_limit()
    # A full collection visits every connection, so its pause would appear as commit latency.
    gc.freeze()
    gc.set_threshold(*gc.get_threshold()[:2], FULL_COLLECTION_THRESHOLD)
    uvloop.run(run_worker())
