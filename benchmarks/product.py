"""A cluster that ackctl operates, on a local fleet at default settings."""

import asyncio
import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.client import Client
from ackctl.lab.checker import Report
from ackctl.lab.errors import WaitTimeoutError
from ackctl.lab.experiment import Experiment, Traffic, run_experiment
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.load import History
from ackctl.lab.load.mysql_session import connect_mysql
from ackctl.lab.local.mysql import ensure_application_account
from ackctl.sim.faults import call_admin
from benchmarks.deployment import CLUSTER, MIB, Deployment, Parameters
from benchmarks.mysql_data import insert_data

MIN_OPERATION_TIMEOUT = 120.0
TIMEOUT_CLONE_COUNT = 20
SETUP_RATE = 1024 * MIB
"""The clone cap and link bandwidth while the cluster is created."""


class Product(Deployment):
    def __init__(self, experiment: Experiment, parameters: Parameters) -> None:
        super().__init__(parameters)
        self.experiment = experiment
        self.fleet = experiment.fleet
        self.load = experiment.load

    def apply_rate_limits(self) -> None:
        """A running instance keeps the link bandwidth with which it started, so each is set directly."""
        self.experiment.apply(format_fleet_file(self.parameters, self.parameters.data_size))
        for instance in self.fleet.list_instances() if self.parameters.engine == "sim" else ():
            runtime_directory = Path(instance.location.runtime_directory)
            call_admin(runtime_directory, "set_link_bandwidth", bandwidth=self.parameters.link_bandwidth)
        self.wait_until_ready()

    def preload_mysql(self) -> None:
        """Insert rows until a clone has about `data_size` bytes to copy."""
        primary = self.fleet.get_instance(self.experiment.select_name("primary"))

        async def insert_rows() -> None:
            account = ensure_application_account(self.fleet.directory)
            with contextlib.closing(await connect_mysql(primary.location.address, account)) as connection:
                while self.get_data_size() < self.parameters.data_size:
                    await insert_data(connection, self.parameters.mysql_schema, MIB)

        asyncio.run(insert_rows())

    def get_data_size(self) -> int:
        return max(instance.data_size for instance in self.fleet.get_status(CLUSTER).instances)

    def estimate_duration(self, replicas: int, ack_count: int) -> float:
        request = api.ResizeRequest(clusters=(CLUSTER,), replicas=replicas, ack_count=ack_count)
        return estimate_resize(self.fleet.client, request)

    def resize_cluster(self, replicas: int, ack_count: int) -> None:
        self.experiment.resize(CLUSTER, replicas=replicas, ack_count=ack_count)
        self.wait_until_ready()

    def replace_replica(self) -> None:
        replica = next(item for item in self.fleet.get_status(CLUSTER).instances if item.role == "replica")
        self.fleet.client.call(api.REPLACE, api.ReplaceRequest(clusters=(CLUSTER,), instance=replica.name))
        self.wait_until_ready()

    def wait_until_ready(self) -> None:
        """Long-poll, as `ackctl wait` does, but continue through the state `blocked`."""
        timeout = max(MIN_OPERATION_TIMEOUT, TIMEOUT_CLONE_COUNT * self.parameters.clone_duration)
        deadline = time.monotonic() + timeout
        while not (
            response := self.fleet.client.call(api.WAIT, api.WaitRequest(clusters=(CLUSTER,)))
        ).is_ready:
            if time.monotonic() > deadline:
                raise WaitTimeoutError(f"not ready after {timeout:g} s: {response.clusters[0].reason}")
            time.sleep(0.01)

    def record_memory(self) -> None:
        for kind in ("controller", "agent"):
            processes = [self.fleet.find_process(node.name) for node in self.fleet.layout.get_nodes(kind)]
            sizes = [process.memory_info().rss for process in processes if process]
            self.figures[f"largest {kind} RSS (MiB)"] = max(sizes) / MIB

    def check_history(self) -> tuple[History, Report, list[str]]:
        verdict = self.experiment.finish()
        return verdict.histories[CLUSTER], verdict.report, verdict.problems


def estimate_resize(client: Client, request: api.ResizeRequest) -> float:
    plan = client.call(api.RESIZE, replace(request, dry_run=True)).plan
    assert plan is not None
    return plan.estimated_seconds


def format_fleet_file(parameters: Parameters, data_size: int) -> str:
    text = f"""
        [clusters.{CLUSTER}]
        engine = "{parameters.engine}"
        replicas = {parameters.replicas}
        ack_count = {parameters.ack_count}
        ack_floor = 1
        max_clone_rate = "{parameters.clone_rate}B/s"
        removal_retention = "0s"
    """
    sim_table = f"""
        [clusters.{CLUSTER}.sim]
        data_size = "{data_size}B"
        compression_ratio = {parameters.compression_ratio}
        link_bandwidth = "{parameters.link_bandwidth}B/s"
        recovery_time = "{parameters.recovery_duration}s"
    """
    return text + sim_table if parameters.engine == "sim" else text


@contextlib.contextmanager
def start_product(directory: Path, parameters: Parameters) -> Iterator[Product]:
    traffic = Traffic(rate=parameters.write_rate, bursts=parameters.bursts, workload=parameters.workload)
    fleet_file = format_fleet_file(
        replace(parameters, clone_rate=SETUP_RATE, link_bandwidth=SETUP_RATE), parameters.data_size
    )
    with run_experiment(directory, fleet_file, FleetOptions(), traffic, print_line=lambda line: None) as run:
        product = Product(run, parameters)
        product.apply_rate_limits()
        yield product
