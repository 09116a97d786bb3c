"""Text for statuses and events. `click.echo` removes the colors when the output is not a terminal."""

import math
import re
from collections import Counter
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime

import click
import msgspec

from ackctl.api.types import (
    OUTAGE_STATES,
    UNKNOWN_ACK_COUNT,
    CloneStatus,
    ClusterStatus,
    ComparisonStatus,
    Event,
    FleetResponse,
    HostDiskStatus,
    HostStatus,
    InstanceStatus,
    RetainedCopyStatus,
    ThrottleStatus,
)
from ackctl.cli.render_backups import format_archive, format_backup
from ackctl.config.times import format_time
from ackctl.config.units import format_duration, format_rate, format_size

MAX_DETAILED_CLUSTERS = 10
"""Above this count, output has one line for each cluster, or a summary."""

_STATE_COLORS = {
    "blocked": "red",
    "degraded": "yellow",
    "paused": "magenta",
    "resizing": "cyan",
    "ready": "green",
    "deleted": "white",
    "released": "white",
}
"""In order of urgency."""
_DISK_COLUMNS = ("FREE", "DATA", "LOG", "RETAINED", "RESERVED")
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
    return sorted(
        clusters,
        key=lambda cluster: (cluster.writes not in OUTAGE_STATES, states.index(cluster.state), cluster.name),
    )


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
            format_state(cluster.state),
            cluster.primary or "-",
            f"{_count_serving_replicas(cluster)}/{cluster.spec.replicas}",
            _format_ack_count_change(cluster),
            cluster.spec.ack_floor,
            _format_gate(cluster),
            _format_notes(cluster) if cluster.state == "ready" else format_reason(cluster),
        )
        for cluster in clusters
    )
    return f"{format_state_counts(clusters)}\n{format_table(header, rows)}"


def format_state_counts(clusters: Sequence[ClusterStatus]) -> str:
    counts = Counter[str](cluster.state for cluster in clusters)
    terms = (f"{counts[state]} {format_state(state)}" for state in _STATE_COLORS if counts[state])
    outage_count = sum(cluster.writes in OUTAGE_STATES for cluster in clusters)
    outages = click.style(f"; {outage_count} not taking writes", fg="red") if outage_count else ""
    return f"{format_count(len(clusters), 'cluster')}: {', '.join(terms)}{outages}"


def format_reason(cluster: ClusterStatus) -> str:
    return cluster.reason + (f"; next action: {cluster.next_action}" if cluster.next_action else "")


def format_headline(cluster: ClusterStatus) -> str:
    reason = f": {format_reason(cluster)}" if cluster.reason and cluster.state != "ready" else ""
    return f"{cluster.name} is {format_state(cluster.state)}{reason}"


def format_clone(instance: str, clone: CloneStatus) -> str:
    if clone.donor is None:
        position = f" at position {clone.queue_position}" if clone.queue_position else ""
        return f"clone queued{position}" + (f" for {clone.queue_budget}" if clone.queue_budget else "")
    index = clone.chain.index(instance) if instance in clone.chain else 0
    terms = [f"cloning from {clone.donor}" + (f" through {clone.chain[index - 1]}" if index else "")]
    if clone.total_bytes:
        percentage = min(100, 100 * clone.copied_bytes // clone.total_bytes)
        terms.append(f"{percentage}% of {format_size(clone.total_bytes)} at {format_rate(clone.rate)}")
    if clone.link_bytes:
        kind = " as a delta" if clone.has_basis else ""
        terms.append(f"{format_size(clone.link_bytes)} sent{kind} at {format_rate(clone.link_rate)}")
    if clone.limited_by:
        terms.append(f"limited by {clone.limited_by.description}")
    if clone.remaining_seconds is not None:
        terms.append(f"{format_duration(round(clone.remaining_seconds))} left")
    if clone.stalled_seconds is not None:
        terms.append(f"stalled for {format_duration(round(clone.stalled_seconds))}")
    if clone.attempt > 1:
        terms.append(f"attempt {clone.attempt}")
    return ", ".join(terms)


def format_throttle(throttle: ThrottleStatus | None) -> str:
    if throttle is None:
        return "default pacing"
    mode = format_rate(throttle.rate) if throttle.rate else throttle.mode
    text = f"{mode} until {format_time(throttle.expires_at)}"
    return text + (f", but ignored while {throttle.exemption}" if throttle.exemption else "")


def format_comparison(comparison: ComparisonStatus) -> str:
    terms = [f"comparing {', '.join(comparison.tables) or 'all tables'} with {comparison.reference}"]
    if comparison.total_bytes:
        percentage = min(100, 100 * comparison.compared_bytes // comparison.total_bytes)
        terms.append(
            f"{percentage}% of {format_size(comparison.total_bytes)} at {format_rate(comparison.rate)}"
        )
    if comparison.remaining_seconds is not None:
        terms.append(f"{format_duration(round(comparison.remaining_seconds))} left")
    return ", ".join(filter(None, [*terms, comparison.blocker]))


def format_verified_clusters(clusters: Sequence[ClusterStatus]) -> str:
    """A pattern also selects deleted and released clusters, which the command skips."""
    names = [cluster.name for cluster in clusters if cluster.state not in ("deleted", "released")]
    subject = names[0] if len(names) == 1 else format_count(len(names), "cluster")
    return f"{subject}: every replica equals the primary"


def _format_cluster(cluster: ClusterStatus) -> str:
    spec = cluster.spec
    remaining, failover = cluster.remaining_seconds, cluster.estimated_failover_seconds
    header = (
        "INSTANCE",
        "ROLE",
        "STATE",
        "ACKING",
        "LAG",
        "HOST",
        "ZONE",
        "ADDRESS",
        "DATA",
        "LOG",
        "DETAIL",
    )
    lines = [
        format_headline(cluster),
        f"  declared: replicas={spec.replicas} ack_count={spec.ack_count} ack_floor={spec.ack_floor} "
        f"(generation {cluster.generation})",
        f"  writes:   {_format_writes(cluster)}",
        *([f"  failover: about {format_duration(math.ceil(failover))}"] if failover else []),
        *([f"  zones:    {_format_zone_loss(cluster)}"] if cluster.survives_zone_loss is not None else []),
        *([f"  left:     about {format_duration(math.ceil(remaining))}"] if remaining else []),
        *([f"  throttle: {format_throttle(cluster.throttle)}"] if cluster.throttle else []),
        *([f"  backup:   {format_backup(cluster.backup)}"] if cluster.backup else []),
        *([f"  archive:  {format_archive(cluster.archive)}"] if cluster.archive else []),
        *([f"  verified: {format_time(cluster.verified_at)}"] if cluster.verified_at else []),
        *([f"  verified: failed: {cluster.verification_error}"] if cluster.verification_error else []),
        format_table(header, map(_format_instance, cluster.instances), indent="  "),
        *map(format_retained_copy, cluster.retained_copies),
        *(f"  orphan:   {orphan.instance} on {orphan.host}" for orphan in cluster.orphans),
    ]
    return "\n".join(lines)


def format_retained_copy(copy: RetainedCopyStatus) -> str:
    terms = (
        f"{copy.instance} on {copy.host}",
        None if copy.size is None else format_size(copy.size),
        f"for another {format_duration(copy.remaining_seconds)}",
        "holds the log" if copy.holds_log else None,
    )
    choice = "reusable" if copy.is_reusable else "not reusable"
    return f"  retained: {', '.join(filter(None, terms))}; {choice}: {copy.reason}"


def _format_writes(cluster: ClusterStatus) -> str:
    acker_count, rate = cluster.working_acker_count, cluster.commit_rate
    terms = (
        _format_gate(cluster),
        f"K={cluster.ack_count or '?'}",
        "ackers unknown" if acker_count is None else f"{format_count(acker_count, 'acker')} working",
        "commit rate unknown" if rate is msgspec.UNSET else f"{rate:,.0f} commits/s",
        f"ack wait {format_duration(cluster.commit_latency)}" if cluster.commit_latency else None,
        f"p99 {format_duration(cluster.commit_p99)}" if cluster.commit_p99 else None,
        f"delayed by {format_duration(cluster.commit_delay)}" if cluster.commit_delay else None,
    )
    return ", ".join(filter(None, terms))


def _format_instance(instance: InstanceStatus) -> Sequence[str]:
    disk = instance.disk
    details = (
        format_clone(instance.name, instance.clone) if instance.clone else None,
        f"being replaced ({instance.replacement_cause})" if instance.replacement_cause else None,
        instance.difference,
        format_comparison(instance.comparison) if instance.comparison else None,
        f"limited by {instance.limited_by.description}" if instance.limited_by else None,
        "refuses readers" if instance.is_draining else None,
        instance.busy_with,
        instance.error,
        f"low disk space ({format_size(disk.free_size)} free)" if disk and disk.is_low else None,
        f"MySQL {instance.engine_version}" if instance.engine_version else None,
        *_list_notes(instance),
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
        _format_growth(instance.data_size, disk.data_growth_rate) if disk else "-",
        _format_growth(disk.log_size + disk.relay_log_size, disk.log_write_rate) if disk else "-",
        "; ".join(filter(None, details)),
    )


def _format_growth(size: int, rate: int) -> str:
    return format_size(size) + (f"+{format_rate(rate)}" if rate > 0 else "")


def _list_notes(instance: InstanceStatus) -> list[str]:
    terms = {
        "pending until a restart": instance.pending_options,
        "settings differ": instance.differing_settings,
    }
    return [*(f"{label}: {', '.join(names)}" for label, names in terms.items() if names), *instance.warnings]


def _format_zone_loss(cluster: ClusterStatus) -> str:
    if cluster.survives_zone_loss:
        return "survives the loss of any zone"
    return f"the loss of zone {' or '.join(cluster.critical_zones)} would stop writes"


def _format_notes(cluster: ClusterStatus) -> str:
    notes = [note for instance in cluster.instances for note in _list_notes(instance)]
    notes += [_format_zone_loss(cluster)] if cluster.survives_zone_loss is False else []
    notes += [format_reason(cluster)] if cluster.reason_code == "primary_outside_zones" else []
    notes += [f"throttle: {format_throttle(cluster.throttle)}"] if cluster.throttle else []
    return "; ".join(dict.fromkeys(notes))


def _count_serving_replicas(cluster: ClusterStatus) -> int:
    return sum(instance.role == "replica" and instance.state == "serving" for instance in cluster.instances)


def format_state(state: str) -> str:
    return click.style(state, fg=_STATE_COLORS[state])


def _format_gate(cluster: ClusterStatus) -> str:
    return click.style(cluster.writes, fg="red") if cluster.writes in OUTAGE_STATES else cluster.writes


def _format_ack_count_change(cluster: ClusterStatus) -> str:
    current, declared = cluster.ack_count, cluster.spec.ack_count
    if current == UNKNOWN_ACK_COUNT:
        return "?"
    return str(current) if current == declared else f"{current}->{declared}"


def format_event(event: Event) -> str:
    time = datetime.fromtimestamp(event.time, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    return f"{time}  {event.cluster or '-'}  {event.kind}  {event.message}  [{event.actor}]"


def format_names(names: Sequence[str], limit: int = 3) -> str:
    return ", ".join(names[:limit]) + (f" and {len(names) - limit} more" if len(names) > limit else "")


def _format_host_class(host: HostStatus) -> tuple[str, str]:
    memory = f"{format_size(host.reserved_memory)}/{format_size(host.memory)}" if host.memory else "-"
    return memory, ",".join(f"{key}={value}" for key, value in sorted(host.labels.items())) or "-"


def format_fleet(fleet: FleetResponse) -> str:
    class_columns = ("MEMORY", "LABELS") if any(host.memory or host.labels for host in fleet.hosts) else ()
    header = (
        "HOST",
        "STATE",
        "ZONE",
        "ADDRESS",
        "SLOTS",
        *class_columns,
        "CLONES",
        *_DISK_COLUMNS,
        "INSTANCES",
    )
    rows = (
        (
            host.name,
            _format_host_state(host),
            host.zone,
            host.address,
            f"{host.used_slots}/{host.slots}",
            *(_format_host_class(host) if class_columns else ()),
            host.clone_count,
            *(_format_disk(host.disk) if host.disk else "-" * len(_DISK_COLUMNS)),
            format_names([*host.instances, *(f"{name} (retained)" for name in host.retained_copies)], 8),
        )
        for host in fleet.hosts
    )
    controllers = ((item.name, item.address, item.cluster_count) for item in fleet.controllers)
    return (
        f"{format_table(header, rows)}\n\n"
        f"{format_table(('CONTROLLER', 'ADDRESS', 'CLUSTERS'), controllers)}\n\n"
        f"clones: {fleet.clone_count} running (limit {fleet.limits.clones_per_fleet}), "
        f"{fleet.queued_clone_count} queued"
    )


def _format_disk(disk: HostDiskStatus) -> Sequence[str]:
    free = f"{format_size(disk.free_size)}/{format_size(disk.capacity)}"
    return (
        click.style(f"{free},low", fg="red") if disk.is_low else free,
        _format_growth(disk.data_size, disk.data_growth_rate),
        _format_growth(disk.log_size, disk.log_write_rate),
        format_size(disk.retained_size),
        format_size(disk.reserved_size),
    )


def _format_host_state(host: HostStatus) -> str:
    state = "reachable" if host.is_reachable else click.style("unreachable", fg="red")
    if host.is_connecting:
        state = "connecting"
    if host.is_draining:
        return f"{state},{'draining' if host.instances else 'drained'}"
    return f"{state},cordoned" if host.is_cordoned else state
