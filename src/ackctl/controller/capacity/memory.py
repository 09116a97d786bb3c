"""The buffer pools that the instances reserve against the `memory` of their hosts."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from ackctl.config.host_classes import compute_reserved_memory
from ackctl.config.spec import ClusterSpec, HostSpec
from ackctl.protocol.record import ClusterRecord


class MemoryLedger:
    def __init__(self) -> None:
        self.specs: dict[str, ClusterSpec] = {}
        self._hosts_by_cluster: dict[str, set[str]] = {}
        self._clusters_by_host: defaultdict[str, set[str]] = defaultdict(set)

    def set_record(self, cluster: str, record: ClusterRecord | None) -> None:
        self.specs.pop(cluster, None)
        for host in self._hosts_by_cluster.pop(cluster, ()):
            self._clusters_by_host[host].discard(cluster)
        if record:
            hosts = {item.placement.host for item in record.instances.values() if item.holds_slot}
            self.specs[cluster], self._hosts_by_cluster[cluster] = record.spec, hosts
            for host in hosts:
                self._clusters_by_host[host].add(cluster)

    def list_clusters(self, host: str) -> set[str]:
        """Return the clusters that have an instance with a slot on `host`."""
        return set(self._clusters_by_host.get(host, ()))

    def copy_ledger(self) -> "MemoryLedger":
        ledger = MemoryLedger()
        ledger.specs, ledger._hosts_by_cluster = dict(self.specs), dict(self._hosts_by_cluster)
        ledger._clusters_by_host.update({host: set(names) for host, names in self._clusters_by_host.items()})
        return ledger


def sum_reserved_memory(specs: Mapping[str, ClusterSpec], clusters: Iterable[str], host: HostSpec) -> int:
    return sum(compute_reserved_memory(specs[name], host) for name in clusters if name in specs)
