"""Rule 13: a primary's lease, and the grants of its replicas. Each time is from its own host's clock."""

import math
from collections.abc import Callable, Mapping

from msgspec import Struct
from msgspec.structs import replace

from ackctl.protocol.backlog import Backlog
from ackctl.protocol.configuration import Peer, PrimaryRole, ReplicaRole, Role
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.instance.activity import ActivityKind
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.timeouts import TIMEOUTS


class ReplicaProgress(Struct, frozen=True, kw_only=True):
    """The last report of a replica's agent to the primary's agent."""

    granted_at: float
    """The time on the primary's clock from which the replica grants a lease; -inf unless it acks."""
    held_set: GtidSet
    received_position: int = 0
    unsynced_size: int = 0
    incarnation: str = ""
    answer_delay: float = 0.0
    """Seconds by which recent reports were overdue, as the primary's agent measures it."""
    backlog: Backlog | None = None
    """For flow control. The lease does not use it."""


class Lease(Struct, frozen=True, kw_only=True):
    renewed_at: float = -math.inf
    """`ack_count` ackers were unfenced at some time after this one."""
    probe_set: GtidSet | None = None
    probed_at: float = -math.inf
    """A transaction outside `probe_set` was logged, and so acked, after this time."""
    overdue_seconds: float | None = None
    """How long the agent has been waiting for a renewal."""
    checked_at: float = -math.inf

    @property
    def expires_at(self) -> float:
        return self.renewed_at + TIMEOUTS.lease

    @property
    def is_lost(self) -> bool:
        return self.checked_at >= self.expires_at and (self.overdue_seconds or 0.0) >= TIMEOUTS.lease_renewal


class StatusSample(Struct, frozen=True):
    engine: EngineStatus
    read_at: float
    """When the read began."""


def advance_lease(
    lease: Lease,
    role: PrimaryRole,
    replicas: Mapping[str, ReplicaProgress],
    sample: StatusSample | None,
    now: float,
) -> Lease:
    """Renew `lease` from the grants of `replicas` and from the commits that `sample` shows."""
    now = max(now, lease.checked_at)
    renewed_at, probe_set, probed_at = lease.renewed_at, lease.probe_set, lease.probed_at
    if sample:
        is_probe_acked = probe_set is not None and not sample.engine.applied_set <= probe_set
        if is_probe_acked:
            renewed_at = max(renewed_at, probed_at)
        if is_probe_acked or probe_set in (None, sample.engine.held_set):
            probe_set, probed_at = sample.engine.held_set, sample.read_at
    grant_times = sorted(
        replica.granted_at for name, replica in replicas.items() if name in role.allowed_replicas
    )
    if len(grant_times) >= role.ack_count:
        renewed_at = max(renewed_at, grant_times[-role.ack_count])
    is_just_renewed = renewed_at > lease.renewed_at and renewed_at >= lease.checked_at
    if is_just_renewed or now - renewed_at < TIMEOUTS.lease_renewal_age:
        overdue_seconds = None
    elif lease.overdue_seconds is None:
        overdue_seconds = 0.0
    else:
        overdue_seconds = lease.overdue_seconds + min(
            now - lease.checked_at, TIMEOUTS.max_counted_poll_interval
        )
    return Lease(
        renewed_at=renewed_at,
        probe_set=probe_set,
        probed_at=probed_at,
        overdue_seconds=overdue_seconds,
        checked_at=now,
    )


def get_answer_delay(arrived_at: float, progress: ReplicaProgress, now: float) -> float:
    """Return the delay of the report from `arrived_at`, or that of the next report if it is larger."""
    return max(progress.answer_delay, now - arrived_at - TIMEOUTS.lease_exchange_interval)


def advance_answer_delay(arrived_at: float, progress: ReplicaProgress, now: float) -> float:
    """An earlier delay decays with each report, so that a flapping link stays late between its outages."""
    return max(0.0, max(now - arrived_at, progress.answer_delay) - TIMEOUTS.lease_exchange_interval)


class Grant(Struct, frozen=True, kw_only=True):
    """The replica's side, for one run of its process."""

    expires_at: float
    """Until then a primary may serve under a lease that this instance has renewed."""
    answered_at: float
    """When the source's agent last answered, or the source was set."""
    source: Peer | None = None
    is_source_leased: bool = True
    source_expired_at: float | None = None
    """When the source's agent first reported that its lease had expired. None while it is valid."""
    is_acking: bool = False
    status: EngineStatus | None = None

    def is_source_agent_lost(self, now: float) -> bool:
        return self.source is not None and now - self.answered_at >= TIMEOUTS.source_agent_loss


def create_grant(now: float) -> Grant:
    """The expiry covers what a previous agent or process has granted."""
    return Grant(expires_at=now + TIMEOUTS.grant, answered_at=now)


def _get_receive_state(status: EngineStatus) -> tuple[object, ...]:
    return status.held_set, status.received_position, status.heartbeat_count


def track_grant(grant: Grant, role: Role, status: EngineStatus, now: float) -> Grant:
    """`role` is in effect, and `status` was read before `now`."""
    # Whatever the receiver acknowledges, a heartbeat too, can renew the primary's lease.
    has_received = grant.status is None or _get_receive_state(status) != _get_receive_state(grant.status)
    source = role.source if isinstance(role, ReplicaRole) else None
    return Grant(
        expires_at=now + TIMEOUTS.grant if has_received else grant.expires_at,
        answered_at=grant.answered_at if source == grant.source else now,
        source=source,
        is_source_leased=grant.is_source_leased or source != grant.source,
        source_expired_at=grant.source_expired_at if source == grant.source else None,
        is_acking=isinstance(role, ReplicaRole) and role.acking,
        status=status,
    )


def track_source_lease(grant: Grant, now: float, *, is_expired: bool, is_leased: bool) -> Grant:
    """`is_leased` stays true for `TIMEOUTS.unleased_source` seconds after the expiry."""
    expired_at = now if grant.source_expired_at is None else grant.source_expired_at
    return replace(
        grant,
        is_source_leased=is_leased,
        source_expired_at=expired_at if is_expired or not is_leased else None,
    )


def is_staleness_bounded(grant: Grant, now: float, probe_controllers: Callable[[float], bool]) -> bool:
    """Return whether the replica would learn in time that its source has a successor.

    The source's lease excludes a successor. Without it, a controller that answers would fence the replica
    before a promotion. `probe_controllers` takes the time after which a controller must have answered. The
    probes begin at the expiry, so a replica that is isolated with its source gets no additional time.
    """
    if grant.source_expired_at is not None and probe_controllers(grant.source_expired_at):
        return True
    return grant.is_source_leased and (not grant.is_source_agent_lost(now) or probe_controllers(-math.inf))


def extend_grant(grant: Grant, primary_time: float, received_at: float) -> tuple[Grant, ReplicaProgress]:
    """Grant a lease from `primary_time`, which a reply has brought at `received_at`. Only an acker grants."""
    status = grant.status
    assert status is not None
    sample = status.activities.get(ActivityKind.RECEIVE)
    progress = ReplicaProgress(
        granted_at=primary_time if grant.is_acking else -math.inf,
        incarnation=status.incarnation,
        held_set=status.held_set,
        received_position=status.received_position,
        unsynced_size=sample.unsynced_size if sample else 0,
    )
    if grant.is_acking:
        grant = replace(grant, expires_at=max(grant.expires_at, received_at + TIMEOUTS.grant))
    return grant, progress
