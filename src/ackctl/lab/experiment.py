"""A local fleet under write load, with fault injection and a final verdict."""

import contextlib
import fnmatch
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from ackctl.api import types as api
from ackctl.api.client import ApiError
from ackctl.config.fleet_file import Fleet, parse_fleet_file
from ackctl.config.spec import ClusterSpec
from ackctl.config.validation import validate_cluster
from ackctl.lab.checker import Checker
from ackctl.lab.errors import InvalidLabInputError, LabError, WaitTimeoutError
from ackctl.lab.faults import ActiveFault, Fault, FaultInjector
from ackctl.lab.faults.fencing_gaps import find_fencing_gaps
from ackctl.lab.faults.targets import Targets
from ackctl.lab.fleet import DEFAULT_TIMEOUT, FleetOptions, LocalFleet, is_converged
from ackctl.lab.instances import InstanceLocation
from ackctl.lab.load import Burst, ClusterLoad, LoadGenerator, Workload, distribute_rate
from ackctl.lab.local.mysql import ensure_application_account
from ackctl.lab.verdict import Phase, Verdict, find_logged_exceptions, summarize_phases
from ackctl.lab.waiting import wait_until


class Traffic(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    rate: Annotated[float, Meta(gt=0)] = 200.0
    """Writes per second, distributed by Zipf's law over the clusters that `cluster_rates` omits."""
    cluster_rates: dict[str, Annotated[float, Meta(gt=0)]] = {}
    bursts: tuple[Burst, ...] = ()
    workload: Workload = "production"
    is_compressible: bool = True
    connection_count: Annotated[int, Meta(gt=0)] | None = None
    """For each cluster. The default scales with its rate."""


class ExperimentFailedError(LabError, AssertionError):
    """The verdict is negative."""


class Experiment:
    """Change specs through `resize`, `apply` and `cancel`, which tell the checker what was declared."""

    def __init__(
        self,
        fleet: LocalFleet,
        specs: dict[str, ClusterSpec],
        traffic: Traffic,
        seed: int,
        print_line: Callable[[str], None],
    ) -> None:
        self.fleet = fleet
        self.specs = dict(specs)
        self.injector = FaultInjector(fleet, seed, self._record_fault, self.log_message)
        self.checker = Checker(self._list_locations, fleet.directory / "checker")
        self.load = LoadGenerator(
            self._plan_loads(traffic), self._list_locations, fleet.directory / "load", seed=seed
        )
        self.started_at = time.monotonic()
        self.stopped_clusters: dict[str, str] = {}
        """Clusters that are expected not to become ready, each with the reason that its status reports."""
        self.allows_loss = False
        """Excuse the loss of a write if faults have destroyed more than K of its copies."""
        self.max_p99_ratio: float | None = None
        self.problems: list[str] = []
        self.verdict: Verdict | None = None
        self._previous_specs: dict[str, ClusterSpec] = {}
        self._phases: list[Phase] = []
        self._print_line = print_line

    def log_message(self, message: str) -> None:
        line = f"{time.monotonic() - self.started_at:6.1f}s  {message}"
        with (self.fleet.directory / "timeline.log").open("a") as timeline:
            timeline.write(f"{time.time():.3f} {line}\n")
        self._print_line(line)

    def begin_phase(self, name: str) -> None:
        """The verdict reports latencies from now until the next phase under `name`."""
        self._phases.append(Phase(name, time.monotonic()))

    def inject(self, fault: Fault, cluster: str | None = None) -> ActiveFault:
        return self.injector.inject(fault, cluster)

    def select_name(self, selector: str, cluster: str | None = None) -> str:
        """Return the name that a target such as `primary` or `agent:acker` selects."""
        return self.injector.resolver.resolve_targets(selector, cluster).names[0]

    def match_clusters(self, pattern: str) -> list[str]:
        if not (names := fnmatch.filter(self.specs, pattern)):
            raise InvalidLabInputError(f"cluster={pattern!r} matches none of {', '.join(self.specs)}")
        return names

    def resize(
        self,
        cluster: str,
        *,
        replicas: int | None = None,
        ack_count: int | None = None,
        ack_floor: int | None = None,
        remove: Sequence[str] = (),
    ) -> None:
        """Like `ackctl resize`, without waiting. `cluster` may be a shell pattern."""
        specs = {
            name: msgspec.structs.replace(
                self.specs[name],
                replicas=self.specs[name].replicas - len(remove) if replicas is None else replicas,
                ack_count=self.specs[name].ack_count if ack_count is None else ack_count,
                ack_floor=self.specs[name].ack_floor if ack_floor is None else ack_floor,
            )
            for name in self.match_clusters(cluster)
        }
        request = api.ResizeRequest(
            clusters=(cluster,),
            replicas=replicas,
            ack_count=ack_count,
            ack_floor=ack_floor,
            remove=tuple(remove),
        )
        self._declare_specs(specs, api.RESIZE, request)

    def apply(self, fleet_file: str | Fleet) -> None:
        """Like `ackctl apply` for the clusters in `fleet_file`, without waiting."""
        declared = parse_fleet_file(fleet_file.encode()) if isinstance(fleet_file, str) else fleet_file
        specs = self.fleet.adapt_specs(declared.clusters)
        self._declare_specs(specs, api.APPLY, api.ApplyRequest(clusters=specs, limits=declared.limits))

    def cancel(self, cluster: str) -> None:
        specs = {
            name: self._previous_specs.get(name, self.specs[name]) for name in self.match_clusters(cluster)
        }
        self._declare_specs(specs, api.CANCEL, api.ClusterChange(clusters=(cluster,)))

    def wait_for_writes(self, cluster: str, count: int = 20, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Wait until `count` more writes have succeeded."""
        self.load.wait_for_successes(cluster, count, timeout)

    def start(self, cleanup: contextlib.ExitStack) -> None:
        self.checker.start()
        cleanup.callback(self.checker.stop)
        self._record_specs(self.specs)
        cleanup.callback(self.load.stop)
        self.load.start()
        cleanup.callback(self.injector.heal_all)
        self.started_at = time.monotonic()
        self.begin_phase("start")

    def finish(self, timeout: float = DEFAULT_TIMEOUT) -> Verdict:
        """Heal every fault, wait until the clusters are ready and take writes, and run the checker."""
        if self.verdict:
            return self.verdict
        self.injector.heal_all()
        problems = self.problems
        clusters = [name for name in self.specs if name not in self.stopped_clusters]
        try:
            self._wait_for_recovery(clusters, timeout)
        except (WaitTimeoutError, ApiError) as error:
            problems.append(f"after the last fault: {error}")
        stopped_at = time.monotonic()
        histories = self.load.stop()
        report = self.checker.check(
            histories,
            stopped=self.stopped_clusters,
            max_p99_ratio=self.max_p99_ratio,
            allows_loss=self.allows_loss,
            fencing_gaps=list(find_fencing_gaps(self.injector.injected_faults)),
        )
        problems += find_logged_exceptions(self.fleet)
        self.verdict = Verdict(
            report, problems, summarize_phases(self._phases, stopped_at, histories), histories
        )
        (self.fleet.directory / "verdict.txt").write_text(self.verdict.describe() + "\n")
        return self.verdict

    def save_events(self) -> None:
        """Write the event log and the status to `events.log`, if a controller answers."""
        with contextlib.suppress(ApiError), (self.fleet.directory / "events.log").open("w") as file:
            for event in self.fleet.get_events():
                file.write(f"{event.time:.3f} {event.cluster} {event.kind}: {event.message}\n")
            for status in self.fleet.get_statuses():
                file.write(msgspec.json.encode(status).decode() + "\n")

    def _wait_for_recovery(self, clusters: list[str], timeout: float) -> None:
        def is_recovered(status: api.ClusterStatus) -> bool:
            return is_converged(status) or status.state == "released" or status.name not in clusters

        self.fleet.wait_for_statuses((), is_recovered, timeout, "the state ready")
        success_counts = {name: self.load.count_successes(name) for name in clusters}
        for name, count in success_counts.items():
            if self.load.count_successes(name) == count:
                self.wait_for_writes(name, 1, timeout)
        # A cluster is ready until the controller notices a fault that was injected just before.
        self.fleet.wait_for_statuses((), is_recovered, timeout, "the state ready")
        wait_until(
            lambda: not self._find_orphans(clusters),
            lambda: f"the exit of {self._find_orphans(clusters)}, which no status lists",
            timeout,
        )

    def _find_orphans(self, clusters: list[str]) -> list[str]:
        listed_names = {
            instance.name for status in self.fleet.get_statuses() for instance in status.instances
        }
        return [
            instance.name
            for instance in self.fleet.list_instances()
            if instance.cluster in clusters and instance.name not in listed_names and instance.find_process()
        ]

    def _declare_specs(
        self, specs: dict[str, ClusterSpec], route: api.Route[Any, Any], request: api.Change
    ) -> None:
        for name, spec in specs.items():
            validate_cluster(name, spec)
        self._record_specs(specs)
        request = msgspec.structs.replace(request, idempotency_key=uuid.uuid4().hex)
        deadline = time.monotonic() + DEFAULT_TIMEOUT
        while True:
            try:
                self.fleet.client.call(route, request)
                break
            except ApiError as error:
                if error.code != "unavailable":
                    self._record_specs({name: self.specs[name] for name in specs.keys() & self.specs.keys()})
                if error.code != "unavailable" or time.monotonic() > deadline:
                    raise
        for name, spec in specs.items():
            if self.specs.setdefault(name, spec) != spec:
                self._previous_specs[name], self.specs[name] = self.specs[name], spec

    def _record_specs(self, specs: dict[str, ClusterSpec]) -> None:
        for name, spec in specs.items():
            self.checker.record_spec(
                name, replicas=spec.replicas, ack_count=spec.ack_count, ack_floor=spec.ack_floor
            )

    def _record_fault(self, fault: Fault, targets: Targets) -> None:
        hosts = {node.name for node in targets.nodes if node.kind == "agent"}
        for instance in targets.instances:
            self.checker.record_fault(instance.cluster, instance.name, destroys_data=fault.destroys_data)
        # A fault of a host or of its network reaches every cluster that has, or gets, an instance there.
        if hosts or (targets.peer_names and targets.instances):
            for cluster in self.specs:
                self.checker.record_fault(cluster, None)

    def _list_locations(self) -> list[InstanceLocation]:
        return [instance.location for instance in self.fleet.list_instances()]

    def _plan_loads(self, traffic: Traffic) -> list[ClusterLoad]:
        if unknown_names := sorted(traffic.cluster_rates.keys() - self.specs.keys()):
            raise InvalidLabInputError(f"traffic.cluster_rates names the unknown clusters {unknown_names}")
        other_names = [name for name in self.specs if name not in traffic.cluster_rates]
        rates = dict(traffic.cluster_rates)
        if other_names:
            rates.update(zip(other_names, distribute_rate(traffic.rate, len(other_names)), strict=True))
        account = None
        if self.fleet.layout.mysqld_path:
            account = ensure_application_account(self.fleet.directory)
        return [
            ClusterLoad(
                name,
                rate,
                engine=self.specs[name].engine,
                bursts=traffic.bursts,
                mysql_account=account,
                workload=traffic.workload,
                is_compressible=traffic.is_compressible,
                connection_count=traffic.connection_count,
            )
            for name, rate in rates.items()
        ]


@contextlib.contextmanager
def run_experiment(
    directory: Path,
    fleet_file: str | Fleet,
    options: FleetOptions | None = None,
    traffic: Traffic | None = None,
    *,
    seed: int = 0,
    print_line: Callable[[str], None] = print,
) -> Iterator[Experiment]:
    """Yield once the clusters are ready and take writes. On exit, stop every process.

    Unless the body has called `Experiment.finish` to judge the verdict itself, exit calls it and raises
    `ExperimentFailedError` for a negative verdict.
    """
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise InvalidLabInputError(f"an experiment needs a new or empty directory, which {directory} is not")
    declared = parse_fleet_file(fleet_file.encode()) if isinstance(fleet_file, str) else fleet_file
    with contextlib.ExitStack() as cleanup:
        options = msgspec.structs.replace(options or FleetOptions(injects_faults=True), records_evidence=True)
        fleet = LocalFleet.start(directory, declared, options)
        cleanup.enter_context(fleet)
        experiment = Experiment(fleet, declared.clusters, traffic or Traffic(), seed, print_line)
        cleanup.callback(experiment.save_events)
        experiment.start(cleanup)
        yield experiment
        if experiment.verdict is None and not (verdict := experiment.finish()).is_ok:
            raise ExperimentFailedError(f"{verdict.describe()}\nThe logs are in {directory}")
