"""The whole desired state of one instance, as a controller records it and an agent applies it."""

import hashlib
from enum import StrEnum
from typing import NamedTuple

from msgspec import UNSET, Struct, UnsetType, field

from ackctl.config.spec import BackupSpec, EngineSettings
from ackctl.protocol.account_secrets import AccountSecrets
from ackctl.protocol.backup import BackupOrder, CloneSeed, RestoreOrder
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.log.tail import KeepTail, TailOrder
from ackctl.protocol.pacing import PacingOverride


class Version(NamedTuple):
    """Orders the configurations of a cluster. A recovery starts a new epoch."""

    epoch: int
    number: int


INITIAL_VERSION = Version(0, 0)


class Lifecycle(StrEnum):
    RUNNING = "running"
    STOPPED = "stopped"
    DELETED = "deleted"
    RELEASED = "released"
    """The server keeps its last role and its files, and the agent never changes it again."""


class Disposition(StrEnum):
    """How an operator ends a cluster."""

    DELETION = "deletion"
    RELEASE = "release"


class Peer(Struct, frozen=True, forbid_unknown_fields=True):
    """Another instance of the cluster."""

    instance: str
    address: str
    """The host:port that serves replication and clones."""
    agent_address: str


class Bootstrap(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """Create the first copy of a new cluster."""

    restore: RestoreOrder | UnsetType = UNSET


class ChainMember(NamedTuple):
    instance: str
    attempt: int


class CloneChain(Struct, frozen=True, forbid_unknown_fields=True):
    """The recipients of one clone stream, in the order in which it passes them. None is added later."""

    chain_id: str
    members: tuple[ChainMember, ...]

    @classmethod
    def from_members(cls, members: tuple[ChainMember, ...]) -> "CloneChain":
        return cls(f"{members[0].instance}.{members[0].attempt}", members)


class CloneOrder(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """Copy `donor`. A higher `attempt` discards the partial copy; other changes leave the clone running."""

    attempt: int
    donor: Peer
    primary: Peer
    """The instance that says whether writes wait for the clone."""
    max_rate: int
    stall_timeout: float
    chain: CloneChain | None = None
    """None, as in format version 1, stands for a chain of one."""
    seed: CloneSeed | UnsetType = UNSET


class VerificationOrder(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Compare the rows of this replica with those of `reference`, which needs no order of its own.

    Another `number` starts anew. Other changes, such as another `reference`, keep the progress.
    """

    number: int
    reference: Peer
    """The primary, or a replica of it. The comparison waits while either copy omits fsyncs."""
    primary: Peer
    """The instance whose log orders the snapshots."""
    tables: tuple[str, ...] = ()
    """Each is `SCHEMA.TABLE`, or `TABLE` in any schema. Empty stands for all tables."""
    includes_accounts: bool = False
    """All tables then include those of the accounts."""


class WriteMode(StrEnum):
    WRITABLE = "writable"
    """The gate is open while `ack_count` ackers respond. Heartbeats and barriers are written."""
    GATED = "gated"
    """The gate is closed and only barriers are written. Only data of format version 1 has this."""
    READ_ONLY = "read_only"
    """Nothing is written, no commit waits, and `ack_count` is not applied. The allowed replicas attach."""


class Predecessor(Struct, frozen=True, forbid_unknown_fields=True):
    """A deposed primary that may still serve clients, because no agent has fenced it."""

    instance: str
    incarnation: str
    address: str
    may_be_reachable: bool = True
    """The promotion waits for the first attempt to close its gate."""


class PrimaryRole(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """After it confirms a version with this role, the agent writes one barrier for that version."""

    ack_count: int
    commit_timeout: float
    write_mode: WriteMode = WriteMode.WRITABLE
    allowed_replicas: frozenset[str] = frozenset()
    retains_logs: bool = False
    """Unused. Stored formats 1 and 2 have it, and `LogHold` replaces it."""
    is_donor: bool = False
    """A clone reads from this primary; commits that wait without a quorum would block that clone."""
    passed_barrier: Version = INITIAL_VERSION
    """After a local release of waiting commits, the gate stays closed until this exceeds `released_at`."""
    predecessor: Predecessor | None = None
    """The one that this promotion has deposed. `Manifest.predecessors` has it too, for the retries."""
    no_op_set: GtidSet = EMPTY_GTID_SET
    """The agent commits an empty transaction for each of these GTIDs that the primary lacks."""
    abandoned_set: GtidSet | UnsetType = UNSET
    """The unreadable backlog whose loss an operator has accepted. The agent discards it."""
    max_failover_lag: float | UnsetType = UNSET
    unpromotable_replicas: frozenset[str] | UnsetType = UNSET
    """With `max_failover_lag`: the replicas whose backlog does not bound a failover."""

    def abandons(self, backlog: GtidSet) -> bool:
        """The planner's sets omit no-ops, which the primary commits again."""
        return backlog <= (self.abandoned_set or EMPTY_GTID_SET) | self.no_op_set


class ReplicaRole(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """Read-only, with an empty allow list. The applier runs, and received transactions are never discarded.

    The default value is the fenced state: no receiver, no acks and no clients.
    """

    source: Peer | None = None
    acking: bool = False
    serving: bool = False
    """Clients may read."""
    draining: bool = False
    """Readers are refused although the replica is `serving`. Running statements and backups continue."""
    skips_fsync: bool = field(default=False, name="relaxed")
    """The applier omits fsyncs. Every other role is confirmed only after a flush."""
    max_lag: float | None = None
    """With `draining`: the agent readmits readers by itself while the replica is within this limit."""


FENCED_ROLE = ReplicaRole()

Role = PrimaryRole | ReplicaRole


class PreparationKind(StrEnum):
    SERVICE = "service"
    """Load the cache."""
    STOP = "stop"
    """Fail the health check, and close each reader's session when it is idle."""
    DEMOTION = "demotion"
    """Report long writes and backups. Sessions stay open through the change to read-only."""
    PROMOTION = "promotion"
    """Report backups, and do the work of a promotion that needs no stall."""


class Preparation(Struct, frozen=True, forbid_unknown_fields=True):
    """It is complete when the agent confirms it without a `preparation_blocker`."""

    kind: PreparationKind
    started_at: float
    timeout: float
    replicas: frozenset[str] = frozenset()
    """The instances that will attach after the promotion."""
    is_forced: bool = False
    """The planner waits no longer, and the agent may end sessions."""


def derive_id(cluster_secret: str, subject: str) -> str:
    """Return an ID that is as random as the secret and does not reveal it."""
    return hashlib.sha256(f"id/{subject}/{cluster_secret}".encode()).hexdigest()[:16]


class ManifestRows(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """What a recovery needs of a member's `RowState`."""

    ancestors: tuple[str, ...] = ()
    is_unverified: bool = False
    is_diverged: bool = False
    is_suspect: bool = False
    is_unproved: bool = False
    blocks_promotion: bool = False
    suspect_sequence: int = 0
    may_hold_original_values: bool = False


class ManifestMember(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    instance_id: str
    host: str
    zone: str
    agent_address: str
    has_data: bool
    is_removed: bool = False
    is_replacement_requested: bool = False
    failover_checkpoint: GtidSet | UnsetType = UNSET
    rows: ManifestRows | UnsetType = UNSET


class Manifest(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The part of a stored record that agents keep, so that a recovery can read it."""

    cluster_id: str
    version: Version
    """The record's version, which is at least the configuration's."""
    term: Version = INITIAL_VERSION
    earlier_terms: tuple[Version, ...] = ()
    forced_epoch: int = 0
    abandoned_cluster_ids: tuple[str, ...] = ()
    primary: tuple[str, str] | None
    """The instance and incarnation."""
    checkpoint: GtidSet
    no_op_set: GtidSet = EMPTY_GTID_SET
    ack_count: int
    replica_count: int
    last_instance_number: int
    members: tuple[tuple[str, ManifestMember], ...]
    predecessors: tuple[Predecessor, ...] = ()
    """The primary's agent closes their gates over the network, and retries until that succeeds."""
    detached_replicas: tuple[Predecessor, ...] | UnsetType = UNSET
    """Unhealthy replicas that the primary does not admit. Its agent closes their gates too."""
    failover_marks: GtidSet | UnsetType = UNSET
    """The agent adds them to the purged set before the instance gets a source or the primary's role."""
    disposition: Disposition | None = None
    is_ended: bool = False
    """The deletion or release can no longer be cancelled."""

    def has_forked_from(self, configuration: "Configuration") -> bool:
        """Return whether its instance stayed attached in an epoch that missed a forced promotion."""
        epoch = configuration.version.epoch
        known_epoch = configuration.manifest.forced_epoch if configuration.manifest else 0
        return (
            known_epoch < self.forced_epoch
            and epoch != self.forced_epoch
            and epoch < self.version.epoch
            and configuration.role != FENCED_ROLE
        )

    def includes_term(self, term: Version) -> bool:
        """Return whether the promotion `term` of an older manifest is part of this history."""
        return term.epoch in (INITIAL_VERSION.epoch, self.version.epoch) or any(
            term.epoch == earlier_term.epoch and term <= earlier_term for earlier_term in self.earlier_terms
        )


class Configuration(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    cluster: str
    instance: str
    instance_id: str = ""
    """Empty for an imported instance, and for one that format version 1 created."""
    version: Version
    engine_settings: EngineSettings
    cluster_secret: str
    """The key from which drivers derive the passwords of the cluster's accounts. Never logged."""
    account_secrets: AccountSecrets | UnsetType = UNSET
    lifecycle: Lifecycle = Lifecycle.RUNNING
    is_reusable: bool = False
    """The stopped copy may be started again, so the agent shuts it down cleanly instead of killing it."""
    provisioning: Bootstrap | CloneOrder | None = None
    """How to obtain data. Ignored once the instance has had data: nothing overwrites a copy."""
    clones_abandoned_at: Version = INITIAL_VERSION
    """When this rises, the agent ends every clone that reads from the instance."""
    incarnation: str | None = None
    """The only incarnation to which `role` applies. None addresses any, and `role` is then fenced."""
    role: Role = FENCED_ROLE
    errant_set: GtidSet = EMPTY_GTID_SET
    """Transactions that the agent exports before it stops or deletes the instance."""
    tail_order: TailOrder | None = None
    stores_password: bool = False
    """Unused. Stored configurations have this field."""
    preparation: Preparation | None = None
    verification: VerificationOrder | UnsetType = UNSET
    """Its removal suspends the comparison, and the same `number` resumes it."""
    table_scan_number: int | UnsetType = UNSET
    """A new value makes the primary list its nondeterministic tables anew, once it is writable."""
    withholds_key_rotation: bool | UnsetType = UNSET
    """A member may share its keyring file, and a rotation on any primary would replicate to it."""
    pacing_override: PacingOverride | UnsetType = UNSET
    backup: BackupSpec | UnsetType = UNSET
    backup_order: BackupOrder | UnsetType = UNSET
    is_held: bool = False
    """While the replica has a source, a stopped applier is neither restarted nor reported as failed."""
    is_hold_strict: bool | UnsetType = UNSET
    """`is_held` also applies without a source, because the controller ends a hold that a failover needs."""
    restarted_incarnation: str | None = None
    """The agent shuts this incarnation down cleanly, and starts the next."""
    disposition: Disposition | None = None
    """For a deletion the process stays stopped. For a release a replica stores its replication password."""
    manifest: Manifest | None = None
    """Attached when the configuration is sent, so that a changed member list causes no new version."""

    @property
    def is_restart_ordered(self) -> bool:
        return self.incarnation is not None and self.incarnation == self.restarted_incarnation

    @property
    def is_supervised(self) -> bool:
        """The agent keeps a process running."""
        return self.lifecycle is Lifecycle.RUNNING and self.disposition is not Disposition.DELETION

    @property
    def is_final(self) -> bool:
        return self.lifecycle in (Lifecycle.DELETED, Lifecycle.RELEASED)

    @property
    def is_name_freed(self) -> bool:
        """The server is released, and another cluster may have the name `cluster`."""
        return self.lifecycle is Lifecycle.RELEASED and self.disposition is Disposition.DELETION

    @property
    def is_deposed(self) -> bool:
        """For the last primary: a failover has promoted another instance."""
        primary = self.manifest.primary if self.manifest else None
        return self.role == FENCED_ROLE and primary is not None and primary[0] != self.instance

    def list_accepted_secrets(self) -> tuple[str, ...]:
        return self.account_secrets.accepted if self.account_secrets else (self.cluster_secret,)

    def defers_recovery(self, incarnation: str) -> bool:
        """Return whether the crashed `incarnation` awaits a `tail_order`. ackctl 0.2 sends no manifest."""
        is_primary = self.manifest is not None and self.manifest.primary == (self.instance, incarnation)
        return is_primary and self.tail_order != KeepTail()

    @property
    def cluster_id(self) -> str | None:
        """None for a tombstone of format version 1, which has neither a manifest nor a secret."""
        if self.manifest:
            return self.manifest.cluster_id
        return derive_id(self.cluster_secret, "cluster") if self.cluster_secret else None
