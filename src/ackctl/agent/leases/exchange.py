"""The exchange in which the agents of replicas grant leases to the agents of their primaries.

Each reply carries the primary host's time, and the next request returns it. A replica that was unfenced at
that request was unfenced after that time, so no two clocks are compared. Unlike a commit, the exchange does
not queue behind a large transaction, and it tells the primary how far each replica has received.
"""

import asyncio
import math
import time
import uuid
from collections import defaultdict
from collections.abc import Callable

import aiohttp
import msgspec
import structlog
from msgspec import Struct
from msgspec.structs import replace

from ackctl.agent.leases.channel import LeaseChannel
from ackctl.agent.peers import PeerClient
from ackctl.agent.timing import align_interval
from ackctl.protocol.backlog import Backlog
from ackctl.protocol.configuration import Role
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.node.lease import (
    ReplicaProgress,
    advance_answer_delay,
    create_grant,
    extend_grant,
    get_answer_delay,
    is_staleness_bounded,
    track_grant,
    track_source_lease,
)
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.transport.settings import SettingsError

log = structlog.get_logger()


class Timestamp(Struct, frozen=True):
    agent_run: str
    """A time from another run of the agent may be from another boot, and so from another clock."""
    time: float


class ReplicaReport(Struct, frozen=True):
    replica: str
    source: str
    progress: ReplicaProgress


class LeaseRequest(Struct, frozen=True):
    agent_run: str
    """Of the `Timestamp` from which each `granted_at` was taken."""
    reports: list[ReplicaReport]


class LeaseReply(Struct, frozen=True):
    timestamp: Timestamp
    waiting_sources: frozenset[str]
    """The primaries whose commits wait, and which therefore need current positions."""
    unleased_sources: frozenset[str] = frozenset()
    """The primaries whose leases expired at least `TIMEOUTS.unleased_source` seconds ago."""
    expired_sources: frozenset[str] = frozenset()
    suspect_sources: frozenset[str] = frozenset()
    """The primaries whose disks may be slow. Their replicas probe their own disks."""


class RoundTrip(Struct, frozen=True):
    """The last completed exchange with another agent."""

    timestamp: Timestamp = Timestamp("", -math.inf)
    ended_at: float = -math.inf


_request_decoder = msgspec.msgpack.Decoder(LeaseRequest)
_reply_decoder = msgspec.msgpack.Decoder(LeaseReply)


class LeaseGrantor:
    """One run of a process in the replica role, as the exchange sees it."""

    def __init__(self, name: str, request_poll: Callable[[], None]) -> None:
        self.name = name
        self.request_poll = request_poll
        self.grant = create_grant(time.monotonic())
        self.backlog: Backlog | None = None
        self.is_source_suspect = False

    def add_status(self, role: Role, status: EngineStatus, now: float) -> None:
        self.grant = track_grant(self.grant, role, status, now)

    def handle_reply(self, reply: LeaseReply) -> None:
        source = self.grant.source.instance if self.grant.source else None
        previous, self.is_source_suspect = self.grant, source in reply.suspect_sources
        self.grant = track_source_lease(
            previous,
            time.monotonic(),
            is_expired=source in reply.expired_sources,
            is_leased=source not in reply.unleased_sources,
        )
        if source in reply.waiting_sources or self.grant != previous:
            self.request_poll()

    def is_source_leased(self, now: float, probe_controllers: Callable[[float], bool]) -> bool:
        """Return whether the source has a lease, or a controller's answers take its role."""
        return is_staleness_bounded(self.grant, now, probe_controllers)

    def grant_lease(self, round_trip: RoundTrip) -> ReplicaReport:
        self.grant, progress = extend_grant(self.grant, round_trip.timestamp.time, round_trip.ended_at)
        assert self.grant.source is not None
        return ReplicaReport(self.name, self.grant.source.instance, replace(progress, backlog=self.backlog))


class LeaseExchange:
    """Both ends for one host. One request serves all the replicas whose primaries share an agent."""

    def __init__(self, peers: PeerClient) -> None:
        self._peers = peers
        self._agent_run = uuid.uuid4().hex
        self._grantors: defaultdict[str, set[LeaseGrantor]] = defaultdict(set)
        """By the address of their sources' agent."""
        self._addresses: dict[LeaseGrantor, str] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._progress: dict[str, dict[str, tuple[float, ReplicaProgress]]] = {}
        """By source and replica, with the time of arrival."""
        self._waiting_sources: set[str] = set()
        self._suspect_sources: set[str] = set()
        self._lease_expiries: dict[str, float] = {}

    def add_grantor(self, grantor: LeaseGrantor) -> None:
        """Idempotent. Call it after each change of `grantor.grant.source`."""
        self._remove_grantor(grantor)
        if grantor.grant.source:
            address = self._addresses[grantor] = grantor.grant.source.agent_address
            self._grantors[address].add(grantor)
            if address not in self._tasks:
                self._tasks[address] = asyncio.create_task(self._exchange_with_agent(address))

    def _remove_grantor(self, grantor: LeaseGrantor) -> None:
        if (address := self._addresses.pop(grantor, None)) is not None:
            self._grantors[address].remove(grantor)

    def remove_instance(self, grantor: LeaseGrantor) -> None:
        self._remove_grantor(grantor)
        self.remove_source(grantor.name)

    def remove_source(self, source: str) -> None:
        self._progress.pop(source, None)
        self._waiting_sources.discard(source)
        self._suspect_sources.discard(source)
        self._lease_expiries.pop(source, None)

    async def close(self) -> None:
        tasks = list(self._tasks.values())
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def get_replica_progress(self, source: str) -> dict[str, ReplicaProgress]:
        """Return the reports of the replicas whose agents are still in the exchange."""
        reports, now = self._progress.setdefault(source, {}), time.monotonic()
        for name in [
            name
            for name, (arrived_at, _) in reports.items()
            if now - arrived_at > TIMEOUTS.lease_report_retention
        ]:
            del reports[name]
        return {
            name: replace(progress, answer_delay=get_answer_delay(arrived_at, progress, now))
            for name, (arrived_at, progress) in reports.items()
        }

    def set_waiting(self, source: str, is_waiting: bool) -> None:
        (self._waiting_sources.add if is_waiting else self._waiting_sources.discard)(source)

    def set_disk_suspect(self, source: str, is_suspect: bool) -> None:
        (self._suspect_sources.add if is_suspect else self._suspect_sources.discard)(source)

    def set_lease_expiry(self, source: str, expires_at: float) -> None:
        """A primary that has had no lease yet counts as expired from the first call."""
        self._lease_expiries[source] = max(expires_at, self._lease_expiries.get(source, time.monotonic()))

    def answer_request(self, content: bytes) -> bytes:
        request, now = _request_decoder.decode(content), time.monotonic()
        for report in request.reports:
            if request.agent_run == self._agent_run and report.source in self._progress:
                reports = self._progress[report.source]
                # The time for which a replica was stopped says nothing about its link.
                previous, delay = reports.get(report.replica), 0.0
                if previous and previous[1].incarnation == report.progress.incarnation:
                    delay = advance_answer_delay(*previous, now)
                reports[report.replica] = (now, replace(report.progress, answer_delay=delay))
        sources = {report.source for report in request.reports}
        expired_sources = frozenset(item for item in sources if self._lease_expiries.get(item, now) < now)
        unleased_sources = frozenset(
            item for item in expired_sources if now - self._lease_expiries[item] >= TIMEOUTS.unleased_source
        )
        reply = LeaseReply(
            Timestamp(self._agent_run, now),
            frozenset(self._waiting_sources & sources),
            unleased_sources,
            expired_sources,
            frozenset(self._suspect_sources & sources),
        )
        return msgspec.msgpack.encode(reply)

    async def _exchange_with_agent(self, address: str) -> None:
        round_trip, last_error = RoundTrip(), None
        channel = LeaseChannel(self._peers, address)
        try:
            while grantors := list(self._grantors[address]):
                reports = [grantor.grant_lease(round_trip) for grantor in grantors]
                request = LeaseRequest(round_trip.timestamp.agent_run, reports)
                try:
                    reply = await self._send_request(channel, request, grantors)
                except (aiohttp.ClientError, OSError, msgspec.DecodeError, SettingsError) as error:
                    if (description := f"{type(error).__name__}: {error}") != last_error:
                        log.warning("lease_not_granted", agent_address=address, error=description)
                    last_error = description
                else:
                    round_trip, last_error = RoundTrip(reply.timestamp, time.monotonic()), None
                    for grantor in grantors:
                        grantor.handle_reply(reply)
                # By the wall clock, the requests of all agents arrive together and share a wake-up.
                await asyncio.sleep(align_interval(TIMEOUTS.lease_exchange_interval, time.time()))
        finally:
            del self._tasks[address]
            await channel.close()

    async def _send_request(
        self, channel: LeaseChannel, request: LeaseRequest, grantors: list[LeaseGrantor]
    ) -> LeaseReply:
        try:
            reply = await channel.send_request(msgspec.msgpack.encode(request))
        except aiohttp.WSServerHandshakeError:
            # A refusal also shows that the agent runs.
            _record_answer(grantors)
            raise
        _record_answer(grantors)
        return _reply_decoder.decode(reply)


def _record_answer(grantors: list[LeaseGrantor]) -> None:
    now = time.monotonic()
    for grantor in grantors:
        grantor.grant = replace(grantor.grant, answered_at=now)
