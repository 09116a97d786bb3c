"""The method, path and types of each route of the controller's HTTP API."""

from dataclasses import dataclass
from typing import Any, Generic, Literal, TypeVar

from msgspec import Struct

from ackctl.api.archive import BackupsResponse
from ackctl.api.rollouts import RolloutsResponse
from ackctl.api.types.requests import (
    AdoptRequest,
    AdoptServersRequest,
    ApplyRequest,
    BackupRequest,
    BackupsRequest,
    CancelRequest,
    CancelRolloutRequest,
    CordonRequest,
    DeleteOrphanRequest,
    DeleteRequest,
    DrainRequest,
    EventsRequest,
    FailoverRequest,
    HistoryRequest,
    HoldRequest,
    PauseRequest,
    PauseRolloutRequest,
    RebalanceRequest,
    ReleaseRequest,
    ReplaceRequest,
    Request,
    ResizeRequest,
    RestartRequest,
    RestoreRequest,
    ResumeReaderRequest,
    ResumeRequest,
    ResumeRolloutRequest,
    RetireRequest,
    RolloutsRequest,
    RotatePasswordsRequest,
    Selection,
    SkipWaitRequest,
    SwitchoverRequest,
    ThrottleRequest,
    UncordonRequest,
    VerifyRequest,
    WaitRequest,
)
from ackctl.api.types.responses import (
    AdoptServersResponse,
    ChangeResponse,
    EventsResponse,
    FleetResponse,
    HistoryResponse,
    ResumeReaderResponse,
    StatusResponse,
    WaitResponse,
)

RequestT = TypeVar("RequestT", bound=Request)
ResponseT = TypeVar("ResponseT", bound=Struct)


@dataclass(frozen=True)
class Route(Generic[RequestT, ResponseT]):
    """A GET route and the dry run of a `Change` need read-only credentials, and the rest an operator's."""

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
BACKUPS = Route("GET", "/v1/backups", BackupsRequest, BackupsResponse, "List what can be restored")
APPLY = Route("POST", "/v1/apply", ApplyRequest, ChangeResponse, "Declare hosts, clusters and limits")
RESIZE = Route("POST", "/v1/resize", ResizeRequest, ChangeResponse, "Change replica and ack counts")
REPLACE = Route("POST", "/v1/replace", ReplaceRequest, ChangeResponse, "Replace an instance")
REBALANCE = Route("POST", "/v1/rebalance", RebalanceRequest, ChangeResponse, "Spread copies and primaries")
VERIFY = Route("POST", "/v1/verify", VerifyRequest, ChangeResponse, "Compare the rows of the copies")
THROTTLE = Route("POST", "/v1/throttle", ThrottleRequest, ChangeResponse, "Change the pacing of clones")
BACKUP = Route("POST", "/v1/backup", BackupRequest, ChangeResponse, "Take a backup")
RESTORE = Route("POST", "/v1/restore", RestoreRequest, ChangeResponse, "Create a cluster from a backup")
SWITCHOVER = Route("POST", "/v1/switchover", SwitchoverRequest, ChangeResponse, "Promote a replica")
FAILOVER = Route("POST", "/v1/failover", FailoverRequest, ChangeResponse, "Order a failover")
HOLD = Route("POST", "/v1/hold", HoldRequest, ChangeResponse, "Hold a replica for maintenance")
SKIP_WAIT = Route("POST", "/v1/skip-wait", SkipWaitRequest, ChangeResponse, "End the waits for clients")
RESUME_READER = Route(
    "POST", "/v1/resume-reader", ResumeReaderRequest, ResumeReaderResponse, "Check a log reader"
)
ROTATE_PASSWORDS = Route(
    "POST", "/v1/rotate-passwords", RotatePasswordsRequest, ChangeResponse, "Replace the cluster's secret"
)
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
    BACKUPS,
    APPLY,
    RESIZE,
    REPLACE,
    REBALANCE,
    VERIFY,
    THROTTLE,
    BACKUP,
    RESTORE,
    SWITCHOVER,
    FAILOVER,
    HOLD,
    SKIP_WAIT,
    RESUME_READER,
    RESTART,
    ROTATE_PASSWORDS,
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
