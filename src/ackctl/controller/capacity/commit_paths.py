"""The hosts on which a clone's disk, link and CPU load can delay the commits of other clusters."""

from collections import Counter

from ackctl.protocol.record import ClusterRecord


def list_commit_hosts(record: ClusterRecord) -> frozenset[str]:
    """Return the hosts of the primary and, unless the cluster has a spare acker, of the ackers."""
    if record.primary is None or record.decommission:
        return frozenset()
    ackers = {member.instance for member in record.durability.active_members} - {record.primary.instance}
    names = {record.primary.instance, *(ackers if len(ackers) <= record.ack_count else ())}
    return frozenset(record.instances[name].placement.host for name in names & record.instances.keys())


class CommitPathLedger:
    def __init__(self) -> None:
        self._hosts_by_cluster: dict[str, frozenset[str]] = {}
        self._cluster_counts: Counter[str] = Counter()

    def copy_ledger(self) -> "CommitPathLedger":
        ledger = CommitPathLedger()
        ledger._hosts_by_cluster = dict(self._hosts_by_cluster)
        ledger._cluster_counts = self._cluster_counts.copy()
        return ledger

    def set_record(self, cluster: str, record: ClusterRecord | None) -> None:
        self._cluster_counts.subtract(self._hosts_by_cluster.pop(cluster, ()))
        if record:
            self._hosts_by_cluster[cluster] = list_commit_hosts(record)
            self._cluster_counts.update(self._hosts_by_cluster[cluster])

    def count_neighbors(self, cluster: str, host: str) -> int:
        """Count the clusters other than `cluster` whose every commit waits for `host`."""
        return self._cluster_counts.get(host, 0) - (host in self._hosts_by_cluster.get(cluster, ()))
