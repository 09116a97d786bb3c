"""Requests, responses and routes of the controller's HTTP API.

Bodies are JSON. A GET route takes its request fields from the query string, with a sequence as a repeated
parameter. Durations are seconds, sizes bytes, rates bytes per second and times seconds since the epoch.
"""

from dataclasses import dataclass
from typing import Annotated, Any, Generic, Literal, TypeVar

from msgspec import UNSET, Meta, Struct, UnsetType

from ackctl.api.rollouts import RolloutOptions, RolloutsResponse, RolloutStatus
from ackctl.config.limits import FleetLimits
from ackctl.config.spec import ClusterSpec, HostSpec
from ackctl.engines.mysql.takeover.report import ImportReport

MAX_REQUEST_SIZE = 8 * 1024**2
MAX_POLL_TIMEOUT = 60.0
MAX_HOLD_DURATION = 7 * 86400.0
MAX_NAME_COUNT = 20_000

ClusterStateName = Literal["ready", "resizing", "degraded", "blocked", "paused", "deleted", "released"]
CONVERGED_STATES: tuple[ClusterStateName, ...] = ("ready", "deleted", "released")
WriteState = Literal["accepted", "refused", "unavailable", "inactive", "unknown"]
ErrorCode = Literal["invalid", "unauthorized", "forbidden", "not_found", "conflict", "unavailable"]
IdempotencyKey = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.:-]{1,128}\Z")]
Name = Annotated[str, Meta(max_length=253)]
Names = Annotated[tuple[Name, ...], Meta(max_length=MAX_NAME_COUNT)]
Labels = Annotated[tuple[Name, ...], Meta(max_length=64)]
PollTimeout = Annotated[float, Meta(ge=0, le=MAX_POLL_TIMEOUT)]

OUTAGE_STATES: tuple[WriteState, ...] = ("refused", "unavailable")
ERROR_STATUSES: dict[ErrorCode, int] = {
    "invalid": 400,
    "unauthorized": 401,
    "forbidden": 403,
    "not_found": 404,
    "conflict": 409,
    "unavailable": 503,
}


class ErrorResponse(Struct, frozen=True):
    """After `unavailable`, a client repeats the request with the same key, at any controller."""

    code: ErrorCode
    message: str


# Requests


class Request(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """A request without fields, and the base of all others."""


class Selection(Request, frozen=True, kw_only=True):
    clusters: Annotated[
        Names,
        Meta(
            description="Names or shell patterns. Without `clusters` and `labels`, a query selects every "
            "cluster."
        ),
    ] = ()
    labels: Annotated[Labels, Meta(description="`key=value` pairs, all of which must match.")] = ()


class WaitRequest(Selection, frozen=True, kw_only=True):
    timeout: PollTimeout = 10.0


class EventsRequest(Request, frozen=True, kw_only=True):
    cluster: Name | None = None
    after: Annotated[
        Annotated[int, Meta(ge=0, le=2**62)] | None,
        Meta(
            description="The `cursor` of the previous response. None returns the most recent `limit` events."
        ),
    ] = None
    before: Annotated[
        Annotated[int, Meta(ge=0, le=2**62)] | None,
        Meta(description="Selects the events with a lower `sequence`, for paging backward."),
    ] = None
    kinds: Annotated[
        Annotated[tuple[Name, ...], Meta(max_length=16)],
        Meta(description="Selects the events of these kinds."),
    ] = ()
    limit: Annotated[int, Meta(ge=1, le=10_000)] = 1000
    timeout: Annotated[PollTimeout, Meta(description="How long to wait if no event follows `after`.")] = 0.0


class HistoryRequest(Request, frozen=True, kw_only=True):
    cluster: Name
    duration: Annotated[float, Meta(gt=0, le=12 * 3600)] = 900.0


class RolloutsRequest(Request, frozen=True, kw_only=True):
    rollout: Annotated[
        Name | None,
        Meta(
            description="None selects the unfinished rollouts and those that finished in the last 24 hours."
        ),
    ] = None


class Change(Request, frozen=True, kw_only=True):
    idempotency_key: Annotated[
        IdempotencyKey | None,
        Meta(description="A repeated request returns its first result and changes nothing."),
    ] = None


class ApplyRequest(Change, frozen=True, kw_only=True):
    hosts: Annotated[dict[Name, HostSpec], Meta(max_length=MAX_NAME_COUNT)] = {}
    clusters: Annotated[dict[Name, ClusterSpec], Meta(max_length=MAX_NAME_COUNT)] = {}
    limits: FleetLimits | None = None
    expected_generations: Annotated[
        Annotated[dict[Name, int], Meta(max_length=MAX_NAME_COUNT)],
        Meta(description="By cluster. 0 expects that the cluster does not exist."),
    ] = {}
    dry_run: bool = False
    rollout: Annotated[
        RolloutOptions | None,
        Meta(
            description="None changes every cluster at once. Hosts, limits and new clusters are never "
            "part of a rollout."
        ),
    ] = None


class HostsRequest(Change, frozen=True, kw_only=True):
    hosts: Names


class CordonRequest(HostsRequest, frozen=True, kw_only=True):
    """The hosts keep their instances and get no new one."""


class UncordonRequest(HostsRequest, frozen=True, kw_only=True):
    """The hosts accept instances again."""


class DrainRequest(HostsRequest, frozen=True, kw_only=True):
    """The hosts are cordoned, and their instances are replaced."""

    dry_run: bool = False
    rollout: Annotated[RolloutOptions | None, Meta(description="None changes every cluster at once.")] = None


class RetireRequest(HostsRequest, frozen=True, kw_only=True):
    """The hosts must be cordoned and have no running instance."""


class ClusterChange(Change, frozen=True, kw_only=True):
    clusters: Annotated[
        Names, Meta(description="As in `Selection`, but either `clusters` or `labels` is required.")
    ] = ()
    labels: Labels = ()
    expected_generation: int | None = None
    dry_run: bool = False


class ResizeRequest(ClusterChange, frozen=True, kw_only=True):
    replicas: Annotated[
        int | None,
        Meta(
            description="With `remove`, the default is the declared count minus the number of removed "
            "instances."
        ),
    ] = None
    replica_delta: Annotated[
        int | None,
        Meta(
            description="Added to each cluster's declared count. It needs `idempotency_key` or "
            "`expected_generation`."
        ),
    ] = None
    ack_count: int | None = None
    ack_floor: int | None = None
    remove: Names = ()
    rollout: Annotated[RolloutOptions | None, Meta(description="None changes every cluster at once.")] = None


class ReplaceRequest(ClusterChange, frozen=True, kw_only=True):
    instance: Name
    to_host: Name | None = None


class SwitchoverRequest(ClusterChange, frozen=True, kw_only=True):
    target: Name | None = None
    ignore_window: Annotated[
        bool, Meta(description="Permits a switchover outside the cluster's `switchover_window`.")
    ] = False


class FailoverRequest(ClusterChange, frozen=True, kw_only=True):
    accept_data_loss: bool = False


class HoldRequest(ClusterChange, frozen=True, kw_only=True):
    instance: Name
    duration: Annotated[
        Annotated[float, Meta(ge=0, le=MAX_HOLD_DURATION)], Meta(description="0 ends the hold.")
    ]


class SkipWaitRequest(ClusterChange, frozen=True, kw_only=True):
    """The current waits for clients and cache loads end. Later ones are not affected."""


class RestartRequest(ClusterChange, frozen=True, kw_only=True):
    """Every instance restarts once. A halted restart continues instead."""


class ConfirmedChange(ClusterChange, frozen=True, kw_only=True):
    confirm: Annotated[
        Name, Meta(description="The name of the only cluster in `clusters`. Only `dry_run` needs none.")
    ] = ""


class DeleteRequest(ConfirmedChange, frozen=True, kw_only=True):
    """The instances stop now, and their data is deleted after `removal_retention`."""


class ReleaseRequest(ConfirmedChange, frozen=True, kw_only=True):
    """The servers keep running semi-synchronously, without failover."""


class PauseRequest(ClusterChange, frozen=True, kw_only=True):
    """Failover, readmission and the K policy continue."""


class ResumeRequest(ClusterChange, frozen=True, kw_only=True):
    """The held resize steps, clones and deletions continue."""


class CancelRequest(ClusterChange, frozen=True, kw_only=True):
    """Unfinished replacements, removals, restarts, deletions and releases are withdrawn too."""


class AdoptRequest(ClusterChange, frozen=True, kw_only=True):
    """Recover clusters from the state of their agents, after a loss or restore of the store."""

    lost_hosts: Annotated[
        Names,
        Meta(description="Hosts that the recovery does not wait for. Writes that only they hold are lost."),
    ] = ()
    keep_history: Annotated[
        str | None,
        Meta(description="The ID of the history to continue, if the status reports `conflicting_histories`."),
    ] = None
    create: Annotated[
        bool, Meta(description="Create an empty cluster if the status reports `creation_unconfirmed`.")
    ] = False


class DeleteOrphanRequest(ClusterChange, frozen=True, kw_only=True):
    instance: str
    host: str


class RolloutChange(Change, frozen=True, kw_only=True):
    rollout: Name


class PauseRolloutRequest(RolloutChange, frozen=True, kw_only=True):
    """Clusters that have started continue."""


class ResumeRolloutRequest(RolloutChange, frozen=True, kw_only=True):
    ignored_clusters: Annotated[
        Names,
        Meta(
            description="The rollout no longer waits for these changed clusters, nor halts because of them."
        ),
    ] = ()


class CancelRolloutRequest(RolloutChange, frozen=True, kw_only=True):
    revert: Annotated[
        bool, Meta(description="Declare the previous values of the changed clusters again.")
    ] = False


class AdoptServersRequest(Request, frozen=True, kw_only=True):
    """Take over a running MySQL cluster. A repeated request resumes the adoption or changes nothing."""

    cluster: Name
    servers: Annotated[
        Annotated[dict[str, str], Meta(min_length=1)],
        Meta(
            description="By host: the path, on that host, of a MySQL option file with an administrative "
            "login."
        ),
    ]
    admin_accounts: Annotated[
        tuple[str, ...], Meta(description="The `user@host` accounts that may bypass the write gate.")
    ] = ()
    dry_run: bool = False


# Responses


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
    rate_limit: float = 0.0
    remaining_seconds: float | None = None
    stalled_seconds: Annotated[
        float | None, Meta(description="Set once the clone has copied nothing for 5 seconds.")
    ] = None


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
        bool, Meta(description="The replica refuses readers, because it lags while a fresher one serves.")
    ] = False
    busy_with: Annotated[
        str | None, Meta(description="The long statement or the lock that holds the applier.")
    ] = None
    apply_rate: float = 0.0
    data_size: int = 0
    disk: InstanceDiskStatus | None = None
    clone: CloneStatus | None = None
    replacement_cause: str | None = None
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
    generation: int
    completed_generation: int = 0
    spec: ClusterSpec
    primary: str | None
    ack_count: int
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
    commit_rate: Annotated[float | UnsetType, Meta(description="Omitted while `writes` is `unknown`.")] = (
        UNSET
    )
    remaining_seconds: Annotated[
        float | None, Meta(description="The estimated time until every new replica has caught up.")
    ] = None
    discard_count: Annotated[
        int,
        Meta(
            description="Failed clones, and copies that became unusable, since the creation or the last "
            "restore."
        ),
    ] = 0
    queue_position: Annotated[
        int | None,
        Meta(description="The position of the cluster's first clone that waits for a budget, from 1."),
    ] = None
    controller: Annotated[
        str | None, Meta(description="The controller that owns the cluster. None if it did not answer.")
    ] = None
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
    clone_count: int
    is_cordoned: bool
    is_draining: bool
    is_reachable: bool
    instances: Annotated[
        tuple[str, ...],
        Meta(description="The instances that are not removed. A drain is complete when there is none."),
    ]
    clusters: tuple[str, ...]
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
    steps: tuple[PlannedStep, ...] = ()
    hosts: Annotated[tuple[str, ...], Meta(description="The hosts that receive a new instance.")] = ()
    donors: tuple[str, ...] = ()
    retained_copies: Annotated[
        tuple[RetainedCopyStatus, ...], Meta(description="As they are before the first step.")
    ] = ()
    clone_count: int = 0
    disk_size: Annotated[int, Meta(description="The space that each new instance reserves.")] = 0
    estimated_seconds: float = 0.0
    tolerated_failures: Annotated[int, Meta(description="At the weakest step.")] = 0
    warnings: tuple[str, ...] = ()
    blocked_reason: str | None = None


class FleetPlan(Struct, frozen=True, kw_only=True):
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


class AdoptServersResponse(Struct, frozen=True, kw_only=True):
    report: ImportReport
    result: Annotated[
        ChangeResult | None, Meta(description="None for `dry_run`, and if the report has a blocker.")
    ] = None


# Routes

RequestT = TypeVar("RequestT", bound=Request)
ResponseT = TypeVar("ResponseT", bound=Struct)


@dataclass(frozen=True)
class Route(Generic[RequestT, ResponseT]):
    """A GET route needs read-only credentials, and a POST route operator credentials."""

    method: Literal["GET", "POST"]
    path: str
    request_type: type[RequestT]
    response_type: type[ResponseT]
    summary: str


STATUS = Route("GET", "/v1/status", Selection, StatusResponse, "Get the status of clusters")
WAIT = Route("GET", "/v1/wait", WaitRequest, WaitResponse, "Wait until clusters are ready, blocked or paused")
EVENTS = Route("GET", "/v1/events", EventsRequest, EventsResponse, "Read or follow the event log")
HISTORY = Route("GET", "/v1/history", HistoryRequest, HistoryResponse, "Get a cluster's latency history")
FLEET = Route("GET", "/v1/fleet", Request, FleetResponse, "Get hosts, controllers and clone budgets")
APPLY = Route("POST", "/v1/apply", ApplyRequest, ChangeResponse, "Declare hosts, clusters and limits")
RESIZE = Route("POST", "/v1/resize", ResizeRequest, ChangeResponse, "Change replica and ack counts")
REPLACE = Route("POST", "/v1/replace", ReplaceRequest, ChangeResponse, "Replace an instance")
SWITCHOVER = Route("POST", "/v1/switchover", SwitchoverRequest, ChangeResponse, "Promote a replica")
FAILOVER = Route("POST", "/v1/failover", FailoverRequest, ChangeResponse, "Order a failover")
HOLD = Route("POST", "/v1/hold", HoldRequest, ChangeResponse, "Hold a replica for maintenance")
SKIP_WAIT = Route("POST", "/v1/skip-wait", SkipWaitRequest, ChangeResponse, "End the waits for clients")
RESTART = Route("POST", "/v1/restart", RestartRequest, ChangeResponse, "Restart one instance at a time")
DELETE = Route("POST", "/v1/delete", DeleteRequest, ChangeResponse, "Delete a cluster")
RELEASE = Route("POST", "/v1/release", ReleaseRequest, ChangeResponse, "Stop managing a running cluster")
PAUSE = Route("POST", "/v1/pause", PauseRequest, ChangeResponse, "Pause resize steps, clones and deletions")
RESUME = Route("POST", "/v1/resume", ResumeRequest, ChangeResponse, "Resume paused clusters")
CANCEL = Route("POST", "/v1/cancel", CancelRequest, ChangeResponse, "Declare the previous spec again")
ADOPT = Route("POST", "/v1/adopt", AdoptRequest, ChangeResponse, "Recover clusters")
DELETE_ORPHAN = Route("POST", "/v1/delete-orphan", DeleteOrphanRequest, ChangeResponse, "Delete an orphan")
ADOPT_SERVERS = Route(
    "POST", "/v1/adopt-servers", AdoptServersRequest, AdoptServersResponse, "Take over running MySQL servers"
)
CORDON = Route("POST", "/v1/cordon", CordonRequest, ChangeResponse, "Exclude hosts from placement")
UNCORDON = Route("POST", "/v1/uncordon", UncordonRequest, ChangeResponse, "End a cordon or a drain")
DRAIN = Route("POST", "/v1/drain", DrainRequest, ChangeResponse, "Cordon hosts and replace their instances")
RETIRE = Route("POST", "/v1/retire", RetireRequest, ChangeResponse, "Unregister drained hosts")
ROLLOUTS = Route("GET", "/v1/rollouts", RolloutsRequest, RolloutsResponse, "Get the status of rollouts")
PAUSE_ROLLOUT = Route("POST", "/v1/pause-rollout", PauseRolloutRequest, ChangeResponse, "Pause a rollout")
RESUME_ROLLOUT = Route("POST", "/v1/resume-rollout", ResumeRolloutRequest, ChangeResponse, "Resume a rollout")
CANCEL_ROLLOUT = Route("POST", "/v1/cancel-rollout", CancelRolloutRequest, ChangeResponse, "Cancel a rollout")

ROUTES: tuple[Route[Any, Any], ...] = (
    STATUS,
    WAIT,
    EVENTS,
    HISTORY,
    FLEET,
    APPLY,
    RESIZE,
    REPLACE,
    SWITCHOVER,
    FAILOVER,
    HOLD,
    SKIP_WAIT,
    RESTART,
    DELETE,
    RELEASE,
    PAUSE,
    RESUME,
    CANCEL,
    ADOPT,
    ADOPT_SERVERS,
    DELETE_ORPHAN,
    CORDON,
    UNCORDON,
    DRAIN,
    RETIRE,
    ROLLOUTS,
    PAUSE_ROLLOUT,
    RESUME_ROLLOUT,
    CANCEL_ROLLOUT,
)
