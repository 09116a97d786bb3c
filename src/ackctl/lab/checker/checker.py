"""Collects evidence while a fleet runs on this machine, and checks it afterward."""

import asyncio
import math
import os
import threading
from collections import defaultdict
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from pathlib import Path
from time import monotonic, thread_time
from typing import Self

import msgspec

from ackctl.engines.sim.engine import EVIDENCE_DIRECTORY_VARIABLE
from ackctl.lab.checker import final_data, sim_source
from ackctl.lab.checker.evidence import ClusterEvidence, Declaration, Fault, FencingGap, FinalState
from ackctl.lab.checker.mysql_source import MysqlSampler
from ackctl.lab.checker.promises import check_cluster
from ackctl.lab.checker.report import Report
from ackctl.lab.errors import LabError
from ackctl.lab.instances import InstanceLocation, ListInstances
from ackctl.lab.load.history import History

POLL_INTERVAL = 0.02
POLL_DUTY_CYCLE = 0.1
"""On a large fleet the interval grows, so that polling takes at most this share of a core."""
STATE_TIMEOUT = 10.0
REPORT_FILE = "report.json"
REPORT_FORMAT_VERSION = 1


class Checker:
    """Entering the context does not start the collection; leaving it stops the collection."""

    def __init__(self, list_instances: ListInstances, output_directory: Path) -> None:
        self._list_instances = list_instances
        self._output_directory = output_directory
        self._declarations: dict[str, list[Declaration]] = defaultdict(list)
        self._faults: dict[str, list[Fault]] = defaultdict(list)
        self._locations: dict[str, dict[str, InstanceLocation]] = defaultdict(dict)
        self._evidence_directories: dict[str, Path] = {}
        self._samplers: dict[str, MysqlSampler] = {}
        self._instances_with_data: set[str] = set()
        self._deletion_times: dict[str, float] = {}
        self._polled_at = -math.inf
        self._is_stopping = threading.Event()
        self._loop: Future[asyncio.AbstractEventLoop] = Future()
        self._error: Exception | None = None
        self._thread = threading.Thread(target=lambda: asyncio.run(self._watch_instances()), daemon=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    def start(self) -> None:
        if not self._thread.is_alive():
            self._thread.start()
        self._loop.result()

    def stop(self) -> None:
        self._is_stopping.set()
        if self._thread.is_alive():
            self._thread.join()

    def record_spec(self, cluster: str, *, replicas: int, ack_count: int, ack_floor: int) -> None:
        """Call once with the initial spec, and then before each change is submitted."""
        self._declarations[cluster].append(Declaration(monotonic(), replicas, ack_count, ack_floor))

    def record_fault(self, cluster: str, instance: str | None = None, *, destroys_data: bool = False) -> None:
        """Call before each fault that can affect the cluster's instances, agents or network."""
        self._faults[cluster].append(Fault(monotonic(), instance, destroys_data))

    def check(
        self,
        histories: Mapping[str, History],
        stopped: Mapping[str, str] | None = None,
        max_p99_ratio: float | None = None,
        allows_loss: bool = False,
        fencing_gaps: Sequence[FencingGap] = (),
    ) -> Report:
        """Call while the instances still run. `stopped` has the reported reason of each unfinished resize."""
        if self._error or not self._thread.is_alive():
            raise LabError(f"the checker is not collecting evidence: {self._error!r}") from self._error
        reports = []
        for history in histories.values():
            collection = self._collect_evidence(history, (stopped or {}).get(history.cluster))
            evidence = asyncio.run_coroutine_threadsafe(collection, self._loop.result()).result()
            evidence.allows_loss, evidence.fencing_gaps = allows_loss, fencing_gaps
            reports.append(check_cluster(evidence, max_p99_ratio))
        report = Report(reports)
        self._output_directory.mkdir(parents=True, exist_ok=True)
        content = {"format_version": REPORT_FORMAT_VERSION, "clusters": report.clusters}
        (self._output_directory / REPORT_FILE).write_bytes(msgspec.json.encode(content))
        return report

    async def _watch_instances(self) -> None:
        try:
            async with asyncio.TaskGroup() as task_group:
                tasks: list[asyncio.Task[None]] = []
                while not self._is_stopping.is_set():
                    started = thread_time()
                    tasks += [
                        task_group.create_task(item.sample_forever()) for item in self._poll_instances()
                    ]
                    if not self._loop.done():
                        self._loop.set_result(asyncio.get_running_loop())
                    await asyncio.sleep(max(POLL_INTERVAL, (thread_time() - started) / POLL_DUTY_CYCLE))
                for task in tasks:
                    task.cancel()
        except Exception as error:
            self._error = error
            if not self._loop.done():
                self._loop.set_exception(error)

    def _poll_instances(self) -> list[MysqlSampler]:
        """Note new instances and deleted data, and return the samplers that have to be started."""
        started = monotonic()
        new_samplers = []
        for location in self._list_instances():
            self._locations[location.cluster][location.name] = location
            if location.engine == "mysql":
                if location.name not in self._samplers:
                    self._samplers[location.name] = MysqlSampler(location, self._polled_at)
                    new_samplers.append(self._samplers[location.name])
            elif location.cluster not in self._evidence_directories and (
                directory := sim_source.find_evidence_directory(location)
            ):
                self._evidence_directories[location.cluster] = directory
        self._polled_at = started
        for locations in self._locations.values():
            self._poll_data_directories(locations)
        return new_samplers

    def _poll_data_directories(self, locations: Mapping[str, InstanceLocation]) -> None:
        for name, location in locations.items():
            if os.path.isdir(location.data_directory):
                self._instances_with_data.add(name)
                self._deletion_times.pop(name, None)
            elif name in self._instances_with_data:
                self._deletion_times.setdefault(name, monotonic())

    async def _collect_evidence(self, history: History, stop_reason: str | None) -> ClusterEvidence:
        cluster = history.cluster
        if not self._declarations[cluster]:
            raise LabError(f"{cluster}: no spec was recorded; call record_spec with the initial spec")
        locations = dict(self._locations[cluster])
        self._poll_data_directories(locations)
        states = await asyncio.gather(*map(self._read_final_state, locations.values()))
        evidence = ClusterEvidence(
            history,
            list(self._declarations[cluster]),
            list(self._faults[cluster]),
            deletion_times={name: time for name in locations if (time := self._deletion_times.get(name))},
            final_states={name: state for name, state in zip(locations, states, strict=True) if state},
            stop_reason=stop_reason,
        )
        if history.load.engine == "mysql":
            evidence.incarnations = [run for name in locations for run in self._samplers[name].incarnations]
        elif cluster in self._evidence_directories:
            evidence.incarnations = sim_source.read_incarnations(self._evidence_directories[cluster], cluster)
        else:
            raise LabError(f"{cluster}: no evidence; start the agents with {EVIDENCE_DIRECTORY_VARIABLE} set")
        if primaries := evidence.get_open_primaries():
            await final_data.collect_stored_rows(evidence, locations[primaries[0]])
        # The primary of a stopped cluster may have waiting commits, which only its replicas have applied.
        if primaries and not stop_reason:
            copies = [locations[name] for name in evidence.final_states]
            expected_set = evidence.final_states[primaries[0]].held_set
            evidence.checksums = await final_data.read_checksums(history.load, copies, expected_set)
        return evidence

    async def _read_final_state(self, location: InstanceLocation) -> FinalState | None:
        if location.name in self._deletion_times:
            return None
        if location.engine == "mysql":
            return await self._samplers[location.name].read_final_state(STATE_TIMEOUT)
        return await sim_source.read_final_state(location, STATE_TIMEOUT)
