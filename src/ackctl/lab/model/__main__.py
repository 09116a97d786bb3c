"""The model checker's command line."""

import os
from typing import Annotated

import typer

from ackctl.lab.model import campaign
from ackctl.lab.model.exhaustive_search import OPERATIONS, Bounds, list_faults

MAX_LISTED_FAILURE_COUNT = 50
DEFAULT_JOB_COUNT = os.cpu_count() or 1

application = typer.Typer(
    help="Model-check the planner and the guard.", no_args_is_help=True, add_completion=False
)
JobCount = Annotated[int, typer.Option("--jobs", min=1, help="Worker processes.")]


@application.command("random")
def check_random_schedules(
    schedule_count: Annotated[int, typer.Option("--schedules", min=1)] = 10_000,
    first_seed: Annotated[int, typer.Option(min=0)] = 0,
    job_count: JobCount = DEFAULT_JOB_COUNT,
) -> None:
    """Run seeded random schedules on clusters of 1 to 8 replicas."""
    _report_result(campaign.run_random_campaign(range(first_seed, first_seed + schedule_count), job_count))


@application.command("exhaustive")
def check_all_schedules(
    operation_names: Annotated[
        list[str] | None, typer.Option("--operation", help=f"Default: all of {', '.join(OPERATIONS)}.")
    ] = None,
    fault_count: Annotated[int, typer.Option("--faults", min=0)] = 1,
    write_count: Annotated[int, typer.Option("--writes", min=0)] = 1,
    delays: Annotated[str, typer.Option(help="A count, or 'unbounded' for every interleaving.")] = "0",
    first_fault_indexes: Annotated[
        list[int] | None,
        typer.Option("--first-fault", min=0, max=len(list_faults()) - 1, help="Search only this partition."),
    ] = None,
    job_count: JobCount = DEFAULT_JOB_COUNT,
) -> None:
    """Run every schedule of a small cluster within the bounds."""
    if unknown_names := set(operation_names or ()) - OPERATIONS.keys():
        raise typer.BadParameter(f"operation={sorted(unknown_names)} is not one of {', '.join(OPERATIONS)}")
    if delays != "unbounded" and not delays.isdecimal():
        raise typer.BadParameter(f"delays={delays!r} is neither a count nor 'unbounded'")
    bounds = Bounds(fault_count, write_count, int(delays) if delays.isdecimal() else None)
    names = operation_names or list(OPERATIONS)
    _report_result(campaign.run_exhaustive_campaign(names, bounds, job_count, first_fault_indexes or ()))


@application.command("replay")
def replay_schedule(seed: int) -> None:
    """Print every action of one random schedule."""
    trace, is_passed = campaign.replay_seed(seed)
    print("\n".join(trace))
    raise typer.Exit(0 if is_passed else 1)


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
    raise typer.Exit(1 if result.failures else 0)


if __name__ == "__main__":
    application()
