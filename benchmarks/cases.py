"""The benchmark cases and their targets."""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from ackctl.api import types as api
from ackctl.lab.faults import Fault, Kill, Pause
from ackctl.lab.waiting import wait_until
from benchmarks import runbook_failures
from benchmarks.deployment import CLUSTER, MIB, Deployment, Parameters
from benchmarks.product import Product

SETTLE_DURATION = 1.5
STALL_RUN_COUNT = 10
BURST_DURATION = 6.0
SATURATION_DURATION = 3.0
MAX_RUN_DURATION = 3600.0
OVERLOAD_DURATION = 600.0
BUSY_PROCESSES_PER_CORE = 4
_BUSY_LOOP = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: sum(range(100_000))"

SYSTEMS = PRODUCT, RUNBOOK, FAIR_RUNBOOK, CAPPED_RUNBOOK = (
    "ackctl",
    "runbook",
    "fair-runbook",
    "capped-runbook",
)


class Target(NamedTuple):
    phase: str
    metric: str
    """An attribute of `results.PhaseResult`."""
    limit: float


@dataclass(frozen=True)
class Case:
    description: str
    run: Callable[[Any], None]
    parameters: Parameters = field(default_factory=Parameters)
    targets: tuple[Target, ...] = ()
    systems: tuple[str, ...] = (PRODUCT,)
    reference_phase: str = "baseline"
    """The phase whose p99 is the denominator of the ratios."""
    is_default: bool = True


def measure_baseline(deployment: Deployment) -> None:
    time.sleep(SETTLE_DURATION)
    with deployment.measure_phase("baseline"):
        time.sleep(deployment.parameters.baseline_duration)


def measure_resize(deployment: Deployment, name: str, replicas: int, ack_count: int) -> None:
    has_estimate = name == "grow" and isinstance(deployment, Product)
    estimate = deployment.estimate_duration(replicas, ack_count) if has_estimate else 0.0
    with deployment.measure_phase(name):
        deployment.resize_cluster(replicas, ack_count)
    if has_estimate:
        _, start, end = deployment.phases[-1]
        deployment.figures["plan estimate (% of actual)"] = 100 * estimate / (end - start)
    time.sleep(SETTLE_DURATION)


def run_resize(deployment: Deployment) -> None:
    measure_baseline(deployment)
    measure_resize(deployment, "grow", replicas=5, ack_count=2)
    with deployment.measure_phase("replace"):
        deployment.replace_replica()
    time.sleep(SETTLE_DURATION)
    measure_resize(deployment, "shrink", replicas=2, ack_count=1)


def create_grow_procedure(replicas: int, ack_count: int) -> Callable[[Deployment], None]:
    def run_grow(deployment: Deployment) -> None:
        measure_baseline(deployment)
        measure_resize(deployment, "grow", replicas, ack_count)
        if isinstance(deployment, Product):
            deployment.record_memory()

    return run_grow


def run_single_steps(product: Product) -> None:
    create_grow_procedure(replicas=3, ack_count=1)(product)
    measure_resize(product, "raise K", replicas=3, ack_count=2)
    measure_resize(product, "lower K", replicas=3, ack_count=1)
    measure_resize(product, "remove", replicas=2, ack_count=1)


def run_burst(product: Product) -> None:
    def measure_burst(name: str) -> None:
        with product.measure_phase(name):
            product.load.start_burst(CLUSTER, BURST_DURATION, product.parameters.peak_factor)
            time.sleep(BURST_DURATION)

    measure_baseline(product)
    measure_burst("control burst")
    with product.measure_phase("grow"):
        product.experiment.resize(CLUSTER, replicas=4, ack_count=2)
        time.sleep(product.parameters.clone_duration / 3)
        measure_burst("burst")
        product.wait_until_ready()


def run_control(product: Product) -> None:
    measure_baseline(product)
    with product.measure_phase("no resize"):
        time.sleep(product.parameters.clone_duration)


def measure_saturation(product: Product) -> float:
    """Offer more than the cluster can commit, and return the commit rate."""
    product.load.start_burst(CLUSTER, SATURATION_DURATION + 1, product.parameters.peak_factor)
    time.sleep(1)
    product.figures["saturation (writes/s)"] = rate = measure_commit_rate(product, SATURATION_DURATION)
    product.figures["offered (writes/s)"] = product.parameters.write_rate * product.parameters.peak_factor
    return rate


def measure_commit_rate(product: Product, duration: float) -> float:
    first_count, started = product.load.count_successes(CLUSTER), time.monotonic()
    time.sleep(duration)
    return (product.load.count_successes(CLUSTER) - first_count) / (time.monotonic() - started)


def run_saturation(product: Product) -> None:
    measure_baseline(product)
    measure_saturation(product)


def run_mysql(product: Product) -> None:
    product.preload_mysql()
    saturation_rate = measure_saturation(product)
    wait_for_empty_queue(product)
    product.load.start_burst(CLUSTER, MAX_RUN_DURATION, saturation_rate / 2 / product.parameters.write_rate)
    measure_baseline(product)
    with product.measure_phase("no resize"):
        time.sleep(product.parameters.baseline_duration)
    product.figures["data size (MiB)"] = product.get_data_size() / MIB
    measure_resize(product, "grow", replicas=4, ack_count=2)


def wait_for_new_primary(product: Product, previous_primary: str | None) -> None:
    product.fleet.wait_for_status(CLUSTER, lambda status: status.primary not in (previous_primary, None))


def switch_primary(product: Product) -> None:
    primary = product.fleet.get_status(CLUSTER).primary
    product.fleet.client.call(api.SWITCHOVER, api.SwitchoverRequest(clusters=(CLUSTER,)))
    wait_for_new_primary(product, primary)


def kill_primary(product: Product) -> None:
    product.experiment.inject(Kill("primary")).heal()


def silence_primary_host(product: Product) -> None:
    primary = product.fleet.get_status(CLUSTER).primary
    fault = product.experiment.inject(Pause("host:primary"))
    wait_for_new_primary(product, primary)
    wait_for_one_second_of_writes(product)
    fault.heal()


def create_acker_fault(fault: Fault) -> Callable[[Product], None]:
    def lose_acker(product: Product) -> None:
        active_fault = product.experiment.inject(fault)
        product.fleet.wait_for_status(CLUSTER, lambda status: status.state != "ready")
        wait_for_one_second_of_writes(product)
        active_fault.heal()

    return lose_acker


def wait_for_one_second_of_writes(product: Product) -> None:
    product.load.wait_for_successes(CLUSTER, int(product.parameters.write_rate))


def wait_for_empty_queue(product: Product) -> None:
    """Wait until the commit rate is back at the offered rate, so that no run inherits a backlog."""

    wait_until(
        lambda: 0.8 < measure_commit_rate(product, 0.5) / product.parameters.write_rate < 1.2,
        "the commit rate to equal the offered rate",
    )


def create_stall_case(description: str, cause_stall: Callable[[Product], None], limit: float) -> Case:
    def run_stalls(product: Product) -> None:
        measure_baseline(product)
        time.sleep(SETTLE_DURATION)
        for _ in range(STALL_RUN_COUNT):
            with product.measure_phase("event"):
                cause_stall(product)
                wait_for_one_second_of_writes(product)
                product.wait_until_ready()
                wait_for_empty_queue(product)

    parameters = Parameters(clone_duration=1, baseline_duration=3)
    targets = (Target("event", "longest_stall", limit),)
    return Case(f"{description}, {STALL_RUN_COUNT} times", run_stalls, parameters, targets)


def run_overload(product: Product) -> None:
    measure_baseline(product)
    with contextlib.ExitStack() as stack:
        for _ in range(BUSY_PROCESSES_PER_CORE * len(os.sched_getaffinity(0))):
            # Linux can share the CPU by session, and each instance has its own.
            process = stack.enter_context(
                subprocess.Popen([sys.executable, "-Sc", _BUSY_LOOP], start_new_session=True)
            )
            stack.callback(process.kill)
        with product.measure_phase("overload"):
            time.sleep(OVERLOAD_DURATION)


def create_failure_case(run: Callable[[Any], None]) -> Case:
    def run_failure(deployment: Deployment) -> None:
        measure_baseline(deployment)
        run(deployment)

    return Case(run.__doc__ or "", run_failure, Parameters(baseline_duration=3), systems=(RUNBOOK,))


def list_stall_targets(*phases: str) -> tuple[Target, ...]:
    return tuple(
        target
        for phase in phases
        for target in (Target(phase, "longest_stall", 0.1), Target(phase, "failed_count", 0))
    )


GROW_TARGETS = (Target("grow", "worst_window_ratio", 2), *list_stall_targets("grow"))
SCALE_UP_TARGETS = (Target("grow", "p99_ratio", 1.25), *GROW_TARGETS)

CASES = {
    "resize": Case(
        "Grow from 2 replicas at K=1 to 5 at K=2, replace one, and shrink to 2",
        run_resize,
        targets=(*SCALE_UP_TARGETS, *list_stall_targets("replace", "shrink")),
        systems=SYSTEMS,
    ),
    "resize-single-row": Case(
        "The same at 20,000 single-row writes/s",
        run_resize,
        Parameters(workload="single_row", write_rate=20_000),
        (*SCALE_UP_TARGETS, *list_stall_targets("replace", "shrink")),
    ),
    "no-spare-acker": Case(
        "Grow from 2 to 4 replicas at K=2, so that every donor is on the commit path",
        create_grow_procedure(replicas=4, ack_count=2),
        Parameters(ack_count=2),
        GROW_TARGETS,
        systems=(PRODUCT, FAIR_RUNBOOK),
    ),
    "full-link": Case(
        "The same, with a clone cap as large as the link",
        create_grow_procedure(replicas=4, ack_count=2),
        Parameters(ack_count=2, link_bandwidth=20 * MIB),
        GROW_TARGETS,
        systems=(PRODUCT, CAPPED_RUNBOOK),
    ),
    "burst": Case(
        "The same through a burst from 500 to 2,000 writes/s, against that burst without a resize",
        run_burst,
        Parameters(ack_count=2, link_bandwidth=20 * MIB, write_rate=500, peak_factor=4),
        GROW_TARGETS,
        reference_phase="control burst",
    ),
    "grow-to-8": Case(
        "Grow from 2 replicas at K=1 to 8 at K=2",
        create_grow_procedure(replicas=8, ack_count=2),
        targets=(*SCALE_UP_TARGETS, Target("grow", "clone_durations", 1.1)),
        systems=(PRODUCT, CAPPED_RUNBOOK),
    ),
    "single-steps": Case(
        "Add one replica, raise K, lower K, and remove one replica",
        run_single_steps,
        targets=(
            *SCALE_UP_TARGETS,
            Target("grow", "clone_durations", 1.2),
            *(Target(phase, "duration", 1) for phase in ("raise K", "lower K", "remove")),
            *list_stall_targets("raise K", "lower K", "remove"),
        ),
    ),
    "control": Case("No resize: how much p99 varies by itself", run_control),
    "saturation": Case(
        "Latency and saturation of single-row writes with 4 replicas at K=2",
        run_saturation,
        Parameters(
            replicas=4, ack_count=2, workload="single_row", write_rate=20_000, clone_duration=1, peak_factor=4
        ),
        (Target("baseline", "p99", 0.01),),
    ),
    "switchover": create_stall_case("Switch over", switch_primary, 0.3),
    "primary-killed": create_stall_case("Kill the primary's process", kill_primary, 2),
    "primary-silent": create_stall_case("Pause the primary and its agent", silence_primary_host, 5),
    "acker-killed": create_stall_case("Kill a spare acker", create_acker_fault(Kill("host:acker")), 0.05),
    "runbook-blocks": create_failure_case(runbook_failures.raise_ack_count_first),
    "runbook-loses": create_failure_case(runbook_failures.remove_only_acker),
    "runbook-async": create_failure_case(runbook_failures.fall_back_to_async),
    "mysql": Case(
        "Grow MySQL from 2 replicas at K=1 to 4 at K=2, at half its saturation rate",
        run_mysql,
        Parameters(engine="mysql", write_rate=500, peak_factor=32),
        SCALE_UP_TARGETS,
        is_default=False,
    ),
    "large": Case(
        "Add one replica with ten times the data",
        create_grow_procedure(replicas=3, ack_count=1),
        Parameters(clone_duration=200),
        (*SCALE_UP_TARGETS, Target("grow", "clone_durations", 1.2)),
        is_default=False,
    ),
    "overload": Case(
        f"No fault for 10 minutes, with {BUSY_PROCESSES_PER_CORE} busy processes per core",
        run_overload,
        Parameters(clone_duration=1),
        (Target("overload", "primary_change_count", 0),),
        is_default=False,
    ),
}
