"""Prometheus metrics. Each controller exports the clusters that it owns, and its view of the fleet."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import get_args

from aiohttp import web
from msgspec import UNSET
from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    Metric,
    ProcessCollector,
    generate_latest,
)
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from ackctl.api import types as api
from ackctl.api.rollouts import RolloutStatus
from ackctl.controller.http.queries import QueryService
from ackctl.controller.monitoring.certificates import CertificateMonitor
from ackctl.controller.state.incidents import INCIDENTS
from ackctl.controller.time_slices import iterate_in_slices

METRICS_PATH = "/metrics"

# Each table maps a metric name to its description and its getter. A getter returns None for no sample.
_CLUSTER_GAUGES: dict[str, tuple[str, Callable[[api.ClusterStatus], float | None]]] = {
    "write_gate_open": ("1 if the primary accepts writes", lambda cluster: cluster.is_gate_open),
    "required_acks": ("K that the primary has confirmed", lambda cluster: cluster.ack_count or None),
    "declared_acks": ("K in the spec", lambda cluster: cluster.spec.ack_count),
    "ack_floor": ("The lowest K during failures", lambda cluster: cluster.spec.ack_floor),
    "connected_ackers": (
        "Acking replicas that are connected to the primary",
        lambda cluster: None if cluster.is_gate_open is None else cluster.connected_acker_count,
    ),
    "working_ackers": ("Ackers that are known to respond", lambda cluster: cluster.working_acker_count),
    "write_outage": (
        "1 if writes are refused, or the primary is down",
        lambda cluster: None if cluster.writes == "unknown" else cluster.writes in api.OUTAGE_STATES,
    ),
    "discarded_copies": ("Failed clones and unusable copies so far", lambda cluster: cluster.discard_count),
    "diverged_copies": (
        "Copies whose rows differ from the primary's",
        lambda cluster: sum(instance.difference is not None for instance in cluster.instances),
    ),
    "verified_timestamp_seconds": (
        "Since when every replica's rows have been found equal, or 0",
        lambda cluster: cluster.verified_at or 0,
    ),
    "verification_failed": ("1 if rows cannot be compared", lambda cluster: bool(cluster.verification_error)),
    "backup_copied_bytes": (
        "What the running backup has stored of the data, or 0",
        lambda cluster: cluster.backup.copied_bytes if cluster.backup else None,
    ),
    "backup_failures": (
        "Failed attempts since the last backup or request",
        lambda cluster: cluster.backup.failure_count if cluster.backup else None,
    ),
    "archive_timestamp_seconds": (
        "Until when every commit is in the log archive, or 0 if that is unknown",
        lambda cluster: (cluster.archive.archived_until or 0) if cluster.archive else None,
    ),
    "archive_gap": (
        "1 if the present cannot be restored until a new backup is complete",
        lambda cluster: cluster.archive.needs_backup if cluster.archive else None,
    ),
    "restorable_since_timestamp_seconds": (
        "The start of the restorable interval that ends with the archive",
        lambda cluster: cluster.archive.restorable_since if cluster.archive else None,
    ),
    "backup_timestamp_seconds": (
        "When the last complete backup finished",
        lambda cluster: cluster.backup.last_finished_at if cluster.backup else None,
    ),
    "backup_interval_seconds": (
        "The declared time between backups",
        lambda cluster: cluster.spec.backup.interval if cluster.spec.backup else None,
    ),
    "throttle_expiry_timestamp_seconds": (
        "When the operator's throttle ends",
        lambda cluster: cluster.throttle.expires_at if cluster.throttle else None,
    ),
    "declared_replicas": ("Replicas in the spec", lambda cluster: cluster.spec.replicas),
    "serving_replicas": (
        "Replicas that are caught up and accept readers",
        lambda cluster: sum(i.role == "replica" and i.state == "serving" for i in cluster.instances),
    ),
    "max_replica_lag_seconds": ("The declared limit", lambda cluster: cluster.spec.max_replica_lag),
    "estimated_failover_seconds": (
        "How long writes would stop after the loss of the primary's host",
        lambda cluster: cluster.estimated_failover_seconds,
    ),
    "survives_zone_loss": (
        "1 if writes would resume after the loss of any one zone",
        lambda cluster: cluster.survives_zone_loss,
    ),
    "max_failover_lag_seconds": ("The declared limit", lambda cluster: cluster.spec.max_failover_lag or None),
    "commit_delay_seconds": ("What flow control adds to each commit", lambda cluster: cluster.commit_delay),
    "generation": ("The generation of the spec", lambda cluster: cluster.generation),
    "completed_generation": ("The last generation reached", lambda cluster: cluster.completed_generation),
    "commit_latency_seconds": ("The recent mean wait for acks", lambda cluster: cluster.commit_latency),
    "commit_p99_seconds": ("The 99th percentile of recent commits", lambda cluster: cluster.commit_p99),
    "commits_per_second": (
        "The recent commit rate",
        lambda cluster: None if cluster.commit_rate is UNSET else cluster.commit_rate,
    ),
}
_CLONE_GAUGES: dict[str, tuple[str, Callable[[api.CloneStatus], float]]] = {
    "copied_bytes": ("Bytes that the current attempt has copied", lambda clone: clone.copied_bytes),
    "size_bytes": ("Bytes that the clone has to copy", lambda clone: clone.total_bytes),
    "bytes_per_second": ("The measured rate", lambda clone: clone.rate),
    "limit_bytes_per_second": ("The limit that the pacing has set", lambda clone: clone.rate_limit),
    "attempt": ("The number of the current attempt, from 1", lambda clone: clone.attempt),
}
_COMPARISON_GAUGES = {
    "compared_bytes": ("Bytes that the comparison of rows has covered", "compared_bytes"),
    "size_bytes": ("Bytes that it has to cover", "total_bytes"),
    "bytes_per_second": ("Its measured rate", "rate"),
}
_HOST_GAUGES: dict[str, tuple[str, Callable[[api.HostStatus], float]]] = {
    "reachable": ("1 if this controller hears from the host's agent", lambda host: host.is_reachable),
    "cordoned": ("1 if the host gets no new instance", lambda host: host.is_cordoned),
    "members": ("Instances that are not removed", lambda host: len(host.instances)),
    "primaries": ("Clusters whose primary is on the host", lambda host: len(host.primaries)),
    "slots": ("Declared slots", lambda host: host.slots),
    "used_slots": ("Slots that instances hold", lambda host: host.used_slots),
}
_HOST_DISK_GAUGES = {
    "capacity_bytes": ("The size of the file system that receives instances", "capacity"),
    "free_bytes": ("Its free space", "free_size"),
    "retained_bytes": ("The size of stopped copies", "retained_size"),
    "deleting_bytes": ("What paced deletions have yet to free", "deleting_size"),
    "reserved_bytes": ("What unfinished clones will still need", "reserved_size"),
    "low": ("1 if a file system with an instance has less free space than its reserve", "is_low"),
}
_INSTANCE_DISK_GAUGES = {
    "disk_bytes": ("The size of the instance's data and logs", "total_size"),
    "data_growth_bytes_per_second": ("The recent growth of the data", "data_growth_rate"),
    "log_bytes": ("The size of the log", "log_size"),
    "log_written_bytes_per_second": ("The recent write rate of the log", "log_write_rate"),
    "log_age_seconds": ("How far back the log reaches, at least", "log_seconds"),
    "relay_log_bytes": ("The size of the relay log", "relay_log_size"),
}
_ROLLOUT_GAUGES: dict[str, tuple[str, Callable[[RolloutStatus], float | None]]] = {
    "slipping": (
        "1 if the deadline is or will be missed",
        lambda item: item.deadline_problem is not None and item.ready_at is None,
    ),
    "deadline_timestamp_seconds": ("When the change must be complete", lambda item: item.ready_by),
    "finish_timestamp_seconds": ("The estimated end of the phase", lambda item: item.estimated_finish_at),
}
_FLEET_GAUGES: dict[str, tuple[str, Callable[[api.FleetResponse], float]]] = {
    "controllers": ("Controllers that hold a lease", lambda fleet: len(fleet.controllers)),
    "clusters": (
        "Clusters that the controllers should export",
        lambda fleet: sum(controller.cluster_count for controller in fleet.controllers),
    ),
    "running_clones": ("Clones that hold a budget", lambda fleet: fleet.clone_count),
    "queued_clones": ("Clones that wait for a budget", lambda fleet: fleet.queued_clone_count),
}


class SnapshotCollector(Collector):
    def __init__(
        self,
        clusters: Sequence[api.ClusterStatus],
        fleet: api.FleetResponse,
        expiry_times: Mapping[str, float],
    ) -> None:
        self._expiry_times = expiry_times
        self._clusters = clusters
        self._fleet = fleet

    def collect(self) -> Iterator[Metric]:
        clusters = self._clusters
        # Prometheus reserves the label `instance` for the scrape target.
        instances = [((c.name, instance.name), instance) for c in clusters for instance in c.instances]
        clones = [(labels, i.clone) for labels, i in instances if i.clone and i.clone.donor]
        yield _create_gauge(
            "cluster_state",
            "1 for the cluster's current state",
            ("cluster", "state"),
            (
                ((c.name, state), c.state == state)
                for c in clusters
                for state in get_args(api.ClusterStateName)
            ),
        )
        yield _create_gauge(
            "cluster_reason",
            "1, with the code of the reason for the cluster's state",
            ("cluster", "reason"),
            (((cluster.name, cluster.reason_code), 1) for cluster in clusters),
        )
        for name, (description, get_cluster_value) in _CLUSTER_GAUGES.items():
            yield _create_gauge(
                f"cluster_{name}",
                description,
                ("cluster",),
                (((c.name,), get_cluster_value(c)) for c in clusters),
            )
        for name, incident in INCIDENTS.items():
            yield _create_gauge(
                f"cluster_last_{name}_timestamp_seconds",
                f"When the event log last recorded that {incident.description}, or 0",
                ("cluster",),
                (((c.name,), c.incident_times.get(name, 0)) for c in clusters),
            )
        yield _create_gauge(
            "replica_lag_seconds",
            "The replica's lag behind the primary",
            ("cluster", "replica"),
            ((labels, instance.lag_seconds) for labels, instance in instances),
        )
        yield _create_gauge(
            "replica_draining",
            "1 if the replica refuses readers because its lag is high or unknown",
            ("cluster", "replica"),
            ((labels, instance.is_draining) for labels, instance in instances if instance.role == "replica"),
        )
        for name, (description, get_clone_value) in _CLONE_GAUGES.items():
            yield _create_gauge(
                f"clone_{name}",
                description,
                ("cluster", "replica"),
                ((labels, get_clone_value(clone)) for labels, clone in clones),
            )
        yield _create_gauge(
            "cluster_throttle",
            "1 while the operator's throttle applies, and 0 while it is ignored",
            ("cluster", "mode"),
            (((c.name, c.throttle.mode), not c.throttle.exemption) for c in clusters if c.throttle),
        )
        yield _create_gauge(
            "clone_limited_by",
            "The measured value of what limits the clone: idle cores for cpu, and otherwise bytes per second",
            ("cluster", "replica", "kind", "host"),
            (
                ((*labels, limit.kind, limit.host), limit.value)
                for labels, clone in clones
                if (limit := clone.limited_by)
            ),
        )
        for name, (description, field) in _COMPARISON_GAUGES.items():
            yield _create_gauge(
                f"comparison_{name}",
                description,
                ("cluster", "replica"),
                ((labels, getattr(i.comparison, field)) for labels, i in instances if i.comparison),
            )
        for name, (description, get_host_value) in _HOST_GAUGES.items():
            yield _create_gauge(
                f"host_{name}",
                description,
                ("host", "zone"),
                (((h.name, h.zone), get_host_value(h)) for h in self._fleet.hosts),
            )
        for name, (description, field) in _HOST_DISK_GAUGES.items():
            yield _create_gauge(
                f"host_disk_{name}",
                description,
                ("host", "zone"),
                (((h.name, h.zone), getattr(h.disk, field)) for h in self._fleet.hosts if h.disk),
            )
        for name, (description, field) in _INSTANCE_DISK_GAUGES.items():
            yield _create_gauge(
                f"member_{name}",
                description,
                ("cluster", "member"),
                ((labels, getattr(i.disk, field)) for labels, i in instances if i.disk),
            )
        yield _create_gauge(
            "certificate_expiry_timestamp_seconds",
            "When a certificate of this controller, or of an agent, expires",
            ("certificate",),
            (((name,), expires_at) for name, expires_at in self._expiry_times.items()),
        )
        yield from _create_rollout_gauges(self._fleet.rollouts)
        for name, (description, get_fleet_value) in _FLEET_GAUGES.items():
            yield GaugeMetricFamily(f"ackctl_fleet_{name}", description, value=get_fleet_value(self._fleet))
        yield GaugeMetricFamily(
            "ackctl_store_available",
            "1 if this controller can read and write the store",
            value=self._fleet.is_store_available,
        )
        yield GaugeMetricFamily(
            "ackctl_store_full",
            "1 if the store refuses writes for lack of space",
            value=self._fleet.is_store_full,
        )


def _create_rollout_gauges(rollouts: Sequence[RolloutStatus]) -> Iterator[Metric]:
    yield _create_gauge(
        "rollout_state",
        "1, with the state of an unfinished rollout",
        ("rollout", "state"),
        (((item.name, item.state), 1) for item in rollouts),
    )
    yield _create_gauge(
        "rollout_clusters",
        "The clusters of a rollout by their progress",
        ("rollout", "state"),
        (((item.name, state), count) for item in rollouts for state, count in item.cluster_counts.items()),
    )
    for name, (description, get_value) in _ROLLOUT_GAUGES.items():
        samples = (((item.name,), get_value(item)) for item in rollouts)
        yield _create_gauge(f"rollout_{name}", description, ("rollout",), samples)


def _create_gauge(
    name: str,
    description: str,
    label_names: Sequence[str],
    samples: Iterator[tuple[Sequence[str], float | None]],
) -> Metric:
    gauge = GaugeMetricFamily(f"ackctl_{name}", description, labels=label_names)
    for label_values, value in samples:
        if value is not None:
            gauge.add_metric(label_values, value)
    return gauge


class _FamilyCollector(Collector):
    def __init__(self, family: Metric) -> None:
        self._family = family

    def collect(self) -> Iterator[Metric]:
        yield self._family


def add_routes(application: web.Application, queries: QueryService, certificates: CertificateMonitor) -> None:
    async def export_metrics(_request: web.Request) -> web.Response:
        fleet = await queries.get_fleet(api.Request())
        registry = CollectorRegistry()
        statuses = await queries.get_local_statuses()
        registry.register(SnapshotCollector(statuses, fleet, certificates.get_expiry_times()))
        ProcessCollector(registry=registry)
        parts = [
            generate_latest(_FamilyCollector(item)) async for item in iterate_in_slices(registry.collect())
        ]
        return web.Response(body=b"".join(parts), headers={"Content-Type": CONTENT_TYPE_LATEST})

    application.router.add_get(METRICS_PATH, export_metrics)
