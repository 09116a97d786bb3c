"""Placement and clone admission over what all clusters share."""

import bisect
import itertools
import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from ackctl.config.host_classes import (
    BUFFER_POOL_OPTION,
    compute_reserved_memory,
    format_labels,
    is_host_selected,
    matches_labels,
)
from ackctl.config.limits import FleetLimits
from ackctl.config.spec import EngineName
from ackctl.config.units import format_binary_size
from ackctl.controller.capacity.bandwidths import compute_copy_limits
from ackctl.controller.capacity.claims import (
    DONOR_SPACE_POOL,
    FLEET_CLONE_POOL,
    HOST_CLONE_POOL,
    SLOT_POOL,
    ZONE_CLONE_POOL,
    ClaimLedger,
    count_required_claims,
    get_clone_pools,
    get_pool,
)
from ackctl.controller.capacity.commit_paths import CommitPathLedger
from ackctl.controller.capacity.cpu import CpuLedger
from ackctl.controller.capacity.donors import DonorOptions, omit_backlogged_hosts
from ackctl.controller.capacity.memory import MemoryLedger, sum_reserved_memory
from ackctl.controller.capacity.space import SpaceLedger
from ackctl.controller.capacity.zones import ZoneRank, rank_zones
from ackctl.controller.retention_clock import RetentionClock
from ackctl.controller.state.schema import QueuedClone, StoredHost
from ackctl.protocol.basis import list_bases
from ackctl.protocol.durations import CopyLimits
from ackctl.protocol.observation import CloneTiming
from ackctl.protocol.pacing import HostCapacity
from ackctl.protocol.record import ClusterRecord, InstanceRecord, Placement
from ackctl.protocol.resources import DiskShortage

MASS_FAILURE_WINDOW = 60.0
"""Hosts that become unreachable within this many seconds of each other belong to one outage."""
RECOVERY_GRACE_PERIOD = 120.0
"""Seconds that the hosts of a mass failure get, once one of them returns, to attach their replicas again."""


class FleetResources:
    """Implements `protocol.resources.Resources`."""

    def __init__(self, started_at: float = 0.0, retention_clock: RetentionClock | None = None) -> None:
        """A dry run has no `retention_clock`, because its time is virtual."""
        self._retention_clock = retention_clock
        self._started_at = started_at
        self.hosts: dict[str, StoredHost] = {}
        self.unchecked_hosts: set[str] = set()
        self.limits = FleetLimits()
        self.unreachable_since: dict[str, float] = {}
        self._mass_failures: dict[str, float] = {}
        """By host, its last value in `unreachable_since` that belonged to a mass failure."""
        self._recovery_deadlines: dict[str, float] = {}
        self.mysqld_versions: dict[str, str] = {}
        self.capacities: dict[str, HostCapacity] = {}
        self.spare_core_counts: dict[str, float | None] = {}
        self.cpu = CpuLedger()
        self.ledger = ClaimLedger()
        self.space = SpaceLedger()
        self._memory = MemoryLedger()
        self._commit_paths = CommitPathLedger()
        self._clone_timings: dict[str, tuple[EngineName, CloneTiming]] = {}
        self.queue: list[QueuedClone] = []
        """Sorted: clones that writes wait for, other repairs, planned clones; each by age."""
        self._queued_clones: dict[str, tuple[QueuedClone, ...]] = {}
        self._queued_counts: Counter[str] = Counter()
        self.donor_options: dict[str, dict[str, DonorOptions]] = {}
        """By cluster and recipient, from this controller's last pass."""

    def copy_resources(self) -> "FleetResources":
        """Return an independent copy for a dry run. Its clone queue is empty, and it has enough CPU."""
        copy = FleetResources()
        copy.hosts, copy.limits = dict(self.hosts), self.limits
        copy.unreachable_since, copy.ledger = dict(self.unreachable_since), self.ledger.copy_ledger()
        copy._mass_failures = dict(self._mass_failures)
        copy.mysqld_versions = dict(self.mysqld_versions)
        copy.capacities, copy.spare_core_counts = dict(self.capacities), dict(self.spare_core_counts)
        copy.unchecked_hosts = set(self.unchecked_hosts)
        copy.space = self.space.copy_ledger()
        copy._memory = self._memory.copy_ledger()
        copy._commit_paths = self._commit_paths.copy_ledger()
        copy._clone_timings = dict(self._clone_timings)
        return copy

    def get_limit(self, pool: str) -> int:
        if pool.startswith(SLOT_POOL):
            host = self.hosts.get(pool.removeprefix(SLOT_POOL))
            return host.spec.slots if host else 0
        if pool.startswith(HOST_CLONE_POOL):
            return self.limits.clones_per_host
        if pool.startswith(ZONE_CLONE_POOL):
            return self.limits.clones_per_zone
        return 0 if pool.startswith(DONOR_SPACE_POOL) else self.limits.clones_per_fleet

    def describe_budget(self, pool: str) -> str:
        prefix, separator, name = pool.partition("/")
        limit = self.get_limit(pool)
        return {
            HOST_CLONE_POOL: f"clones_per_host={limit} on {name}",
            ZONE_CLONE_POOL: f"clones_per_zone={limit} in zone {name}",
            DONOR_SPACE_POOL: f"the donor's disk space on {name}",
        }.get(prefix + separator, f"clones_per_fleet={limit}")

    def count_waiting_clones(self) -> dict[str, int]:
        """Return, for each exhausted pool, the number of queued clones that need it."""
        return {pool: count for pool, count in (+self._queued_counts).items() if self._count_free(pool) <= 0}

    def find_exhausted_budget(self, clone: QueuedClone) -> str | None:
        budgets = (self.describe_budget(pool) for pool in clone.pools if self._count_free(pool) <= 0)
        host = self._find_saturated_host(clone, clone.pools, Counter())
        return next(budgets, host and f"the CPU of {host}")

    def _find_saturated_host(
        self, clone: QueuedClone, pools: Sequence[str], admitted_counts: Counter[str]
    ) -> str | None:
        if not clone.is_planned:
            return None
        return self.cpu.find_exhausted_host(clone.cluster, pools, self.ledger, admitted_counts)

    def _get_index_limit(self, pool: str) -> int:
        """Where disk space or memory is limited, all controllers claim the lowest free slot and conflict."""
        host = pool.removeprefix(SLOT_POOL)
        is_scarce = host != pool and self.space.is_scarce(host, self._count_free(pool))
        has_memory_limit = host in self.hosts and self.hosts[host].spec.memory
        return 1 if is_scarce or has_memory_limit else self.get_limit(pool)

    def choose_claims(self, record: ClusterRecord) -> frozenset[str]:
        held_claims = self.ledger.get_claims(record.name)
        return self.ledger.choose_claims(held_claims, count_required_claims(record), self._get_index_limit)

    def put_record(self, record: ClusterRecord) -> None:
        """Make the claims of `record` in this object only."""
        self.ledger.set_claims(record.name, self.choose_claims(record))
        self.track_record(record.name, record)

    def track_record(self, cluster: str, record: ClusterRecord | None) -> None:
        """Update what is derived from the record of `cluster`, which is None after its deletion."""
        self.space.set_record(cluster, record)
        self._memory.set_record(cluster, record)
        self._commit_paths.set_record(cluster, record)
        if self._retention_clock:
            self._retention_clock.track_record(cluster, record)
        if record is None:
            self.donor_options.pop(cluster, None)
        if record and record.clone_timing:
            self._clone_timings[cluster] = (record.spec.engine, record.clone_timing)
        else:
            self._clone_timings.pop(cluster, None)

    def get_stop_duration(self, cluster: str, stopped_at: float) -> float:
        clock = self._retention_clock
        return clock.get_stop_duration(cluster, stopped_at) if clock else math.inf

    def get_copy_limits(self, record: ClusterRecord, recipient: InstanceRecord) -> CopyLimits:
        return compute_copy_limits(record, recipient, self.hosts, self.capacities, self.spare_core_counts)

    def list_clone_timings(self, engine: EngineName) -> list[CloneTiming]:
        return [timing for timed_engine, timing in self._clone_timings.values() if timed_engine == engine]

    def set_queued_clones(self, cluster: str, clones: tuple[QueuedClone, ...]) -> bool:
        """Replace the queue entries of `cluster`. Return whether they have changed."""
        previous_clones = self._queued_clones.get(cluster, ())
        if clones == previous_clones:
            return False
        for clone in previous_clones:
            del self.queue[bisect.bisect_left(self.queue, clone)]
            self._queued_counts.subtract(clone.pools)
        for clone in clones:
            bisect.insort(self.queue, clone)
            self._queued_counts.update(clone.pools)
        self._queued_clones[cluster] = clones
        return True

    def get_position(self, clone: QueuedClone) -> int:
        return bisect.bisect_left(self.queue, clone) + 1

    def find_admissible_clusters(self, is_owned: Callable[[str], bool]) -> Iterator[str]:
        """Yield, in queue order, the owned clusters whose queued clones the free budgets admit together."""
        admitted_counts: Counter[str] = Counter()

        def is_free(pool: str) -> bool:
            return admitted_counts[pool] < self._count_free(pool)

        for clone in self.queue:
            if not is_free(FLEET_CLONE_POOL):
                return
            if not is_owned(clone.cluster):
                continue
            for pools in self._list_alternative_pools(clone, is_free):
                if all(map(is_free, pools)) and not self._find_saturated_host(clone, pools, admitted_counts):
                    admitted_counts.update(pools)
                    yield clone.cluster
                    break

    def _list_alternative_pools(
        self, clone: QueuedClone, is_free: Callable[[str], bool]
    ) -> list[tuple[str, ...]]:
        options = self.donor_options.get(clone.cluster, {}).get(clone.instance)
        if options is None or not options.donors:
            return [clone.pools]
        if not is_free(HOST_CLONE_POOL + options.recipient.host):
            return []
        donors = self._omit_backlogged_hosts(options.donors) if clone.is_planned else options.donors
        return [get_clone_pools(options.recipient, donor) for donor in donors]

    def create_queue_entry(
        self,
        record: ClusterRecord,
        recipient: InstanceRecord,
        sender: InstanceRecord,
        now: float,
        is_urgent: bool = False,
    ) -> QueuedClone:
        """A cluster keeps its position for as long as it has any queued clone."""
        queued_at = min((clone.queued_at for clone in self._queued_clones.get(record.name, ())), default=now)
        pools = get_clone_pools(recipient.placement, sender.placement)
        if sender.clone_order is None and not (is_urgent or self.space.can_donate(record, sender)):
            pools = (DONOR_SPACE_POOL + sender.placement.host,)
        return QueuedClone(
            is_deferrable=not is_urgent,
            is_planned=not (is_urgent or recipient.is_repair),
            queued_at=queued_at,
            cluster=record.name,
            instance=recipient.name,
            pools=pools,
        )

    def choose_host(
        self, record: ClusterRecord, requested_host: str | None, engine_version: str = ""
    ) -> Placement | None:
        required_size = self.space.estimate_clone(record).recipient_size
        for name in self._rank_hosts(record, requested_host):
            if not _can_clone(engine_version, self.get_mysqld_version(name)):
                continue
            available_size = self._get_available_size(record, name, required_size)
            if available_size is None or required_size <= available_size:
                spec = self.hosts[name].spec
                return Placement(name, spec.zone, spec.address)
        return None

    def find_disk_shortage(self, record: ClusterRecord, requested_host: str | None) -> DiskShortage | None:
        required_size, shortages = self.space.estimate_clone(record).recipient_size, []
        for name in self._rank_hosts(record, requested_host):
            available_size = self._get_available_size(record, name, required_size)
            if available_size is None or required_size <= available_size:
                return None
            disk = self.space.disks[name]
            freed_size = (
                disk.retained_size - self.space.get_basis_size(record.name, name) + disk.deleting_size
            )
            is_temporary = required_size <= available_size + freed_size
            shortages.append(DiskShortage(is_temporary, max(0, available_size), required_size, name))
        return max(shortages, default=None)

    def get_mysqld_version(self, host: str) -> str:
        return self.mysqld_versions.get(host, "")

    def find_reuse_obstacle(
        self, record: ClusterRecord, copy: InstanceRecord, engine_version: str
    ) -> str | None:
        name, hosts = copy.placement.host, list(self._rank_hosts(record, None))
        if name not in hosts:
            return self._explain_exclusion(record, name)
        if not _can_clone(engine_version, version := self.get_mysqld_version(name)):
            return f"has MySQL {version}"
        if self.should_evict(copy):
            return "is low on disk space"
        # A risk that the zone has at only one of the present and the declared K is not worth a clone.
        for ack_count in {record.ack_count, record.spec.ack_count}:
            ranks = rank_zones(
                replace(record, ack_count=ack_count), {self.hosts[host].spec.zone: 0 for host in hosts}
            )
            if ranks[self.hosts[name].spec.zone].risks <= min(ranks.values()).risks:
                return None
        return "is in a zone that must wait until another has more members"

    def _explain_exclusion(self, record: ClusterRecord, name: str) -> str:
        if (host := self.hosts.get(name)) is None or name in self.unreachable_since:
            return "is unreachable"
        if host.is_cordoned:
            return "is draining" if host.is_draining else "is cordoned"
        if record.spec.zones and host.spec.zone not in record.spec.zones:
            return "is outside the cluster's zones"
        if not matches_labels(record.spec.host_labels, host.spec.labels):
            return "lacks the cluster's host_labels"
        if not self._has_memory(record, name):
            return "has too little memory for the buffer pool"
        return "has no free slot for this cluster"

    def get_host_labels(self, host: str) -> dict[str, str] | None:
        return (self.hosts[host].spec.labels or {}) if host in self.hosts else None

    def get_reserved_memory(self, host: str, excluded_cluster: str = "") -> int:
        """Include the instances that this controller's transactions in flight add to `host`."""
        clusters = self._memory.list_clusters(host).union(
            self.ledger.list_uncommitted_clusters(SLOT_POOL + host)
        )
        return sum_reserved_memory(self._memory.specs, clusters - {excluded_cluster}, self.hosts[host].spec)

    def frees_memory(self, cluster: str, record: ClusterRecord | None) -> bool:
        """Return whether `record` may reserve less on its hosts than the tracked record of `cluster`."""
        spec = self._memory.specs.get(cluster)
        return bool(spec and record and spec.mysql != record.spec.mysql)

    def _has_memory(self, record: ClusterRecord, name: str) -> bool:
        host = self.hosts[name].spec
        return not host.memory or (
            self.get_reserved_memory(name, record.name) + compute_reserved_memory(record.spec, host)
            <= host.memory
        )

    def describe_class_obstacle(self, record: ClusterRecord, requested_host: str | None) -> str:
        names = self._list_free_hosts(record, requested_host)
        for name in sorted(names):
            host = self.hosts[name].spec
            if is_host_selected(record.spec, host) and not self._has_memory(record, name):
                return (
                    f"{BUFFER_POOL_OPTION}={format_binary_size(compute_reserved_memory(record.spec, host))} "
                    f"does not fit on {name}, which has memory={format_binary_size(host.memory or 0)} with "
                    f"{format_binary_size(self.get_reserved_memory(name, record.name))} reserved"
                )
        if any(not matches_labels(record.spec.host_labels, self.hosts[name].spec.labels) for name in names):
            return f"the host must match host_labels={format_labels(record.spec.host_labels)}"
        return ""

    def should_evict(self, instance: InstanceRecord) -> bool:
        return self.space.should_evict(instance)

    def _get_available_size(self, record: ClusterRecord, host: str, added_size: int) -> int | None:
        """A clone frees the cluster's own stopped copies as it replaces their pages."""
        uncommitted_clusters = self.ledger.list_uncommitted_clusters(SLOT_POOL + host)
        size = self.space.get_available_size(host, added_size, uncommitted_clusters)
        if size is None:
            return None
        size += self.space.get_basis_size(record.name, host)
        return size if (room := self.space.get_log_volume_room(record, host)) is None else min(size, room)

    def _list_free_hosts(self, record: ClusterRecord, requested_host: str | None) -> dict[str, float]:
        """Return the hosts that have a slot for `record`, with the share of their slots that is used."""
        occupied_hosts = {item.placement.host for item in record.instances.values() if item.holds_slot}
        uncommitted_counts, loads = self._count_uncommitted_claims(record), {}
        for name in self.hosts.keys() & {requested_host} if requested_host else self.hosts:
            host = self.hosts[name]
            if host.is_cordoned or name in occupied_hosts or name in self.unreachable_since:
                continue
            pool = SLOT_POOL + name
            load = (self.ledger.count_claims(pool) + uncommitted_counts.get(pool, 0)) / host.spec.slots
            if load < 1:
                loads[name] = load
        return loads

    def _rank_hosts(self, record: ClusterRecord, requested_host: str | None) -> Iterator[str]:
        """Yield the hosts that could receive an instance of `record` if they have room, the best first.

        Most callers need only the first, so the hosts of a worse zone are compared only on demand.
        """
        loads, hosts_by_zone = self._list_free_hosts(record, requested_host), defaultdict(set)
        for name in loads:
            hosts_by_zone[self.hosts[name].spec.zone].add(name)
        recipient_counts = self._count_recipients()

        def is_suitable(name: str) -> bool:
            return is_host_selected(record.spec, self.hosts[name].spec) and self._has_memory(record, name)

        def rank_host(name: str) -> tuple[int, int, float, int, str]:
            return (
                recipient_counts.get(name, 0) // self.limits.clones_per_host,
                # The clones that create a cluster copy almost nothing.
                self._commit_paths.count_neighbors(record.name, name) if record.completed_generation else 0,
                loads[name],
                zlib.crc32(f"{record.name}/{name}".encode()),
                name,
            )

        zones = {zone for zone, names in hosts_by_zone.items() if any(map(is_suitable, names))}
        basis_hosts = {basis.placement.host for basis in list_bases(record)}
        groups: defaultdict[tuple[tuple[bool, ...], bool, ZoneRank], set[str]] = defaultdict(set)
        for zone, rank in rank_zones(record, self._count_zone_waves(zones, recipient_counts)).items():
            groups[rank.risks, False, rank] |= hosts_by_zone[zone] & basis_hosts
            groups[rank.risks, True, rank] |= hosts_by_zone[zone] - basis_hosts
        for group_rank in sorted(groups):
            yield from filter(is_suitable, sorted(groups[group_rank], key=rank_host))

    def count_commit_neighbors(self, record: ClusterRecord, host: str) -> int:
        return self._commit_paths.count_neighbors(record.name, host)

    def _count_recipients(self) -> dict[str, int]:
        """By host. Without the transactions in flight, concurrent passes would all choose the same host."""
        counts = dict(self.space.recipients_by_host)
        for pool, count in self.ledger.get_uncommitted_counts().items():
            if count and pool.startswith(SLOT_POOL):
                name = pool.removeprefix(SLOT_POOL)
                counts[name] = counts.get(name, 0) + count
        return counts

    def _count_zone_waves(self, zones: set[str], recipient_counts: dict[str, int]) -> dict[str, int]:
        """Return how many times the unfinished clones of each zone fill its budget, or those of its hosts."""
        host_counts, zone_counts = dict.fromkeys(zones, 0), dict.fromkeys(zones, 0)
        for name, host in self.hosts.items():
            if (zone := host.spec.zone) in zones:
                host_counts[zone] += not host.is_cordoned
                zone_counts[zone] += recipient_counts.get(name, 0)
        return {
            zone: zone_counts[zone]
            // min(self.limits.clones_per_zone, host_counts[zone] * self.limits.clones_per_host)
            for zone in zones
        }

    def is_draining(self, host: str) -> bool:
        return host in self.hosts and self.hosts[host].is_draining

    def is_cordoned(self, host: str) -> bool:
        return host in self.hosts and self.hosts[host].is_cordoned

    def get_unchecked_hosts(self) -> set[str]:
        return self.unchecked_hosts

    def is_host_registered(self, host: str) -> bool:
        return host in self.hosts

    def reaches_most_hosts(self) -> bool:
        hosts = {name for name, host in self.hosts.items() if not host.is_draining}
        return 2 * len(hosts & self.unreachable_since.keys()) <= len(hosts)

    def mark_host_unreachable(self, host: str, now: float) -> None:
        """An outage is classified as it begins, so that the drain or return of one host affects no other."""
        self.unreachable_since[host] = now
        failures = {
            name: time
            for name, time in self.unreachable_since.items()
            if not self.is_draining(name) or self.hosts[name].has_failed_before_drain
        }
        times = sorted(failures.values())
        for name, time in failures.items():
            start = bisect.bisect_left(times, time - MASS_FAILURE_WINDOW)
            if (
                bisect.bisect_right(times, time + MASS_FAILURE_WINDOW) - start
                >= self.limits.mass_failure_hosts
            ):
                self._mass_failures[name] = time

    def mark_host_reachable(self, host: str, now: float) -> None:
        if (self._get_outage_hold(host) or now) > now:
            # For the other controllers, the hosts that failed are those that an isolated one still reached.
            held_hosts = self.unreachable_since if self.reaches_most_hosts() else self.hosts
            self._recovery_deadlines |= dict.fromkeys(held_hosts, now + RECOVERY_GRACE_PERIOD)
        self.unreachable_since.pop(host, None)

    def get_rebuild_hold(self, host: str, replace_after: float) -> float:
        if self.is_draining(host):
            return 0.0
        # A controller that has just started may have been part of the outage.
        start_deadline = self._started_at + min(replace_after, RECOVERY_GRACE_PERIOD)
        return max(
            start_deadline, self._get_outage_hold(host) or 0.0, self._recovery_deadlines.get(host, 0.0)
        )

    def _get_outage_hold(self, host: str) -> float | None:
        failed_at = self.unreachable_since.get(host)
        if failed_at is None or self.is_draining(host) or self._mass_failures.get(host) != failed_at:
            return None
        return failed_at + self.limits.mass_failure_grace

    def find_throttle_obstacle(self, record: ClusterRecord) -> str | None:
        """A running clone holds budgets, the members' logs and the donor's redo archive."""
        if not any(
            item.clone_order or (item.has_data and not item.is_caught_up) for item in _list_replicas(record)
        ):
            return None
        held_pools = set(map(get_pool, self.ledger.get_claims(record.name)))
        for clone in itertools.takewhile(lambda clone: not clone.is_deferrable, self.queue):
            if any(self._count_free(pool) <= 0 for pool in held_pools.intersection(clone.pools)):
                return f"the writes of {clone.cluster} wait for a clone budget"
        for instance in record.instances.values():
            disk = self.space.disks.get(host := instance.placement.host)
            if instance.has_data and not instance.is_removed and disk and disk.get_max_pressure():
                return f"{host} is low on disk space"
        return None

    def select_donors(
        self, record: ClusterRecord, recipient: InstanceRecord, donors: list[InstanceRecord], is_urgent: bool
    ) -> list[InstanceRecord]:
        if is_urgent or recipient.is_repair:
            return donors
        placements = [donor.placement for donor in donors if self.space.can_donate(record, donor)]
        placements = self._omit_backlogged_hosts(placements)
        return [donor for donor in donors if donor.placement in placements] or donors

    def _omit_backlogged_hosts(self, donors: Sequence[Placement]) -> list[Placement]:
        recipient_counts = self.space.recipients_by_host
        return omit_backlogged_hosts(donors, recipient_counts, len(self.hosts), self.limits.clones_per_host)

    def get_clone_queue_position(
        self,
        record: ClusterRecord,
        recipient: InstanceRecord,
        sender: InstanceRecord,
        is_urgent: bool = False,
    ) -> int:
        clone = self.create_queue_entry(record, recipient, sender, math.inf, is_urgent)
        if self._has_budgets(record, clone) and not self._find_saturated_host(clone, clone.pools, Counter()):
            return 0
        return self.get_position(clone)

    def _count_free(self, pool: str) -> int:
        return self.get_limit(pool) - self.ledger.count_claims(pool)

    def _count_uncommitted_claims(self, record: ClusterRecord) -> Counter[str]:
        """Return what `record` needs beyond its stored claims. A count is negative for a release."""
        counts = count_required_claims(record)
        counts.subtract(map(get_pool, self.ledger.get_claims(record.name)))
        return counts

    def _has_budgets(self, record: ClusterRecord, candidate: QueuedClone) -> bool:
        """Clones that outrank `candidate` reserve their hosts, and the wider budgets once those are free.

        Reserving the wider budgets earlier would let one busy host idle the whole fleet.
        """
        uncommitted_counts, counts = self._count_uncommitted_claims(record), Counter[str]()
        free_counts = {pool: self._count_free(pool) - uncommitted_counts[pool] for pool in candidate.pools}

        def has_unreserved_budgets() -> bool:
            return all(counts[pool] < free_count for pool, free_count in free_counts.items())

        for clone in self.queue:
            # Reservations only grow, so the rest of a long queue cannot change a refusal.
            if clone.priority >= candidate.priority or not has_unreserved_budgets():
                break
            if clone.cluster != candidate.cluster:
                host_pools = [pool for pool in clone.pools if pool.startswith(HOST_CLONE_POOL)]
                are_hosts_free = all(counts[pool] < self._count_free(pool) for pool in host_pools)
                counts.update(clone.pools if are_hosts_free else host_pools)
        return has_unreserved_budgets()


def _list_replicas(record: ClusterRecord) -> list[InstanceRecord]:
    primary = record.primary_instance
    return [item for item in record.instances.values() if not (item is primary or item.is_removed)]


def _can_clone(donor_version: str, recipient_version: str) -> bool:
    """MySQL clones only within one major and minor version. An empty version is unknown."""
    return (
        not (donor_version and recipient_version)
        or donor_version.split(".")[:2] == recipient_version.split(".")[:2]
    )


class RecordingResources:
    """Answers one planning pass from `resources`, and records what the cluster then waits for."""

    def __init__(self, resources: FleetResources, now: float) -> None:
        self.has_requested_host = False
        self.was_host_refused = False
        self.is_draining = resources.is_draining
        self.is_cordoned = resources.is_cordoned
        self.get_host_labels = resources.get_host_labels
        self.describe_class_obstacle = resources.describe_class_obstacle
        self.is_host_registered = resources.is_host_registered
        self.get_unchecked_hosts = resources.get_unchecked_hosts
        self.get_rebuild_hold = resources.get_rebuild_hold
        self.find_disk_shortage = resources.find_disk_shortage
        self.get_mysqld_version = resources.get_mysqld_version
        self.should_evict = resources.should_evict
        self.count_commit_neighbors = resources.count_commit_neighbors
        self.find_throttle_obstacle = resources.find_throttle_obstacle
        self.get_stop_duration = resources.get_stop_duration
        self.find_reuse_obstacle = resources.find_reuse_obstacle
        self._resources = resources
        self._now = now
        self._refused_clones: dict[str, QueuedClone] = {}
        self.donor_options: dict[str, DonorOptions] = {}

    def select_donors(
        self, record: ClusterRecord, recipient: InstanceRecord, donors: list[InstanceRecord], is_urgent: bool
    ) -> list[InstanceRecord]:
        space = self._resources.space
        placements = (donor.placement for donor in donors if is_urgent or space.can_donate(record, donor))
        self.donor_options[recipient.name] = DonorOptions(recipient.placement, tuple(placements))
        return self._resources.select_donors(record, recipient, donors, is_urgent)

    def choose_host(
        self, record: ClusterRecord, requested_host: str | None, engine_version: str = ""
    ) -> Placement | None:
        placement = self._resources.choose_host(record, requested_host, engine_version)
        self.has_requested_host = True
        self.was_host_refused |= placement is None
        return placement

    def get_clone_queue_position(
        self,
        record: ClusterRecord,
        recipient: InstanceRecord,
        sender: InstanceRecord,
        is_urgent: bool = False,
    ) -> int:
        position = self._resources.get_clone_queue_position(record, recipient, sender, is_urgent)
        if position:
            entry = self._resources.create_queue_entry(record, recipient, sender, self._now, is_urgent)
            self._refused_clones.setdefault(recipient.name, entry)
        return position

    def get_queued_clones(self, record: ClusterRecord) -> tuple[QueuedClone, ...]:
        """Return the refused clones that `record`, the result of the pass, has not started."""
        return tuple(
            clone
            for name, clone in self._refused_clones.items()
            if (instance := record.instances.get(name)) and not (instance.clone_order or instance.is_removed)
        )
