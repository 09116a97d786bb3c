"""Why the planner has no step to take."""

from typing import ClassVar

from msgspec import Struct
from msgspec.structs import asdict

from ackctl.protocol.names import convert_to_snake_case


class Reason(Struct, frozen=True):
    message_template: ClassVar[str]
    action_template: ClassVar[str | None] = None

    @property
    def code(self) -> str:
        return convert_to_snake_case(type(self).__name__)

    @property
    def next_action(self) -> str | None:
        """What an operator can do, or None if waiting is enough."""
        return self.action_template and self._format(self.action_template)

    def describe(self) -> str:
        return self._format(self.message_template)

    def _format(self, template: str) -> str:
        fields = asdict(self).items()
        return template.format(
            **{key: ", ".join(value) if isinstance(value, tuple) else value for key, value in fields}
        )


class Converged(Reason, frozen=True):
    message_template = "the cluster matches its spec"


class Paused(Reason, frozen=True):
    message_template = "resize steps, new clones and deletions are paused"
    action_template = "run `ackctl resume {cluster}`"
    cluster: str


class RecoveryRequired(Reason, frozen=True):
    message_template = "the record is older than the state of the agents, as after a restore of the store"
    action_template = "run `ackctl adopt {cluster}`"
    cluster: str

    @property
    def code(self) -> str:
        return "adoption_required"


class ImportIncomplete(RecoveryRequired, frozen=True):
    message_template = "the import of the servers on {hosts} is incomplete"
    action_template = "repeat `ackctl adopt {cluster}` with its --server options"
    hosts: tuple[str, ...]


class AwaitingHosts(Reason, frozen=True):
    message_template = "the cluster is not created, because these unreachable hosts may have it: {hosts}"
    action_template = "start those agents, or give up each with `ackctl adopt {cluster} --lost-host HOST`"
    cluster: str
    hosts: tuple[str, ...]


class CreationUnconfirmed(Reason, frozen=True):
    message_template = "the store is new, lost or restored, and no registered host has this cluster"
    action_template = (
        "apply a fleet file with all its hosts, or create it {content} with `ackctl adopt {cluster} "
        "--create`; for a new fleet, or once every host is registered, run `ackctl adopt '*' --create`"
    )
    cluster: str
    content: str


class ConflictingHistories(Reason, frozen=True):
    message_template = "separate histories have this name, and none is changed: {histories}"
    action_template = "choose one with `ackctl adopt {cluster} --keep-history ID`"
    cluster: str
    histories: tuple[str, ...]


class PlannerFailed(Reason, frozen=True):
    message_template = "the safety guard refused the step '{step}': {error}"
    action_template = "keep the controller's log and report it; other steps continue, but nothing is deleted"
    step: str
    error: str


class PlanningRestricted(Reason, frozen=True):
    message_template = "planning failed: {error}"
    action_template = "keep the controller's log and report it; only failovers and changes of ackers continue"
    error: str


class CommittedWritesLost(Reason, frozen=True):
    message_template = "{instance} had committed at least {lost_set}, which the primary lacks"
    action_template = (
        "recover them from the export that the event errant_export names, or else from the copy, and then "
        "permit the deletion of the copy with `ackctl replace {cluster} {instance}`"
    )
    cluster: str
    instance: str
    lost_set: str


class CopyUnexamined(Reason, frozen=True):
    message_template = "{instance} has not run since a failover, and may hold writes that the primary lacks"
    action_template = (
        "recover them from its files on host {host}, and then permit the deletion of the copy with "
        "`ackctl replace {cluster} {instance}`"
    )
    cluster: str
    instance: str
    host: str


class AgentOutdated(Reason, frozen=True):
    message_template = "the agents on {hosts} are older than the controller, which ignores their reports"
    action_template = "upgrade the agents on {hosts}"
    hosts: tuple[str, ...]


class HostShortage(Reason, frozen=True, kw_only=True):
    outage: Reason | None = None
    """Why writes are refused meanwhile. Its remedy can restore them sooner than a new host."""
    class_obstacle: str = ""
    """How `host_labels` or `memory` excludes a host that has a free slot."""

    @property
    def next_action(self) -> str | None:
        action = super().next_action
        return f"{self.outage.next_action}; otherwise {action}" if self.outage else action

    def describe(self) -> str:
        clauses = self.outage.describe() if self.outage else "", super().describe(), self.class_obstacle
        return "; ".join(filter(None, clauses))


class NoCapacity(HostShortage, frozen=True):
    message_template = "no reachable host has a free slot for {instance_count} more instances of this cluster"
    action_template = (
        "add or uncordon a host in its zones that has none of its members, or declare fewer replicas"
    )
    instance_count: int


class NoDiskSpace(HostShortage, frozen=True):
    message_template = "a new instance needs {required} of disk space; the best host, {host}, has {available}"
    action_template = "add a host, free disk space, or lower removal_retention or max_log_size"
    host: str
    required: str
    available: str


class NoCompatibleHost(HostShortage, frozen=True):
    message_template = "no free host can clone MySQL {donor_version}: {host} has MySQL {host_version}"
    action_template = "install the cluster's major and minor version on {host}, or add a host that has it"
    host: str
    host_version: str
    donor_version: str


class HostUnavailable(Reason, frozen=True):
    message_template = "the requested host {host} is unreachable, cordoned or full, or has a member already"
    action_template = "repeat `ackctl replace` with another host, or run `ackctl cancel {cluster}`"
    cluster: str
    host: str
    class_obstacle: str = ""

    def describe(self) -> str:
        if self.class_obstacle:
            return f"the requested host {self.host} is unsuitable: {self.class_obstacle}"
        return super().describe()


class RequestedHostFailed(HostUnavailable, frozen=True):
    message_template = "no copy could be made on the requested host {host}; the events name the cause"


class ProvisioningFailed(Reason, frozen=True):
    message_template = "{instance} cannot be created on {host}, nor could {failure_count} before it: {error}"
    action_template = "correct the cause on the hosts or in the cluster's settings, or cancel the resize"
    instance: str
    host: str
    failure_count: int
    error: str


class TooFewCrossZoneReplicas(Reason, frozen=True):
    message_template = "ack_count={ack_count}, but only {replica_count} replicas are outside zone {zone}"
    action_template = "replace a replica with one in another zone, add replicas, or lower ack_count"
    ack_count: int
    replica_count: int
    zone: str


class Provisioning(Reason, frozen=True):
    message_template = "creating {instance}"
    instance: str


class Cloning(Reason, frozen=True):
    message_template = "cloning {instance} from {donor}"
    instance: str
    donor: str


class CloneSuspended(Reason, frozen=True):
    message_template = "the clone of {instance} is suspended"
    action_template = "wait until the throttle expires, or run `ackctl throttle {cluster} --reset`"
    cluster: str
    instance: str


class CloneStalled(Reason, frozen=True):
    message_template = (
        "the clone of {instance} from {donor} makes no progress, and restarts after {timeout:.0f} s"
    )
    action_template = "check the disks of {instance} and {donor}, and the network between them"
    instance: str
    donor: str
    timeout: float


class CloneBlocked(Reason, frozen=True):
    message_template = "the clone of {instance} from {donor} waits for {blocker}"
    instance: str
    donor: str
    blocker: str


class CloneImpossible(Reason, frozen=True):
    message_template = "no member can be cloned: on {instance}, {obstacle}"
    action_template = "correct the cause, or cancel the resize"
    instance: str
    obstacle: str


class RetryingClone(Reason, frozen=True):
    message_template = "{progress}; clone attempt {failure_count} of {instance} failed: {error}"
    action_template = "if the next attempts fail too, correct the cause or cancel the resize"
    instance: str
    failure_count: int
    error: str
    progress: str


class Recovering(Reason, frozen=True):
    message_template = "{instance} is starting and recovering its data"
    instance: str


class WaitingForDonor(Reason, frozen=True):
    message_template = "{instance} waits for a free donor"
    instance: str


class CloneQueued(Reason, frozen=True):
    message_template = "the clone of {instance} waits for a clone budget, at queue position {position}"
    instance: str
    position: int


class CatchingUp(Reason, frozen=True):
    message_template = "waiting for {instances} to apply a barrier"
    instances: tuple[str, ...]


class CatchUpThrottled(Reason, frozen=True):
    message_template = "{instance} falls behind, because a throttle slows its catch-up"
    action_template = CloneSuspended.action_template
    cluster: str
    instance: str


class CatchUpDiverging(Reason, frozen=True):
    message_template = (
        "{instance} is falling behind: it applies {apply_rate:.0f} transactions/s "
        "while the primary commits {commit_rate:.0f}/s"
    )
    action_template = "if this lasts, reduce the write load, or move {instance} to a faster host"
    instance: str
    apply_rate: float
    commit_rate: float


class ReplicaLagging(Reason, frozen=True):
    message_template = "{instance} lags by {lag:.1f}s, with max_replica_lag={max_lag:g}s: {cause}"
    action_template = "wait for the statement or the backup to end, or reduce the write load"
    instance: str
    lag: float
    max_lag: float
    cause: str


class XaTransactionsUnresolved(Reason, frozen=True):
    message_template = (
        "{instance} refuses clients until {branch_count} XA transactions from its time as the primary "
        "are resolved"
    )
    action_template = "run XA RECOVER on the primary, and commit or roll them back there"
    instance: str
    branch_count: int


class AwaitingConfirmation(Reason, frozen=True):
    message_template = "waiting for {instances} to confirm the recorded configuration"
    instances: tuple[str, ...]


class RotatingPasswords(Reason, frozen=True):
    message_template = "waiting for {instances} to {task}"
    task: str
    instances: tuple[str, ...]


class AwaitingBarrier(Reason, frozen=True):
    message_template = "waiting for {ack_count} ackers to hold a barrier"
    ack_count: int


class InstanceUnhealthy(Reason, frozen=True):
    message_template = "{instance} is unhealthy: {problem}"
    action_template = "repair host {host}; {replacement_state}"
    instance: str
    host: str
    problem: str
    replacement_state: str = "otherwise the instance is replaced after replace_after"


class AckRetryDelayed(Reason, frozen=True):
    message_template = (
        "{instance} has failed as an acker {failure_count} times, and retries after {delay:g} s"
    )
    action_template = "read the error of {instance} in the status, and the agent's log on host {host}"
    instance: str
    host: str
    failure_count: int
    delay: float


class AckerTooSlow(Reason, frozen=True):
    message_template = "{instance} does not ack, because it answers the primary too slowly"
    action_template = "check the network and the load of host {host}"
    instance: str
    host: str


class GateClosed(Reason, frozen=True):
    message_template = "the write gate is closed: {required_count} acks required, {available_count} available"
    action_template = "check the replicas and their network; writes resume when enough replicas ack"
    required_count: int
    available_count: int
    cluster: str = ""
    ack_floor: int = 0

    @property
    def next_action(self) -> str | None:
        if not 0 < self.available_count < self.ack_floor:
            return super().next_action
        return (
            f"{super().next_action}, or at once with fewer copies of each write after "
            f"`ackctl resize {self.cluster} --ack-floor {self.available_count}` "
            f"(restore --ack-floor {self.ack_floor} after the repair)"
        )

    def describe(self) -> str:
        if self.available_count < self.required_count:
            return super().describe()
        return (
            f"the write gate is closed: {self.available_count} ackers are connected, "
            f"but no heartbeat has had the {self.required_count} required acks yet"
        )


class PrimaryDiskSlow(Reason, frozen=True):
    message_template = (
        "each write to the disk of primary {instance} is slow, but no switchover starts: {cause}"
    )
    action_template = "check the volumes of host {host}, or run `ackctl switchover {cluster}`"
    cluster: str
    instance: str
    host: str
    cause: str


class RemovalHeld(Reason, frozen=True):
    message_template = "{instance} stays until enough other replicas are caught up and acking"
    instance: str


class PrimaryUnreachable(Reason, frozen=True):
    message_template = "the controller has lost primary {instance}, but no failover starts: {cause}"
    action_template = "check the agent on host {host}, or run `ackctl failover {cluster}`"
    cluster: str
    instance: str
    host: str
    cause: str


class PrimaryLogStalled(Reason, frozen=True):
    message_template = "the log of primary {instance} has stalled, and the replicas alone cannot take writes"
    action_template = "check the disk of host {host}, or run `ackctl failover {cluster}`"
    cluster: str
    instance: str
    host: str


class AwaitingLeaseExpiry(Reason, frozen=True):
    message_template = "waiting for the lease of {instance} to expire, so that it serves no stale reads"
    instance: str


class AwaitingPrimaryRestart(Reason, frozen=True):
    message_template = "waiting for {instance} to restart: without it fewer than ack_floor replicas remain"
    instance: str


class AwaitingPrimaryLog(Reason, frozen=True):
    message_template = "waiting for {instance} to return before the logs of restarted ackers are used"
    instance: str


class AwaitingApply(Reason, frozen=True):
    message_template = "{instance} must apply {transaction_count} more transactions before its promotion"
    instance: str
    transaction_count: int


class AwaitingFloor(Reason, frozen=True):
    message_template = (
        "writes are refused until {required_count} replicas have caught up with {instance}, because a "
        "failover interrupted the raise to ack_count={required_count}; {caught_up_count} have caught up"
    )
    action_template = "check the replicas, or lower ack_count and ack_floor"
    instance: str
    required_count: int
    caught_up_count: int


class CandidateCannotApply(Reason, frozen=True):
    message_template = "only {instance} can be promoted, and it cannot apply {transaction_count} transactions"
    action_template = "repair {instance}, or run `ackctl failover {cluster} --accept-data-loss`"
    cluster: str
    instance: str
    transaction_count: int


class FailoverUnsafe(Reason, frozen=True):
    message_template = "no promotion is provably safe: acknowledged writes may exist only on {instances}"
    action_template = (
        "bring back any of {instances} that is away; if all are back or their data is lost, "
        "run `ackctl failover {cluster} --accept-data-loss`"
    )
    cluster: str
    instances: tuple[str, ...]
    discontinuous_instances: tuple[str, ...] = ()
    differing_instances: tuple[str, ...] = ()

    def describe(self) -> str:
        suffix = self._format(
            "; {discontinuous_instances} restarted, and may have lost received transactions "
            "in a reboot or a restore"
        )
        rows_suffix = self._format(
            "; the rows of {differing_instances} differ, or may differ, from the primary's"
        )
        return (
            super().describe()
            + (suffix if self.discontinuous_instances else "")
            + (rows_suffix if self.differing_instances else "")
        )


class SettingsDiffer(Reason, frozen=True):
    message_template = "{instance} has other settings than the primary: {differences}"
    action_template = (
        "give both the same values with SET GLOBAL, and declare them in mysql.options; "
        "until then {instance} acks, but does not start to serve reads and is no switchover target"
    )
    instance: str
    differences: tuple[str, ...]


class AwaitingClients(Reason, frozen=True):
    message_template = "the {operation} of {instance} waits up to {timeout:g} s for {blocker}"
    action_template = "wait, or run `ackctl skip-wait {cluster}`"
    cluster: str
    instance: str
    operation: str
    blocker: str
    timeout: float


class WarmingUp(AwaitingClients, frozen=True):
    message_template = "{instance} waits up to {timeout:g} s for {blocker} before it serves"


class SwitchoverBlocked(Reason, frozen=True):
    message_template = "after drain_timeout={timeout:g}s, a switchover would end {blocker} on {instance}"
    action_template = "let the session finish, or end it with `ackctl skip-wait {cluster}`"
    cluster: str
    instance: str
    blocker: str
    timeout: float


class InstanceHeld(Reason, frozen=True):
    message_template = "waiting for the maintenance hold of {instance} to end"
    action_template = "wait, or run `ackctl unhold {cluster} {instance}`"
    cluster: str
    instance: str


class AwaitingBackup(Reason, frozen=True):
    message_template = "no replica can join or leave while a backup holds the instance lock of {primary}"
    action_template = "wait for the backup, or end its session"
    primary: str


class NoSwitchoverTarget(Reason, frozen=True):
    message_template = "the switchover waits for a healthy, caught-up target and a full quorum"


class NoUncordonedReplica(Reason, frozen=True):
    message_template = "the primary must leave {host}, but no replica is on an uncordoned host"
    action_template = "add or replace a replica, or run `ackctl uncordon {host}`"
    host: str


class TargetLacksLog(Reason, frozen=True):
    message_template = "{target} has no log of transactions that {instances} still need"
    action_template = "switch over when they have caught up, or to another replica"
    target: str
    instances: tuple[str, ...]


class TargetUnprepared(Reason, frozen=True):
    message_template = "{target} cannot prepare the accounts for its promotion: {error}"
    action_template = "correct the error, or switch over to another replica"
    target: str
    error: str


class AwaitingSwitchoverWindow(Reason, frozen=True):
    message_template = "the switchover waits for switchover_window, which opens at {opens_at}"
    action_template = "wait, or run `ackctl switchover {cluster} --ignore-window`"
    cluster: str
    opens_at: str


class Wait(Struct, frozen=True):
    """The cluster proceeds by itself. `until` is the latest time at which to plan again."""

    reason: Reason
    until: float | None = None


class Blocked(Struct, frozen=True):
    """The cluster is safe, and proceeds only after a change that may need an operator."""

    reason: Reason
    until: float | None = None
