"""Text for the status of rollouts."""

import click

from ackctl.api.rollouts import RolloutStatus
from ackctl.cli.render import format_count, format_table
from ackctl.config.times import format_time
from ackctl.config.units import format_duration

_STATE_COLORS = {"halted": "red", "paused": "magenta", "holding": "green", "completed": "green"}


def format_rollout_headline(rollout: RolloutStatus) -> str:
    counts, color = rollout.cluster_counts, _STATE_COLORS.get(rollout.state, "cyan")
    if color == "green" and (rollout.is_reverted or counts.get("skipped") or counts.get("ignored")):
        color = "yellow"
    state = click.style(rollout.state, fg=color)
    terms = [f"rollout {rollout.name} is {state}: {rollout.reason}"]
    if rollout.deadline_problem:
        terms.append(f"{click.style('late:', fg='red')} {rollout.deadline_problem}")
    if rollout.next_action:
        terms.append(f"next action: {rollout.next_action}")
    return "; ".join(terms)


def format_rollout(rollout: RolloutStatus, *, is_detailed: bool = False, is_dry_run: bool = False) -> str:
    times = {
        "start": rollout.start_at,
        "estimated finish": rollout.estimated_finish_at,
        "ready by": rollout.ready_by,
        "was ready": rollout.ready_at,
        "revert": rollout.revert_at,
    }
    canaries = f"{rollout.canary_count} first, observed for {format_duration(rollout.canary_duration)}; then "
    lines = [
        "This would start a rollout:" if is_dry_run else format_rollout_headline(rollout),
        f"  change:   {rollout.description} [{rollout.actor}]",
        f"  stages:   {format_count(sum(rollout.cluster_counts.values()), 'cluster')}; "
        f"{canaries if rollout.canary_count else ''}at most {rollout.max_concurrent} at once",
        "  schedule: " + ", ".join(f"{label} {format_time(time)}" for label, time in times.items() if time),
    ]
    if is_detailed:
        rows = ((cluster.name, cluster.state, cluster.skip_cause or "") for cluster in rollout.clusters)
        lines.append(format_table(("CLUSTER", "STATE", "DETAIL"), rows, indent="  "))
    return "\n".join(lines)
