"""The checks of a declaration that need both the hosts and the clusters."""

from collections.abc import Collection, Iterator, Mapping

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.config.host_classes import (
    BUFFER_POOL_OPTION,
    compute_reserved_memory,
    format_labels,
    is_host_selected,
)
from ackctl.config.spec import ClusterSpec, HostSpec
from ackctl.config.units import format_binary_size
from ackctl.config.validation import ValidationError
from ackctl.controller.capacity.memory import MemoryLedger, sum_reserved_memory
from ackctl.controller.state.cache import StoreCache


def validate_host_classes(cache: StoreCache, request: api.ApplyRequest) -> None:
    """Refuse what `request` makes impossible. A problem that is already stored blocks no other change."""
    stored_hosts = {name: host.spec for name, host in cache.hosts.values.items()}
    hosts = stored_hosts | request.hosts
    ledger, inactive_names = MemoryLedger(), set()
    for name, cluster in cache.clusters.values.items():
        if not cluster.record.decommission:
            ledger.set_record(name, cluster.record)
        elif cache.get_existing_cluster(name):
            inactive_names.add(name)
    specs = ledger.specs | request.clusters
    stored_classes, classes = list_host_classes(stored_hosts.values()), list_host_classes(hosts.values())
    problems = []
    for name, spec in specs.items():
        if name not in inactive_names and (problem := find_placement_problem(spec, classes)):
            stored_spec = ledger.specs.get(name)
            if stored_spec is None or problem != find_placement_problem(stored_spec, stored_classes):
                problems.append(f"{name}: {problem}")
    problems += _find_overcommitted_hosts(ledger, stored_hosts, hosts, specs)
    if problems:
        raise ValidationError(*problems)


def list_host_classes(hosts: Collection[HostSpec]) -> list[HostSpec]:
    """Return one of `hosts` for each combination of zone, labels and memory."""
    return list({(host.zone, format_labels(host.labels), host.memory): host for host in hosts}.values())


def find_placement_problem(spec: ClusterSpec, hosts: Collection[HostSpec]) -> str | None:
    """Return why none of `hosts` could receive an instance of `spec`, even if it had no other."""
    selected_hosts = [host for host in hosts if is_host_selected(spec, host)]
    if not selected_hosts:
        if not spec.host_labels:
            return None
        zones = f" in zones={list(spec.zones)}" if spec.zones else ""
        return (
            f"host_labels={format_labels(spec.host_labels)} matches no host{zones}; "
            "correct host_labels, or declare hosts with these labels"
        )
    shortages = []
    for host in selected_hosts:
        if host.memory is UNSET or (size := compute_reserved_memory(spec, host)) <= host.memory:
            return None
        shortages.append((size - host.memory, size, host.memory, format_labels(host.labels)))
    _, size, memory, labels = min(shortages)
    return (
        f"{BUFFER_POOL_OPTION}={format_binary_size(size)} fits no host that the cluster selects; the closest "
        f"has memory={format_binary_size(memory)} and labels={labels}; lower the option or add larger hosts"
    )


def _find_overcommitted_hosts(
    ledger: MemoryLedger,
    stored_hosts: Mapping[str, HostSpec],
    hosts: Mapping[str, HostSpec],
    specs: Mapping[str, ClusterSpec],
) -> Iterator[str]:
    for name, stored in stored_hosts.items():
        host, clusters = hosts[name], sorted(ledger.list_clusters(name))
        if host.memory is UNSET or (size := sum_reserved_memory(specs, clusters, host)) <= host.memory:
            continue
        stored_excess = stored.memory and sum_reserved_memory(ledger.specs, clusters, stored) - stored.memory
        if size - host.memory > (stored_excess or 0):
            sizes = (
                f"{item}: {format_binary_size(compute_reserved_memory(specs[item], host))}"
                for item in clusters
            )
            yield (
                f"host {name}: memory={format_binary_size(host.memory)} is below the {BUFFER_POOL_OPTION} of "
                f"its instances ({', '.join(sizes)}); lower the option for "
                f"labels={format_labels(host.labels)}, and give a larger class its size in mysql.overrides"
            )


def adapt_restored_spec(cache: StoreCache, spec: ClusterSpec, source: str) -> tuple[ClusterSpec, list[str]]:
    """Return the `spec` of a backup for today's hosts, which a refresh may have replaced, and warnings."""
    warnings, hosts = [], list_host_classes([host.spec for host in cache.hosts.values.values()])
    if cluster := cache.clusters.values.get(source):
        present = cluster.record.spec
        mysql = replace(spec.mysql, overrides=present.mysql.overrides)
        spec = replace(spec, host_labels=present.host_labels, mysql=mysql)
    if spec.host_labels and not any(is_host_selected(spec, host) for host in hosts):
        warnings.append(f"host_labels={format_labels(spec.host_labels)} matches no host, so it is omitted")
        spec = replace(spec, host_labels=UNSET)
    if problem := find_placement_problem(spec, hosts):
        warnings.append(f"the restore is blocked until an `apply` corrects this: {problem}")
    return spec, warnings
