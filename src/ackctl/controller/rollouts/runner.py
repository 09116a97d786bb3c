"""The control loop of a rollout: observe, decide, store, and then change the started clusters."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Awaitable, Callable, Mapping

import structlog
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.config.validation import ValidationError
from ackctl.controller.http.commands.common import create_command_event
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.queries import QueryService
from ackctl.controller.reconcile.reconciler import ReconcilerContext
from ackctl.controller.reconcile.sharding import Membership
from ackctl.controller.rollouts.changes import apply_change, list_drained_instances
from ackctl.controller.rollouts.decisions import RolloutInputs, advance_rollout, list_next_clusters
from ackctl.controller.rollouts.estimator import PASS_INTERVAL, estimate_durations
from ackctl.controller.rollouts.health import OUTAGE_EVENT_KINDS
from ackctl.controller.rollouts.schedule import (
    MAX_ESTIMATE_INTERVAL,
    MIN_ESTIMATE_INTERVAL,
    get_estimate_interval,
    update_schedule,
)
from ackctl.controller.rollouts.state import HostDrain, Rollout
from ackctl.controller.rollouts.writer import commit_rollout, get_event_cursor
from ackctl.controller.state.changes import add_changes
from ackctl.controller.state.retention import IDEMPOTENCY_KEY_RETENTION
from ackctl.controller.state.schema import HOST_PREFIX, ROLLOUT_PREFIX, create_put
from ackctl.controller.state.writer import commit_cluster
from ackctl.protocol.commands import CommandError
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.safety.guard import Command
from ackctl.store.interface import Delete, StoreError

DONE_SAMPLE_SIZE = 32
"""The finished, healthy clusters whose status one pass reads again."""
MAX_EVENT_COUNT = 10_000_000
INPUT_POLL_INTERVAL = 1.0
ESTIMATE_IDLE_FACTOR = 9
"""Dry runs take at most a tenth of the time."""

logger = structlog.get_logger()


async def run_owned_rollouts(
    context: ReconcilerContext, membership: Membership, queries: QueryService
) -> None:
    """Ownership only avoids duplicate work. Every write compares the revision of the rollout."""
    tasks: dict[str, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as task_group:

        def update_tasks(_key: str = "") -> None:
            names = {name for name in context.cache.rollouts.values if membership.is_owned(name)}
            for name in tasks.keys() - names:
                tasks.pop(name).cancel()
            for name in names - tasks.keys():
                tasks[name] = task_group.create_task(RolloutRunner(name, context, queries).run_loops())

        with contextlib.ExitStack() as stack:
            for table in (context.cache.rollouts, context.cache.controllers):
                table.listeners.append(update_tasks)
                stack.callback(table.listeners.remove, update_tasks)
            update_tasks()
            await asyncio.Future()


class RolloutRunner:
    def __init__(self, name: str, context: ReconcilerContext, queries: QueryService) -> None:
        self._name = name
        self._context = context
        self._cache = context.cache
        self._queries = queries
        self._statuses: dict[str, api.ClusterStatus] = {}
        """The least recently read first."""
        self._unhealthy_since: Mapping[str, float] = {}
        self._outage_events: list[api.Event] = []
        self._event_cursor = 0

    async def run_loops(self) -> None:
        await asyncio.gather(self._repeat_action(self.run_pass), self._repeat_action(self._update_estimate))

    async def _repeat_action(self, action: Callable[[], Awaitable[None]]) -> None:
        while True:
            try:
                await action()
            except (StoreError, RequestError) as error:
                logger.debug("a request of a rollout failed", rollout=self._name, error=str(error))
            except Exception:  # A defect that one rollout triggers must not stop failovers.
                logger.exception("a rollout failed", rollout=self._name)
                await asyncio.sleep(MIN_ESTIMATE_INTERVAL)
            await asyncio.sleep(PASS_INTERVAL)

    def _get_rollout(self) -> Rollout:
        return self._cache.rollouts.values[self._name].rollout

    def _get_expected_revisions(self) -> dict[str, int]:
        return {ROLLOUT_PREFIX + self._name: self._cache.rollouts.get_revision(self._name)}

    def _get_records(self, rollout: Rollout) -> dict[str, ClusterRecord]:
        clusters = self._cache.clusters.values
        return {name: clusters[name].record for name in rollout.entries if name in clusters}

    async def run_pass(self) -> None:
        cache, rollout = self._cache, self._get_rollout()
        if rollout.finished_at is not None:
            if time.time() >= rollout.finished_at + IDEMPOTENCY_KEY_RETENTION:
                deletion = Delete(ROLLOUT_PREFIX + self._name)
                await cache.commit_transaction(self._get_expected_revisions(), [deletion], None)
            return
        # Taken first, so that a pause of this process cannot make old statuses count for a later time.
        now = time.time()
        if rollout.is_in_progress and not rollout.is_stopped:
            await self._read_statuses(rollout, now)
            if not cache.events.is_complete or self._context.clock.is_stalled:
                return
            self._read_events(rollout)
        else:
            self._statuses.clear()
        inputs = RolloutInputs(
            now=now,
            records=self._get_records(rollout),
            statuses=self._statuses,
            events=self._outage_events,
            cordoned_hosts={name for name, host in cache.hosts.values.items() if host.is_cordoned},
            unhealthy_since=self._unhealthy_since,
        )
        successor, self._unhealthy_since = advance_rollout(rollout, inputs)
        if successor != rollout and not rollout.is_stopped:
            successor = replace(successor, event_cursor=get_event_cursor(cache))
        if successor.phase == "completed" and not await self._mark_hosts_draining(successor):
            return
        if await commit_rollout(cache, rollout, successor, self._context.controller_name):
            await asyncio.gather(*map(self._change_cluster, successor.list_clusters("changing")))

    async def _read_statuses(self, rollout: Rollout, now: float) -> None:
        records = self._get_records(rollout)
        done_names = set(rollout.list_clusters("done")) - self._unhealthy_since.keys()
        healthy_items = (
            item for item in self._statuses.items() if item[0] in done_names and item[1].is_gate_open
        )
        self._statuses = dict(itertools.islice(healthy_items, DONE_SAMPLE_SIZE, None))
        names = tuple(
            name
            for name in rollout.list_clusters("changing", "done") + list_next_clusters(rollout, records, now)
            if name in records and name not in self._statuses
        )
        if names:
            response = await self._queries.get_status(api.Selection(clusters=names))
            self._statuses |= {status.name: status for status in response.clusters}

    def _read_events(self, rollout: Rollout) -> None:
        cursor = max(self._event_cursor, rollout.event_cursor)
        self._outage_events = [
            event
            for event in self._outage_events + self._cache.events.read_events(None, cursor, MAX_EVENT_COUNT)
            if event.kind in OUTAGE_EVENT_KINDS and event.sequence > rollout.event_cursor
        ]
        self._event_cursor = get_event_cursor(self._cache)

    async def _change_cluster(self, name: str) -> None:
        """The transaction fails if another process has meanwhile stopped the rollout or skipped `name`."""
        rollout, cluster = self._get_rollout(), self._cache.clusters.values.get(name)
        is_started = rollout.is_in_progress and rollout.entries[name].state == "changing"
        if not is_started or rollout.is_stopped or cluster is None or not cluster.record.is_managed:
            return
        hosts, change, revisions = self._cache.hosts, rollout.get_change(name), self._get_expected_revisions()
        # An `uncordon` withdraws only the replacements that precede it.
        for instance in (
            list_drained_instances(cluster.record, change) if isinstance(change, HostDrain) else ()
        ):
            if (host := instance.placement.host) not in hosts.values or not hosts.values[host].is_cordoned:
                return
            revisions[HOST_PREFIX + host] = hosts.get_revision(host)
        try:
            record = apply_change(cluster.record, change)
        except (ValidationError, CommandError):
            return  # The next decision skips the cluster.
        if record != cluster.record:
            changed_cluster = cluster.declare_record(record, is_resize=rollout.command == "resize")
            event = create_command_event(rollout.command, record, {"rollout": rollout.name})
            await commit_cluster(
                self._cache,
                self._context.resources,
                changed_cluster,
                Command(),
                rollout.actor,
                [add_changes(event, cluster, changed_cluster)],
                other_revisions=revisions,
            )

    async def _mark_hosts_draining(self, rollout: Rollout) -> bool:
        """Leave the hosts as a drain without a rollout does. Return False after a conflict."""
        hosts, change = self._cache.hosts, rollout.changes[0]
        for name in change.hosts if isinstance(change, HostDrain) and not change.primaries_only else ():
            if (host := hosts.values.get(name)) and host.is_cordoned and not host.is_draining:
                put = create_put(HOST_PREFIX + name, replace(host, is_draining=True))
                if not await self._cache.commit_transaction({put.key: hosts.get_revision(name)}, [put], None):
                    return False
        return True

    async def _update_estimate(self) -> None:
        rollout, started_at = self._get_rollout(), time.time()
        if rollout.is_finished or rollout.phase == "holding":
            return
        declared_inputs = self._get_declared_inputs()
        durations = await estimate_durations(rollout, self._cache, self._queries, self._context.resources)
        estimated = update_schedule(rollout, durations, started_at)
        while (current := self._get_rollout()).phase == rollout.phase:
            successor = replace(
                current, estimate=estimated.estimate, start_at=min(current.start_at, estimated.start_at)
            )
            if await commit_rollout(self._cache, current, successor, self._context.controller_name):
                break
            await asyncio.sleep(PASS_INTERVAL)
        assert estimated.estimate
        due_at = started_at + get_estimate_interval(estimated.estimate.finish_at - started_at)
        idle_duration = ESTIMATE_IDLE_FACTOR * (time.time() - started_at)
        idle_until = time.time() + min(idle_duration, MAX_ESTIMATE_INTERVAL)
        # A stop or a resume changes the estimate at once, and only an operator repeats those.
        while self._get_rollout().is_stopped == rollout.is_stopped and (
            time.time() < idle_until
            or (time.time() < due_at and self._get_declared_inputs() == declared_inputs)
        ):
            await asyncio.sleep(INPUT_POLL_INTERVAL)

    def _get_declared_inputs(self) -> object:
        """Return a value that changes when a command or a new phase outdates the estimate."""
        rollout, resources = self._get_rollout(), self._context.resources
        intents = [(record.generation, record.is_paused) for record in self._get_records(rollout).values()]
        names = set(self._cache.rollouts.values)
        return rollout.phase, names, intents, resources.limits, dict(resources.hosts)
