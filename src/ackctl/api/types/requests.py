"""The requests of the controller's HTTP API."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from ackctl.api.rollouts import RolloutOptions
from ackctl.config.limits import FleetLimits
from ackctl.config.spec import ClusterSpec, HostSpec

MAX_REQUEST_SIZE = 8 * 1024**2
MAX_POLL_TIMEOUT = 60.0
MAX_HOLD_DURATION = 7 * 86400.0
DEFAULT_THROTTLE_DURATION = 3600.0
MAX_THROTTLE_DURATION = 7 * 86400.0
MAX_NAME_COUNT = 20_000

IdempotencyKey = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.:-]{1,128}\Z")]
Name = Annotated[str, Meta(max_length=253)]
Names = Annotated[tuple[Name, ...], Meta(max_length=MAX_NAME_COUNT)]
Labels = Annotated[tuple[Name, ...], Meta(max_length=64)]
PollTimeout = Annotated[float, Meta(ge=0, le=MAX_POLL_TIMEOUT)]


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
    rollout: Annotated[Name | None, Meta(description="Selects the events that name this rollout.")] = None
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


class BackupsRequest(Request, frozen=True, kw_only=True):
    cluster: Annotated[str, Meta(max_length=2048, description="A name, or with an operator's token a URL.")]


class RolloutsRequest(Request, frozen=True, kw_only=True):
    cluster: Annotated[
        Name | None, Meta(description="Selects the rollouts that include this cluster, and lists only it.")
    ] = None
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


class HostSelection(HostsRequest, frozen=True, kw_only=True):
    hosts: Annotated[Names, Meta(description="One of `hosts`, `zones` and `host_labels` is required.")] = ()
    zones: Annotated[Labels, Meta(description="Adds every host that is registered in these zones.")] = ()
    host_labels: Annotated[
        Labels,
        Meta(description="`key=value` pairs that each host must have. Alone, they select among all hosts."),
    ] = ()
    dry_run: bool = False


class CordonRequest(HostSelection, frozen=True, kw_only=True):
    """The hosts keep their instances and get no new one."""


class UncordonRequest(HostSelection, frozen=True, kw_only=True):
    """The hosts accept instances again."""


class DrainRequest(HostSelection, frozen=True, kw_only=True):
    """The hosts are cordoned, and their instances are replaced."""

    primaries_only: Annotated[
        bool, Meta(description="Their primaries switch over instead, and no instance is replaced.")
    ] = False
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


class BackupRequest(ClusterChange, frozen=True, kw_only=True):
    """A pattern or a label skips the clusters that have no `backup`."""


class RestoreRequest(Change, frozen=True, kw_only=True):
    cluster: Annotated[Name, Meta(description="The new cluster.")]
    source: Annotated[str, Meta(max_length=1024, description="A cluster, or the URL of its backups.")]
    to_time: Annotated[float, Meta(ge=0, le=2**33)] | None = None
    before_gtid: Annotated[Name | None, Meta(description="Without this and `to_time`, the newest point.")] = (
        None
    )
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
    donor: Annotated[
        Name | None,
        Meta(description="The default is neither `instance` nor a clone of it, while another copy exists."),
    ] = None


class RebalanceRequest(ClusterChange, frozen=True, kw_only=True):
    """Spread replicas and primaries over the zones. Without `clusters` and `labels`, it selects all."""

    primaries_only: Annotated[bool, Meta(description="Only switch over, and clone nothing.")] = False
    rollout: Annotated[RolloutOptions | None, Meta(description="None changes every cluster at once.")] = None


class VerifyRequest(ClusterChange, frozen=True, kw_only=True):
    """A request during a verification extends it. `ClusterStatus.verification` has the result."""

    tables: Annotated[
        tuple[Annotated[str, Meta(min_length=1, max_length=200)], ...],
        Meta(max_length=64, description="Each is `SCHEMA.TABLE`, or `TABLE` in any schema. Empty is all."),
    ] = ()
    skip: Annotated[
        bool, Meta(description="Ends the pending comparisons. The current change proceeds without any.")
    ] = False


class ThrottleRequest(ClusterChange, frozen=True, kw_only=True):
    """Supersedes the previous throttle. `reset` ends it."""

    mode: Literal["rate", "suspended", "unpaced", "reset"]
    rate: Annotated[
        Annotated[int, Meta(ge=0, le=2**62)] | None,
        Meta(description="Replaces `max_clone_rate` in the mode `rate`."),
    ] = None
    duration: Annotated[float | None, Meta(description="From 1 second to 7 days. The default is 1 hour.")] = (
        None
    )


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


class ResumeReaderRequest(Change, frozen=True, kw_only=True):
    """Fails with `conflict` if the reader has a transaction that the cluster lacks."""

    cluster: Name
    gtid_set: Annotated[str, Meta(description="All that the stopped reader has received.")]
    dry_run: bool = False


class SkipWaitRequest(ClusterChange, frozen=True, kw_only=True):
    """The current waits for clients and cache loads end. Later ones are not affected."""


class RestartRequest(ClusterChange, frozen=True, kw_only=True):
    """Every instance restarts once. A halted restart continues instead."""


class RotatePasswordsRequest(ClusterChange, frozen=True, kw_only=True):
    """The accounts of ackctl get new passwords. A rotation in progress continues instead."""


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
        bool,
        Meta(
            description="Create the cluster if the status reports `creation_unconfirmed`. It is empty unless "
            "a restore has declared it. With `clusters` of `*`, also state that every host is registered."
        ),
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
        tuple[str, ...], Meta(description="The `user@host` accounts that may bypass the log or the gate.")
    ] = ()
    defers_restart: Annotated[
        bool, Meta(description="Omit the final rolling restart. The cluster is `degraded` until one.")
    ] = False
    dry_run: bool = False
