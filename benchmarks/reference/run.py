"""The measured part of a run: the operation under load, and the checks."""

import contextlib
import dataclasses
import json
import time
from pathlib import Path

from ackctl.lab.checker import Checker
from ackctl.lab.errors import LabError, WaitTimeoutError
from ackctl.lab.load import LoadGenerator
from ackctl.lab.waiting import wait_until
from benchmarks.reference.analysis import Recording, analyze_recording
from benchmarks.reference.fleet import SETUP_TIMEOUT, Json, is_ready
from benchmarks.reference.monitor import STATUS_INTERVAL
from benchmarks.reference.parameters import CAPACITY_FACTORS, MB
from benchmarks.reference.setup import Setup
from benchmarks.reference.stock_clone import StockRecipient
from benchmarks.reference.workload import (
    CLUSTER,
    create_load,
)

FINAL_DURATION = 2.0
"""The load continues this long after the operation, so that a stall at its end is measured whole."""
FINAL_TIMEOUT = 30.0
"""For a cluster to become ready without load or limits. The checker compares only a ready one's copies."""
MIN_MEASURED_DURATION = 5.0
OUTAGE_DURATION = 3.0
"""From the promotion of a successor until the failed host returns."""

Command = tuple[object, ...]


class Run:
    def __init__(self, setup: Setup, output_directory: Path) -> None:
        self._setup = setup
        self._parameters, self._fleet, self._monitor = setup.parameters, setup.fleet, setup.monitor
        self._hosts, self._clusters, self._log_message = setup.fleet.hosts, setup.clusters, setup.log_message
        self._output_directory = output_directory
        self._checker = Checker(self._monitor.list_instances, output_directory)
        self._problems: list[str] = []

    def measure_operation(self) -> Json:
        parameters, monitor = self._parameters, self._monitor
        self._setup.prepare_operation()
        setup_duration = time.monotonic() - self._setup.started_at
        monitor.start()
        loads = [create_load(cluster, parameters, self._fleet.account) for cluster in self._clusters]
        generator = LoadGenerator(loads, monitor.list_addressed_instances, self._output_directory)
        with self._checker, generator:
            for name, status in self._fleet.get_statuses().items():
                self._record_spec(name, status["spec"]["replicas"], status["spec"]["ack_count"])
            self._checker.start()
            generator.start()
            self._log_message("warm-up")
            time.sleep(parameters.warm_up_duration / 2)
            self._apply_limits()
            time.sleep(parameters.warm_up_duration / 2)
            recording = self._record_operation(generator)
            histories = generator.stop()
            for host in self._hosts.values():
                host.set_capacity(0)
            self._setup.share_cores(is_shared=True)
            result = analyze_recording(recording, histories)
            self._log_message("checks")
            with contextlib.suppress(WaitTimeoutError):
                self._fleet.wait_until_ready(FINAL_TIMEOUT)
            if parameters.verifies_rows:
                result["verify_seconds"] = self._verify_rows()
            statuses = self._fleet.get_statuses()
            stopped = {name: status["reason"] for name, status in statuses.items() if not is_ready(status)}
            report = self._checker.check(histories, stopped)
        self._problems += [f"{name} is not ready: {reason}" for name, reason in stopped.items()]
        self._problems += [f"{item.cluster}: {item.kind}: {item.message}" for item in report.violations]
        return result | {
            "events": self._fleet.call_api("/v1/events?limit=1000")["events"],
            "final_status": statuses,
            "checked_write_count": sum(item.success_count for item in report.clusters),
            "compared_copy_count": sum(len(item.compared_copies) for item in report.clusters),
            "uncompared_copy_count": sum(len(item.uncompared_copies) for item in report.clusters),
            "problems": self._problems,
            "setup_seconds": setup_duration,
            "run_seconds": time.monotonic() - self._setup.started_at,
        }

    def _record_spec(self, cluster: str, replicas: int, ack_count: int) -> None:
        self._checker.record_spec(cluster, replicas=replicas, ack_count=ack_count, ack_floor=1)

    def _apply_limits(self) -> None:
        for host in self._hosts.values():
            host.set_capacity(self._parameters.get_capacity(host.side))
        # Hosts that share their cores also share one load.
        short_hosts = {tuple(host.cpuset.cores): host for host in self._hosts.values() if host.limit == "cpu"}
        for host in short_hosts.values():
            host.start_cpu_load(self._parameters.busy_share, "steady")

    def _list_commands(self) -> list[Command]:
        parameters, statuses = self._parameters, self._fleet.get_statuses()
        replacements: list[Command] = [
            ("replace", cluster.name, instance["name"], "--to-host", "host-4")
            for cluster in self._clusters
            for instance in statuses[cluster.name]["instances"]
            if instance["host"] == "host-3" and not cluster.is_neighbor
        ]
        if parameters.operation in ("grow", "regrow", "shrink"):
            replicas, ack_count = self._get_final_counts()
            return [("resize", CLUSTER, "--replicas", replicas, "--ack-count", ack_count)]
        if parameters.operation in ("replace", "concurrent"):
            return replacements
        return [("switchover", CLUSTER)] if parameters.operation == "switchover" else []

    def _get_final_counts(self) -> tuple[int, int]:
        is_growth = self._parameters.operation in ("grow", "regrow")
        return (self._parameters.replicas, self._parameters.ack_count) if is_growth else (2, 1)

    def _estimate_duration(self, commands: list[Command]) -> float | None:
        """One `plan` cannot include the commands of several clusters."""
        if len(commands) != 1:
            return None
        plan = json.loads(self._fleet.run_command(*commands[0], "--dry-run", "--json"))["plan"]
        for warning in (text for cluster in plan["clusters"] for text in cluster["warnings"]):
            self._log_message(f"plan warns: {warning}")
        return plan["estimated_seconds"]

    def _record_operation(self, generator: LoadGenerator) -> Recording:
        parameters = self._parameters
        stock_recipient = self._start_stock_recipient() if parameters.operation == "stock_clone" else None
        self._log_message("baseline")
        baseline_start = time.monotonic()
        time.sleep(parameters.baseline_duration)
        baseline = baseline_start, time.monotonic()
        commands = self._list_commands()
        recording = Recording(
            parameters=parameters,
            statuses=self._monitor.statuses,
            counters=self._monitor.counters,
            cores={name: host.cpuset.cores for name, host in self._hosts.items()},
            baseline=baseline,
            planned_duration=self._estimate_duration(commands),
            start=time.monotonic(),
        )
        self._log_message(parameters.operation)
        if parameters.operation in ("grow", "regrow", "shrink"):
            self._record_spec(CLUSTER, *self._get_final_counts())
        for command in commands:
            self._fleet.run_command(*command)
        if parameters.operation == "concurrent":
            self._start_verification("at-recipient")
        elif parameters.operation == "failover":
            self._fail_primary_host()
        elif stock_recipient:
            instances = self._fleet.get_statuses()[CLUSTER]["instances"]
            donor_address = next(item["address"] for item in instances if item["host"] == "host-2")
            stock_recipient.clone_instance(donor_address, parameters.clone_rate * MB, parameters.timeout)
        elif parameters.operation == "control":
            for host in (item for item in self._hosts.values() if item.side == "recipient"):
                host.start_memory_load(parameters.contention_core_count, parameters.control_duration)
            time.sleep(parameters.control_duration)
        if parameters.operation in ("control", "stock_clone"):
            recording.ready_at = time.monotonic()
        else:
            self._follow_operation(recording, generator)
        recording.end = max(time.monotonic(), recording.start + MIN_MEASURED_DURATION)
        time.sleep(recording.end - time.monotonic() + FINAL_DURATION)
        return dataclasses.replace(recording, statuses=recording.statuses[:], counters=recording.counters[:])

    def _start_stock_recipient(self) -> StockRecipient:
        recipient = StockRecipient(self._hosts["host-4"], self._output_directory)
        self._setup.query_primary(recipient.format_account_statement(), CLUSTER)
        return recipient

    def _follow_operation(self, recording: Recording, generator: LoadGenerator) -> None:
        commanded_at, logged_states = time.monotonic(), None
        names = [cluster.name for cluster in self._clusters if not cluster.is_neighbor]
        while time.monotonic() < commanded_at + self._parameters.timeout:
            time.sleep(STATUS_INTERVAL / 2)
            sample = self._monitor.statuses[-1]
            instances = [item for name in names for item in sample.clusters[name]["instances"]]
            if (states := " ".join(item["state"] for item in instances)) != logged_states:
                self._log_message(logged_states := states)
            if sample.time > commanded_at and all(is_ready(sample.clusters[name]) for name in names):
                recording.ready_at = sample.time
                return
            is_due = any(
                clone["copied_bytes"] > self._parameters.change_progress * clone["total_bytes"] > 0
                for clone in (item["clone"] for item in instances if item["clone"])
            )
            if is_due and self._parameters.change != "none" and recording.changed_at is None:
                recording.changed_at = time.monotonic()
                self._apply_change(generator)
        self._problems.append(f"not ready within timeout={self._parameters.timeout:g} s")

    def _apply_change(self, generator: LoadGenerator) -> None:
        self._log_message(change := self._parameters.change)
        if change in CAPACITY_FACTORS:
            for host in self._hosts.values():
                host.set_capacity(host.capacity * CAPACITY_FACTORS[change])
        elif change == "double_load":
            for cluster in self._clusters:
                generator.start_burst(cluster.name, 2 * self._parameters.timeout, 2.0)
        elif change == "noise":
            self._hosts["host-1"].start_cpu_load(self._parameters.noise_share, "noise")
        else:
            self._fail_primary_host()

    def _fail_primary_host(self) -> None:
        host, primary = self._hosts["host-1"], self._fleet.get_statuses()[CLUSTER]["primary"]
        self._checker.record_fault(CLUSTER, primary)
        host.disconnect_and_kill()

        def has_successor() -> bool:
            status = self._monitor.statuses[-1].clusters[CLUSTER]
            return status["primary"] != primary and status["writes"] == "accepted"

        wait_until(has_successor, f"a primary other than {primary}", self._parameters.timeout)
        time.sleep(OUTAGE_DURATION)
        host.reconnect_link()
        self._fleet.start_agent(host)

    def _start_verification(self, cluster: str) -> None:
        try:
            self._fleet.run_command("verify", cluster)
        except LabError as error:
            self._problems.append(str(error))

    def _verify_rows(self) -> float:
        started_at = time.monotonic()
        try:
            self._fleet.run_command("verify", "*", "--wait", "--timeout", SETUP_TIMEOUT)
        except LabError as error:
            self._problems.append(str(error))
        return time.monotonic() - started_at
