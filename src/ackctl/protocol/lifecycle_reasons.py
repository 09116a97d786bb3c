"""Why a restart, a deletion or a release has no step to take."""

from ackctl.protocol.reasons import Converged, Paused, Reason


class Decommissioned(Converged, frozen=True):
    """The deletion or release has done all that it can do now."""


class ServersUnguarded(Converged, frozen=True):
    message_template = "the current syscall guard is missing on {instances}, so some faults can lose data"
    action_template = "run `ackctl restart {cluster}`; if that does not help, read the instances' warnings"
    cluster: str
    instances: tuple[str, ...]


class ClusterStopped(Decommissioned, frozen=True):
    message_template = "the cluster is stopped, and the data is kept until {deadline}"
    action_template = "remove the cluster from the fleet file, or undo this with `ackctl cancel {cluster}`"
    cluster: str
    deadline: str


class DeletionPaused(Paused, frozen=True):
    message_template = "the cluster is stopped, and the data is kept while it is paused"
    action_template = (
        "`ackctl resume {cluster}` continues the deletion, and `ackctl cancel {cluster}` withdraws it"
    )


class DeletionUnconfirmed(Reason, frozen=True):
    message_template = "the deletion waits for the agents on {hosts}"
    action_template = (
        "start them, or run `ackctl cordon` and `ackctl retire` for hosts that are lost for good"
    )
    hosts: tuple[str, ...]


class ClusterDeleted(Decommissioned, frozen=True):
    message_template = "ackctl holds nothing of this cluster, and `apply` would create a new one"


class ClusterReleased(Decommissioned, frozen=True):
    message_template = "the servers run without ackctl, which neither restarts them nor fails over"


class ReleaseNeedsRestart(Reason, frozen=True):
    message_template = (
        "these instances use the installation's keyring, or have a pending encryption option: {instances}"
    )
    action_template = "cancel the release, run `ackctl restart {cluster}`, and repeat it"
    cluster: str
    instances: tuple[str, ...]


class ReleaseNeedsUpgrade(Reason, frozen=True):
    message_template = "the next start of {instances} would run another MySQL release, without a recovery run"
    action_template = "cancel the release, run `ackctl restart {cluster}`, and repeat it"
    cluster: str
    instances: tuple[str, ...]


class RotationNeedsRestart(Reason, frozen=True):
    message_template = "the password rotation waits for the pending TLS options of {instances}"
    action_template = "run `ackctl restart {cluster}`"
    cluster: str
    instances: tuple[str, ...]


class ReleasePending(Reason, frozen=True):
    message_template = (
        "the release waits until these instances are healthy, or removed and deleted: {instances}"
    )
    action_template = (
        "to delete retained copies earlier, cancel the release, lower removal_retention, and repeat it"
    )
    instances: tuple[str, ...]


class Restarting(Reason, frozen=True):
    message_template = "restarting {instance}: {detail}"
    instance: str
    detail: str


class RestartPending(Reason, frozen=True):
    message_template = "{instance} restarts next, once the cluster is healthy and has its declared size"
    instance: str


class RestartFailed(Reason, frozen=True):
    message_template = "{instance} has not returned from its restart, so no other restarts: {problem}"
    action_template = "correct the options, or the program on {host}, or run `ackctl cancel {cluster}`"
    cluster: str
    instance: str
    host: str
    problem: str


class RestartHalted(Reason, frozen=True):
    message_template = "the restart has halted at {instance}: {cause}"
    action_template = (
        "see the events; `ackctl restart {cluster}` continues, and `ackctl cancel {cluster}` ends it"
    )
    cluster: str
    instance: str
    cause: str


class NoSpareAcker(Reason, frozen=True):
    message_template = "without {instance}, fewer than ack_count={ack_count} replicas are in other zones"
    action_template = (
        "add a replica outside the primary's zone, lower ack_count, or run `ackctl cancel {cluster}`"
    )
    cluster: str
    instance: str
    ack_count: int


class NoRestartTarget(Reason, frozen=True):
    message_template = "{instance} cannot restart: no replica has its settings and would have enough ackers"
    action_template = "see the notes in `ackctl status {cluster}`, or run `ackctl cancel {cluster}`"
    cluster: str
    instance: str


class PrimaryHostNotUpgraded(Reason, frozen=True):
    message_template = "the primary would restart as MySQL {version}, below the replicas' {replica_version}"
    action_template = "install MySQL {replica_version} on {host}"
    host: str
    version: str
    replica_version: str


class PrimaryOutsideZones(Converged, frozen=True):
    message_template = (
        "primary {instance} is in zone {zone}, outside primary_zones, and returns once a replica there is "
        "ready on an uncordoned host and the backoff has ended"
    )
    action_template = "if no replica is in primary_zones, run `ackctl rebalance {cluster}`"
    cluster: str
    instance: str
    zone: str
