"""The stored state of one cluster. Every change replaces the whole record by compare-and-swap."""

from enum import StrEnum

from msgspec import UNSET, Struct, UnsetType

from ackctl.config.spec import ClusterSpec
from ackctl.protocol.account_secrets import AccountSecrets
from ackctl.protocol.backup import BackupSchedule, RestoreOrder
from ackctl.protocol.configuration import (
    INITIAL_VERSION,
    CloneOrder,
    Configuration,
    Disposition,
    Lifecycle,
    Predecessor,
    Preparation,
    PreparationKind,
    PrimaryRole,
    ReplicaRole,
    Version,
    derive_id,
)
from ackctl.protocol.defects import Defect, DefectKind
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.observation import CloneTiming
from ackctl.protocol.rows import RowState, Verification
from ackctl.protocol.safety.invariant import Durability, Member
from ackctl.protocol.throttle import Throttle

FIRST_EPOCH = 1
UNREPORTED_INCARNATION = "unreported"
"""Of a member that a recovery did not find. An agent that lacks its data reports the instance as wiped."""
UNKNOWN_INCARNATION = "unknown"


class Placement(Struct, frozen=True, forbid_unknown_fields=True):
    host: str
    zone: str
    agent_address: str


class ReplacementCause(StrEnum):
    """Why a copy without a `Defect` is replaced."""

    REQUESTED = "requested"
    DRAINED = "drained"
    REBALANCED = "rebalanced"
    LOST = "lost"
    """It has been unhealthy, or in a crash loop, for too long."""
    PROVISIONING_FAILED = "provisioning_failed"


VOLUNTARY_CAUSES = frozenset(
    {ReplacementCause.REQUESTED, ReplacementCause.DRAINED, ReplacementCause.REBALANCED}
)

CRASH_LOOP_RESTART_COUNT = 5
"""The most entries of `restart_times`. Fewer restarts without a catch-up are no crash loop."""


class RequestedReplacement(Struct, frozen=True, tag=True, omit_defaults=True, forbid_unknown_fields=True):
    to_host: str | None = None
    has_host_failed: bool = False
    """The successor could not be provisioned on `to_host`. The attempts continue, on no other host."""
    is_drain: bool = False
    """The rollout of a drain has requested it, so `uncordon` withdraws it."""
    donor: str | None = None


class RequestedRemoval(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """The declared replica count no longer includes the instance."""


class ReuseProgress(Struct, frozen=True, forbid_unknown_fields=True):
    sampled_at: float
    backlog_count: int | None = None
    """None until the copy has started, and during a delay that its donors share."""


class PartialCopy(Struct, frozen=True, forbid_unknown_fields=True):
    """The failed clone attempt that came farthest. The recipient keeps its pages for the next attempt."""

    attempt: int
    copied_bytes: int


class GtidDifference(Struct, frozen=True, forbid_unknown_fields=True):
    """GTIDs of other UUIDs than the primary's, which either the primary or a replica has reported."""

    gtid_set: GtidSet
    version: Version
    """The barrier of any later version has those that belong to the primary's history."""
    observed_at: float


class InstanceRecord(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    placement: Placement
    configuration: Configuration
    is_repair: bool = False
    """The instance replaces a failed one, so its clone precedes planned clones."""
    added_generation: int = 0
    has_data: bool = False
    peer_address: str = ""
    failed_donors: tuple[str, ...] = ()
    """The donor of each failed clone attempt."""
    partial_copy: PartialCopy | None = None
    cloned_from: str | None = None
    """The donor of the last clone attempt. Both share the pages that neither has written since."""
    clone_failed_at: float = 0.0
    clone_error: str | None = None
    """The cause of the last failed clone attempt."""
    clone_started_at: float = 0.0
    may_have_unknown_clone: bool = False
    """A recovery did not reach the instance, which may be running a clone that the lost store ordered."""
    clone_base_set: GtidSet | None = None
    """What the donor had applied at the order of the oldest attempt that can have finished."""
    clone_stalled_since: float | None = None
    """Since when the agent has reported, without interruption, that the clone does not progress."""
    needs_settings_check: bool = False
    """The incarnation has not served clients yet."""
    is_caught_up: bool = False
    """The configured incarnation has applied, in time, a barrier written after it attached."""
    has_caught_up_unsynced: bool = False
    """It has applied such a barrier without fsyncs. With them it may be unable to follow the primary."""
    is_timing_recorded: bool = False
    is_unsynced: bool = False
    """An earlier configuration had `skips_fsync`, and no flush is confirmed since."""
    has_followed_primary: bool = False
    """Since the last failover, it has had a source, or was cloned from the primary or such a replica."""
    failover_checkpoint: GtidSet | None = None
    """The successor's set at the first failover since the instance last followed a primary, or was one."""
    gtid_difference: GtidDifference | None = None
    required_barrier: Version | None = None
    """The lowest barrier version that counts as evidence for this instance's next step."""
    unhealthy_since: float | None = None
    restart_times: tuple[float, ...] = ()
    """Its first restarts and its latest one, since it was last caught up or promoted."""
    ack_failure_count: int = 0
    """How often the configured incarnation has failed as an acker since it last confirmed that it acks."""
    ack_failed_at: float | None = None
    acking_started_at: float | None = None
    """When it was last ordered to ack, for which it logs in again."""
    isolation_count: int = 0
    """How often too few replicas could replicate from it as the primary, since a barrier last passed."""
    request: RequestedReplacement | RequestedRemoval | None = None
    """An operator's intent. Only commands set or withdraw it."""
    detected_cause: ReplacementCause | None = None
    """Why the planner replaces the instance."""
    defect: Defect | None = None
    rows: RowState = RowState()
    is_difference_accepted: bool = False
    """An operator has decided for the primary's rows, and against `rows.difference`."""
    is_leaving: bool = False
    """The removal has begun: the instance is detached and does not ack again."""
    stopped_at: float | None = None
    retained_set: GtidSet | None = None
    """What the instance had applied when it was stopped. None if it was not healthy then."""
    reuse: ReuseProgress | None = None
    """Set from the reuse of a retained copy until it has caught up."""
    pending_fence: Predecessor | None = None
    """Set from a failover that deposes the instance without its agent, until that agent confirms a role."""
    lost_set: GtidSet = EMPTY_GTID_SET
    """Transactions that it committed with acks and the cluster lacks. The copy is kept for an operator."""
    has_unread_log: bool = False
    """A promotion with accepted data loss has missed it, or it reports `is_unread`. It has no set since."""
    is_loss_accepted: bool = False
    lacks_shutdown_guard: bool = False
    """As last observed. It decides a failover for which no agent reports."""
    notice_sequence: int = 0

    @property
    def name(self) -> str:
        return self.configuration.instance

    @property
    def member(self) -> Member | None:
        incarnation = self.configuration.incarnation
        return Member(self.name, incarnation) if incarnation else None

    @property
    def clone_order(self) -> CloneOrder | None:
        """The clone that holds a claim on the clone budgets."""
        provisioning = self.configuration.provisioning
        return provisioning if isinstance(provisioning, CloneOrder) else None

    def get_preparation(self, kind: PreparationKind) -> Preparation | None:
        preparation = self.configuration.preparation
        return preparation if preparation and preparation.kind is kind else None

    @property
    def skips_fsync(self) -> bool:
        return isinstance(role := self.configuration.role, ReplicaRole) and role.skips_fsync

    @property
    def follows_primary(self) -> bool:
        """It held no deposed primary's tail when it was attached, and has had no other source since."""
        role = self.configuration.role
        return self.has_followed_primary or (isinstance(role, ReplicaRole) and role.source is not None)

    @property
    def is_durable(self) -> bool:
        return not (self.is_unsynced or self.skips_fsync)

    @property
    def is_removed(self) -> bool:
        return self.configuration.lifecycle is not Lifecycle.RUNNING

    @property
    def needs_deletion_permit(self) -> bool:
        return (
            bool(self.lost_set) or (self.has_unread_log and self.is_removed)
        ) and not self.is_loss_accepted

    @property
    def has_disputed_rows(self) -> bool:
        """It has diverged, and its rows may be the right ones."""
        difference = self.rows.difference
        return difference is not None and not (difference.is_outvoted or self.is_difference_accepted)

    @property
    def has_unconfirmed_values(self) -> bool:
        """No pending comparison can show that its `rows.recomputed_tables` equal the primary's."""
        is_failed = self.defect or self.is_leaving or self.is_removed or self.unhealthy_since is not None
        return self.rows.recomputed_tables is not None and bool(is_failed or not self.rows.suspicions)

    @property
    def is_defective(self) -> bool:
        """It has a defect with which it must not attach."""
        return self.defect is not None and not self.defect.may_still_ack

    @property
    def defect_kind(self) -> DefectKind | None:
        return self.defect.kind if self.defect else None

    @property
    def needs_repair(self) -> bool:
        return self.defect is not None or self.replacement_cause is ReplacementCause.LOST

    @property
    def replacement_cause(self) -> ReplacementCause | DefectKind | None:
        return self.defect_kind or (ReplacementCause.REQUESTED if self.request else self.detected_cause)

    @property
    def reuse_obstacle(self) -> ReplacementCause | DefectKind | None:
        """A shrink or a move implies nothing about the data. Every other cause of a removal can."""
        if self.defect or self.detected_cause not in (
            None,
            ReplacementCause.DRAINED,
            ReplacementCause.REBALANCED,
        ):
            return self.defect_kind or self.detected_cause
        return ReplacementCause.REQUESTED if isinstance(self.request, RequestedReplacement) else None

    @property
    def replacement_host(self) -> str | None:
        return self.request.to_host if isinstance(self.request, RequestedReplacement) else None

    @property
    def requested_donor(self) -> str | None:
        return self.request.donor if isinstance(self.request, RequestedReplacement) else None

    @property
    def holds_slot(self) -> bool:
        """A defective instance holds no slot, so that its rebuild can use the same host."""
        return not self.is_removed and not self.is_defective


class Failover(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    started_at: float
    cause: str
    is_ordered: bool = False
    accepts_data_loss: bool = False
    is_primary_running: bool = False
    """The replicas were still receiving from the primary."""
    target: str | None = None
    """The primary is healthy, but more replicas can replicate from this instance."""


class Switchover(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    requested_at: float
    target: str | None = None
    """None leaves the choice to the planner."""
    gated_at: float | None = None
    is_automatic: bool = False
    """The planner has started it, for a replacement or a restart."""
    is_for_slow_disk: bool | UnsetType = UNSET
    """The planner has started it, to a replica on a fast disk. `switchover_window` does not apply."""


class Rebalance(Struct, frozen=True, kw_only=True, tag=True, omit_defaults=True, forbid_unknown_fields=True):
    requested_at: float
    """It identifies the request, so that a rollout declares it only once."""
    moves_replicas: bool = False
    primary_zone: str | None = None
    """None leaves the primary where it is."""
    primary_host: str | None = None
    """None is any host of `primary_zone`."""
    generation: int = 0
    """The request ends when this generation is complete."""


class RestartPhase(StrEnum):
    PENDING = "pending"
    DEMOTING = "demoting"
    """As `PENDING`, but the instance's switchover has started."""
    DETACHED = "detached"
    REJOINING = "rejoining"
    """The shutdown is ordered, and the next incarnation does not serve yet."""
    DONE = "done"


class Restart(Struct, frozen=True, forbid_unknown_fields=True):
    phases: dict[str, RestartPhase]
    """For each instance that the cluster had at the command."""
    has_spare: bool = False
    """The cluster has one replica more than declared, so that K ackers remain."""
    failure: tuple[str, str] | None = None
    """The instance at which the restart has halted, and the cause."""
    repeated_names: tuple[str, ...] = ()
    """These were `REJOINING` at a later command, so they restart once more."""

    def awaits(self, name: str) -> bool:
        return self.phases.get(name, RestartPhase.DONE) is not RestartPhase.DONE

    def is_current(self, name: str) -> bool:
        return self.phases.get(name) in (RestartPhase.DETACHED, RestartPhase.REJOINING)

    def is_spare(self, name: str) -> bool:
        return self.has_spare and name not in self.phases


class Decommission(Struct, frozen=True, forbid_unknown_fields=True):
    disposition: Disposition
    stopped_at: float | None = None
    """The start of `removal_retention`."""
    is_final: bool = False
    retired_hosts: tuple[str, ...] = ()
    """An operator has given up these unreachable hosts after the stop."""


class HistorySummary(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    history_id: str
    primary: str | None
    hosts: tuple[str, ...]
    transaction_count: int
    is_count_known: bool = False
    """False if the primary or another member reports no current set. The count is then a lower bound."""

    def describe(self) -> str:
        count = self.transaction_count
        unknown_text = f"unknown, at least {count}" if count else "unknown"
        return (
            f"{self.history_id} (primary={self.primary}, hosts={' '.join(self.hosts)}, "
            f"transactions={count if self.is_count_known else unknown_text})"
        )


class Managed(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """The only mode in which the planner takes steps and configurations are sent."""


class CreationDeferred(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """The cluster is new to the store, but one of `unreachable_hosts` may have a cluster of that name."""

    unreachable_hosts: tuple[str, ...]
    needs_confirmation: bool = False
    """The store had lost other clusters, so this one may run on hosts that are not registered."""


class Recovering(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """The agents may know a newer state than the record."""

    needs_fleet_file: bool = False
    """No `apply` has named the cluster since a restore, so the store may lack hosts."""
    conflicting_histories: tuple[HistorySummary, ...] = ()
    needs_confirmation: bool = False
    """The backup had the cluster as a creation that no operator had confirmed."""
    import_hosts: tuple[str, ...] | UnsetType = UNSET
    """The backup had the cluster as an incomplete import of the servers on these hosts."""


class Importing(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """The agents are taking over servers that ackctl did not create."""

    hosts: tuple[str, ...]
    """By instance number, the primary first."""


Mode = Managed | CreationDeferred | Recovering | Importing


class Orphan(Struct, frozen=True, forbid_unknown_fields=True):
    """An instance that an agent holds under the cluster's name and that is no member. It is kept stopped."""

    instance: str
    host: str
    is_deletion_requested: bool = False


class StoredCloneTiming(CloneTiming, frozen=True, forbid_unknown_fields=True):
    """A report may have unknown fields, but a value that a controller rewrites may not."""


class ClusterRecord(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str
    spec: ClusterSpec
    previous_spec: ClusterSpec | None = None
    generation: int = 1
    completed_generation: int = 0
    is_paused: bool = False
    cluster_secret: str
    version: Version = Version(FIRST_EPOCH, 0)
    """The highest version given to any configuration."""
    last_instance_number: int = 0
    provisioning_failure_count: int = 0
    """The instances that were replaced before they had data, since one last received its data."""
    clone_timing: StoredCloneTiming | None = None
    """Of the last clone that measured a copy rate. It outlives the instance."""
    instances: dict[str, InstanceRecord] = {}
    primary: Member | None = None
    term: Version = INITIAL_VERSION
    """The version at which `primary` was promoted."""
    earlier_terms: tuple[Version, ...] = ()
    """The highest term of each earlier epoch that this history continues or an operator has abandoned."""
    forced_epoch: int = 0
    """The epoch of the last promotion with accepted data loss, until an operator chooses a history."""
    given_up_hosts: tuple[str, ...] = ()
    """The hosts without whose answer an operator has let the cluster be created."""
    promoted_at: float = 0.0
    ack_count: int
    """K in the primary's recorded configuration."""
    established_ack_count: int
    """The K to restore after a fall, without waiting for a resize. 0 until the first barrier passes."""
    durability: Durability
    no_op_set: GtidSet = EMPTY_GTID_SET
    """Transactions that replicas have logged and that change no data. No copy needs to hold them."""
    failover_marks: GtidSet = EMPTY_GTID_SET
    """One GTID for each failover that may have discarded a commit which a reader of the log has."""
    resumed_reader_count: int = 0
    """How often an operator has been given `failover_marks` for a reader."""
    barrier_requested_at: float = 0.0
    """When the primary's configuration last changed."""
    barrier_generation: int = 0
    """The current barrier was requested in this generation or a later one."""
    failover: Failover | None = None
    switchover: Switchover | None = None
    slow_disk_switchover_at: float | UnsetType = UNSET
    """When the last switchover because of a slow disk started."""
    primary_return_at: float | UnsetType = UNSET
    """When the last switchover back to `primary_zones` started."""
    primary_return_count: int | UnsetType = UNSET
    """The position of that switchover in its backoff sequence, from 1."""
    holds: dict[str, float] = {}
    """Until when each replica is held for maintenance."""
    waits_skipped_at: float | None = None
    """An operator has ended the waits for clients that began before this time."""
    throttle: Throttle | UnsetType = UNSET
    rebalance: Rebalance | UnsetType = UNSET
    primary_drain_generation: int | UnsetType = UNSET
    """Until this generation is complete, the primary's role leaves a cordoned host."""
    restart: Restart | None = None
    account_secrets: AccountSecrets | UnsetType = UNSET
    decommission: Decommission | None = None
    mode: Mode = Managed()
    abandoned_cluster_ids: tuple[str, ...] = ()
    """Other clusters of this name, against which an operator has decided."""
    orphans: tuple[Orphan, ...] = ()
    is_imported: bool = False
    """ackctl did not create the cluster."""
    verification: Verification | None = None
    verification_due_at: float | None = None
    """When `verify_interval` starts the next `verification`."""
    verification_error: str | None = None
    """Why no rows are compared until the next request or promotion."""
    is_verification_waived: bool = False
    """An operator lets the pending removals and switchover proceed without comparisons."""
    backups: BackupSchedule | UnsetType = UNSET
    restore: RestoreOrder | UnsetType = UNSET

    @property
    def backup_schedule(self) -> BackupSchedule:
        return self.backups or BackupSchedule()

    @property
    def cluster_id(self) -> str:
        return derive_id(self.cluster_secret, "cluster")

    @property
    def is_managed(self) -> bool:
        return isinstance(self.mode, Managed)

    @property
    def disposition(self) -> Disposition | None:
        return self.decommission.disposition if self.decommission else None

    @property
    def is_ended(self) -> bool:
        """The deletion or release can no longer be cancelled."""
        return self.decommission is not None and self.decommission.is_final

    @property
    def is_tombstone(self) -> bool:
        """Nothing is left of the cluster, and its name is free."""
        return (
            self.is_ended
            and self.disposition is Disposition.DELETION
            and not (self.instances or self.orphans)
        )

    @property
    def pending_rebalance(self) -> Rebalance | None:
        request = self.rebalance
        return request if request and request.generation > self.completed_generation else None

    @property
    def has_primary_drain(self) -> bool:
        return (self.primary_drain_generation or 0) > self.completed_generation

    def is_restarting(self, name: str) -> bool:
        return self.restart is not None and self.restart.is_current(name)

    @property
    def primary_instance(self) -> InstanceRecord | None:
        return self.instances.get(self.primary.instance) if self.primary else None

    def has_current_history(self, name: str) -> bool:
        """Return whether all that the instance has not written itself comes from the primary's history."""
        instance = self.instances.get(name)
        return instance is not None and (instance is self.primary_instance or instance.follows_primary)

    def get_failover_checkpoint(self, name: str, successor: Member, held_set: GtidSet) -> GtidSet | None:
        """Return the instance's `failover_checkpoint` after a failover to `successor`, which has `held_set`.

        A successor that has been detached since the same failover has its transactions in the same order.
        """
        checkpoint = self.get_pending_checkpoint(name)
        if checkpoint in (None, self.instances[successor.instance].failover_checkpoint):
            return held_set
        return checkpoint

    def get_pending_checkpoint(self, name: str) -> GtidSet | None:
        """Return `failover_checkpoint`, or None for a clone whose donors have attached since then."""
        instance = self.instances[name]
        donors = instance.cloned_from or "", *instance.failed_donors
        if not instance.has_data and all(map(self.has_current_history, donors)):
            return None
        return instance.failover_checkpoint

    def get_clone_sender(self, recipient: InstanceRecord) -> InstanceRecord | None:
        """Return the instance whose host sends the clone: the previous member of the chain, or the donor."""
        if (order := recipient.clone_order) is None:
            return None
        sender = self.instances.get(order.donor.instance)
        for name, attempt in order.chain.members if order.chain else ():
            if name == recipient.name:
                break
            member = self.instances.get(name)
            if member and member.clone_order and member.clone_order.attempt == attempt:
                sender = member
        return sender

    @property
    def primary_role(self) -> PrimaryRole | None:
        """None before the first promotion, and while a failover has fenced the primary."""
        role = instance.configuration.role if (instance := self.primary_instance) else None
        return role if isinstance(role, PrimaryRole) else None
