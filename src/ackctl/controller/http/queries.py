"""Read requests. Only a cluster's owner has its observations, so other controllers ask the owner."""

import asyncio
import contextlib
import functools
import math
import time
from collections import Counter, defaultdict
from collections.abc import Sequence

import aiohttp
import msgspec

from ackctl.api import types as api
from ackctl.api.rollouts import RolloutsResponse
from ackctl.controller.capacity.claims import FLEET_CLONE_POOL, HOST_CLONE_POOL, SLOT_POOL
from ackctl.controller.capacity.status import create_host_disk_status
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.selection import create_not_found_error, select_clusters
from ackctl.controller.http.status import (
    UNOBSERVED_CODE,
    assess_unobserved,
    create_cluster_status,
    is_settled,
)
from ackctl.controller.monitoring.history import choose_resolution, merge_points
from ackctl.controller.reconcile.sharding import Membership
from ackctl.controller.reconcile.supervisor import Supervisor
from ackctl.controller.rollouts.status import add_rollouts, create_rollout_status
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import StoredController
from ackctl.controller.time_slices import iterate_in_slices
from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.lifecycle_commands import is_stopped_for_deletion
from ackctl.protocol.observation import Observation
from ackctl.store.interface import StoreError, StoreFullError, StoreUnavailableError
from ackctl.transport.client import get_base_url
from ackctl.transport.settings import SettingsError, TlsSettings

STORE_TIMEOUT = 2.0
EVENT_HISTORY_TIMEOUT = 10.0
PEER_TIMEOUT = 2.0
MAX_OWNER_POLL_TIMEOUT = 1.0
"""A wait asks again after this duration, since the owner can change."""
MAX_POLLED_CLUSTERS = 32
RETRY_INTERVAL = 0.05
REPORT_TIMEOUT = 0.1
"""How long a status request waits for the first report after a new subscription."""


class OwnerRequest(api.Request, frozen=True, kw_only=True):
    clusters: tuple[str, ...]
    revision: int = 0
    """The owner first waits until its cache has this revision."""
    timeout: api.PollTimeout = 0.0
    """How long the owner waits for the clusters to settle."""


class ObservationsResponse(msgspec.Struct, frozen=True):
    observations: dict[str, dict[str, Observation]]


OWNED_STATUS = api.Route("POST", "/internal/status", OwnerRequest, api.StatusResponse, "")
LOCAL_HISTORY = api.Route("POST", "/internal/history", api.HistoryRequest, api.HistoryResponse, "")
OWNED_OBSERVATIONS = api.Route("POST", "/internal/observations", OwnerRequest, ObservationsResponse, "")


class QueryService:
    def __init__(
        self,
        cache: StoreCache,
        membership: Membership,
        supervisor: Supervisor,
        peer_session: aiohttp.ClientSession,
        tls: TlsSettings | None,
    ) -> None:
        self._cache = cache
        self._membership = membership
        self._supervisor = supervisor
        self._peer_session = peer_session
        self._tls = tls

    async def get_status(self, request: api.Selection) -> api.StatusResponse:
        statuses = await self._collect_statuses(request, timeout=0)
        rollouts = self._cache.list_unfinished_rollouts()
        return api.StatusResponse(
            clusters=tuple(add_rollouts(status, rollouts, is_wait=False) for status in statuses),
            rollouts=tuple(
                create_rollout_status(rollout, time.time(), ())
                for rollout in rollouts
                if any(status.name in rollout.entries for status in statuses)
            ),
        )

    async def get_rollouts(self, request: api.RolloutsRequest) -> RolloutsResponse:
        await self._cache.catch_up(STORE_TIMEOUT)
        stored = self._cache.rollouts.values
        if request.rollout is not None and request.rollout not in stored:
            raise create_not_found_error("rollout", request.rollout, stored)
        statuses = (
            create_rollout_status(value.rollout, time.time(), (request.cluster,) if request.cluster else None)
            for name, value in stored.items()
            if request.rollout in (None, name)
            and (request.cluster is None or request.cluster in value.rollout.entries)
        )
        return RolloutsResponse(rollouts=tuple(sorted(statuses, key=lambda status: status.created_at)))

    async def wait_for_clusters(self, request: api.WaitRequest) -> api.WaitResponse:
        async def collect_statuses(selection: api.Selection, timeout: float) -> tuple[api.ClusterStatus, ...]:
            statuses = await self._collect_statuses(selection, timeout)
            rollouts = self._cache.list_unfinished_rollouts()
            return tuple(add_rollouts(status, rollouts, is_wait=True) for status in statuses)

        deadline = time.monotonic() + request.timeout
        while True:
            statuses = await collect_statuses(request, timeout=0)
            unsettled = tuple(status.name for status in statuses if not is_settled(status))
            if not unsettled or time.monotonic() >= deadline:
                is_ready = all(status.state in api.CONVERGED_STATES for status in statuses)
                return api.WaitResponse(clusters=statuses, is_ready=is_ready)
            # Polling a sample keeps a wait for a large fleet from competing with its resizes.
            unsettled = unsettled[:: math.ceil(len(unsettled) / MAX_POLLED_CLUSTERS)]
            while unsettled and (remaining := deadline - time.monotonic()) > 0:
                timeout = min(remaining, MAX_OWNER_POLL_TIMEOUT)
                statuses = await collect_statuses(api.Selection(clusters=unsettled), timeout)
                unsettled = tuple(status.name for status in statuses if not is_settled(status))
                if unsettled:
                    await asyncio.sleep(RETRY_INTERVAL)

    async def get_events(self, request: api.EventsRequest) -> api.EventsResponse:
        cache = self._cache
        await self._try_catch_up()
        if request.cluster is not None and request.cluster not in cache.clusters.values:
            raise create_not_found_error("cluster", request.cluster, cache.clusters.values)
        read_events = functools.partial(
            cache.events.read_events,
            request.cluster,
            request.after,
            before=request.before,
            kinds=request.kinds,
            rollout=request.rollout,
        )
        if request.timeout:
            await cache.updates.wait_until(
                lambda: cache.events.is_complete and read_events(1), request.timeout
            )
        # An answer without the history would move the client's cursor past it.
        if not await cache.updates.wait_until(lambda: cache.events.is_complete, EVENT_HISTORY_TIMEOUT):
            raise StoreUnavailableError(f"the event log was not read within timeout={EVENT_HISTORY_TIMEOUT}s")
        events = read_events(request.limit)
        cursor = events[-1].sequence if events else request.after or 0
        return api.EventsResponse(events=tuple(events), cursor=cursor)

    async def get_history(self, request: api.HistoryRequest) -> api.HistoryResponse:
        """Ask every controller, since a former owner keeps the points from its period."""
        if request.cluster not in self._cache.clusters.values:
            raise create_not_found_error("cluster", request.cluster, self._cache.clusters.values)
        peers = [
            peer
            for peer in self._cache.controllers.values.values()
            if peer.address != self._membership.address
        ]
        responses = await asyncio.gather(*(self._call_peer(peer, LOCAL_HISTORY, request) for peer in peers))
        local_response = await self.get_local_history(request)
        points = (
            point for response in filter(None, (local_response, *responses)) for point in response.points
        )
        return msgspec.structs.replace(local_response, points=merge_points(points))

    async def get_local_history(self, request: api.HistoryRequest) -> api.HistoryResponse:
        history, now = self._supervisor.context.histories.get(request.cluster), time.time()
        return api.HistoryResponse(
            time=now,
            interval=choose_resolution(request.duration).interval,
            points=tuple(history.read_points(request.duration, now)) if history else (),
        )

    async def get_fleet(self, _request: api.Request) -> api.FleetResponse:
        revision = await self._try_catch_up()
        resources, clusters = self._supervisor.resources, self._cache.clusters.values
        instances_by_host: defaultdict[str, dict[str, str]] = defaultdict(dict)
        retained_by_host: defaultdict[str, list[str]] = defaultdict(list)
        primaries_by_host: defaultdict[str, list[str]] = defaultdict(list)
        for cluster_name, cluster in clusters.items():
            if (primary := cluster.record.primary_instance) and not cluster.record.decommission:
                primaries_by_host[primary.placement.host].append(cluster_name)
            for name, instance in cluster.record.instances.items():
                if not (instance.is_removed or is_stopped_for_deletion(cluster.record)):
                    instances_by_host[instance.placement.host][name] = cluster_name
                elif instance.configuration.lifecycle in (Lifecycle.RUNNING, Lifecycle.STOPPED):
                    retained_by_host[instance.placement.host].append(name)
        membership, write_error = self._membership, self._cache.write_probe.error
        # A controller that starts on a full store cannot join, and its metrics must still report that.
        cluster_counts = Counter(
            membership.get_owner(name).address for name in clusters if membership.has_joined
        )
        last_rollout = max(
            (stored.rollout for stored in self._cache.rollouts.values.values() if stored.rollout.is_finished),
            key=lambda rollout: rollout.finished_at or 0.0,
            default=None,
        )
        return api.FleetResponse(
            last_finished_rollout=create_rollout_status(last_rollout, time.time(), ())
            if last_rollout
            else None,
            hosts=tuple(
                api.HostStatus(
                    name=name,
                    address=host.spec.address,
                    zone=host.spec.zone,
                    slots=host.spec.slots,
                    labels=host.spec.labels or {},
                    memory=host.spec.memory or None,
                    reserved_memory=resources.get_reserved_memory(name),
                    used_slots=resources.ledger.count_claims(SLOT_POOL + name),
                    clone_count=resources.ledger.count_claims(HOST_CLONE_POOL + name),
                    is_cordoned=host.is_cordoned,
                    is_draining=host.is_draining,
                    is_reachable=bool(self._supervisor.streams[name].is_reachable),
                    is_connecting=self._supervisor.streams[name].is_reachable is None,
                    instances=tuple(sorted(instances_by_host[name])),
                    primaries=tuple(sorted(primaries_by_host[name])),
                    retained_copies=tuple(sorted(retained_by_host[name])),
                    disk=create_host_disk_status(resources, name),
                    clusters=tuple(sorted(set(instances_by_host[name].values()))),
                )
                for name, host in sorted(resources.hosts.items())
            ),
            controllers=tuple(
                api.ControllerStatus(name=peer.name, address=address, cluster_count=cluster_counts[address])
                for address, peer in sorted(self._cache.controllers.values.items())
            ),
            limits=resources.limits,
            clone_count=resources.ledger.count_claims(FLEET_CLONE_POOL),
            queued_clone_count=len(resources.queue),
            rollouts=tuple(
                create_rollout_status(rollout, time.time(), ())
                for rollout in self._cache.list_unfinished_rollouts()
            ),
            is_store_available=revision is not None and write_error is None,
            is_store_full=isinstance(write_error, StoreFullError),
        )

    async def get_local_statuses(self) -> list[api.ClusterStatus]:
        """Return the status of the clusters that this controller owns, without reading the store."""
        return list((await self._create_owned_statuses(list(self._supervisor.reconcilers))).values())

    async def get_owned_status(self, request: OwnerRequest) -> api.StatusResponse:
        """Answer for those of the requested clusters that this controller owns."""
        if not await self._cache.wait_for_revision(request.revision, STORE_TIMEOUT):
            return api.StatusResponse(clusters=())
        # The status of a changing cluster needs a plan, so the wait for other clusters must not repeat it.
        statuses = {} if request.timeout else await self._create_owned_statuses(request.clusters)
        statuses = {name: item for name, item in statuses.items() if item.reason_code != UNOBSERVED_CODE}
        remaining_names = [name for name in request.clusters if name not in statuses]
        reconcilers, state_changes = self._supervisor.reconcilers, self._supervisor.context.state_changes
        awaited_names = list(remaining_names)

        def has_finished() -> bool:
            while awaited_names:
                if reconciler := reconcilers.get(awaited_names[-1]):
                    assessment = reconciler.assess_cluster()
                    is_observed = assessment.reason_code != UNOBSERVED_CODE
                    if not (is_settled(assessment) if request.timeout else is_observed):
                        return False
                awaited_names.pop()
            return True

        await state_changes.wait_until(has_finished, request.timeout or REPORT_TIMEOUT)
        statuses |= await self._create_owned_statuses(remaining_names)
        return api.StatusResponse(
            clusters=tuple(statuses[name] for name in request.clusters if name in statuses)
        )

    async def _create_owned_statuses(self, names: Sequence[str]) -> dict[str, api.ClusterStatus]:
        reconcilers = self._supervisor.reconcilers
        return {
            name: reconcilers[name].get_status()
            async for name in iterate_in_slices(names)
            if name in reconcilers
        }

    async def get_owned_observations(self, request: OwnerRequest) -> ObservationsResponse:
        """Omit a cluster that awaits reports. A dry run would take its instances for lost."""
        reconcilers = self._supervisor.reconcilers

        def is_observed(name: str) -> bool:
            return name in reconcilers and reconcilers[name].has_complete_observations()

        await self._supervisor.context.state_changes.wait_until(
            lambda: all(map(is_observed, request.clusters)), request.timeout
        )
        return ObservationsResponse(
            {name: reconcilers[name].get_observations() for name in filter(is_observed, request.clusters)}
        )

    async def collect_observations(self, names: Sequence[str]) -> dict[str, dict[str, Observation]]:
        """Raise `RequestError` unless the owners have the complete observations of all `names`."""

        async def ask_owner(owner: StoredController, request: OwnerRequest) -> ObservationsResponse | None:
            if owner.address == self._membership.address:
                return await self.get_owned_observations(request)
            return await self._call_peer(owner, OWNED_OBSERVATIONS, request)

        responses = await asyncio.gather(
            *(
                ask_owner(owner, OwnerRequest(clusters=owned, timeout=MAX_OWNER_POLL_TIMEOUT))
                for owner, owned in self._group_by_owner(names)
            )
        )
        collected = {
            name: observations
            for response in filter(None, responses)
            for name, observations in response.observations.items()
        }
        if name := min(set(names) - collected.keys(), default=None):
            raise RequestError(
                "unavailable", f"{name} is not observed, so it has no estimate; see `ackctl status {name}`"
            )
        return collected

    async def _try_catch_up(self) -> int | None:
        """Return None if the store is unavailable, in which case the cache holds its last known state."""
        with contextlib.suppress(StoreError):
            return await self._cache.catch_up(STORE_TIMEOUT)
        return None

    async def _collect_statuses(
        self, selection: api.Selection, timeout: float
    ) -> tuple[api.ClusterStatus, ...]:
        revision = await self._try_catch_up()
        names = select_clusters(self._cache.clusters.values, selection.clusters, selection.labels)

        async def ask_owner(owner: StoredController, owned: tuple[str, ...]) -> api.StatusResponse | None:
            request = OwnerRequest(clusters=owned, revision=revision or 0, timeout=timeout)
            if owner.address == self._membership.address:
                return await self.get_owned_status(request)
            return await self._call_peer(owner, OWNED_STATUS, request)

        responses = await asyncio.gather(*(ask_owner(*group) for group in self._group_by_owner(names)))
        statuses = {
            status.name: status for response in filter(None, responses) for status in response.clusters
        }
        write_error = self._cache.write_probe.error
        return tuple(
            _mark_unverified(status, write_error) if revision is None or write_error else status
            for status in (statuses.get(name) or self._create_ownerless_status(name) for name in names)
        )

    def _create_ownerless_status(self, name: str) -> api.ClusterStatus:
        cluster, owner = self._cache.clusters.values[name], self._membership.get_owner(name)
        assessment = assess_unobserved(cluster.record, f"no report from {owner.name} at {owner.address}")
        return create_cluster_status(cluster, {}, assessment, self._supervisor.resources, None, {})

    def _group_by_owner(self, names: Sequence[str]) -> list[tuple[StoredController, tuple[str, ...]]]:
        groups: defaultdict[StoredController, list[str]] = defaultdict(list)
        for name in names:
            groups[self._membership.get_owner(name)].append(name)
        return [(owner, tuple(owned)) for owner, owned in groups.items()]

    async def _call_peer(
        self, peer: StoredController, route: api.Route[api.RequestT, api.ResponseT], request: api.RequestT
    ) -> api.ResponseT | None:
        poll_timeout = request.timeout if isinstance(request, OwnerRequest) else 0.0
        try:
            url = get_base_url(peer.address, self._tls) + route.path
            async with (
                asyncio.timeout(poll_timeout + PEER_TIMEOUT),
                self._peer_session.post(url, data=msgspec.json.encode(request)) as response,
            ):
                response.raise_for_status()
                return msgspec.json.decode(await response.read(), type=route.response_type)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError, SettingsError):
            return None


def _mark_unverified(status: api.ClusterStatus, error: StoreError | None) -> api.ClusterStatus:
    """Without the store, the generation is not known to be current and no step can be stored."""
    cause = f" ({error})" if error else ""
    remedy = "free space in the store" if isinstance(error, StoreFullError) else "restore the store"
    return msgspec.structs.replace(
        status,
        state="degraded",
        reason=f"the store is unavailable{cause}; the last known state is {status.state}: {status.reason}",
        reason_code="store_unavailable",
        next_action=f"{remedy}; until then clusters keep their configuration and do not fail over",
    )
