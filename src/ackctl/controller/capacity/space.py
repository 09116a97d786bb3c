"""Disk space that instances without their data will need.

Every controller has all records and the disk report of every host, so each derives the same reservations.
"""

import copy
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import PurePosixPath
from typing import NamedTuple

from ackctl.protocol.disk import HostDisk
from ackctl.protocol.log import eviction
from ackctl.protocol.record import ClusterRecord, InstanceRecord, Placement


class CloneSpace(NamedTuple):
    recipient_size: int
    """The data, the redo archive that the recipient copies, and the backlog that it then receives."""
    donor_size: int
    """The redo archive."""

    @property
    def log_size(self) -> int:
        """The part of `recipient_size` that a log volume receives."""
        return 2 * self.donor_size


class InstanceSummary(NamedTuple):
    name: str
    placement: Placement
    has_data: bool
    is_caught_up: bool
    donor_host: str | None


class ClusterSummary(NamedTuple):
    copy_rate: int
    """Bytes of data per second in a clone without a basis."""
    instances: tuple[InstanceSummary, ...]


class Reservation(NamedTuple):
    host: str
    size: int
    instance: str | None = None
    """The files of this instance count toward `size`."""
    log_size: int = 0


def summarize_cluster(record: ClusterRecord) -> ClusterSummary:
    instances = []
    for name, instance in record.instances.items():
        if instance.holds_slot and not instance.is_leaving:
            sender = record.get_clone_sender(instance)
            is_caught_up = instance.is_caught_up or instance is record.primary_instance
            donor_host = sender.placement.host if sender and not sender.clone_order else None
            instances.append(
                InstanceSummary(name, instance.placement, instance.has_data, is_caught_up, donor_host)
            )
    # A reservation must not be too small, so it counts only on compression that a clone has measured.
    timing, copy_rate = record.clone_timing, record.spec.max_clone_rate
    if timing and timing.max_rate and not timing.has_basis:
        copy_rate = max(copy_rate, int(timing.copy_rate * min(1.0, copy_rate / timing.max_rate)))
    return ClusterSummary(copy_rate, tuple(instances))


class SpaceLedger:
    def __init__(self) -> None:
        self.disks: dict[str, HostDisk] = {}
        self.recipients_by_host: Counter[str] = Counter()
        """The instances whose clones are running or have yet to start."""
        self._clusters: dict[str, ClusterSummary] = {}
        self._reservations: defaultdict[str, dict[str, list[Reservation]]] = defaultdict(dict)
        """By host and cluster."""
        self._reserved_hosts: dict[str, set[str]] = {}
        self._stale_clusters: set[str] = set()
        """Their reservations are computed again when they are read, which is rarer than a report."""
        self._max_data_size = 0

    def copy_ledger(self) -> "SpaceLedger":
        ledger = SpaceLedger()
        vars(ledger).update({name: copy.copy(value) for name, value in vars(self).items()})
        ledger._reservations.update({host: dict(entries) for host, entries in self._reservations.items()})
        return ledger

    def set_disk(self, host: str, disk: HostDisk) -> None:
        previous_usages = previous.instances if (previous := self.disks.get(host)) else {}
        self.disks[host] = disk
        for name, usage in disk.instances.items():
            if usage != previous_usages.get(name):
                self._max_data_size = max(self._max_data_size, usage.data_size)
                self._stale_clusters.add(usage.cluster)

    def set_record(self, cluster: str, record: ClusterRecord | None) -> None:
        previous, summary = self._clusters.pop(cluster, None), summarize_cluster(record) if record else None
        if summary:
            self._clusters[cluster] = summary
        if summary == previous:
            return
        for counted, increment in ((previous, -1), (summary, 1)):
            for instance in counted.instances if counted else ():
                if not instance.has_data:
                    self.recipients_by_host[instance.placement.host] += increment
        self._update_reservations(cluster)

    def estimate_clone(self, record: ClusterRecord) -> CloneSpace:
        return self._estimate_clone(summarize_cluster(record))

    def get_reserved_size(self, host: str) -> int:
        usages = disk.instances if (disk := self.disks.get(host)) else {}
        return sum(
            max(0, size - usages[instance].total_size) if instance in usages else size
            for _, size, instance, _ in self._list_reservations(host)
        )

    def get_available_size(
        self, host: str, added_size: int = 0, uncommitted_clusters: Iterable[str] = ()
    ) -> int | None:
        """Return the room for a new instance of `added_size`, or None if the agent reports no disk.

        Each of `uncommitted_clusters` has a new instance on `host` in a transaction in flight.
        """
        if (disk := self.disks.get(host)) is None:
            return None
        reserved_size = self.get_reserved_size(host) + sum(
            self._estimate_clone(self._clusters[cluster]).recipient_size
            for cluster in uncommitted_clusters
            if cluster in self._clusters
        )
        file_system = disk.file_system
        return file_system.free_size - reserved_size - file_system.get_reserve(reserved_size + added_size)

    def get_log_volume_room(self, record: ClusterRecord, host: str) -> int | None:
        """Return the largest `recipient_size` whose logs fit the cluster's log volumes on `host`.

        None if no instance there reports one. Each recipient on the host may use the same volume.
        """
        paths = set(map(PurePosixPath, record.spec.mysql.options.values()))
        directories = {str(directory) for path in paths for directory in (path, path.parent)}
        usages = disk.instances.values() if (disk := self.disks.get(host)) else ()
        volumes = [
            usage.log_volumes[name] for usage in usages for name in directories & usage.log_volumes.keys()
        ]
        if not volumes:
            return None
        space = self.estimate_clone(record)
        reserved_size = sum(item.log_size for item in self._list_reservations(host))
        room = min(
            volume.free_size - volume.get_reserve(reserved_size + space.log_size) for volume in volumes
        )
        return room - reserved_size + space.recipient_size - space.log_size

    def get_basis_size(self, cluster: str, host: str) -> int:
        """Return the size of the stopped copies of `cluster` on the file system that receives its clone."""
        usages = disk.instances.values() if (disk := self.disks.get(host)) else ()
        return sum(
            usage.total_size
            for usage in usages
            if usage.cluster == cluster and usage.is_stopped and not usage.file_system
        )

    def is_scarce(self, host: str, free_slot_count: int) -> bool:
        """Return whether clones of the fleet's largest cluster could fill the disk before the slots."""
        available_size = self.get_available_size(host)
        return available_size is not None and available_size < 3 * self._max_data_size * free_slot_count

    def can_donate(self, record: ClusterRecord, donor: InstanceRecord) -> bool:
        """A donor may use most of the reserve, so that a cluster can still move off its full hosts."""
        if (disk := self.disks.get(host := donor.placement.host)) is None:
            return True
        usage = disk.instances.get(donor.name)
        file_system = (usage and usage.file_system) or disk.file_system
        archive_size = self.estimate_clone(record).donor_size
        if file_system is disk.file_system:
            archive_size += sum(item.size for item in self._list_reservations(host) if item.instance is None)
        return archive_size <= max(0, file_system.free_size - file_system.get_reserve() // 4)

    def should_evict(self, instance: InstanceRecord) -> bool:
        summary, host = self._clusters.get(instance.configuration.cluster), instance.placement.host
        instances = summary.instances if summary else ()
        has_recipient = any(item.placement.host == host and not item.has_data for item in instances)
        clone_shortage = -(self.get_available_size(host) or 0) if has_recipient else 0
        return eviction.should_evict(self.disks.get(host), instance.name, clone_shortage)

    def _estimate_clone(self, summary: ClusterSummary) -> CloneSpace:
        data_size = log_rate = 0
        for instance in summary.instances:
            disk = self.disks.get(instance.placement.host)
            if disk and (usage := disk.instances.get(instance.name)):
                data_size, log_rate = max(data_size, usage.data_size), max(log_rate, usage.log_write_rate)
        backlog_size = data_size * min(log_rate, summary.copy_rate) // summary.copy_rate
        return CloneSpace(data_size + 2 * backlog_size, backlog_size)

    def _list_reservations(self, host: str) -> list[Reservation]:
        for cluster in self._stale_clusters.intersection(self._reservations[host]):
            self._update_reservations(cluster)
        return [item for reservations in self._reservations[host].values() for item in reservations]

    def _update_reservations(self, cluster: str) -> None:
        self._stale_clusters.discard(cluster)
        for host in self._reserved_hosts.pop(cluster, ()):
            del self._reservations[host][cluster]
        if (summary := self._clusters.get(cluster)) is None:
            return
        space, reservations = self._estimate_clone(summary), []
        for instance in summary.instances:
            disk = self.disks.get(host := instance.placement.host)
            # In a dry run a clone finishes without ever appearing in a report.
            if not instance.is_caught_up or disk is None or instance.name not in disk.instances:
                reservations.append(Reservation(host, space.recipient_size, instance.name, space.log_size))
            if instance.donor_host:
                reservations.append(Reservation(instance.donor_host, space.donor_size))
        for reservation in reservations:
            self._reservations[reservation.host].setdefault(cluster, []).append(reservation)
            self._reserved_hosts.setdefault(cluster, set()).add(reservation.host)
