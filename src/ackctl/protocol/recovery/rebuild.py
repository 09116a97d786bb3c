"""Rebuild a cluster's record from the configurations that its agents hold, in a new epoch.

The stored record is outdated, so its `ack_set` proves nothing. The adopted record claims the least that is
certain: it is exposed, `min_ack_count` is 1, and every replica that may have acked is in `ack_set`.
The planner then deletes nothing, and fails over only with the primary's log, until a barrier passes.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from ackctl.config.spec import MAX_REPLICA_COUNT, ClusterSpec
from ackctl.protocol import record_updates
from ackctl.protocol.commands import CommandError
from ackctl.protocol.configuration import (
    FENCED_ROLE,
    INITIAL_VERSION,
    CloneOrder,
    Lifecycle,
    PrimaryRole,
    ReplicaRole,
    Version,
    WriteMode,
)
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.record import (
    UNKNOWN_INCARNATION,
    ClusterRecord,
    Durability,
    Failover,
    InstanceRecord,
    Member,
    Placement,
    ReplacementCause,
)
from ackctl.protocol.recovery.inventory import Inventory, InventoryEntry

SKIPPED_NAME_COUNT = 1000
"""A silent or unregistered host can hold instances that the backup lacks. Their names are not reused."""


def is_adoption_required(record: ClusterRecord, inventory: Inventory) -> bool:
    def get_recorded_version(name: str) -> Version:
        return record.instances[name].configuration.version if name in record.instances else record.version

    return record.needs_adoption or any(
        entry.configuration.version > get_recorded_version(entry.configuration.instance)
        for entries in inventory.entries.values()
        for entry in entries
    )


def adopt_cluster(record: ClusterRecord, inventory: Inventory, now: float) -> ClusterRecord:
    """Return the adopted record, or raise `CommandError` if `inventory` does not identify the primary."""
    if record.adoption_hosts:
        raise CommandError(
            f"{record.name}: the adoption of {', '.join(record.adoption_hosts)} is incomplete; "
            f"repeat `ackctl adopt {record.name}` with its --server options"
        )
    return _Adoption(record, inventory, now).create_record()


def is_orphan(record: ClusterRecord, placement: Placement, entry: InventoryEntry) -> bool:
    """`record` must have been read after `entry`."""
    instance = record.instances.get(entry.configuration.instance)
    return not (
        record.needs_adoption
        or (instance and instance.placement.host == placement.host)
        or entry.configuration.lifecycle is Lifecycle.DELETED
    )


def adopt_orphan(
    record: ClusterRecord, placement: Placement, entry: InventoryEntry, now: float
) -> ClusterRecord:
    """List the instance as stopped, so that rule 10 governs the deletion of its data."""
    configuration = entry.configuration
    if (
        configuration.version > record.version
        or configuration.cluster_secret != record.cluster_secret
        or configuration.instance in record.instances
    ):
        return replace(record, needs_adoption=True)
    instance = InstanceRecord(
        placement=placement, configuration=configuration, has_data=True, is_leaving=True, stopped_at=now
    )
    record = replace(record, instances={**record.instances, configuration.instance: instance})
    return record_updates.configure_instance(
        record, configuration.instance, lifecycle=Lifecycle.STOPPED, role=FENCED_ROLE, provisioning=None
    )


class _Adoption:
    def __init__(self, record: ClusterRecord, inventory: Inventory, now: float) -> None:
        self.record, self.inventory, self.now = record, inventory, now
        self.unreachable_hosts = inventory.placements.keys() - inventory.entries.keys()
        self.entries: dict[str, InventoryEntry] = {}
        self.instances = {
            name: _fence_instance(instance)
            for name, instance in record.instances.items()
            if instance.placement.host in self.unreachable_hosts
        }
        for host, entries in inventory.entries.items():
            for entry in entries:
                self._add_entry(inventory.placements[host], entry)
        self.copies = {
            name: entry
            for name, entry in self.entries.items()
            if self.instances[name].has_data and not self.instances[name].is_removed
        }

    def _add_entry(self, placement: Placement, entry: InventoryEntry) -> None:
        configuration, name = entry.configuration, entry.configuration.instance
        if configuration.lifecycle is Lifecycle.DELETED:
            return
        if name in self.entries:
            raise CommandError(
                f"{self.record.name}: hosts {self.instances[name].placement.host} and {placement.host} "
                f"both have an instance {name}; remove the one that is not part of the cluster"
            )
        order = configuration.provisioning
        is_stopped = configuration.lifecycle is Lifecycle.STOPPED
        self.entries[name] = entry
        self.instances[name] = InstanceRecord(
            placement=placement,
            configuration=replace(configuration, role=FENCED_ROLE),
            has_data=order is None and entry.observation.state is not InstanceState.PROVISIONING,
            peer_address=entry.observation.peer_address,
            failed_donors=(order.donor.instance,) * (order.attempt - 1)
            if isinstance(order, CloneOrder)
            else (),
            detected_cause=ReplacementCause.ERRANT if configuration.errant_set else None,
            is_leaving=is_stopped,
            stopped_at=self.now if is_stopped else None,
            notice_sequence=max((notice.sequence for notice in entry.observation.notices), default=0),
        )

    def create_record(self) -> ClusterRecord:
        configurations = [
            entry.configuration for entries in self.inventory.entries.values() for entry in entries
        ]
        # The clock, in milliseconds, keeps the epoch above one that only an unreachable host has seen.
        epochs = (
            self.record.version.epoch,
            *(configuration.version.epoch for configuration in configurations),
        )
        names = {configuration.instance for configuration in configurations}
        for configuration in configurations:
            if isinstance(configuration.role, PrimaryRole):
                names |= configuration.role.allowed_replicas
        numbers = (name.rpartition("-")[2] for name in names)
        instance_count = max((self.record.last_instance_number, *map(int, filter(str.isdecimal, numbers))))
        secrets = (entry.configuration.cluster_secret for entry in self.entries.values())
        record = replace(
            self.record,
            version=Version(max(max(epochs) + 1, int(self.now * 1000)), 0),
            generation=self.record.generation + 1,
            previous_spec=None,
            cluster_secret=next(secrets, self.record.cluster_secret),
            last_instance_number=instance_count
            + (SKIPPED_NAME_COUNT if self.unreachable_hosts or self.record.is_restored else 0),
            barrier_requested_at=self.now,
            failover=None,
            switchover=None,
            needs_adoption=False,
        )
        if self.copies:
            record = self._adopt_primary(record)
        elif record.primary:
            self._require_current_hosts("no reachable agent has a copy of this cluster")
            raise CommandError(f"{record.name}: no reachable agent has a copy of this cluster")
        else:
            self._require_complete_inventory()
        record = replace(record, instances=self.instances)
        for name in self.instances:
            record = record_updates.configure_instance(record, name, cluster_secret=record.cluster_secret)
        return record

    def _adopt_primary(self, record: ClusterRecord) -> ClusterRecord:
        name = self._find_primary_name()
        entry = self.copies.get(name)
        role = entry.configuration.role if entry else None
        followers = {other: copy for other, copy in self.copies.items() if copy.source_name == name}
        incarnation, checkpoint = UNKNOWN_INCARNATION, self._collect_known_transactions()
        ack_count, ackers, admitted_names = record.spec.ack_count, frozenset[Member](), frozenset({name})
        passed_barrier, is_serving = INITIAL_VERSION, False
        if entry and isinstance(role, PrimaryRole):
            ack_count, passed_barrier = role.ack_count, role.passed_barrier
            configured_incarnation, held_set = (
                str(entry.configuration.incarnation),
                entry.observation.held_set,
            )
            acker_entries = _select_ackers(role, followers) if entry.is_role_in_effect else {}
            # Rule 9 fences all but fewer than K ackers, so K attached ones exclude a later failover.
            is_serving = len(acker_entries) >= ack_count and role.write_mode is WriteMode.WRITABLE
            if not is_serving:
                self._require_complete_inventory()
                # A successor that is fenced names no primary. Only its transactions show that it existed.
                foreign_set = checkpoint.exclude_uuid(configured_incarnation)
                is_serving = entry.is_role_in_effect and foreign_set <= held_set
            if missing_names := sorted(role.allowed_replicas - self.instances.keys()):
                self._require_current_hosts(f"no agent reports {', '.join(missing_names)}")
            if is_serving:
                incarnation = configured_incarnation
                # What it lacks of the backup's checkpoint was dropped by an accepted data loss.
                checkpoint = (record.durability.checkpoint & held_set) | held_set.exclude_uuid(incarnation)
                # A replica that has left the allow list can still hold the only other copy of a write.
                admitted_names = role.allowed_replicas | {
                    other
                    for other, instance in self.instances.items()
                    if other != name and instance.has_data and not instance.is_removed
                }
                ackers = self._keep_ackers(name, role, acker_entries)
        else:
            self._require_complete_inventory()
            if (
                entry
                and entry.is_role_in_effect
                and entry.observation.confirmed_version != entry.configuration.version
            ):
                raise CommandError(
                    f"{record.name}: {name} is not confirmed as fenced and may still write; adopt again"
                )
        if name not in self.instances:
            self.instances[name] = self._create_missing_primary(name, followers)

        unverified_names = admitted_names - {acker.instance for acker in ackers}
        retiring = frozenset(Member(other, UNKNOWN_INCARNATION) for other in unverified_names)
        cause = "the adopted cluster has no serving primary"
        return replace(
            record,
            spec=self._adopt_spec(ack_count, admitted_names),
            primary=Member(name, incarnation),
            ack_count=ack_count,
            established_ack_count=ack_count,
            durability=Durability(
                ack_set=ackers | retiring,
                retiring=retiring,
                min_ack_count=1,
                checkpoint=checkpoint,
                passed_barrier=passed_barrier,
                is_exposed=True,
            ),
            failover=None if is_serving else Failover(started_at=self.now, cause=cause),
        )

    def _find_primary_name(self) -> str:
        """Return the primary of the newest configuration that names one, or else the most advanced copy."""
        named_primaries = [
            (entry.configuration.version, entry.source_name or name)
            for name, entry in self.copies.items()
            if entry.configuration.role != FENCED_ROLE
        ]
        if named_primaries:
            return max(named_primaries)[1]
        return max(
            self.copies,
            key=lambda name: (
                not self.instances[name].is_defective,
                len(self.copies[name].observation.held_set),
            ),
        )

    def _collect_known_transactions(self) -> GtidSet:
        """Return every transaction that may be acknowledged, because any disk may be old.

        A finished clone counts although its configuration still orders it. The backup's checkpoint is the
        only evidence of writes that every copy has lost.
        """
        known_set = self.record.durability.checkpoint
        for name, entry in self.entries.items():
            if not self.instances[name].is_removed:
                known_set |= entry.observation.held_set - entry.configuration.errant_set
        return known_set

    def _keep_ackers(
        self, primary: str, role: PrimaryRole, acker_entries: Mapping[str, InventoryEntry]
    ) -> frozenset[Member]:
        """Leave the roles of the primary and its ackers in effect, so that no write fails."""
        ackers = set()
        for name, entry in acker_entries.items():
            replica_role = entry.configuration.role
            is_caught_up = isinstance(replica_role, ReplicaRole) and replica_role.serving
            self.instances[name] = replace(
                self.instances[name], configuration=entry.configuration, is_caught_up=is_caught_up
            )
            ackers.add(Member(name, str(entry.configuration.incarnation)))
        allowed_replicas = frozenset(acker.instance for acker in ackers)
        # The planner makes a read-only primary writable, by rule 12.
        write_mode = WriteMode.WRITABLE if role.write_mode is WriteMode.GATED else role.write_mode
        role = replace(role, allowed_replicas=allowed_replicas, write_mode=write_mode, retains_logs=True)
        instance = self.instances[primary]
        self.instances[primary] = replace(instance, configuration=replace(instance.configuration, role=role))
        return frozenset(ackers)

    def _create_missing_primary(self, name: str, followers: Mapping[str, InventoryEntry]) -> InstanceRecord:
        configuration = next(iter(followers.values())).configuration
        assert isinstance(configuration.role, ReplicaRole) and configuration.role.source
        source = configuration.role.source
        for placement in self.inventory.placements.values():
            if placement.agent_address == source.agent_address:
                configuration = replace(configuration, instance=name, incarnation=None, role=FENCED_ROLE)
                return InstanceRecord(placement=placement, configuration=configuration, has_data=True)
        raise CommandError(
            f"{self.record.name}: no host has address={source.agent_address}, on which the primary {name} "
            "ran; apply the fleet file with that host, then adopt again"
        )

    def _require_current_hosts(self, finding: str) -> None:
        if self.record.is_restored:
            raise CommandError(
                f"{self.record.name}: {finding}, and the backup may lack newer hosts; "
                "apply the current fleet file, with all its hosts, then adopt again"
            )

    def _require_complete_inventory(self) -> None:
        """Without a primary that provably serves, any host or stopped process can hide a newer state."""
        self._require_current_hosts("no primary with its ackers was found")
        stopped_copies = (name for name, entry in self.copies.items() if not entry.is_running)
        hosts = self.unreachable_hosts | {self.instances[name].placement.host for name in stopped_copies}
        remedy = "bring them back"
        # Without a copy the cluster is created anew. It had no acknowledged write unless two hosts hold it.
        is_empty = not self.copies and len(hosts) == 1
        if is_empty or any(entry.is_running for entry in self.copies.values()):
            hosts -= set(self.inventory.lost_hosts)
            remedy += ", or give up each with --lost-host, which loses the writes that only they hold"
        if hosts:
            raise CommandError(
                f"{self.record.name}: no primary with its ackers was found, and on "
                f"{', '.join(sorted(hosts))} the agent does not answer or the instance does not run; "
                + remedy
            )

    def _adopt_spec(self, ack_count: int, admitted_names: frozenset[str]) -> ClusterSpec:
        """An outdated spec must neither remove a replica nor lower K, nor a floor that was raised since."""
        spec = self.record.spec
        instance_count = sum(instance.holds_slot for instance in self.instances.values())
        # A replica that is newer than the backup and on a silent host is known only from the allow list.
        instance_count += len(admitted_names - self.instances.keys()) if self.unreachable_hosts else 0
        replicas = max(spec.replicas, ack_count, min(instance_count - 1, MAX_REPLICA_COUNT))
        if ack_count > spec.ack_count:
            spec = replace(spec, ack_count=ack_count, ack_floor=ack_count)
        return replace(spec, replicas=replicas)


def _select_ackers(role: PrimaryRole, followers: Mapping[str, InventoryEntry]) -> dict[str, InventoryEntry]:
    return {
        name: entry
        for name, entry in followers.items()
        if isinstance(entry.configuration.role, ReplicaRole)
        and entry.configuration.role.acking
        and entry.is_role_in_effect
        and name in role.allowed_replicas
    }


def _fence_instance(instance: InstanceRecord) -> InstanceRecord:
    """The backup's decision to stop or delete an instance stands. All else about it is void."""
    configuration = replace(instance.configuration, role=FENCED_ROLE, provisioning=None)
    return replace(instance, configuration=configuration, is_caught_up=False, required_barrier=None)
