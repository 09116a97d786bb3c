"""Rule R3: rebuild a cluster's record, in a new epoch, from the manifest with the highest term.

A manifest proves nothing about acks since it was sent. The recovered record therefore claims the least: it is
exposed, `min_ack_count` is 1, and every replica with data is in `ack_set`. A recovery promotes nobody. The
planner deletes nothing, and fails over only with the primary's log, until a barrier passes.
"""

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.config.spec import ClusterSpec
from ackctl.protocol import record_updates
from ackctl.protocol.backup import RestoreOrder
from ackctl.protocol.commands import CommandError, raise_counts
from ackctl.protocol.configuration import (
    FENCED_ROLE,
    INITIAL_VERSION,
    Bootstrap,
    CloneOrder,
    Configuration,
    Disposition,
    Lifecycle,
    Manifest,
    ManifestMember,
    PrimaryRole,
    ReplicaRole,
    Version,
    WriteMode,
)
from ackctl.protocol.defects import Defect, DefectKind
from ackctl.protocol.failover_marks import add_failover_mark
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.reasons import ConflictingHistories, ImportIncomplete, Reason
from ackctl.protocol.record import (
    UNKNOWN_INCARNATION,
    UNREPORTED_INCARNATION,
    ClusterRecord,
    Decommission,
    Failover,
    Importing,
    InstanceRecord,
    Managed,
    Placement,
    Recovering,
    RequestedReplacement,
)
from ackctl.protocol.recovery import serving
from ackctl.protocol.recovery.derived_manifest import derive_manifest
from ackctl.protocol.recovery.histories import History, collect_terms, find_histories, get_record_history
from ackctl.protocol.recovery.identity import is_same_instance
from ackctl.protocol.recovery.inventory import FoundInstance, Inventory, get_import_hosts
from ackctl.protocol.recovery.modes import (
    explain_unconfirmed_creation,
    find_awaited_hosts,
    is_newer_than_record,
)
from ackctl.protocol.recovery.orphans import contradicts_record
from ackctl.protocol.recovery.rows import restore_rows
from ackctl.protocol.recovery.summary import RecordSummary
from ackctl.protocol.safety.invariant import Durability, Member

SKIPPED_NAME_COUNT = 1000
"""The lost record can have instances that no manifest lists. Their names are not reused."""


def is_recovery_required(record: ClusterRecord, inventory: Inventory) -> bool:
    gives_up_awaited_host = bool(
        find_awaited_hosts(record, inventory.unreachable_hosts & set(inventory.lost_hosts))
    )
    return (
        not record.is_managed
        or gives_up_awaited_host
        or any(
            contradicts_record(record, instance) or is_newer_than_record(record, instance.observation)
            for instance in inventory.list_instances()
        )
    )


def recover_cluster(
    record: ClusterRecord, inventory: Inventory, now: float, kept_history_id: str | None = None
) -> ClusterRecord:
    """Return the managed record, or raise `CommandError` with what the operator must provide."""
    # Only a complete import sends manifests. Until then, servers without an agent can hold the data.
    import_hosts = get_import_hosts(record.mode)
    if isinstance(record.mode, Importing) or (import_hosts and not inventory.list_manifests()):
        raise _create_error(record, ImportIncomplete(record.name, import_hosts))
    if not inventory.placements:
        raise CommandError(f"{record.name}: no host is registered; apply the fleet file with all its hosts")
    histories = find_histories(record, inventory) or [get_record_history(record)]
    history = choose_history(record, histories, kept_history_id)
    deleted_clusters = inventory.find_deleted_clusters()
    manifest = history.manifest or derive_manifest(record, history, inventory)
    # A recovery that gave up the host with the tombstone has continued the cluster in a higher epoch.
    manifest = max(
        manifest, deleted_clusters.get(history.cluster_id, manifest), key=lambda item: item.version
    )
    recovery = _Recovery(record, inventory, history, manifest, now)
    if not manifest.is_ended:
        recovery.require_highest_term()
    recovery.require_declared_engine()
    if superset := next((other for other in histories if other.contains(history)), None):
        raise CommandError(
            f"{record.name}: history {superset.history_id} holds every transaction that remains of history "
            f"{history.history_id}, and more; keep {superset.history_id}"
        )
    if inventory.lacks_confirmation(record.mode):
        raise _create_error(record, explain_unconfirmed_creation(record))
    cluster_ids = {
        *manifest.abandoned_cluster_ids,
        *(item for other in histories if other.manifest for item in other.manifest.abandoned_cluster_ids),
        *deleted_clusters,
        *(other.cluster_id for other in histories),
    }
    recovered = recovery.create_record()
    marks = record.failover_marks
    for item in inventory.list_manifests():
        marks |= item.failover_marks or EMPTY_GTID_SET
    if manifest.primary and (len(histories) > 1 or (inventory.lost_hosts and not recovery.has_ack_quorum())):
        # A reader can have commits of a history that is abandoned, or that only the lost hosts know.
        marks = add_failover_mark(marks, recovered.cluster_id, recovered.version.epoch)
    return replace(
        recovered,
        failover_marks=marks,
        forced_epoch=manifest.forced_epoch if kept_history_id is None else 0,
        given_up_hosts=() if manifest.primary else tuple(sorted(inventory.lost_hosts)),
        earlier_terms=collect_terms(
            history.cluster_id,
            [*histories, replace(history, manifest=manifest)] if manifest.is_ended else histories,
        ),
        abandoned_cluster_ids=tuple(sorted(cluster_ids - {history.cluster_id})),
    )


def choose_history(record: ClusterRecord, histories: list[History], kept_history_id: str | None) -> History:
    matches = [history for history in histories if kept_history_id in (None, history.history_id)]
    if len(matches) == 1:
        return matches[0]
    descriptions = tuple(history.create_summary().describe() for history in histories)
    if matches:
        raise _create_error(record, ConflictingHistories(record.name, descriptions))
    raise CommandError(
        f"{record.name}: no history has the ID {kept_history_id}; found {', '.join(descriptions)}"
    )


def _create_error(record: ClusterRecord, reason: Reason) -> CommandError:
    return CommandError(f"{record.name}: {reason.describe()}; {reason.next_action}")


def _raise_spec(spec: ClusterSpec, manifest: Manifest, ack_count: int) -> ClusterSpec:
    """An outdated spec must neither remove a replica nor lower K, nor a floor that was raised since."""
    if ack_count > spec.ack_count:
        spec = replace(spec, ack_count=ack_count, ack_floor=ack_count)
    return replace(spec, replicas=max(spec.replicas, manifest.replica_count, ack_count))


def _restore_intent(record: ClusterRecord, summary: RecordSummary) -> ClusterRecord:
    """Weaken nothing that `summary` shows in effect. Only a later command does that."""
    is_undeclared = isinstance(record.mode, Recovering) and record.mode.needs_fleet_file
    is_older = (record.version.epoch, record.generation) < (summary.version.epoch, summary.generation)
    spec, other = (summary.spec, record.spec) if is_undeclared and is_older else (record.spec, summary.spec)
    spec = replace(
        raise_counts(spec, replicas=other.replicas, ack_count=other.ack_count, ack_floor=other.ack_floor),
        cross_zone_acks=spec.cross_zone_acks or summary.spec.cross_zone_acks,
        removal_retention=max(spec.removal_retention, summary.spec.removal_retention),
        mysql=replace(spec.mysql, encryption=summary.spec.mysql.encryption or spec.mysql.encryption),
    )
    holds = {name: max(until, record.holds.get(name, until)) for name, until in summary.holds.items()}
    return replace(
        record, spec=spec, is_paused=record.is_paused or summary.is_paused, holds=record.holds | holds
    )


class _Recovery:
    def __init__(
        self, record: ClusterRecord, inventory: Inventory, history: History, manifest: Manifest, now: float
    ) -> None:
        self.record, self.inventory, self.history, self.manifest, self.now = (
            record,
            inventory,
            history,
            manifest,
            now,
        )
        self.primary = Member(*manifest.primary) if manifest.primary else None
        self.members = dict(manifest.members)
        self.found_members: dict[str, FoundInstance] = {}
        for instance in inventory.list_instances():
            self._match_member(instance)
        found = self.found_members.get(self.primary.instance) if self.primary else None
        is_acting = (
            found is not None
            and found in history.instances
            and isinstance(found.configuration.role, PrimaryRole)
            and found.is_role_in_effect
            and (found.name, found.configuration.incarnation) == self.primary
        )
        self.acting_primary = found if is_acting else None
        summaries = (instance.summary for instance in self._list_followers() if instance.summary)
        self.summary = max(summaries, key=lambda summary: summary.version, default=None)

    def _match_member(self, instance: FoundInstance) -> None:
        """IDs identify a member, so a host may have another name than it had in the lost store."""
        configuration, member = instance.configuration, self.members.get(instance.name)
        if (
            member
            and configuration.cluster_id == self.manifest.cluster_id
            and is_same_instance(configuration.instance_id, member.instance_id)
            and (instance.name not in self.found_members or instance.placement.host == member.host)
        ):
            self.found_members[instance.name] = instance

    def _find_missing_hosts(self) -> set[str]:
        """Return the hosts that do not answer, and those that have lost the state of a member."""
        return self.inventory.unreachable_hosts | {
            member.host
            for name, member in self.members.items()
            if name not in self.found_members
            and not member.is_removed
            and (member.has_data or member.host not in self.inventory.entries)
        }

    def has_ack_quorum(self) -> bool:
        return bool(
            self.acting_primary and serving.has_ack_quorum(self.acting_primary, self._list_followers())
        )

    def require_highest_term(self) -> None:
        """Unless the primary has K ackers, any missing host may know a higher term."""
        if self.has_ack_quorum():
            return
        finding = f"{self.record.name}: no primary with its ackers was found"
        if isinstance(self.record.mode, Recovering) and self.record.mode.needs_fleet_file:
            raise CommandError(
                f"{finding}, and the backup may lack newer hosts; "
                "apply the current fleet file, with all its hosts, then adopt again"
            )
        if hosts := sorted(self._find_missing_hosts() - set(self.inventory.lost_hosts)):
            raise CommandError(
                f"{finding}, and on {', '.join(hosts)} the agent does not answer, is not registered or has "
                "lost a member; register and start those agents, or give up each host with --lost-host, "
                "which loses the writes that only they hold"
            )
        if self.primary and not any(
            instance.configuration.cluster_secret for instance in self.found_members.values()
        ):
            raise CommandError(f"{self.record.name}: no reachable agent has a copy of this cluster")

    def require_declared_engine(self) -> None:
        for name, instance in self.found_members.items():
            engine = instance.configuration.engine_settings.__struct_config__.tag
            if engine != self.record.spec.engine:
                raise CommandError(
                    f"{self.record.name}: the spec has engine={self.record.spec.engine}, but {name} runs "
                    f"engine={engine}; correct the fleet file, apply it, then adopt again"
                )

    def _list_followers(self) -> list[FoundInstance]:
        return [instance for instance in self.found_members.values() if instance in self.history.instances]

    def create_record(self) -> ClusterRecord:
        secrets = (instance.configuration.cluster_secret for instance in self.found_members.values())
        secret = next(filter(None, secrets), self.record.cluster_secret)
        rotations = [
            rotation
            for item in self.found_members.values()
            if (rotation := item.configuration.account_secrets)
        ]
        intent = _restore_intent(self.record, self.summary) if self.summary else self.record
        record = replace(
            intent,
            account_secrets=max(rotations, key=lambda rotation: rotation.number) if rotations else UNSET,
            mode=Managed(),
            orphans=(),
            version=Version(self._choose_epoch(), 0),
            generation=self.record.generation + 1,
            previous_spec=None,
            # The lost store may have had a `pause` or a `cancel` of the deletion that reached no agent.
            is_paused=intent.is_paused
            or (self.manifest.disposition is Disposition.DELETION and not self.manifest.is_ended),
            cluster_secret=secret,
            last_instance_number=self._choose_last_instance_number(),
            instances={
                name: restore_rows(self._create_instance(name, member, secret), member.rows)
                for name, member in self.members.items()
            },
            primary=self.primary,
            term=self.manifest.term,
            ack_count=intent.spec.ack_count,
            established_ack_count=0,
            durability=Durability(min_ack_count=intent.spec.ack_count),
            no_op_set=self.record.no_op_set | self.manifest.no_op_set,
            barrier_requested_at=self.now,
            failover=None,
            switchover=None,
            restart=None,
            restore=self._find_restore_order() or intent.restore,
            decommission=Decommission(disposition, is_final=self.manifest.is_ended)
            if (disposition := self.manifest.disposition)
            else None,
        )
        if self.primary and not record.is_ended:
            record = self._restore_roles(record, self.primary)
        for name in record.instances:
            record = record_updates.configure_instance(record, name)
        return record

    def _find_restore_order(self) -> RestoreOrder | None:
        """Without it, the replacement of an unfinished restore would be an empty database."""
        orders = (instance.configuration.provisioning for instance in self.history.instances)
        return next(
            (order.restore for order in orders if isinstance(order, Bootstrap) and order.restore), None
        )

    def _choose_epoch(self) -> int:
        """The clock, in milliseconds, keeps the epoch above one that only an unreachable host has seen."""
        versions = [instance.configuration.version for instance in self.inventory.list_instances()]
        return max(max([self.record.version, *versions]).epoch + 1, int(self.now * 1000))

    def _choose_last_instance_number(self) -> int:
        names = (*self.members, *(instance.name for instance in self.inventory.list_instances()))
        numbers = map(int, filter(str.isdecimal, (name.rpartition("-")[2] for name in names)))
        last_number = max(self.record.last_instance_number, self.manifest.last_instance_number, *numbers)
        return last_number + SKIPPED_NAME_COUNT

    def _create_instance(self, name: str, member: ManifestMember, secret: str) -> InstanceRecord:
        """Return the member fenced. A deletion that was ordered needs a new proof."""
        lifecycle = Lifecycle.STOPPED if member.is_removed else Lifecycle.RUNNING
        if self.manifest.disposition is Disposition.RELEASE:
            lifecycle = Lifecycle.RELEASED
        instance = InstanceRecord(
            placement=self.inventory.placements.get(member.host)
            or Placement(member.host, member.zone, member.agent_address),
            configuration=Configuration(
                cluster=self.record.name,
                instance=name,
                instance_id=member.instance_id,
                version=INITIAL_VERSION,
                engine_settings=self.record.spec.engine_settings,
                cluster_secret=secret,
                lifecycle=lifecycle,
                incarnation=UNREPORTED_INCARNATION if member.has_data else None,
            ),
            has_data=member.has_data,
            failover_checkpoint=None if member.failover_checkpoint is UNSET else member.failover_checkpoint,
            request=RequestedReplacement() if member.is_replacement_requested else None,
            needs_settings_check=member.has_data,
            is_leaving=member.is_removed,
            stopped_at=self.now if member.is_removed else None,
            pending_fence=next((item for item in self.manifest.predecessors if item.instance == name), None),
        )
        if (found := self.found_members.get(name)) is None:
            is_wiped = member.has_data and member.host in self.inventory.entries
            may_be_cloning = not (
                member.has_data or member.is_removed or member.host in self.inventory.lost_hosts
            )
            return replace(
                instance,
                defect=Defect(DefectKind.WIPED) if is_wiped else None,
                may_have_unknown_clone=may_be_cloning,
            )
        has_data = member.has_data or found.configuration.incarnation is not None
        order = None if has_data or member.is_removed else found.configuration.provisioning
        errant_set = found.configuration.errant_set - self.manifest.checkpoint
        configuration = replace(
            found.configuration,
            cluster_secret=secret,
            lifecycle=lifecycle,
            provisioning=order,
            role=FENCED_ROLE,
            errant_set=errant_set,
            tail_order=None,
            verification=UNSET,
            backup_order=UNSET,
            disposition=self.manifest.disposition and found.configuration.disposition,
            manifest=None,
        )
        return replace(
            instance,
            placement=found.placement,
            configuration=configuration,
            has_data=has_data,
            needs_settings_check=has_data and not found.is_serving,
            clone_started_at=self.now if order else 0.0,
            peer_address=found.observation.peer_address,
            retained_set=found.observation.applied_set
            if found.observation.has_fingerprint and found.configuration.is_reusable
            else None,
            failed_donors=(order.donor.instance,) * (order.attempt - 1)
            if isinstance(order, CloneOrder)
            else (),
            defect=Defect(DefectKind.ERRANT, errant_set) if errant_set else None,
            notice_sequence=max((notice.sequence for notice in found.observation.notices), default=0),
        )

    def _restore_roles(self, record: ClusterRecord, primary: Member) -> ClusterRecord:
        """Leave the roles of an acting primary and its ackers in effect, so that no write fails."""
        ack_count, passed_barrier = self.manifest.ack_count, INITIAL_VERSION
        ackers: dict[str, Member] = {}
        if self.acting_primary and isinstance(role := self.acting_primary.configuration.role, PrimaryRole):
            for acker in serving.select_ackers(self.acting_primary, self._list_followers()):
                ackers[acker.name] = Member(acker.name, str(acker.configuration.incarnation))
                acker_role = acker.configuration.role
                record = record_updates.configure_instance(record, acker.name, role=acker_role)
                is_caught_up = isinstance(acker_role, ReplicaRole) and acker_role.serving
                record = record_updates.update_instance(record, acker.name, is_caught_up=is_caught_up)
            # The planner makes a read-only primary writable, by rule 12.
            write_mode = WriteMode.WRITABLE if role.write_mode is WriteMode.GATED else role.write_mode
            role = replace(role, allowed_replicas=frozenset(ackers), write_mode=write_mode)
            record = record_updates.configure_instance(record, primary.instance, role=role)
            ack_count, passed_barrier = role.ack_count, role.passed_barrier
        else:
            # Only the primary's manifest may have had a raise. Rule 12 decides when commits start.
            ack_count = max(ack_count, record.spec.ack_floor)
            cause = "the recovered cluster has no serving primary"
            record = replace(record, failover=Failover(started_at=self.now, cause=cause))
        retiring = frozenset(
            Member(name, UNKNOWN_INCARNATION)
            for name, instance in record.instances.items()
            if instance.has_data
            and not instance.is_removed
            and name not in ackers
            and (name != primary.instance or primary.incarnation == UNKNOWN_INCARNATION)
        )
        return replace(
            record,
            spec=_raise_spec(record.spec, self.manifest, ack_count),
            ack_count=ack_count,
            established_ack_count=ack_count,
            durability=Durability(
                ack_set=frozenset(ackers.values()) | retiring,
                retiring=retiring,
                min_ack_count=1,
                checkpoint=self.manifest.checkpoint,
                passed_barrier=passed_barrier,
                is_exposed=True,
            ),
        )
