"""The planner's read-only questions about what clusters share."""

from typing import NamedTuple, Protocol

from ackctl.protocol.record import ClusterRecord, InstanceRecord, Placement


class DiskShortage(NamedTuple):
    is_temporary: bool
    """The clone fits once the host's stopped copies are deleted."""
    available_size: int
    required_size: int
    host: str


class Resources(Protocol):
    """Answers from a snapshot, without I/O. The store transaction that saves the record makes the claims."""

    def choose_host(
        self, record: ClusterRecord, requested_host: str | None, engine_version: str = ""
    ) -> Placement | None:
        """Return a reachable, uncordoned host with a free slot and room for a clone, or None.

        No instance of `record` that holds a slot is on that host. The choice spreads over zones the
        instances that have no `replacement_cause`. The host can clone a donor of `engine_version`, has the
        `host_labels` of the spec, and has the memory for the buffer pool.
        """

    def find_disk_shortage(self, record: ClusterRecord, requested_host: str | None) -> DiskShortage | None:
        """Describe the best host if only disk space makes `choose_host` return None."""

    def describe_class_obstacle(self, record: ClusterRecord, requested_host: str | None) -> str:
        """Return how `host_labels` or `memory` excludes a host that has a free slot, or an empty string."""

    def get_host_labels(self, host: str) -> dict[str, str] | None:
        """Return None if `host` is not registered."""

    def find_reuse_obstacle(
        self, record: ClusterRecord, copy: InstanceRecord, engine_version: str
    ) -> str | None:
        """Return why the host of this stopped copy may not run it again, as a predicate of that host."""

    def should_evict(self, instance: InstanceRecord) -> bool:
        """Return whether the host needs the space of this stopped copy before `removal_retention` ends."""

    def get_stop_duration(self, cluster: str, stopped_at: float) -> float:
        """Return the seconds that a monotonic clock has measured since the stop with this `stopped_at`."""

    def get_mysqld_version(self, host: str) -> str: ...

    def is_draining(self, host: str) -> bool: ...

    def is_cordoned(self, host: str) -> bool: ...

    def get_unchecked_hosts(self) -> set[str]:
        """Return the registered hosts whose instances have never been compared with the records."""

    def is_host_registered(self, host: str) -> bool: ...

    def get_rebuild_hold(self, host: str, replace_after: float) -> float:
        """Return the time before which `host` may be part of a mass failure, which causes no rebuild."""

    def count_commit_neighbors(self, record: ClusterRecord, host: str) -> int:
        """Count the other clusters that have their primary on `host`, or an acker and no spare one."""

    def find_throttle_obstacle(self, record: ClusterRecord) -> str | None:
        """Return why other clusters or a disk need the clones of `record` to finish, as a clause."""

    def select_donors(
        self, record: ClusterRecord, recipient: InstanceRecord, donors: list[InstanceRecord], is_urgent: bool
    ) -> list[InstanceRecord]:
        """Return those of `donors` whose budgets the clone may use, in order, and at least one if any."""

    def get_clone_queue_position(
        self,
        record: ClusterRecord,
        recipient: InstanceRecord,
        sender: InstanceRecord,
        is_urgent: bool = False,
    ) -> int:
        """Return 0 if the budgets admit this clone beside those in `record`, else a position from 1.

        `sender` is the donor, or the previous member of the chain: the budgets count each hop.
        `is_urgent` means that the cluster refuses writes for lack of this copy.
        """


def get_retention_deadline(
    record: ClusterRecord, stopped_at: float | None, now: float, resources: Resources
) -> float:
    """`removal_retention` ends when it has elapsed on both the wall clock and the monotonic clock."""
    if stopped_at is None:
        return now
    retention, duration = record.spec.removal_retention, resources.get_stop_duration(record.name, stopped_at)
    return max(stopped_at + retention, now + (retention - duration))
