"""Write load on clusters of a deployed fleet, followed by the check of every acknowledged write."""

import asyncio
import contextlib
import signal
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ackctl.api import types as api
from ackctl.api.client import ApiError, Client
from ackctl.config.spec import ClusterSpec
from ackctl.lab.checker.report import Violation
from ackctl.lab.instances import InstanceLocation
from ackctl.lab.load import ClusterLoad, History, LoadGenerator, Outcome
from benchmarks.fleet.measurement import print_figure
from benchmarks.fleet.remote_checker import collect_evidence, find_violations

DISCOVERY_INTERVAL = 2.0
REPLICATION_DELAY = 3.0
"""Replicas that do not ack must hold every write this long after the load has stopped."""
MIN_REPORTED_STALL = 1.0
CONCURRENT_CHECK_COUNT = 8
"""An instance on a lost host delays the check of its cluster by a timeout."""


class InstanceDirectory:
    """The listed instances at their last known addresses. The status omits an unreachable one's address."""

    def __init__(self, client: Client, clusters: Sequence[str]) -> None:
        self._client = client
        self._selection = api.Selection(clusters=tuple(clusters))
        self._locations: dict[str, InstanceLocation] = {}
        self.hosts_by_cluster: dict[str, set[str]] = {cluster: set() for cluster in clusters}
        """Every host on which an instance has been listed."""

    def list_instances(self) -> list[InstanceLocation]:
        return list(self._locations.values())

    def update_locations(self) -> None:
        locations = {}
        for status in self._client.call(api.STATUS, self._selection).clusters:
            for instance in status.instances:
                self.hosts_by_cluster[status.name].add(instance.host)
                if instance.address:
                    locations[instance.name] = InstanceLocation(
                        cluster=status.name,
                        name=instance.name,
                        engine=status.spec.engine,
                        address=instance.address,
                        data_directory="",
                        runtime_directory="",
                    )
                elif instance.name in self._locations:
                    locations[instance.name] = self._locations[instance.name]
        self._locations = locations


def run_load(
    directory: InstanceDirectory,
    loads: Sequence[ClusterLoad],
    output_directory: Path,
    is_finished: Callable[[], bool],
) -> dict[str, History]:
    """SIGINT or SIGTERM ends the load early."""
    is_stopping = threading.Event()
    directory.update_locations()
    with LoadGenerator(loads, directory.list_instances, output_directory) as generator:
        generator.start()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, lambda *_: is_stopping.set())
        print_figure("load", f"{sum(load.rate for load in loads):.0f} writes/s on {len(loads)} clusters")
        while not is_stopping.wait(DISCOVERY_INTERVAL):
            with contextlib.suppress(ApiError):
                directory.update_locations()
                if is_finished():
                    break
        return generator.stop()


def check_histories(
    directory: InstanceDirectory, histories: Mapping[str, History], specs: Mapping[str, ClusterSpec]
) -> tuple[int, list[str]]:
    """Return the number of acknowledged writes, and the violations."""
    time.sleep(REPLICATION_DELAY)
    directory.update_locations()

    def check_cluster(cluster: str) -> list[Violation]:
        locations = [location for location in directory.list_instances() if location.cluster == cluster]
        evidence = asyncio.run(collect_evidence(histories[cluster], specs[cluster], locations))
        return list(find_violations(evidence))

    with ThreadPoolExecutor(CONCURRENT_CHECK_COUNT) as executor:
        violations = [violation for found in executor.map(check_cluster, histories) for violation in found]
    success_count = sum(len(history.select_writes(Outcome.SUCCEEDED)) for history in histories.values())
    print_figure(
        "checked",
        f"{success_count:,} acknowledged writes on {len(histories)} clusters; {len(violations)} violations",
    )
    return success_count, [f"{item.cluster}: {item.kind}: {item.message}" for item in violations]
