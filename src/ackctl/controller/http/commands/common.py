"""What the command handlers share."""

import functools
from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from ackctl.api import types as api
from ackctl.backup.access import BackupAccess
from ackctl.controller.agents.client import AgentClient
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.http.selection import select_clusters
from ackctl.controller.rollouts.overlap import Deferral
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import NewEvent, StoredCluster
from ackctl.protocol.commands import CommandError
from ackctl.protocol.configuration import Disposition
from ackctl.protocol.record import ClusterRecord, InstanceRecord

RecordChange = Callable[[ClusterRecord], ClusterRecord]


@dataclass(frozen=True)
class CommandContext:
    cache: StoreCache
    agents: AgentClient
    deferral: Deferral = field(default_factory=Deferral)
    is_read_only: bool = False
    """The caller may only preview. Its addresses must get no credentials, and its options must not run."""
    backup_access: BackupAccess = field(default_factory=BackupAccess)
    resources: FleetResources = field(default_factory=FleetResources)
    warnings: list[str] = field(default_factory=list)


def create_cluster_edits(
    cache: StoreCache, command: str, request: api.ClusterChange, change_record: RecordChange
) -> list[Edit]:
    if not request.clusters and not request.labels:
        raise RequestError("invalid", f"{command} needs clusters or labels; the pattern '*' selects all")
    arguments = {
        name: value
        for name, value in msgspec.structs.asdict(request).items()
        if name not in (*api.ClusterChange.__struct_fields__, "rollout") and value not in (None, ())
    }

    def change_cluster(name: str) -> tuple[StoredCluster, NewEvent]:
        cluster = cache.clusters.values[name]
        check_generation(name, cluster, request.expected_generation)
        is_skipped = name not in request.clusters and _is_excluded_from_patterns(command, cluster.record)
        record = cluster.record if is_skipped else change_record(cluster.record)
        cluster = cluster.declare_record(record, is_resize=command in ("resize", "cancel"))
        return cluster, create_command_event(command, record, arguments)

    names = select_clusters(cache.clusters.values, request.clusters, request.labels)
    return [Edit("cluster", name, functools.partial(change_cluster, name)) for name in names]


def _is_excluded_from_patterns(command: str, record: ClusterRecord) -> bool:
    """A pattern or label neither revives a deleted cluster nor resumes its deletion."""
    if record.decommission is None or command == "adopt":
        return False
    if record.is_ended or command not in ("pause", "resume", "cancel"):
        return True
    is_deletion = record.disposition is Disposition.DELETION
    if is_deletion and command == "cancel":
        raise CommandError(
            f"{record.name}: a pattern or label does not withdraw a deletion; "
            f"run `ackctl cancel {record.name}`, or select only other clusters"
        )
    return is_deletion and command == "resume"


def check_generation(name: str, cluster: StoredCluster | None, expected_generation: int | None) -> None:
    generation = cluster.record.generation if cluster else 0
    if expected_generation not in (None, generation):
        raise RequestError(
            "conflict",
            f"{name}: generation={generation} differs from expected_generation={expected_generation}; "
            "read the status and decide again",
        )


def find_instances(cache: StoreCache, host: str) -> list[InstanceRecord]:
    """Omit the records that await their recovery, because they may be outdated."""
    return [
        instance
        for cluster in cache.clusters.values.values()
        for instance in cluster.record.instances.values()
        if cluster.record.is_managed and instance.placement.host == host
    ]


def format_assignments(values: dict[str, object]) -> str:
    return ", ".join(f"{key}={value}" for key, value in values.items())


def create_command_event(command: str, record: ClusterRecord, arguments: dict[str, object]) -> NewEvent:
    spec = record.spec
    details = arguments | {"generation": record.generation}
    if command in ("apply", "resize", "cancel", "adopt"):
        details |= {"replicas": spec.replicas, "ack_count": spec.ack_count, "ack_floor": spec.ack_floor}
    return NewEvent(command, f"{command}: {format_assignments(details)}", details)
