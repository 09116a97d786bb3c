"""The handlers of the commands that change hosts."""

import functools
import time
from collections.abc import Callable, Collection

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.config.units import format_duration
from ackctl.config.validation import ValidationError
from ackctl.controller.agents.client import INVENTORY_TIMEOUT
from ackctl.controller.http.commands.common import (
    CommandContext,
    RecordChange,
    create_command_event,
    find_instances,
)
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.http.selection import require_known_hosts
from ackctl.controller.rollouts.submission import list_drained_clusters
from ackctl.controller.state.schema import NewEvent, StoredCluster, StoredHost
from ackctl.protocol.commands import request_primary_drain, withdraw_drain
from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.lifecycle_commands import give_up_hosts, is_stopped_for_deletion
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.recovery.modes import find_awaited_hosts

HostChange = Callable[[str, StoredHost], StoredHost | None]


async def handle_cordon(context: CommandContext, request: api.CordonRequest) -> list[Edit]:
    return _create_host_edits(context, "cordon", request, _cordon_host)


def _cordon_host(_name: str, host: StoredHost) -> StoredHost:
    return replace(host, is_cordoned=True)


async def handle_uncordon(context: CommandContext, request: api.UncordonRequest) -> list[Edit]:
    cache, withdraw_replacements = context.cache, functools.partial(withdraw_drain, hosts=request.hosts)
    # A rollout can request further replacements until the hosts are stored.
    drains = [rollout for rollout in cache.list_unfinished_rollouts() if rollout.command == "drain"]
    return _create_host_edits(
        context,
        "uncordon",
        request,
        lambda _, host: replace(host, is_cordoned=False, is_draining=False, has_failed_before_drain=UNSET),
    ) + [
        _create_cluster_edit(context, "uncordon", name, withdraw_replacements)
        for name in list_drained_clusters(cache, request.hosts)
        if any(name in drain.entries for drain in drains)
        or withdraw_replacements(record := cache.clusters.values[name].record) != record
    ]


async def handle_drain(context: CommandContext, request: api.DrainRequest) -> list[Edit]:
    def drain_host(name: str, host: StoredHost) -> StoredHost:
        if not host.is_draining:
            host = replace(host, has_failed_before_drain=name not in inventory.answering_hosts or UNSET)
        return replace(host, is_cordoned=True, is_draining=True)

    if request.primaries_only:
        return _create_host_edits(context, "drain", request, _cordon_host) + [
            _create_cluster_edit(context, "drain", name, request_primary_drain)
            for name in list_drained_clusters(context.cache, request.hosts, primaries_only=True)
        ]
    await _refuse_awaited_hosts(context, request)
    hosts = {name: host for name, host in context.cache.hosts.values.items() if name in request.hosts}
    inventory = await context.agents.read_inventory(hosts, INVENTORY_TIMEOUT)
    context.warnings.extend(
        _describe_deleted_copy(record, host)
        for host in hosts
        for record in _list_deleted_clusters(context, [host])
    )
    return _create_host_edits(context, "drain", request, drain_host)


def _list_deleted_clusters(context: CommandContext, hosts: Collection[str]) -> list[ClusterRecord]:
    """Return the stopped clusters that `cancel` could start again on one of `hosts`."""
    return [
        cluster.record
        for cluster in context.cache.clusters.values.values()
        if is_stopped_for_deletion(cluster.record)
        and any(
            instance.placement.host in hosts and not instance.is_removed
            for instance in cluster.record.instances.values()
        )
    ]


def _describe_deleted_copy(record: ClusterRecord, host: str) -> str:
    assert record.decommission and record.decommission.stopped_at is not None
    seconds = max(0, round(record.decommission.stopped_at + record.spec.removal_retention - time.time()))
    period = f"for another {format_duration(seconds)}"
    if record.is_paused:
        period += f", and until `ackctl resume {record.name}`"
    return (
        f"host {host} keeps a stopped copy of the deleted cluster {record.name} {period}; "
        "a drain does not move it, and `retire` refuses the host meanwhile unless its agent is stopped"
    )


async def handle_retire(context: CommandContext, request: api.RetireRequest) -> list[Edit]:
    def retire_host(name: str, host: StoredHost) -> None:
        records = [cache.clusters.values[cluster].record for cluster in list_drained_clusters(cache, [name])]
        is_lost = name in hosts and name not in inventory.answering_hosts
        if not host.is_cordoned or any(record.is_managed for record in records):
            raise ValidationError(f"host {name} is in use; run `ackctl drain {name} --wait` first")
        if not is_lost and (deleted_records := _list_deleted_clusters(context, [name])):
            raise ValidationError(_describe_deleted_copy(deleted_records[0], name))
        if name in inventory.answering_hosts and (cluster := _find_released_cluster(context, name)):
            raise ValidationError(
                f"host {name} still answers the health checks of the released cluster {cluster}; "
                f"run `ackctl delete {cluster}`, or remove the host's agent, first"
            )

    await _refuse_awaited_hosts(context, request)
    cache = context.cache
    stopped_names = sorted(record.name for record in _list_deleted_clusters(context, request.hosts))
    hosts = {
        name: host
        for name, host in cache.hosts.values.items()
        if name in request.hosts and (stopped_names or _find_released_cluster(context, name))
    }
    inventory = await context.agents.read_inventory(hosts, INVENTORY_TIMEOUT)
    return _create_host_edits(context, "retire", request, retire_host) + [
        _create_cluster_edit(context, "retire", name, lambda record: give_up_hosts(record, request.hosts))
        for name in stopped_names
    ]


def _create_cluster_edit(
    context: CommandContext, command: str, name: str, change_record: RecordChange
) -> Edit:
    def compute_value() -> tuple[StoredCluster, NewEvent]:
        cluster = context.cache.clusters.values[name]
        record = change_record(cluster.record)
        return cluster.declare_record(record, is_resize=False), create_command_event(command, record, {})

    return Edit("cluster", name, compute_value)


def _find_released_cluster(context: CommandContext, host: str) -> str | None:
    configurations = (instance.configuration for instance in find_instances(context.cache, host))
    return next((item.cluster for item in configurations if item.lifecycle is Lifecycle.RELEASED), None)


async def _refuse_awaited_hosts(context: CommandContext, request: api.HostsRequest) -> None:
    """While a cluster awaits hosts or a recovery, the store does not know what an unreachable host runs."""
    cache = context.cache
    hosts = {name: cache.hosts.values[name] for name in request.hosts if name in cache.hosts.values}
    unchecked_hosts = {name for name, host in hosts.items() if host.agent_id is None}
    cluster_names = [
        name
        for name, cluster in cache.clusters.values.items()
        if not cluster.record.is_tombstone
        and (not cluster.record.is_managed or find_awaited_hosts(cluster.record, unchecked_hosts))
    ]
    if cluster_names:
        inventory = await context.agents.read_inventory(hosts, INVENTORY_TIMEOUT)
        if unreachable_hosts := sorted(hosts.keys() - inventory.answering_hosts):
            raise ValidationError(
                f"the agents on {', '.join(unreachable_hosts)} do not answer and may run {cluster_names[0]}; "
                f"start them, or give them up first with `ackctl adopt {cluster_names[0]} --lost-host HOST`"
            )
        for cluster in cluster_names:
            for found in inventory.get_inventory(cluster).list_instances():
                if found.configuration.is_supervised:
                    raise ValidationError(
                        f"host {found.placement.host} is in use: it still runs {found.name}; "
                        f"drain it once {cluster} is managed"
                    )


def _create_host_edits(
    context: CommandContext, event_kind: str, request: api.HostsRequest, change_host: HostChange
) -> list[Edit]:
    def compute_value(name: str) -> tuple[StoredHost | None, NewEvent]:
        hosts = context.cache.hosts.values
        require_known_hosts([name], hosts)
        return change_host(name, hosts[name]), NewEvent(
            event_kind, f"{event_kind} host {name}", {"host": name}
        )

    return [
        Edit("host", name, functools.partial(compute_value, name)) for name in dict.fromkeys(request.hosts)
    ]
