"""Starts the load processes and keeps their lists of addresses current."""

import contextlib
import math
import os
import secrets
import subprocess
import sys
import threading
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from time import monotonic
from typing import Self

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from ackctl.lab.errors import InvalidLabInputError, LabError
from ackctl.lab.instances import ListInstances
from ackctl.lab.load.history import History, read_histories
from ackctl.lab.load.worker import WorkerPlan
from ackctl.lab.load.workload import Burst, ClusterLoad
from ackctl.lab.waiting import wait_until

RATES_PER_WORKER = {"sim": 5000, "mysql": 2000}
DISCOVERY_INTERVAL = 0.25
STOP_TIMEOUT = 60.0


@dataclass
class _WorkerProcess:
    plan: WorkerPlan
    process: subprocess.Popen[bytes]
    success_counts: NDArray[np.int64]

    def send_plan(self, plan: WorkerPlan) -> None:
        assert self.process.stdin is not None
        self.plan = plan
        with contextlib.suppress(BrokenPipeError):  # `stop` reports the exit code.
            self.process.stdin.write(msgspec.json.encode(plan) + b"\n")
            self.process.stdin.flush()


def assign_loads(loads: Sequence[ClusterLoad], max_worker_count: int) -> list[list[ClusterLoad]]:
    """Split each busy cluster over several workers, and balance the shares."""
    demands = [load.peak_rate / RATES_PER_WORKER[load.engine] for load in loads]
    worker_count = min(math.ceil(sum(demands)), max_worker_count)
    assignments: list[list[ClusterLoad]] = [[] for _ in range(worker_count)]
    totals = [0.0] * worker_count
    for demand, load in sorted(zip(demands, loads, strict=True), key=lambda pair: -pair[0]):
        share_count = min(math.ceil(demand), worker_count, load.get_connection_count())
        share = replace(
            load,
            rate=load.rate / share_count,
            connection_count=load.get_connection_count() // share_count,
            partition_count=load.get_partition_count(),
        )
        for index in sorted(range(worker_count), key=totals.__getitem__)[:share_count]:
            assignments[index].append(share)
            totals[index] += demand / share_count
    return [assignment for assignment in assignments if assignment]


class LoadGenerator:
    """Entering the context does not start the load; leaving it ends the processes."""

    def __init__(
        self,
        loads: Sequence[ClusterLoad],
        list_instances: ListInstances,
        output_directory: Path,
        seed: int = 0,
        max_worker_count: int | None = None,
    ) -> None:
        """`max_worker_count` limits the load processes, by default to half of the cores."""
        if not loads or len({load.cluster for load in loads}) != len(loads):
            clusters = [load.cluster for load in loads]
            raise InvalidLabInputError(f"loads must name at least one cluster, and each once; got {clusters}")
        self.loads = {load.cluster: load for load in loads}
        self.start_time: float | None = None
        self._list_instances = list_instances
        self._run_id = secrets.randbits(32)
        self._directory = output_directory / f"load-{self._run_id:08x}"
        self._seed = seed
        self._max_worker_count = max_worker_count or max(1, (os.cpu_count() or 1) // 2)
        self._workers: list[_WorkerProcess] = []
        self._lock = threading.Lock()
        self._is_stopping = threading.Event()
        self._discovery_thread = threading.Thread(target=self._discover_instances, daemon=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._is_stopping.set()
        for worker in self._workers:
            worker.process.kill()
        self._stop_workers()

    def start(self, timeout: float = 120.0) -> None:
        """Return when every worker has committed a write on each of its clusters."""
        if self._workers:
            return
        self._directory.mkdir(parents=True)
        assignments = assign_loads(list(self.loads.values()), self._max_worker_count)
        for index, loads in enumerate(assignments):
            self._workers.append(self._start_worker(index, loads))
        self._discovery_thread.start()
        try:
            wait_until(
                lambda: not self._get_unreached_clusters(),
                lambda: f"a successful write on {self._get_unreached_clusters()}",
                timeout,
            )
        except BaseException:
            self.__exit__()
            raise
        with self._lock:
            self.start_time = monotonic() + 0.1  # The connection pools open meanwhile.
            for worker in self._workers:
                worker.send_plan(replace(worker.plan, start_time=self.start_time))

    def start_burst(self, cluster: str, duration: float, factor: float) -> None:
        """Multiply the rate from now on. Only `ClusterLoad.bursts` add workers and connections."""
        with self._lock:
            burst = Burst(monotonic() - (self.start_time or monotonic()), duration, factor)
            for worker in self._workers:
                loads = [
                    replace(load, bursts=(*load.bursts, burst)) if load.cluster == cluster else load
                    for load in worker.plan.loads
                ]
                worker.send_plan(replace(worker.plan, loads=loads))

    def list_worker_pids(self) -> list[int]:
        return [worker.process.pid for worker in self._workers]

    def count_successes(self, cluster: str) -> int:
        self._check_workers()
        return sum(
            int(count)
            for worker in self._workers
            for load, count in zip(worker.plan.loads, worker.success_counts, strict=True)
            if load.cluster == cluster
        )

    def wait_for_successes(self, cluster: str, count: int, timeout: float = 60.0) -> None:
        """Wait until `count` more writes have succeeded."""
        expected = self.count_successes(cluster) + count
        description = f"{count} more successful writes on {cluster}"
        wait_until(lambda: self.count_successes(cluster) >= expected, description, timeout)

    def stop(self) -> dict[str, History]:
        """Wait for the writes in flight, and return each cluster's history."""
        self._stop_workers()
        self._check_workers()
        return read_histories(self._directory, self.loads)

    def _start_worker(self, index: int, loads: list[ClusterLoad]) -> _WorkerProcess:
        plan = WorkerPlan(
            worker_index=index,
            run_id=self._run_id,
            seed=self._seed,
            history_path=str(self._directory / f"{index}.history"),
            counter_path=str(self._directory / f"{index}.counters"),
            loads=loads,
            addresses={},
            start_time=None,
        )
        success_counts = np.memmap(plan.counter_path, np.int64, "w+", shape=len(loads))
        process = subprocess.Popen(
            [sys.executable, "-c", "from ackctl.lab.load.worker import main; main()"],
            stdin=subprocess.PIPE,
            env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
            start_new_session=True,
        )
        worker = _WorkerProcess(plan, process, success_counts)
        worker.send_plan(plan)
        return worker

    def _stop_workers(self) -> None:
        self._is_stopping.set()
        if self._discovery_thread.is_alive():
            self._discovery_thread.join()
        for worker in self._workers:
            assert worker.process.stdin is not None
            with contextlib.suppress(BrokenPipeError):
                worker.process.stdin.close()
        for worker in self._workers:
            try:
                worker.process.wait(STOP_TIMEOUT)
            except subprocess.TimeoutExpired:
                worker.process.kill()
                worker.process.wait()

    def _check_workers(self) -> None:
        for worker in self._workers:
            if exit_code := worker.process.poll():
                raise LabError(f"load worker {worker.plan.worker_index} exited with code {exit_code}")

    def _get_unreached_clusters(self) -> list[str]:
        self._check_workers()
        return [
            load.cluster
            for worker in self._workers
            for load, count in zip(worker.plan.loads, worker.success_counts, strict=True)
            if not count
        ]

    def _discover_instances(self) -> None:
        while True:
            started = monotonic()
            addresses: dict[str, list[str]] = {}
            for location in self._list_instances():
                addresses.setdefault(location.cluster, []).append(location.address)
            with self._lock:
                for worker in self._workers:
                    subset = {load.cluster: addresses.get(load.cluster, []) for load in worker.plan.loads}
                    if subset != worker.plan.addresses:
                        worker.send_plan(replace(worker.plan, addresses=subset))
            if self._is_stopping.wait(max(DISCOVERY_INTERVAL, 10 * (monotonic() - started))):
                return
