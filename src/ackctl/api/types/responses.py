"""The responses of the controller's HTTP API."""

from typing import Annotated, Any, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from ackctl.api.archive import ArchiveSummary
from ackctl.api.rollouts import RolloutStatus
from ackctl.config.changes import KeyChange
from ackctl.config.limits import FleetLimits
from ackctl.config.spec import ClusterSpec
from ackctl.engines.mysql.takeover.report import ImportReport

ClusterStateName = Literal["ready", "resizing", "degraded", "blocked", "paused", "deleted", "released"]
CONVERGED_STATES: tuple[ClusterStateName, ...] = ("ready", "deleted", "released")
WriteState = Literal["accepted", "refused", "unavailable", "inactive", "unknown"]
ErrorCode = Literal["invalid", "unauthorized", "forbidden", "not_found", "conflict", "unavailable"]
OUTAGE_STATES: tuple[WriteState, ...] = ("refused", "unavailable")
ERROR_STATUSES: dict[ErrorCode, int] = {
    "invalid": 400,
    "unauthorized": 401,
    "forbidden": 403,
    "not_found": 404,
    "conflict": 409,
    "unavailable": 503,
}
UNKNOWN_ACK_COUNT = 0


class ErrorResponse(Struct, frozen=True):
    """After `unavailable`, a client repeats the request with the same key, at any controller."""

    code: ErrorCode
    message: str


class LimitStatus(Struct, frozen=True, kw_only=True):
    kind: Annotated[str, Meta(description="`cap`, `disk`, `link`, `cpu`, `operator` or `suspension`.")]
    value: Annotated[
        float,
        Meta(description="Idle cores for `cpu`, the device's rate for `disk`, and otherwise the job's rate."),
    ]
    host: Annotated[str, Meta(description="In a chain, it can be the donor's or another recipient's.")]
    description: str


class ThrottleStatus(Struct, frozen=True, kw_only=True):
    mode: Literal["rate", "suspended", "unpaced"]
    rate: int | None = None
    expires_at: float
    exemption: Annotated[str | None, Meta(description="Why the throttle currently slows nothing.")] = None


class CloneStatus(Struct, frozen=True, kw_only=True):
    donor: Annotated[str | None, Meta(description="None while the clone is queued.")] = None
    chain: Annotated[
        tuple[str, ...],
        Meta(
            description="The recipients that share the donor's stream, in the order in which it passes them."
        ),
    ] = ()
    queue_position: int | None = None
    queue_budget: Annotated[
        str | None, Meta(description="The exhausted budget for which a queued clone waits.")
    ] = None
    attempt: int = 0
    copied_bytes: int = 0
    total_bytes: int = 0
    rate: float = 0.0
    link_bytes: Annotated[int, Meta(description="The size of `copied_bytes` on the link.")] = 0
    link_rate: Annotated[float, Meta(description="Link bytes per second, which `rate_limit` bounds.")] = 0.0
    has_basis: Annotated[bool, Meta(description="Pages that the host already has are not sent.")] = False
    rate_limit: float = 0.0
    limited_by: Annotated[LimitStatus | None, Meta(description="None if no limit is known.")] = None
    remaining_seconds: float | None = None
    stalled_seconds: Annotated[
        float | None, Meta(description="Set once the clone has copied nothing for 5 seconds.")
    ] = None


class ComparisonStatus(Struct, frozen=True, kw_only=True):
    reference: Annotated[str, Meta(description="The instance with which the rows are compared.")]
    cause: str
    tables: Annotated[tuple[str, ...], Meta(description="Empty for all tables.")] = ()
    compared_bytes: int = 0
    total_bytes: int = 0
    rate: float = 0.0
    remaining_seconds: float | None = None
    blocker: Annotated[str | None, Meta(description="Why the comparison makes no progress.")] = None


class VerificationStatus(Struct, frozen=True, kw_only=True):
    """The last verification that a command or `verify_interval` has requested."""

    requested_at: float
    finished_at: float | None = None
    tables: Annotated[tuple[str, ...], Meta(description="Empty for all tables.")] = ()
    differences: Annotated[
        dict[str, str], Meta(description="For each copy that differs, the tables and key ranges.")
    ] = {}
    error: Annotated[str | None, Meta(description="Why some rows were not compared.")] = None


class BackupStatus(Struct, frozen=True, kw_only=True):
    last_backup_id: Annotated[str | None, Meta(description="None if the store knows of no complete one.")] = (
        None
    )
    last_finished_at: float | None = None
    next_start_at: Annotated[float | None, Meta(description="None while a backup is due or runs.")] = None
    is_requested: Annotated[
        bool, Meta(description="No backup that began after the last command is complete.")
    ] = False
    instance: Annotated[str | None, Meta(description="The replica from which a backup is being taken.")] = (
        None
    )
    copied_bytes: int = 0
    total_bytes: int = 0
    stored_bytes: Annotated[int, Meta(description="What this attempt has uploaded for `copied_bytes`.")] = 0
    failure_count: Annotated[
        int, Meta(description="The failed attempts since the last command or success.")
    ] = 0
    error: str | None = None


class InstanceDiskStatus(Struct, frozen=True, kw_only=True):
    total_size: int
    data_growth_rate: int
    log_size: int
    log_write_rate: int
    log_seconds: Annotated[int, Meta(description="How far back the log reaches, at least.")]
    relay_log_size: int
    free_size: Annotated[int, Meta(description="Of the file system that holds the data.")]
    is_low: bool


class InstanceStatus(Struct, frozen=True, kw_only=True):
    name: str
    role: Literal["primary", "replica"]
    state: str
    acking: bool
    host: str
    zone: str
    address: Annotated[str, Meta(description="The client port. Empty while the instance is unreachable.")]
    agent_address: Annotated[str, Meta(description="Where a load balancer checks the instance.")] = ""
    engine_version: Annotated[
        str,
        Meta(
            description="The release of the running MySQL server. Empty if it is unknown, and for the "
            "simulator."
        ),
    ] = ""
    pending_options: Annotated[
        tuple[str, ...],
        Meta(description="The declared engine options that take effect when the instance restarts."),
    ] = ()
    differing_settings: Annotated[
        tuple[str, ...],
        Meta(
            description="The settings that applications see and that differ from the primary's, each with"
            " both values."
        ),
    ] = ()
    warnings: tuple[str, ...] = ()
    lag_seconds: float | None = None
    is_draining: Annotated[
        bool, Meta(description="The replica refuses readers, because it lags or has lost its source.")
    ] = False
    is_held: Annotated[
        bool | None, Meta(description="None until the agent has confirmed the instance's configuration.")
    ] = False
    busy_with: Annotated[
        str | None, Meta(description="The long statement or the lock that holds the applier.")
    ] = None
    apply_rate: float = 0.0
    data_size: int = 0
    disk: InstanceDiskStatus | None = None
    clone: CloneStatus | None = None
    limited_by: Annotated[
        LimitStatus | None, Meta(description="Of a job other than its own clone, such as a catch-up.")
    ] = None
    replacement_cause: str | None = None
    verified_at: Annotated[
        float | None, Meta(description="When a comparison last found all its rows equal. None if never.")
    ] = None
    comparison: ComparisonStatus | None = None
    difference: Annotated[
        str | None, Meta(description="The tables and key ranges in which a `diverged` copy differs.")
    ] = None
    error: str | None = None


class OrphanStatus(Struct, frozen=True):
    instance: str
    host: str


class RetainedCopyStatus(Struct, frozen=True, kw_only=True):
    instance: str
    host: str
    size: Annotated[int | None, Meta(description="Bytes on the disk. None while the host is unreachable.")]
    remaining_seconds: Annotated[int, Meta(description="Until `removal_retention` ends.")]
    holds_log: Annotated[bool, Meta(description="The members keep its backlog, also beyond `max_log_size`.")]
    is_reusable: Annotated[bool, Meta(description="The next replica could be this copy instead of a clone.")]
    reason: str
    reason_code: str


class ClusterStatus(Struct, frozen=True, kw_only=True):
    name: str
    state: ClusterStateName
    reason: str
    reason_code: str = ""
    next_action: str | None = None
    is_paused: Annotated[bool, Meta(description="Also set while `state` is `degraded` or `blocked`.")] = False
    generation: int
    completed_generation: int = 0
    spec: ClusterSpec
    primary: str | None
    ack_count: Annotated[int, Meta(description="K as the primary has confirmed it. 0 if it is unknown.")]
    connected_acker_count: Annotated[
        int,
        Meta(
            description="As the primary counts them, suspended replicas included. 0 while it is unobserved."
        ),
    ] = 0
    working_acker_count: Annotated[
        int | None,
        Meta(
            description="The ackers that are known to respond. None while the primary is unobserved or "
            "does not respond."
        ),
    ] = None
    writes: Annotated[
        WriteState,
        Meta(
            description="`unavailable` if the primary is down or hangs; `inactive` before and after the "
            "cluster's service."
        ),
    ] = "unknown"
    is_gate_open: Annotated[bool | None, Meta(description="None while the primary is unobserved.")] = None
    commit_latency: Annotated[
        float | None, Meta(description="The recent mean wait for acks. None unless writes are accepted.")
    ] = None
    commit_p99: Annotated[
        float | None,
        Meta(description="Of the commits of the last 10 to 15 seconds, as the engine measures them."),
    ] = None
    commit_rate: Annotated[
        float | UnsetType, Meta(description="Omitted while `writes` is `unknown`, and after a release.")
    ] = UNSET
    remaining_seconds: Annotated[
        float | None, Meta(description="The estimated time until every new replica has caught up.")
    ] = None
    estimated_failover_seconds: Annotated[
        float | None,
        Meta(
            description="How long writes would stop if the primary's host were lost now. None if no "
            "replica is known to be promotable."
        ),
    ] = None
    survives_zone_loss: Annotated[
        bool | None,
        Meta(
            description="Whether writes would resume after the loss of any one zone, without an operator "
            "or a clone. None while the primary is unobserved, and outside the cluster's service."
        ),
    ] = None
    critical_zones: Annotated[tuple[str, ...], Meta(description="Those whose loss would stop writes.")] = ()
    commit_delay: Annotated[
        float, Meta(description="The seconds by which `max_failover_lag` delays each commit.")
    ] = 0.0
    discard_count: Annotated[
        int,
        Meta(
            description="Failed clones, and copies that became unusable, since the creation or the last "
            "restore."
        ),
    ] = 0
    failed_over_at: Annotated[float | None, Meta(description="When a failover last ended.")] = None
    incident_times: Annotated[
        dict[str, float],
        Meta(description="The last `exposure`, `data_loss`, `failover`, `gate_closure` and `switchover`."),
    ] = {}
    queue_position: Annotated[
        int | None,
        Meta(description="The position of the cluster's first clone that waits for a budget, from 1."),
    ] = None
    controller: Annotated[
        str | None, Meta(description="The controller that owns the cluster. None if it did not answer.")
    ] = None
    verified_at: Annotated[
        float | None, Meta(description="The oldest `verified_at` of its replicas. None if one has none.")
    ] = None
    verification: VerificationStatus | None = None
    verification_error: Annotated[
        str | None, Meta(description="Why no rows are compared until the next `verify` or promotion.")
    ] = None
    backup: Annotated[BackupStatus | None, Meta(description="None if the spec has no `backup`.")] = None
    archive: Annotated[ArchiveSummary | None, Meta(description="None if no log is archived.")] = None
    throttle: ThrottleStatus | None = None
    is_throttle_confirmed: Annotated[
        bool, Meta(description="The agents have received `throttle`, or its end.")
    ] = True
    instances: tuple[InstanceStatus, ...] = ()
    retained_copies: tuple[RetainedCopyStatus, ...] = ()
    orphans: Annotated[
        tuple[OrphanStatus, ...],
        Meta(description="Stopped instances that are no members. Only an operator deletes their data."),
    ] = ()
    rollouts: Annotated[
        tuple[str, ...], Meta(description="The rollouts that have yet to change or revert the cluster.")
    ] = ()


class StatusResponse(Struct, frozen=True, kw_only=True):
    clusters: tuple[ClusterStatus, ...]
    rollouts: Annotated[
        tuple[RolloutStatus, ...], Meta(description="The unfinished rollouts that include one of `clusters`.")
    ] = ()


class WaitResponse(StatusResponse, frozen=True, kw_only=True):
    """Sent when every selected cluster is ready, blocked or paused, or after `timeout`."""

    is_ready: bool


class HostDiskStatus(Struct, frozen=True, kw_only=True):
    capacity: int
    free_size: int
    data_size: int
    data_growth_rate: int
    log_size: Annotated[int, Meta(description="Includes relay logs.")]
    log_write_rate: int
    retained_size: Annotated[int, Meta(description="Stopped copies.")]
    deleting_size: int
    reserved_size: Annotated[int, Meta(description="What unfinished clones will still need.")]
    is_low: bool


class HostStatus(Struct, frozen=True, kw_only=True):
    name: str
    address: str
    zone: str
    slots: int
    used_slots: int
    labels: dict[str, str] = {}
    memory: int | None = None
    reserved_memory: Annotated[int, Meta(description="The declared buffer pools of its instances.")] = 0
    clone_count: int
    is_cordoned: bool
    is_draining: bool
    is_reachable: bool
    is_connecting: Annotated[
        bool, Meta(description="The controller has had neither a report nor a timeout from the agent.")
    ] = False
    instances: Annotated[
        tuple[str, ...],
        Meta(description="The instances that are not removed. A drain is complete when there is none."),
    ]
    clusters: tuple[str, ...]
    primaries: Annotated[tuple[str, ...], Meta(description="The clusters whose primary is here.")] = ()
    retained_copies: tuple[str, ...] = ()
    disk: Annotated[HostDiskStatus | None, Meta(description="None while the host is unreachable.")] = None


class ControllerStatus(Struct, frozen=True, kw_only=True):
    name: str
    address: str
    cluster_count: int


class FleetResponse(Struct, frozen=True, kw_only=True):
    hosts: tuple[HostStatus, ...]
    controllers: tuple[ControllerStatus, ...]
    limits: FleetLimits
    clone_count: int
    queued_clone_count: int
    rollouts: Annotated[tuple[RolloutStatus, ...], Meta(description="The unfinished ones.")] = ()
    last_finished_rollout: Annotated[RolloutStatus | None, Meta(description="Of the last 24 hours.")] = None
    is_store_available: Annotated[bool, Meta(description="The store answers reads and accepts writes.")]
    is_store_full: Annotated[
        bool, Meta(description="If False, the other fields are the last known state.")
    ] = False


class Event(Struct, frozen=True, kw_only=True):
    sequence: int
    time: float
    cluster: Annotated[str | None, Meta(description="None for an event of a host or of the fleet.")]
    kind: str
    message: str
    actor: str
    details: dict[str, Any] = {}


class EventsResponse(Struct, frozen=True, kw_only=True):
    events: tuple[Event, ...]
    cursor: int


class HistoryPoint(Struct, frozen=True, kw_only=True):
    """The worst values that the status had in the interval from `time`."""

    time: float
    has_outage: bool
    commit_p99: float | None
    commit_latency: float | None


class HistoryResponse(Struct, frozen=True, kw_only=True):
    time: float
    interval: float
    points: Annotated[
        tuple[HistoryPoint, ...],
        Meta(description="An observed cluster has one at least every 10 seconds, or else in every interval."),
    ]


class PlannedStep(Struct, frozen=True, kw_only=True):
    kind: str
    description: str


class ClusterPlan(Struct, frozen=True, kw_only=True):
    cluster: str
    changes: Annotated[tuple[KeyChange, ...], Meta(description="The keys of the spec that change.")] = ()
    steps: tuple[PlannedStep, ...] = ()
    hosts: Annotated[tuple[str, ...], Meta(description="The hosts that receive a new instance.")] = ()
    donors: tuple[str, ...] = ()
    retained_copies: Annotated[
        tuple[RetainedCopyStatus, ...], Meta(description="As they are before the first step.")
    ] = ()
    clone_count: int = 0
    link_size: Annotated[int, Meta(description="The estimated bytes that the donors send.")] = 0
    page_copy_size: Annotated[
        int, Meta(description="The bytes that a clone copies again, because they change while it runs.")
    ] = 0
    page_copy_seconds: float = 0.0
    donor_memory_size: Annotated[int, Meta(description="What a donor needs to list those pages.")] = 0
    disk_size: Annotated[int, Meta(description="The space that each new instance reserves.")] = 0
    estimated_seconds: float = 0.0
    tolerated_failures: Annotated[int, Meta(description="At the weakest step.")] = 0
    survives_zone_loss: Annotated[
        bool | None, Meta(description="After the last step. `warnings` reports a temporary loss of it.")
    ] = None
    warnings: tuple[str, ...] = ()
    blocked_reason: str | None = None


class FleetPlan(Struct, frozen=True, kw_only=True):
    changes: Annotated[
        tuple[KeyChange, ...], Meta(description="The keys under `hosts` and `limits` that change.")
    ] = ()
    binding_budget: Annotated[str | None, Meta(description="The budget for which clones wait longest.")] = (
        None
    )
    available_sizes: Annotated[
        dict[str, int],
        Meta(description="For each host that receives an instance, the room that remains above its reserve."),
    ] = {}
    clusters: tuple[ClusterPlan, ...] = ()
    estimated_seconds: float = 0.0


class ChangeResult(Struct, frozen=True, kw_only=True):
    kind: Literal["cluster", "host", "limits", "rollout"]
    name: str
    outcome: Annotated[
        Literal["created", "changed", "unchanged", "scheduled"],
        Meta(description="`scheduled` means that the rollout of the response will change the cluster."),
    ]
    generation: int | None = None


class ChangeResponse(Struct, frozen=True, kw_only=True):
    results: tuple[ChangeResult, ...]
    plan: Annotated[FleetPlan | None, Meta(description="Set for `dry_run`.")] = None
    rollout: RolloutStatus | None = None
    warnings: Annotated[
        tuple[str, ...], Meta(description="The effects on earlier resizes and on unfinished rollouts.")
    ] = ()


class ResumeReaderResponse(Struct, frozen=True, kw_only=True):
    gtid_set: Annotated[str, Meta(description="The set with which the reader resumes.")]
    missing_set: Annotated[str, Meta(description="The part of `gtid_set` that the request lacks.")]


class AdoptServersResponse(Struct, frozen=True, kw_only=True):
    report: ImportReport
    result: Annotated[
        ChangeResult | None, Meta(description="None for `dry_run`, and if the report has a blocker.")
    ] = None
