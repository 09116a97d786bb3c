"""The unmeasured part of a run, which brings the clusters to their state before the operation."""

import asyncio
import math
import sys
import time
from pathlib import Path
from typing import Any

import psutil

from ackctl.lab.checker.mysql_source import query_as_root
from ackctl.lab.errors import LabError
from ackctl.lab.instances import InstanceLocation
from ackctl.lab.waiting import wait_until
from benchmarks.mysql_data import BATCH_SIZE
from benchmarks.reference.fleet import SETUP_TIMEOUT, Fleet, Json, get_primary
from benchmarks.reference.hosts import Cpuset, Host
from benchmarks.reference.monitor import STATUS_INTERVAL, Monitor
from benchmarks.reference.parameters import Parameters
from benchmarks.reference.workload import CLUSTER, Cluster, create_spec, insert_rows, plan_clusters

SETUP_CLONE_RATE = "2GB/s"
FLUSH_STALL_TIMEOUT = 3.0
MAX_DIRTY_PAGE_COUNT = 500
_DIRTY_PAGE_QUERY = "SHOW GLOBAL STATUS LIKE 'Innodb_buffer_pool_pages_dirty'"
_SET_IO_CAPACITY = "SET GLOBAL innodb_io_capacity = {}, GLOBAL innodb_io_capacity_max = {}"


class Setup:
    def __init__(
        self,
        parameters: Parameters,
        harness_cpuset: Cpuset,
        hosts: dict[str, Host],
        interpreter: Path,
        output_directory: Path,
    ) -> None:
        self.started_at = psutil.Process().create_time() - time.time() + time.monotonic()
        self.parameters = parameters
        self.fleet = Fleet(hosts, parameters, interpreter, output_directory)
        self.monitor = Monitor(self.fleet, harness_cpuset)
        self.clusters = plan_clusters(parameters)
        self._cpusets = [harness_cpuset, *(host.cpuset for host in hosts.values())]

    def log_message(self, message: str) -> None:
        print(f"{time.monotonic() - self.started_at:6.1f} s  {message}", file=sys.stderr, flush=True)

    def share_cores(self, *, is_shared: bool) -> None:
        """Loading and checking use every core. Processes start with only their host's."""
        all_cores = sorted({core for cpuset in self._cpusets for core in cpuset.cores})
        for cpuset in self._cpusets:
            cpuset.set_cores(all_cores if is_shared else cpuset.cores)

    def prepare_operation(self) -> None:
        """Start the restored clusters, and add their neighbors."""
        fleet, parameters, cluster = self.fleet, self.parameters, self.clusters[0]
        self.log_message("start the restored clusters")
        fleet.start()
        fleet.declare_hosts()
        neighbors = [item for item in self.clusters if item.is_neighbor]
        self.create_clusters(neighbors)
        fleet.restrict_placement(list(fleet.hosts))
        self.move_primaries()
        self.insert_rows({item: range(item.shard_unit_count) for item in neighbors})
        grown_counts = {"replicas": parameters.replicas, "ack_count": parameters.ack_count}
        if parameters.operation in ("shrink", "regrow"):
            self.log_message("grow")
            self._apply_spec(cluster, **grown_counts)
            fleet.wait_until_ready()
        if parameters.operation == "regrow":
            self._create_bases(cluster)
        specs = {item.name: create_spec(item, parameters) for item in self.clusters}
        if parameters.operation == "shrink":
            specs[CLUSTER] |= grown_counts
        fleet.apply_tables({"clusters": specs})
        fleet.wait_until_ready()
        self.flush_pages()

    def create_clusters(self, clusters: list[Cluster]) -> None:
        for cluster in clusters:
            self.log_message(f"create {cluster.name}")
            self.fleet.restrict_placement(list(cluster.hosts))
            self._apply_spec(cluster)
            wait_until(
                lambda item=cluster: (
                    len(self.fleet.get_statuses()[item.name]["instances"]) == len(item.hosts)
                ),
                f"an instance of {cluster.name} on each of {cluster.hosts}",
                SETUP_TIMEOUT,
                STATUS_INTERVAL,
            )
        self.fleet.wait_until_ready()

    def move_primaries(self) -> None:
        for cluster in self.clusters:
            status = self.fleet.get_statuses()[cluster.name]
            names = {instance["host"]: instance["name"] for instance in status["instances"]}
            if names.keys() != set(cluster.hosts):
                raise LabError(f"{cluster.name} is on {sorted(names)}; expected {cluster.hosts}")
            if status["primary"] != (target := names[cluster.hosts[0]]):
                self.log_message(f"switch over to {target}")
                self.fleet.run_command("switchover", cluster.name, "--to", target, "--wait")

    def insert_rows(self, unit_indexes: dict[Cluster, range]) -> None:
        statuses = self.fleet.get_statuses()

        async def fill_clusters() -> None:
            async with asyncio.TaskGroup() as tasks:
                for cluster, indexes in unit_indexes.items():
                    address = get_primary(statuses[cluster.name])["address"]
                    tasks.create_task(insert_rows(cluster, address, self.fleet.account, indexes))

        self.log_message("insert rows")
        self.share_cores(is_shared=True)
        asyncio.run(fill_clusters())
        for cluster in unit_indexes:
            ((gtid_set,),) = self.query_primary("SELECT @@global.gtid_executed", cluster.name)
            self.query_members(
                f"SELECT WAIT_FOR_EXECUTED_GTID_SET('{gtid_set}', {SETUP_TIMEOUT})", cluster.name
            )
        self.share_cores(is_shared=False)
        self.fleet.wait_until_ready()

    def flush_pages(self) -> None:
        """The initial rows' dirty pages would slow the baseline, which would lower the ratio."""
        self.log_message("flush")
        capacities = self.query_members("SELECT @@innodb_io_capacity, @@innodb_io_capacity_max")
        if self.parameters.io_capacity:
            # The fleet file's options would reach the restored servers only with a restart.
            capacities = {name: [self.parameters.io_capacities] for name in capacities}
        self.query_members("SET GLOBAL innodb_io_capacity_max = 200000")
        self.query_members("SET GLOBAL innodb_io_capacity = 100000")
        min_count, deadline = math.inf, math.inf
        while min_count > MAX_DIRTY_PAGE_COUNT and time.monotonic() < deadline:
            count = max(int(rows[0][1]) for rows in self.query_members(_DIRTY_PAGE_QUERY).values())
            if count < min_count:
                min_count, deadline = count, time.monotonic() + FLUSH_STALL_TIMEOUT
            time.sleep(STATUS_INTERVAL)
        self.log_message(f"at most {min_count} dirty pages remain")
        for location in self._list_members():
            asyncio.run(query_as_root(location, _SET_IO_CAPACITY.format(*capacities[location.name][0])))
        for host in self.fleet.hosts.values():
            host.sync_disk()

    def purge_logs(self) -> None:
        self.query_members("FLUSH LOCAL BINARY LOGS")
        time.sleep(2)  # Files have their modification times in whole seconds.
        self.query_members("PURGE BINARY LOGS BEFORE NOW()")

    def query_members(self, statement: str, cluster: str | None = None) -> Json:
        locations = (item for item in self._list_members() if cluster in (None, item.cluster))
        return {location.name: asyncio.run(query_as_root(location, statement)) for location in locations}

    def query_primary(self, statement: str, cluster: str) -> Any:
        primary = self.fleet.get_statuses()[cluster]["primary"]
        location = next(item for item in self._list_members() if item.name == primary)
        return asyncio.run(query_as_root(location, statement))

    def _list_members(self) -> list[InstanceLocation]:
        self.monitor.sample_status()
        statuses = self.monitor.statuses[-1].clusters.values()
        names = {instance["name"] for status in statuses for instance in status["instances"]}
        return [location for location in self.monitor.list_instances() if location.name in names]

    def _apply_spec(self, cluster: Cluster, **keys: object) -> None:
        spec = create_spec(cluster, self.parameters) | {"max_clone_rate": SETUP_CLONE_RATE} | keys
        self.fleet.apply_tables({"clusters": {cluster.name: spec}})

    def _create_bases(self, cluster: Cluster) -> None:
        """Without their backlog in the log, the retained copies can serve only as bases."""
        self.log_message("shrink, and age the retained copies")
        self._apply_spec(cluster)
        self.fleet.wait_until_ready()
        count = cluster.shard_unit_count
        new_count = math.ceil(count * self.parameters.basis_age / BATCH_SIZE) * BATCH_SIZE
        self.insert_rows({cluster: range(count, count + new_count)})

        def purge_backlog() -> bool:
            self.purge_logs()
            copies = self.fleet.get_statuses()[cluster.name]["retained_copies"]
            return all(copy["reason_code"] == "backlog_purged" for copy in copies)

        wait_until(purge_backlog, "reason_code=backlog_purged for every retained copy")
