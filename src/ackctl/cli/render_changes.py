"""Text for the results of a change, and for the plan of a dry run."""

from collections import Counter
from collections.abc import Sequence

import click

from ackctl.api.types import ChangeResponse, ChangeResult, ClusterPlan, FleetPlan
from ackctl.cli.render import (
    MAX_DETAILED_CLUSTERS,
    format_count,
    format_names,
    format_retained_copy,
    format_state,
    format_table,
)
from ackctl.cli.render_rollouts import format_rollout
from ackctl.config.units import format_duration, format_size


def format_change(response: ChangeResponse, is_detailed: bool = False) -> str:
    sections = [_format_outcome(response, is_detailed)]
    if response.rollout:
        sections.append(format_rollout(response.rollout, is_dry_run=response.plan is not None))
    sections += (f"{click.style('warning:', fg='yellow')} {warning}" for warning in response.warnings)
    return "\n".join(sections)


def _format_outcome(response: ChangeResponse, is_detailed: bool) -> str:
    if response.plan is None:
        return _format_results(response.results)
    others = [
        result for result in response.results if result.kind != "cluster" and result.outcome != "unchanged"
    ]
    lines = [
        _format_results(others, verb="would be "),
        *(f"  {item.describe()}" for item in response.plan.changes),
    ]
    prefix = "\n".join(lines) + "\n\n" if others else ""
    return prefix + _format_plan(response.plan, is_detailed)


def _format_results(results: Sequence[ChangeResult], verb: str = "") -> str:
    if len(results) > MAX_DETAILED_CLUSTERS:
        counts = Counter((result.kind, result.outcome) for result in results)
        return "\n".join(
            f"{'limits' if kind == 'limits' else format_count(count, kind)} {verb}{outcome}"
            for (kind, outcome), count in counts.items()
        )
    return "\n".join(
        ("limits" if result.kind == "limits" else f"{result.kind} {result.name}")
        + f" {verb}{result.outcome}"
        + (f" (generation {result.generation})" if result.generation else "")
        for result in results
    )


def _format_plan(plan: FleetPlan, is_detailed: bool) -> str:
    affected = [
        cluster for cluster in plan.clusters if cluster.changes or cluster.steps or cluster.blocked_reason
    ]
    sections: list[str] = []
    if is_detailed or len(affected) <= MAX_DETAILED_CLUSTERS:
        sections += map(_format_cluster_plan, affected)
    else:
        header = ("CLUSTER", "STEPS", "CLONES", "ESTIMATE", "TOLERATES", "HOSTS")
        rows = (
            (
                cluster.cluster,
                len(cluster.steps),
                cluster.clone_count,
                _format_estimate(cluster.estimated_seconds),
                cluster.tolerated_failures,
                ",".join(cluster.hosts),
            )
            for cluster in sorted(affected, key=lambda cluster: -cluster.estimated_seconds)[
                :MAX_DETAILED_CLUSTERS
            ]
        )
        step_counts = Counter(step.kind for cluster in affected for step in cluster.steps)
        names_by_change: dict[str, list[str]] = {}
        for cluster in affected:
            for change in cluster.changes:
                names_by_change.setdefault(change.describe(), []).append(cluster.cluster)
        if names_by_change:
            sections.append(
                "\n".join(f"{format_names(names)}: {text}" for text, names in names_by_change.items())
            )
        sections += (
            f"The longest changes; --verbose lists all:\n{format_table(header, rows)}",
            format_table(("STEP", "COUNT"), step_counts.items()),
            "At the weakest step of any cluster, acknowledged writes survive the failure of any "
            + format_count(min(cluster.tolerated_failures for cluster in affected), "instance"),
        )
    names_by_warning: dict[str, list[str]] = {}
    for cluster in plan.clusters:
        for warning in cluster.warnings:
            names_by_warning.setdefault(warning, []).append(cluster.cluster)
    lines = [
        f"{click.style('warning:', fg='yellow')} {format_names(names)}: {warning}"
        for warning, names in names_by_warning.items()
    ]
    blocked = [cluster for cluster in affected if cluster.blocked_reason]
    lines += (
        f"{format_state('blocked')}: {cluster.cluster}: {cluster.blocked_reason}" for cluster in blocked
    )
    if not affected:
        return "\n".join(
            [*lines, f"Plan: no step is needed for {format_count(len(plan.clusters), 'cluster')}."]
        )
    if sizes := plan.available_sizes:
        host = min(sizes, key=sizes.__getitem__)
        lines.append(f"The least disk space remains on {host}: {format_size(sizes[host])} above its reserve.")
    if plan.binding_budget:
        lines.append(f"Clones wait longest for {plan.binding_budget}.")
    lines.append(
        f"Plan: {len(affected)} of {format_count(len(plan.clusters), 'cluster')} to change, "
        f"{format_count(sum(cluster.clone_count for cluster in affected), 'clone')}, {len(blocked)} blocked, "
        f"about {_format_estimate(plan.estimated_seconds)}. Nothing was changed."
    )
    return "\n\n".join([*sections, "\n".join(lines)])


def _format_estimate(seconds: float) -> str:
    return format_duration(max(1, round(seconds)) if seconds else 0)


def _format_cluster_plan(plan: ClusterPlan) -> str:
    lines = [click.style(plan.cluster, bold=True), *(f"  {change.describe()}" for change in plan.changes)]
    lines += (f"  {number:>2}. {step.description}" for number, step in enumerate(plan.steps, start=1))
    if plan.hosts:
        lines.append(f"  new instances on: {', '.join(plan.hosts)}")
    if plan.hosts and plan.disk_size:
        lines.append(f"  disk space: {format_size(plan.disk_size)} for each new instance")
    lines += map(format_retained_copy, plan.retained_copies)
    if plan.donors:
        volume = f", sending about {format_size(plan.link_size)}" if plan.link_size else ""
        lines.append(f"  donors: {', '.join(plan.donors)}{volume}")
    if plan.page_copy_size:
        lines.append(
            f"  page copy: {format_size(plan.page_copy_size)} "
            f"in {format_duration(round(plan.page_copy_seconds))}, "
            f"with {format_size(plan.donor_memory_size)} of the donor's memory"
        )
    lines.append(f"  estimate: {_format_estimate(plan.estimated_seconds)}")
    lines.append(
        f"  at the weakest step, acknowledged writes survive the failure of any "
        f"{format_count(plan.tolerated_failures, 'instance')}"
    )
    if plan.survives_zone_loss is not None:
        lines.append(f"  survives the loss of a zone afterward: {'yes' if plan.survives_zone_loss else 'no'}")
    return "\n".join(lines)
