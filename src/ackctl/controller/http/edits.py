"""Translation of each change request into edits of clusters, hosts and limits."""

import functools
import secrets
import time
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.config.spec import ClusterSpec, HostSpec
from ackctl.config.validation import ValidationError, validate_cluster, validate_fleet
from ackctl.controller.agents.client import FleetInventory
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.http.selection import create_not_found_error, require_known_hosts, select_clusters
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import NewEvent, StoredCluster, StoredHost, StoredLimits
from ackctl.protocol import commands
from ackctl.protocol.record import ClusterRecord, InstanceRecord
from ackctl.protocol.recovery.rebuild import adopt_cluster, is_adoption_required

RecordChange = Callable[[ClusterRecord], ClusterRecord]


def validate_apply(cache: StoreCache, request: api.ApplyRequest) -> None:
    validate_fleet(
        {name: host.spec for name, host in cache.hosts.values.items()} | request.hosts, request.clusters
    )
    if unknown_names := request.expected_generations.keys() - request.clusters.keys():
        raise ValidationError(
            f"expected_generations names {sorted(unknown_names)}, which are not in clusters"
        )


def _may_hide_cluster(cache: StoreCache, request: api.ApplyRequest, inventory: FleetInventory) -> bool:
    """Return whether the store is outdated, and a silent host may have the last copy of a cluster."""
    clusters = cache.clusters.values
    return inventory.has_silent_host and (
        any(cluster.record.is_restored or cluster.record.needs_adoption for cluster in clusters.values())
        or any(map(inventory.has_cluster, request.clusters.keys() - clusters.keys()))
    )


def create_apply_edits(cache: StoreCache, request: api.ApplyRequest, inventory: FleetInventory) -> list[Edit]:
    may_hide_cluster = _may_hide_cluster(cache, request, inventory)

    def declare_cluster(name: str, spec: ClusterSpec) -> tuple[StoredCluster, NewEvent]:
        cluster = cache.clusters.values.get(name)
        _check_generation(name, cluster, request.expected_generations.get(name))
        if cluster is None:
            record = commands.create_record(name, spec, secrets.token_hex(32))
            needs_adoption = may_hide_cluster or inventory.has_cluster(name)
            cluster = StoredCluster(record=replace(record, needs_adoption=needs_adoption))
        else:
            record = commands.declare_spec(cluster.record, spec)
            cluster = replace(cluster, record=replace(record, is_restored=False))
        return cluster, _create_command_event("apply", cluster.record, {})

    def declare_host(name: str, spec: HostSpec) -> tuple[StoredHost, NewEvent]:
        host = cache.hosts.values.get(name, StoredHost(spec=spec))
        if (host.spec.address, host.spec.zone) != (spec.address, spec.zone) and _find_instances(cache, name):
            raise ValidationError(
                f"host {name}: address={host.spec.address!r} and zone={host.spec.zone!r} cannot change "
                "while the host has instances; drain it and wait for removal_retention first"
            )
        message = f"host {name}: address={spec.address}, zone={spec.zone}, slots={spec.slots}"
        return replace(host, spec=spec), NewEvent("apply", message, {"host": name})

    edits = [
        Edit("host", name, functools.partial(declare_host, name, spec))
        for name, spec in request.hosts.items()
    ]
    if request.limits is not None:
        details = msgspec.to_builtins(request.limits)
        value = StoredLimits(limits=request.limits), NewEvent("apply", f"limits: {_format(details)}", details)
        edits.append(Edit("limits", "", lambda: value))
    return edits + [
        Edit("cluster", name, functools.partial(declare_cluster, name, spec))
        for name, spec in request.clusters.items()
    ]


def create_host_edits(cache: StoreCache, command: str, request: api.HostsRequest) -> list[Edit]:
    """`command` is cordon, uncordon, drain or retire."""

    def change_host(name: str) -> tuple[StoredHost | None, NewEvent]:
        if (host := cache.hosts.values.get(name)) is None:
            raise create_not_found_error("host", name, cache.hosts.values)
        event = NewEvent(command, f"{command} host {name}", {"host": name})
        if command == "retire":
            if not host.is_cordoned or any(
                not instance.is_removed for instance in _find_instances(cache, name)
            ):
                raise ValidationError(f"host {name} is in use; run `ackctl drain {name} --wait` first")
            return None, event
        is_draining = command == "drain" or (command == "cordon" and host.is_draining)
        host = replace(host, is_cordoned=command != "uncordon", is_draining=is_draining)
        return host, event

    return [Edit("host", name, functools.partial(change_host, name)) for name in dict.fromkeys(request.hosts)]


def create_cluster_edits(
    cache: StoreCache, command: str, request: api.ClusterChange, change_record: RecordChange
) -> list[Edit]:
    if not request.clusters and not request.labels:
        raise RequestError("invalid", f"{command} needs clusters or labels; the pattern '*' selects all")
    arguments = {
        name: value
        for name, value in msgspec.structs.asdict(request).items()
        if name not in api.ClusterChange.__struct_fields__ and value not in (None, ())
    }

    def change_cluster(name: str) -> tuple[StoredCluster, NewEvent]:
        cluster = cache.clusters.values[name]
        _check_generation(name, cluster, request.expected_generation)
        record = change_record(cluster.record)
        return replace(cluster, record=record), _create_command_event(command, record, arguments)

    names = select_clusters(cache.clusters.values, request.clusters, request.labels)
    return [Edit("cluster", name, functools.partial(change_cluster, name)) for name in names]


def create_adoption_edits(
    cache: StoreCache, request: api.AdoptRequest, inventory: FleetInventory
) -> list[Edit]:
    def adopt_if_required(record: ClusterRecord) -> ClusterRecord:
        cluster_inventory = inventory.get_inventory(record.name, request.lost_hosts)
        if not is_adoption_required(record, cluster_inventory):
            return record
        return adopt_cluster(record, cluster_inventory, time.time())

    return create_cluster_edits(cache, "adopt", request, adopt_if_required)


def get_record_change(cache: StoreCache, command: str, request: api.ClusterChange) -> RecordChange:
    match request:
        case api.ResizeRequest():
            return functools.partial(_resize_record, request)
        case api.ReplaceRequest(instance=instance, to_host=to_host):
            require_known_hosts([] if to_host is None else [to_host], cache.hosts.values)
            return lambda record: commands.request_replacement(record, instance, to_host)
        case api.SwitchoverRequest(target=target):
            return lambda record: commands.request_switchover(record, target, time.time())
        case api.FailoverRequest(accept_data_loss=accepts_data_loss):
            return lambda record: commands.order_failover(record, accepts_data_loss, time.time())
    if command == "cancel":
        return commands.cancel_resize
    return lambda record: commands.set_paused(record, command == "pause")


def _resize_record(request: api.ResizeRequest, record: ClusterRecord) -> ClusterRecord:
    declared_count = record.spec.replicas
    for name in dict.fromkeys(request.remove):
        instance = record.instances.get(name)
        # Repeating a removal that has begun must not remove a second replica.
        declared_count -= not (instance and instance.replacement_cause == "requested")
        record = commands.request_replacement(record, name)
    values = {"replicas": request.replicas, "ack_count": request.ack_count, "ack_floor": request.ack_floor}
    changes = {key: value for key, value in values.items() if value is not None}
    if not changes and not request.remove:
        raise RequestError("invalid", "resize needs replicas, ack_count, ack_floor or remove")
    spec = replace(record.spec, **{"replicas": declared_count} | changes)
    validate_cluster(record.name, spec)
    return commands.declare_spec(record, spec)


def _check_generation(name: str, cluster: StoredCluster | None, expected_generation: int | None) -> None:
    generation = cluster.record.generation if cluster else 0
    if expected_generation not in (None, generation):
        raise RequestError(
            "conflict",
            f"{name}: generation={generation} differs from expected_generation={expected_generation}; "
            "read the status and decide again",
        )


def _find_instances(cache: StoreCache, host: str) -> list[InstanceRecord]:
    return [
        instance
        for cluster in cache.clusters.values.values()
        for instance in cluster.record.instances.values()
        if instance.placement.host == host
    ]


def _format(values: dict[str, object]) -> str:
    return ", ".join(f"{key}={value}" for key, value in values.items())


def _create_command_event(command: str, record: ClusterRecord, arguments: dict[str, object]) -> NewEvent:
    spec = record.spec
    details = arguments | {"generation": record.generation}
    if command in ("apply", "resize", "cancel", "adopt"):
        details |= {"replicas": spec.replicas, "ack_count": spec.ack_count, "ack_floor": spec.ack_floor}
    return NewEvent(command, f"{command}: {_format(details)}", details)
