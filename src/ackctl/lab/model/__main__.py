"""The model checker's command line."""

import os
import sys

import click

from ackctl.lab.model import campaign
from ackctl.lab.model.exhaustive_search import OPERATIONS, Bounds, list_faults

MAX_LISTED_FAILURE_COUNT = 50

_COUNT = click.IntRange(0)
_jobs_option = click.option(
    "--jobs", "job_count", type=click.IntRange(1), default=os.cpu_count() or 1, help="Worker processes."
)
_restores_option = click.option(
    "--restores", "favors_restores", is_flag=True, help="Favor store restores, old disks and small clusters."
)


@click.group(context_settings={"show_default": True})
def check_model() -> None:
    """Model-check the planner and the guard."""


@check_model.command("random")
@click.option("--schedules", "schedule_count", type=click.IntRange(1), default=10_000)
@click.option("--first-seed", type=_COUNT, default=0)
@_restores_option
@_jobs_option
def check_random_schedules(
    schedule_count: int, first_seed: int, favors_restores: bool, job_count: int
) -> None:
    """Run seeded random schedules on clusters of 1 to 8 replicas."""
    seeds = range(first_seed, first_seed + schedule_count)
    _report_result(campaign.run_random_campaign(seeds, job_count, favors_restores))


@check_model.command("exhaustive")
@click.option(
    "--operation",
    "operation_names",
    type=click.Choice(list(OPERATIONS)),
    multiple=True,
    default=tuple(OPERATIONS),
)
@click.option("--faults", "fault_count", type=_COUNT, default=1)
@click.option("--writes", "write_count", type=_COUNT, default=1)
@click.option("--delays", default="0", help="A count, or 'unbounded' for every interleaving.")
@click.option(
    "--first-fault",
    "first_fault_indexes",
    type=click.IntRange(0, len(list_faults()) - 1),
    multiple=True,
    help="Search only this partition.",
)
@_jobs_option
def check_all_schedules(
    operation_names: tuple[str, ...],
    fault_count: int,
    write_count: int,
    delays: str,
    first_fault_indexes: tuple[int, ...],
    job_count: int,
) -> None:
    """Run every schedule of a small cluster within the bounds."""
    if delays != "unbounded" and not delays.isdecimal():
        raise click.BadParameter(f"{delays!r} is neither a count nor 'unbounded'", param_hint="--delays")
    bounds = Bounds(fault_count, write_count, int(delays) if delays.isdecimal() else None)
    _report_result(campaign.run_exhaustive_campaign(operation_names, bounds, job_count, first_fault_indexes))


@check_model.command("replay")
@click.argument("seed", type=_COUNT)
@_restores_option
def replay_schedule(seed: int, favors_restores: bool) -> None:
    """Print every action of one random schedule."""
    trace, is_passed = campaign.replay_seed(seed, favors_restores)
    print("\n".join(trace))
    sys.exit(0 if is_passed else 1)


def _report_result(result: campaign.Result) -> None:
    if traces := [failure.trace for failure in result.failures if failure.trace]:
        traces.sort(key=len)
        print(*traces[0], "", sep="\n")
    for failure in result.failures[:MAX_LISTED_FAILURE_COUNT]:
        print(f"{failure.message}\n    {failure.replay_command}")
    for ending, count in result.endings.most_common():
        print(f"{count:>12,} {ending}")
    if result.state_count:
        print(f"{result.state_count:>12,} states")
    print(f"{len(result.failures):>12,} violations, in {result.cpu_seconds:,.0f} CPU seconds")
    sys.exit(1 if result.failures else 0)


if __name__ == "__main__":
    check_model()
