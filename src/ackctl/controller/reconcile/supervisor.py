"""Runs a reconciler for each owned cluster and a stream for each host, and routes changes to them."""

import asyncio
import functools
import time

from ackctl.config.limits import FleetLimits
from ackctl.controller.agents.client import AgentClient
from ackctl.controller.agents.host_stream import HostStream
from ackctl.controller.capacity.claims import SLOT_POOL
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.clock import RunningClock
from ackctl.controller.reconcile.reconciler import Reconciler, ReconcilerContext
from ackctl.controller.reconcile.report_filter import get_pass_delay
from ackctl.controller.reconcile.sharding import Membership
from ackctl.controller.retention_clock import RetentionClock
from ackctl.controller.settings import ControllerSettings
from ackctl.controller.state.cache import StoreCache
from ackctl.protocol.disk import HostDisk
from ackctl.protocol.messages import Report
from ackctl.protocol.observation import Observation
from ackctl.protocol.pacing import DeclaredCapacity, HostCapacity

RESOURCE_CHANGE_DELAY = 0.005
"""Combines the changes of one watch update into one scan of the waiting clusters."""


class Supervisor:
    def __init__(
        self,
        settings: ControllerSettings,
        cache: StoreCache,
        membership: Membership,
        agents: AgentClient,
        task_group: asyncio.TaskGroup,
    ) -> None:
        self.resources = FleetResources(started_at=time.time(), retention_clock=RetentionClock())
        self.streams: dict[str, HostStream] = {}
        self.reconcilers: dict[str, Reconciler] = {}
        self.context = ReconcilerContext(
            settings.name, cache, self.resources, self.streams, RunningClock(), self._has_pending_host
        )
        self._settings = settings
        self._cache = cache
        self._membership = membership
        self._agents = agents
        self._task_group = task_group
        self._reconciler_tasks: dict[str, asyncio.Task[None]] = {}
        self._stream_tasks: dict[str, asyncio.Task[None]] = {}
        self._pending_hosts: set[str] = set()
        self._has_resource_change = asyncio.Event()
        self._has_free_slot = False
        cache.clusters.listeners.append(self._handle_cluster_change)
        cache.hosts.listeners.append(self._handle_host_change)
        cache.limits.listeners.append(self._handle_limits_change)
        cache.controllers.listeners.append(self._handle_controller_change)
        task_group.create_task(self.context.clock.run_ticks(self._check_timeouts))
        task_group.create_task(self._wake_waiting_clusters())

    def handle_observation(self, previous: Observation | None, observation: Observation) -> None:
        if reconciler := self.reconcilers.get(observation.cluster):
            delay = get_pass_delay(
                reconciler.steady_primary, previous, observation, reconciler.max_replica_lag
            )
            if delay is not None:
                reconciler.schedule_pass(delay)

    def handle_subscription_change(self, cluster: str) -> None:
        if reconciler := self.reconcilers.get(cluster):
            reconciler.schedule_pass()

    def handle_reachability_change(self, host: str, is_reachable: bool) -> None:
        self._pending_hosts.discard(host)
        if is_reachable:
            self.resources.mark_host_reachable(host, time.time())
        else:
            self.resources.mark_host_unreachable(host, time.time())
            self.resources.cpu.set_shortage(host, None)
        self._wake_host_clusters(host)

    def handle_host_report(self, host: str, report: Report) -> None:
        self.resources.mysqld_versions[host] = report.mysqld_version
        self.resources.capacities[host] = report.capacity or HostCapacity()
        self.resources.spare_core_counts[host] = report.spare_core_count
        if self.resources.cpu.set_shortage(host, report.cpu_shortage):
            self._has_resource_change.set()

    def handle_disk_report(self, host: str, disk: HostDisk) -> None:
        self.resources.space.set_disk(host, disk)
        is_low = bool(disk.get_max_pressure())
        for usage in disk.instances.values():
            needs_pass = usage.awaits_log_hold or (usage.is_stopped and is_low)
            if needs_pass and (reconciler := self.reconcilers.get(usage.cluster)):
                reconciler.schedule_pass()

    def holds_lease(self) -> bool:
        return self._membership.holds_lease()

    def _has_pending_host(self) -> bool:
        return bool(self._pending_hosts)

    def _check_timeouts(self) -> None:
        for stream in self.streams.values():
            stream.check_timeouts()

    def _handle_cluster_change(self, name: str) -> None:
        cluster = self._cache.clusters.values.get(name)
        # A smaller buffer pool frees memory for the clusters that wait for a host.
        if self.resources.frees_memory(name, cluster.record if cluster else None):
            self._has_free_slot = True
            self._has_resource_change.set()
        self.resources.track_record(name, cluster.record if cluster else None)
        freed_pools = self.resources.ledger.set_claims(name, cluster.claims if cluster else frozenset())
        self._has_free_slot |= any(pool.startswith(SLOT_POOL) for pool in freed_pools)
        if self.resources.set_queued_clones(name, cluster.queued_clones if cluster else ()) or freed_pools:
            self._has_resource_change.set()
        if cluster is None:
            self.context.histories.pop(name, None)
        self._update_ownership(name)
        if cluster and (reconciler := self.reconcilers.get(name)):
            reconciler.link.update_subscriptions(cluster.record)
            reconciler.schedule_pass()

    def _handle_controller_change(self, _address: str) -> None:
        self._membership.update_owners()
        for name in self._cache.clusters.values:
            self._update_ownership(name)
        self.context.state_changes.notify_all()

    def _handle_limits_change(self, name: str) -> None:
        stored = self._cache.limits.values.get(name)
        self.resources.limits = stored.limits if stored else FleetLimits()
        for reconciler in self.reconcilers.values():
            reconciler.schedule_pass()

    def _handle_host_change(self, name: str) -> None:
        previous = self.resources.hosts.pop(name, None)
        self.resources.unchecked_hosts.discard(name)
        if host := self._cache.hosts.values.get(name):
            self.resources.hosts[name] = host
            if host.agent_id is None:
                self.resources.unchecked_hosts.add(name)
        if previous and (host is None or host.spec.address != previous.spec.address):
            self._stream_tasks.pop(name).cancel()
            del self.streams[name]
            self.resources.space.disks.pop(name, None)
            self.resources.mysqld_versions.pop(name, None)
            self.resources.cpu.set_shortage(name, None)
            self._pending_hosts.discard(name)
            self.resources.unreachable_since.pop(name, None)
        if host and name not in self.streams:
            connect = functools.partial(self._agents.open_stream, name, host.spec.address)
            stream = HostStream(name, connect, self.context.clock, self._settings.host_timeout, self)
            self.streams[name] = stream
            self._pending_hosts.add(name)
            self._stream_tasks[name] = self._task_group.create_task(stream.keep_connected())
        if host:
            self.streams[name].declare_capacity(DeclaredCapacity.from_spec(host.spec))
        self._wake_host_clusters(name)

    def _update_ownership(self, name: str) -> None:
        cluster = self._cache.clusters.values.get(name)
        if cluster and self._membership.is_owned(name):
            if name not in self.reconcilers:
                reconciler = self.reconcilers[name] = Reconciler(name, self.context)
                reconciler.link.update_subscriptions(cluster.record)
                self._reconciler_tasks[name] = self._task_group.create_task(reconciler.run_passes())
        elif name in self.reconcilers:
            self._reconciler_tasks.pop(name).cancel()
            self.reconcilers.pop(name).link.update_subscriptions(None)

    def _wake_host_clusters(self, host: str) -> None:
        for reconciler in self.reconcilers.values():
            if reconciler.awaits_host or reconciler.link.has_host(host):
                reconciler.schedule_pass()

    async def _wake_waiting_clusters(self) -> None:
        while True:
            await self._has_resource_change.wait()
            await asyncio.sleep(RESOURCE_CHANGE_DELAY)
            self._has_resource_change.clear()
            started_at = time.monotonic()
            for name in self.resources.find_admissible_clusters(self.reconcilers.__contains__):
                self.reconcilers[name].schedule_pass()
            if self._has_free_slot:
                self._has_free_slot = False
                for reconciler in self.reconcilers.values():
                    if reconciler.awaits_host:
                        reconciler.schedule_pass()
            # With a long queue, scans take at most a tenth of the controller's time.
            await asyncio.sleep(9 * min(time.monotonic() - started_at, 0.05))
