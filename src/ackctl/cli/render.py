"""Text for API responses. `click.echo` removes the colors when the output is not a terminal."""

import re
from collections import Counter
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime

import click
import msgspec

from ackctl.api.types import (
    ChangeResponse,
    ChangeResult,
    CloneStatus,
    ClusterPlan,
    ClusterStatus,
    Event,
    FleetPlan,
    FleetResponse,
    HostStatus,
    InstanceStatus,
)
from ackctl.core.units import format_duration, format_rate, format_size

MAX_DETAILED_CLUSTERS = 10
"""Above this count, output has one line for each cluster, or a summary."""

_STATE_COLORS = {
    "blocked": "red",
    "degraded": "yellow",
    "paused": "magenta",
    "resizing": "cyan",
    "ready": "green",
}
"""In order of urgency."""
_STYLE_PATTERN = re.compile(r"\x1b\[[0-9;]*m")


def format_json(value: object) -> str:
    return msgspec.json.encode(value).decode()


def format_count(count: int, noun: str) -> str:
    return f"{count} {noun}{'' if count == 1 else 's'}"


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]], indent: str = "") -> str:
    """Align columns. No cell is wrapped or truncated, so that a row can be searched and copied."""
    table = [
        [(text := str(cell), len(_STYLE_PATTERN.sub("", text))) for cell in row] for row in (header, *rows)
    ]
    widths = [max(width for _, width in column) for column in zip(*table, strict=True)]
    lines = (
        "  ".join(
            text + " " * (column_width - width)
            for (text, width), column_width in zip(row, widths, strict=True)
        )
        for row in table
    )
    return "\n".join(indent + line.rstrip() for line in lines)


def sort_by_urgency(clusters: Iterable[ClusterStatus]) -> list[ClusterStatus]:
    states = list(_STATE_COLORS)
    return sorted(clusters, key=lambda cluster: (states.index(cluster.state), cluster.name))


def format_status(clusters: Sequence[ClusterStatus], is_detailed: bool) -> str:
    if not clusters:
        return "no clusters; declare them with: ackctl apply FLEET.toml"
    clusters = sort_by_urgency(clusters)
    if is_detailed:
        return "\n\n".join(map(_format_cluster, clusters))
    header = ("CLUSTER", "STATE", "PRIMARY", "REPLICAS", "K", "FLOOR", "WRITES", "REASON")
    rows = (
        (
            cluster.name,
            _format_state(cluster.state),
            cluster.primary or "-",
            f"{_count_serving_replicas(cluster)}/{cluster.spec.replicas}",
            _format_toward(cluster.ack_count, cluster.spec.ack_count),
            cluster.spec.ack_floor,
            _format_gate(cluster),
            "" if cluster.state == "ready" else format_reason(cluster),
        )
        for cluster in clusters
    )
    return f"{format_state_counts(clusters)}\n{format_table(header, rows)}"


def format_state_counts(clusters: Sequence[ClusterStatus]) -> str:
    counts = Counter[str](cluster.state for cluster in clusters)
    terms = (f"{counts[state]} {_format_state(state)}" for state in _STATE_COLORS if counts[state])
    return f"{format_count(len(clusters), 'cluster')}: {', '.join(terms)}"


def format_reason(cluster: ClusterStatus) -> str:
    return cluster.reason + (f"; next action: {cluster.next_action}" if cluster.next_action else "")


def format_headline(cluster: ClusterStatus) -> str:
    reason = f": {format_reason(cluster)}" if cluster.reason and cluster.state != "ready" else ""
    return f"{cluster.name} is {_format_state(cluster.state)}{reason}"


def format_clone(clone: CloneStatus) -> str:
    if clone.donor is None:
        return "clone queued" + (f" at position {clone.queue_position}" if clone.queue_position else "")
    terms = [f"cloning from {clone.donor}"]
    if clone.total_bytes:
        percentage = min(100, 100 * clone.copied_bytes // clone.total_bytes)
        terms.append(f"{percentage}% of {format_size(clone.total_bytes)} at {format_rate(clone.rate)}")
    if clone.remaining_seconds is not None:
        terms.append(f"{format_duration(round(clone.remaining_seconds))} left")
    if clone.attempt > 1:
        terms.append(f"attempt {clone.attempt}")
    return ", ".join(terms)


def _format_cluster(cluster: ClusterStatus) -> str:
    spec = cluster.spec
    latency = f", ack wait {format_duration(cluster.commit_latency)}" if cluster.commit_latency else ""
    header = ("INSTANCE", "ROLE", "STATE", "ACKING", "LAG", "HOST", "ZONE", "ADDRESS", "DETAIL")
    lines = [
        format_headline(cluster),
        f"  declared: replicas={spec.replicas} ack_count={spec.ack_count} ack_floor={spec.ack_floor} "
        f"(generation {cluster.generation})",
        f"  writes:   {_format_gate(cluster)}, K={cluster.ack_count}, "
        f"{format_count(cluster.connected_acker_count, 'acker')} connected, "
        f"{cluster.commit_rate:,.0f} commits/s{latency}",
        format_table(header, map(_format_instance, cluster.instances), indent="  "),
    ]
    return "\n".join(lines)


def _format_instance(instance: InstanceStatus) -> Sequence[str]:
    details = (
        format_clone(instance.clone) if instance.clone else None,
        f"being replaced ({instance.replacement_cause})" if instance.replacement_cause else None,
        instance.error,
    )
    return (
        instance.name,
        instance.role,
        instance.state,
        "-" if instance.role == "primary" else "yes" if instance.acking else "no",
        "-" if instance.lag_seconds is None else format_duration(round(instance.lag_seconds, 3)),
        instance.host,
        instance.zone,
        instance.address or "-",
        "; ".join(filter(None, details)),
    )


def _count_serving_replicas(cluster: ClusterStatus) -> int:
    return sum(instance.role == "replica" and instance.state == "serving" for instance in cluster.instances)


def _format_state(state: str) -> str:
    return click.style(state, fg=_STATE_COLORS[state])


def _format_gate(cluster: ClusterStatus) -> str:
    return {True: "accepted", False: click.style("refused", fg="red"), None: "unknown"}[cluster.is_gate_open]


def _format_toward(current: int, declared: int) -> str:
    return str(current) if current == declared else f"{current}->{declared}"


def format_event(event: Event) -> str:
    time = datetime.fromtimestamp(event.time, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    return f"{time}  {event.cluster or '-'}  {event.kind}  {event.message}  [{event.actor}]"


def format_change(response: ChangeResponse, is_detailed: bool = False) -> str:
    if response.plan is None:
        return _format_results(response.results)
    others = [r for r in response.results if r.kind != "cluster" and r.outcome != "unchanged"]
    prefix = _format_results(others, verb="would be ") + "\n\n" if others else ""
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
    affected = [cluster for cluster in plan.clusters if cluster.steps or cluster.blocked_reason]
    sections: list[str] = []
    if is_detailed or len(affected) <= MAX_DETAILED_CLUSTERS:
        sections += map(_format_cluster_plan, affected)
    else:
        header = ("CLUSTER", "STEPS", "CLONES", "ESTIMATE", "TOLERATES", "HOSTS")
        rows = (
            (
                c.cluster,
                len(c.steps),
                c.clone_count,
                _format_estimate(c.estimated_seconds),
                c.tolerated_failures,
                ",".join(c.hosts),
            )
            for c in sorted(affected, key=lambda c: -c.estimated_seconds)[:MAX_DETAILED_CLUSTERS]
        )
        step_counts = Counter(step.kind for cluster in affected for step in cluster.steps)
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
    lines += (f"{_format_state('blocked')}: {c.cluster}: {c.blocked_reason}" for c in blocked)
    if not affected:
        return "\n".join(
            [*lines, f"Plan: no step is needed for {format_count(len(plan.clusters), 'cluster')}."]
        )
    lines.append(
        f"Plan: {len(affected)} of {format_count(len(plan.clusters), 'cluster')} to change, "
        f"{format_count(sum(c.clone_count for c in affected), 'clone')}, {len(blocked)} blocked, "
        f"about {_format_estimate(plan.estimated_seconds)}. Nothing was changed."
    )
    return "\n\n".join([*sections, "\n".join(lines)])


def format_names(names: Sequence[str], limit: int = 3) -> str:
    return ", ".join(names[:limit]) + (f" and {len(names) - limit} more" if len(names) > limit else "")


def _format_estimate(seconds: float) -> str:
    return format_duration(max(1, round(seconds)) if seconds else 0)


def _format_cluster_plan(plan: ClusterPlan) -> str:
    lines = [click.style(plan.cluster, bold=True)]
    lines += (f"  {number:>2}. {step.description}" for number, step in enumerate(plan.steps, start=1))
    if plan.hosts:
        lines.append(f"  new instances on: {', '.join(plan.hosts)}")
    if plan.donors:
        lines.append(f"  donors: {', '.join(plan.donors)}")
    lines.append(f"  estimate: {_format_estimate(plan.estimated_seconds)}")
    lines.append(
        f"  at the weakest step, acknowledged writes survive the failure of any "
        f"{format_count(plan.tolerated_failures, 'instance')}"
    )
    return "\n".join(lines)


def format_fleet(fleet: FleetResponse) -> str:
    header = ("HOST", "STATE", "ZONE", "ADDRESS", "SLOTS", "CLONES", "INSTANCES")
    rows = (
        (
            h.name,
            _format_host_state(h),
            h.zone,
            h.address,
            f"{h.used_slots}/{h.slots}",
            h.clone_count,
            format_names(h.instances, 8),
        )
        for h in fleet.hosts
    )
    controllers = ((c.name, c.address, c.cluster_count) for c in fleet.controllers)
    return (
        f"{format_table(header, rows)}\n\n"
        f"{format_table(('CONTROLLER', 'ADDRESS', 'CLUSTERS'), controllers)}\n\n"
        f"clones: {fleet.clone_count} running (limit {fleet.limits.clones_per_fleet}), "
        f"{fleet.queued_clone_count} queued"
    )


def _format_host_state(host: HostStatus) -> str:
    state = "reachable" if host.is_reachable else click.style("unreachable", fg="red")
    if host.is_draining:
        return f"{state},{'draining' if host.instances else 'drained'}"
    return f"{state},cordoned" if host.is_cordoned else state
