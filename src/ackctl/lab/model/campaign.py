"""Runs many schedules or searches on several processes and sums their results."""

import contextlib
import functools
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from typing import TypeVar

from ackctl.lab.model.exhaustive_search import Bounds, ExhaustiveSearch, list_faults
from ackctl.lab.model.random_search import RandomSchedule
from ackctl.lab.model.state import ViolationError

SEEDS_PER_TASK = 100
COMMAND = "python -m ackctl.lab.model"

Task = TypeVar("Task")


@dataclass(frozen=True)
class Failure:
    message: str
    replay_command: str
    trace: list[str]


@dataclass
class Result:
    endings: Counter[str] = field(default_factory=Counter)
    failures: list[Failure] = field(default_factory=list)
    state_count: int = 0
    cpu_seconds: float = 0.0


def replay_seed(seed: int, favors_restores: bool = False) -> tuple[list[str], bool]:
    """Return the trace, which ends with the result, and whether the schedule passes."""
    schedule = RandomSchedule(seed, is_traced=True, favors_restores=favors_restores)
    try:
        ending, is_passed = schedule.run_schedule(), True
    except Exception as error:
        ending, is_passed = _describe_error(error), False
    return [*schedule.execution.lines, ending], is_passed


def _describe_error(error: Exception) -> str:
    return str(error) if isinstance(error, ViolationError) else f"exception: {error!r}"


def check_seeds(seeds: range, favors_restores: bool = False) -> Result:
    result, started_at = Result(), time.process_time()
    for seed in seeds:
        try:
            result.endings[RandomSchedule(seed, favors_restores=favors_restores).run_schedule()] += 1
        except Exception as error:
            trace = [] if result.failures else replay_seed(seed, favors_restores)[0]
            command = f"{COMMAND} replay {seed}{' --restores' if favors_restores else ''}"
            result.failures.append(Failure(_describe_error(error), command, trace))
    result.cpu_seconds = time.process_time() - started_at
    return result


def check_partition(bounds: Bounds, partition: tuple[str, int | None]) -> Result:
    operation_name, first_fault_index = partition
    search, failures, started_at = (
        ExhaustiveSearch(operation_name, bounds, first_fault_index),
        [],
        time.process_time(),
    )
    try:
        search.run_search()
    except ViolationError as error:
        delays = "unbounded" if bounds.delay_count is None else bounds.delay_count
        command = (
            f"{COMMAND} exhaustive --operation {operation_name} --faults {bounds.fault_count} "
            f"--writes {bounds.write_count} --delays {delays}"
        )
        if first_fault_index is not None:
            command += f" --first-fault {first_fault_index}"
        failures.append(Failure(str(error), command, search.get_trace()))
    return Result(search.endings, failures, len(search.fingerprints), time.process_time() - started_at)


def run_random_campaign(seeds: range, job_count: int, favors_restores: bool = False) -> Result:
    tasks = [seeds[index : index + SEEDS_PER_TASK] for index in range(0, len(seeds), SEEDS_PER_TASK)]
    return _run_tasks(functools.partial(check_seeds, favors_restores=favors_restores), tasks, job_count)


def run_exhaustive_campaign(
    operation_names: Sequence[str], bounds: Bounds, job_count: int, first_fault_indexes: Sequence[int] = ()
) -> Result:
    """Partitions share no visited states, so `state_count` counts some states more than once."""
    indexes = (first_fault_indexes or range(len(list_faults()))) if bounds.fault_count else [None]
    partitions = [(name, index) for name in operation_names for index in indexes]
    return _run_tasks(functools.partial(check_partition, bounds), partitions, job_count)


def _run_tasks(function: Callable[[Task], Result], tasks: Iterable[Task], job_count: int) -> Result:
    total = Result()
    with contextlib.ExitStack() as stack:
        if job_count == 1:
            results: Iterable[Result] = map(function, tasks)
        else:
            results = stack.enter_context(ProcessPoolExecutor(job_count)).map(function, tasks)
        for result in results:
            total.endings += result.endings
            total.failures += result.failures
            total.state_count += result.state_count
            total.cpu_seconds += result.cpu_seconds
    return total
