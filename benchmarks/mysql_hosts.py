"""Measure one MySQL cluster on a deployed fleet, with one instance on each host.

The client settings need a `mysql` table, and the agents a `mysql_bootstrap_file` that creates that account.
`benchmarks.start_host` sets up both. The benchmark creates its cluster if it is missing, and keeps it.
"""

import argparse
import asyncio
import contextlib
import math
import os
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import psutil
from msgspec import UNSET
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.client import Client, read_client_settings
from ackctl.config.spec import ClusterSpec, HostSpec, MysqlSettings
from ackctl.lab.fleet import declare_new_fleet
from ackctl.lab.instances import InstanceLocation
from ackctl.lab.load import ClusterLoad, History, LoadGenerator, Outcome, summarize_latency
from ackctl.lab.load.latency import compute_p99_series
from ackctl.lab.load.mysql_session import connect_mysql, execute_statements
from ackctl.lab.load.sessions import open_session
from ackctl.lab.waiting import wait_until
from benchmarks.fleet.measurement import MIB, print_figure
from benchmarks.mysql_data import SCHEMAS, insert_data
from benchmarks.resize_timeline import Resize

CLUSTER = "benchmark"
SERVER_OPTIONS = {"innodb_buffer_pool_size": "4G"}
SETUP_CLONE_RATE = 1024 * MIB
HELD_RATE = 16 * 1024
RETENTION = 3600
NEW_ROW_SHARE = 0.1
FAULT_SHARE = 0.8
OPERATION_TIMEOUT = 900.0
READ_BACK_TIMEOUT = 30.0
POLL_INTERVAL = 0.1
SETTLE_DURATION = 4.0
SATURATION_DURATION = 10.0
SERIES_INTERVAL = 5.0
REPORT_INTERVAL = 10.0

Interval = tuple[float, float]


def measure_interval(duration: float) -> Interval:
    start = time.monotonic()
    time.sleep(duration)
    return start, time.monotonic()


def describe_replicas(status: api.ClusterStatus) -> str:
    def describe_progress(instance: api.InstanceStatus) -> str:
        if instance.clone:
            return f"{instance.clone.copied_bytes / MIB:,.0f} MiB"
        return f"lag {instance.lag_seconds or 0:.1f} s {instance.apply_rate:,.0f}/s"

    replicas = [instance for instance in status.instances if instance.role == "replica"]
    return ", ".join(f"{instance.state} {describe_progress(instance)}" for instance in replicas)


class Benchmark:
    def __init__(self, options: argparse.Namespace, output_directory: Path) -> None:
        settings = read_client_settings(options.config)
        if settings.mysql is None:
            sys.exit(f"{options.config} has no [mysql] table with user, password and database")
        self.options = options
        self.missing_row_count = 0
        self.has_unequal_copies = False
        self._clone_rate = round(options.clone_rate * MIB)
        self._account = settings.mysql
        self._client = Client(settings)
        self._output_directory = output_directory

    def get_status(self) -> api.ClusterStatus:
        return self._client.call(api.STATUS, api.Selection(clusters=(CLUSTER,))).clusters[0]

    def list_instances(self) -> list[InstanceLocation]:
        return [
            InstanceLocation(
                cluster=CLUSTER,
                name=instance.name,
                engine="mysql",
                address=instance.address,
                data_directory="",
                runtime_directory="",
            )
            for instance in self.get_status().instances
            if instance.address
        ]

    def wait_until_ready(self) -> None:
        request = api.WaitRequest(clusters=(CLUSTER,))
        wait_until(
            lambda: self._client.call(api.WAIT, request).is_ready,
            lambda: f"state=ready: {self.get_status().reason}",
            OPERATION_TIMEOUT,
        )

    def apply_spec(self, **changes: Any) -> None:
        """Declare the cluster as it is before a resize, except for `changes`."""
        options = self.options
        hosts = {
            f"db-{index}": HostSpec(address=address, slots=1)
            for index, address in enumerate(options.agents, 1)
        }
        spec = ClusterSpec(
            engine="mysql",
            replicas=options.replicas[0],
            ack_count=options.ack_counts[0],
            ack_floor=1,
            max_clone_rate=self._clone_rate,
            removal_retention=0,
            max_log_size=options.max_log_size * MIB,
            mysql=MysqlSettings(SERVER_OPTIONS | dict(options.server_option), options.encryption or UNSET),
        )
        declare_new_fleet(self._client, hosts)
        self._client.call(api.APPLY, api.ApplyRequest(clusters={CLUSTER: replace(spec, **changes)}))

    def preload_rows(self) -> None:
        """The second replica is a clone of the loaded first one, as in a cluster that was resized before."""
        self.apply_spec(replicas=1, ack_count=1, max_clone_rate=SETUP_CLONE_RATE)
        self.wait_until_ready()
        asyncio.run(self._insert_rows(self.options.preload * MIB, changes_old_rows=False))
        self.wait_until_ready()
        self.apply_spec(max_clone_rate=SETUP_CLONE_RATE)
        self.wait_until_ready()

    async def _insert_rows(self, size: int, *, changes_old_rows: bool) -> None:
        primary = next(instance for instance in self.get_status().instances if instance.role == "primary")
        with contextlib.closing(await connect_mysql(primary.address, self._account)) as connection:
            await insert_data(connection, self.options.schema, size, changes_old_rows=changes_old_rows)

    def query_instances(self, statements: str) -> dict[str, Any]:
        """Return the rows of the last statement, by instance."""

        async def query_instance(address: str) -> Any:
            with contextlib.closing(await connect_mysql(address, self._account)) as connection:
                return (await execute_statements(connection, statements)).rows

        async def query_all(addresses: dict[str, str]) -> dict[str, Any]:
            results = await asyncio.gather(*map(query_instance, addresses.values()))
            return dict(zip(addresses, results, strict=True))

        return asyncio.run(query_all({item.name: item.address for item in self.list_instances()}))

    def compare_checksums(self) -> None:
        """The load has stopped, and `read_back_rows` has seen its last write on every copy."""
        tables = sorted({name for rows in self.query_instances("SHOW TABLES").values() for (name,) in rows})
        checksums = self.query_instances(f"CHECKSUM TABLE {', '.join(tables)}")
        is_equal = len(set(checksums.values())) == 1
        self.has_unequal_copies |= not is_equal
        result = "equal" if is_equal else f"DIFFERENT: {checksums}"
        print_figure("checksums", f"{len(tables)} tables on {len(checksums)} copies, {result}")

    def age_retained_copies(self) -> None:
        """Shrink the cluster, add `NEW_ROW_SHARE` of its data, and purge the log of those rows."""
        self.apply_spec(removal_retention=RETENTION)
        self.wait_until_ready()
        size = round(self.get_data_size() * NEW_ROW_SHARE)
        asyncio.run(self._insert_rows(size, changes_old_rows=True))
        self.wait_until_ready()
        self.query_instances("FLUSH LOCAL BINARY LOGS")
        time.sleep(SETTLE_DURATION)
        self.query_instances("PURGE BINARY LOGS BEFORE NOW()")

    def get_data_size(self) -> int:
        return min(instance.data_size for instance in self.get_status().instances)

    @contextlib.contextmanager
    def run_load(self, rate: float) -> Iterator[LoadGenerator]:
        self.wait_until_ready()
        load = ClusterLoad(
            CLUSTER,
            rate,
            engine="mysql",
            mysql_account=self._account,
            connection_count=self.options.connections,
            workload=self.options.workload,
            is_compressible=self.options.schema != "random",
        )
        with LoadGenerator(
            [load], self.list_instances, self._output_directory, max_worker_count=os.cpu_count()
        ) as generator:
            generator.start()
            time.sleep(SETTLE_DURATION)
            yield generator

    async def count_missing_rows(self, history: History, address: str) -> int:
        """Read again until `READ_BACK_TIMEOUT`, because a replica may still be applying."""
        expected_ids = history.select_writes(Outcome.SUCCEEDED)["write_id"]
        deadline = time.monotonic() + READ_BACK_TIMEOUT
        with contextlib.closing(await open_session(history.load, address, history.run_id)) as session:
            while True:
                missing_count = int((~np.isin(expected_ids, await session.read_write_ids(()))).sum())
                if not missing_count or time.monotonic() > deadline:
                    return missing_count

    def read_back_rows(self, history: History) -> None:
        self.wait_until_ready()
        counts = {
            instance.name: asyncio.run(self.count_missing_rows(history, instance.address))
            for instance in self.get_status().instances
            if instance.address and instance.clone is None
        }
        self.missing_row_count += sum(counts.values())
        row_count = len(history.select_writes(Outcome.SUCCEEDED))
        print_figure("read back", f"{row_count:,} acknowledged rows, missing {counts}")

    def measure_saturation(self) -> float:
        with self.run_load(self.options.offered_rate) as generator:
            psutil.cpu_percent()
            first_count = generator.count_successes(CLUSTER)
            start, end = measure_interval(SATURATION_DURATION)
            rate = (generator.count_successes(CLUSTER) - first_count) / (end - start)
            usage = f"offered {self.options.offered_rate:,.0f}, client CPU {psutil.cpu_percent():.0f}%"
            print_figure("saturation", f"{rate:,.0f} writes/s, {usage}")
            print_figure("  replicas", describe_replicas(self.get_status()))
            self.read_back_rows(generator.stop()[CLUSTER])
        return rate

    def resize_cluster(self, request: api.ResizeRequest, *, awaits_fault: bool) -> Resize:
        """Follow the resize until the cluster is ready, or until `--timeout` has passed."""
        resize, reported_at = Resize(time.monotonic()), 0.0
        self._client.call(api.RESIZE, request)
        states: list[str] = []
        while (elapsed := time.monotonic() - resize.start) < self.options.timeout:
            resize.add_status(status := self.get_status(), elapsed)
            previous_states, states = states, [instance.state for instance in status.instances]
            if states != previous_states or elapsed - reported_at >= REPORT_INTERVAL:
                reported_at = elapsed
                print_figure(f"  {elapsed:.1f} s", f"{status.reason_code}: {describe_replicas(status)}")
            clones = (instance.clone for instance in status.instances if instance.clone)
            if awaits_fault and any(item.copied_bytes > FAULT_SHARE * item.total_bytes for item in clones):
                awaits_fault = False
                self.wait_for_fault(resize, status)
            if resize.ready_after < math.inf or elapsed > resize.completed_after + self.options.lag_duration:
                print_figure(f"  {elapsed:.1f} s", f"{status.reason_code}: {describe_replicas(status)}")
                break
            time.sleep(POLL_INTERVAL)
        return resize

    def wait_for_fault(self, resize: Resize, status: api.ClusterStatus) -> None:
        """Hold the clone almost still until an instance fails. The resize's time includes the wait."""
        self.apply_spec(
            replicas=status.spec.replicas, ack_count=status.spec.ack_count, max_clone_rate=HELD_RATE
        )
        addresses = {instance.name: instance.agent_address for instance in status.instances}
        clone = next(instance.clone for instance in status.instances if instance.clone)
        route = " > ".join(addresses[name] for name in (clone.donor, *clone.chain) if name)
        print_figure("cut the power now", route)

        def has_failed() -> bool:
            resize.add_status(current := self.get_status(), time.monotonic() - resize.start)
            return any(item.error or item.state not in ("serving", "cloning") for item in current.instances)

        wait_until(has_failed, "a failed instance", OPERATION_TIMEOUT)
        self.apply_spec(replicas=status.spec.replicas, ack_count=status.spec.ack_count)

    def measure_round(self, rate: float, case: str) -> None:
        """Run a control without a resize, and then a resize, each after a baseline of its own."""
        options = self.options
        print_figure(case, f"{rate:,.0f} writes/s")
        if case == "regrow":
            self.age_retained_copies()
        else:
            self.apply_spec()
        request = api.ResizeRequest(
            clusters=(CLUSTER,), replicas=options.replicas[1], ack_count=options.ack_counts[1]
        )
        with self.run_load(rate) as generator:
            time.sleep(options.warm_up_duration)
            control_baseline = measure_interval(options.baseline_duration if options.control_duration else 0)
            control_start, control_end = measure_interval(options.control_duration)
            baseline = measure_interval(options.baseline_duration)
            plan = self._client.call(api.RESIZE, replace(request, dry_run=True)).plan
            assert plan is not None
            data_size = self.get_data_size()
            resize = self.resize_cluster(request, awaits_fault=case == "fault")
            duration = time.monotonic() - resize.start
            time.sleep(SETTLE_DURATION)
            history = generator.stop()[CLUSTER]
        if options.control_duration:
            control = control_start, min(control_end, control_start + duration)
            print_comparison("control", history, control_baseline, control)
        print_comparison("resize", history, baseline, (resize.start, resize.start + duration))
        print_figure("time", resize.describe(data_size, self._clone_rate))
        estimate, (cluster_plan,) = plan.estimated_seconds, plan.clusters
        print_figure(
            "plan",
            f"{estimate:.1f} s, {estimate / resize.completed_after - 1:+.0%}, "
            f"{cluster_plan.link_size / MIB:,.1f} MiB sent; {'; '.join(cluster_plan.warnings)}",
        )
        self.read_back_rows(history)
        self.compare_checksums()

    def measure_primary_changes(self, rate: float, count: int, orders_switchover: bool) -> None:
        """Without `orders_switchover`, wait for the operator to kill each primary."""
        name = "switchover" if orders_switchover else "failover"
        intervals = []
        with self.run_load(rate) as generator:
            for _ in range(count):
                start, primary = time.monotonic(), self.get_status().primary
                if orders_switchover:
                    self._client.call(api.SWITCHOVER, api.SwitchoverRequest(clusters=(CLUSTER,)))
                self.wait_for_new_primary(primary)
                self.wait_until_ready()
                time.sleep(SETTLE_DURATION)
                intervals.append((start, time.monotonic()))
            history = generator.stop()[CLUSTER]
        for interval in intervals:
            print_figure(name, summarize_latency(history, *interval).describe())
        self.read_back_rows(history)

    def wait_for_new_primary(self, previous_primary: str | None) -> None:
        wait_until(
            lambda: self.get_status().primary not in (previous_primary, None),
            f"a primary other than {previous_primary}",
            OPERATION_TIMEOUT,
        )


def print_comparison(name: str, history: History, baseline: Interval, interval: Interval) -> None:
    reference, summary = summarize_latency(history, *baseline), summarize_latency(history, *interval)
    print_figure(f"{name} baseline", reference.describe())
    ratios = f"{summary.p99 / reference.p99:.2f}, worst 5 s {summary.worst_window_p99 / reference.p99:.2f}"
    print_figure(name, f"{summary.describe()}, p99 ratio {ratios}")
    for label, (start, end) in ((f"{name} baseline", baseline), (name, interval)):
        p99_values = compute_p99_series(history, start, end, SERIES_INTERVAL)
        series = " ".join(f"{p99 * 1000:.1f}" for p99 in p99_values[: int((end - start) / SERIES_INTERVAL)])
        start_time = time.time() - time.monotonic() + start
        print_figure(f"  {label}, p99 of each {SERIES_INTERVAL:g} s from Unix time {start_time:.0f}", series)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("agents", nargs="+", metavar="HOST:PORT", help="the addresses of the agents")
    parser.add_argument("--replicas", nargs=2, type=int, default=(2, 4), help="before and after the resize")
    parser.add_argument("--ack-counts", nargs=2, type=int, default=(1, 2), help="before and after the resize")
    parser.add_argument("--workload", choices=("single_row", "production"), default="single_row")
    parser.add_argument("--max-log-size", type=int, default=4096, help="max_log_size in MiB")
    parser.add_argument("--timeout", type=float, default=240, help="seconds for which a resize has its load")
    parser.add_argument(
        "--lag-duration", type=float, default=math.inf, help="seconds to follow the lag after a resize"
    )
    parser.add_argument("--config", type=Path, required=True, help="client settings")
    parser.add_argument("--preload", type=int, default=1000, help="MiB of rows to insert first")
    parser.add_argument("--schema", choices=SCHEMAS, default="payments", help="of the inserted rows")
    parser.add_argument("--encryption", action="store_true", help="of the tables, which then do not compress")
    parser.add_argument(
        "--cases",
        nargs="+",
        choices=("grow", "regrow", "fault"),
        default=["grow"],
        help="of each round; regrow follows another case; fault waits at 80%% for you to cut the power",
    )
    parser.add_argument(
        "--server-option", nargs=2, action="append", default=[], metavar=("NAME", "VALUE"), help="for mysqld"
    )
    parser.add_argument("--clone-rate", type=float, default=190, help="max_clone_rate in MiB/s")
    parser.add_argument("--offered-rate", type=float, default=24_000, help="writes/s of the saturation run")
    parser.add_argument("--saturation-share", type=float, default=0.5, help="the rate of each round")
    parser.add_argument("--rate", type=float, nargs="+", help="writes/s, instead of --saturation-share")
    parser.add_argument("--connections", type=int, default=400, help="of every run, the saturation run too")
    parser.add_argument("--rounds", type=int, default=3, help="number of pairs of a control and a resize")
    parser.add_argument("--warm-up-duration", type=float, default=10, help="seconds before each round")
    parser.add_argument("--baseline-duration", type=float, default=30, help="seconds of each baseline")
    parser.add_argument("--control-duration", type=float, default=50, help="seconds of each control")
    parser.add_argument("--switchovers", type=int, default=0, help="number of switchovers to order")
    parser.add_argument("--failovers", type=int, default=0, help="number of primaries that you will kill")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    with tempfile.TemporaryDirectory(prefix="ackctl-mysql-hosts-") as output_directory:
        benchmark = Benchmark(options, Path(output_directory))
        if options.preload:
            benchmark.preload_rows()
        benchmark.apply_spec()
        rates = options.rate or [benchmark.measure_saturation() * options.saturation_share]
        for rate in rates * options.rounds:
            for case in options.cases:
                benchmark.measure_round(rate, case)
        benchmark.apply_spec()
        for count, orders_switchover in ((options.switchovers, True), (options.failovers, False)):
            if count:
                benchmark.measure_primary_changes(rates[0], count, orders_switchover)
    return 1 if benchmark.missing_row_count or benchmark.has_unequal_copies else 0


if __name__ == "__main__":
    sys.exit(main())
