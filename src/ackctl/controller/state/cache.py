"""A copy of the store, without claims and idempotency keys, that follows one watch."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping, Sequence
from typing import Generic

import structlog

from ackctl.controller.notifier import Notifier
from ackctl.controller.rollouts.state import Rollout
from ackctl.controller.state import schema
from ackctl.controller.state.event_log import EventBatch, EventLog, get_entry_order
from ackctl.controller.state.group_commit import GroupCommitter
from ackctl.controller.state.schema import ValueT
from ackctl.controller.state.write_probe import WriteProbe
from ackctl.store.interface import (
    ABSENT,
    Changes,
    Delete,
    Entry,
    Put,
    Snapshot,
    Store,
    StoreError,
    StoreUnavailableError,
)

OMITTED_PREFIXES = (schema.CLAIM_PREFIX, schema.EVENT_PREFIX, schema.REQUEST_PREFIX)
"""Most of a full store's keys. A controller drives clusters and accepts changes without having read them."""
HISTORY_RETRY_INTERVAL = 0.5

logger = structlog.get_logger()


class Table(Generic[ValueT]):
    """The decoded values under one key prefix, by the remainder of the key."""

    def __init__(self, prefix: str, value_type: type[ValueT]) -> None:
        self.prefix = prefix
        self.values: dict[str, ValueT] = {}
        self.listeners: list[Callable[[str], None]] = []
        self._revisions: dict[str, int] = {}
        self._value_type = value_type

    def get_revision(self, name: str) -> int:
        return self._revisions.get(name, ABSENT)

    def put_entry(self, entry: Entry, *, allows_older: bool = False) -> None:
        name = entry.key.removeprefix(self.prefix)
        revision = self.get_revision(name)
        if entry.revision <= revision and not allows_older:
            return
        value = schema.decode_entry(entry, self._value_type).intern_gtid_sets()
        self._revisions[name] = entry.revision
        if value != self.values.get(name):
            self.values[name] = value
            self._notify_listeners(name)

    def delete_key(self, key: str) -> None:
        name = key.removeprefix(self.prefix)
        if self.values.pop(name, None) is not None:
            del self._revisions[name]
            self._notify_listeners(name)

    def _notify_listeners(self, name: str) -> None:
        for listener in self.listeners:
            listener(name)


class StoreCache:
    def __init__(self, store: Store) -> None:
        self.store = store
        self.clusters = Table(schema.CLUSTER_PREFIX, schema.StoredCluster)
        self.hosts = Table(schema.HOST_PREFIX, schema.StoredHost)
        self.limits = Table(schema.LIMITS_KEY, schema.StoredLimits)
        self.controllers = Table(schema.CONTROLLER_PREFIX, schema.StoredController)
        self.rollouts = Table(schema.ROLLOUT_PREFIX, schema.StoredRollout)
        self.events = EventLog()
        self.revision = 0
        """The copy includes every transaction up to this revision."""
        self.updates = Notifier()
        self.write_probe = WriteProbe(store)
        self.has_snapshot = asyncio.Event()
        self._committer = GroupCommitter(store)
        self._has_new_snapshot = asyncio.Event()
        tables = (self.clusters, self.hosts, self.limits, self.controllers, self.rollouts)
        self._tables = {table.prefix.rstrip("/"): table for table in tables}

    def list_unfinished_rollouts(self) -> list[Rollout]:
        return [stored.rollout for stored in self.rollouts.values.values() if not stored.rollout.is_finished]

    async def follow_store(self) -> None:
        """Raise StoreError, which ends the controller, at a value of a newer release or a restore."""
        watch = self.store.watch_prefix("", omitted_prefixes=OMITTED_PREFIXES)
        async with contextlib.aclosing(watch) as updates:
            async for update in updates:
                self._apply_update(update)
                self.has_snapshot.set()
                self.updates.notify_all()

    async def load_event_history(self) -> None:
        """After each snapshot, read the events that it omits."""
        while True:
            await self._has_new_snapshot.wait()
            self._has_new_snapshot.clear()
            try:
                history = await self.store.read_prefix(schema.EVENT_PREFIX)
            except StoreError as error:
                logger.warning("reading the event log failed", error=str(error))
                self._has_new_snapshot.set()
                await asyncio.sleep(HISTORY_RETRY_INTERVAL)
                continue
            if not self._has_new_snapshot.is_set():
                self.events.add_history(history.entries)
                self.updates.notify_all()

    def get_existing_cluster(self, name: str) -> schema.StoredCluster | None:
        """Return None also for the tombstone of a deleted cluster."""
        cluster = self.clusters.values.get(name)
        return None if cluster is None or cluster.record.is_tombstone else cluster

    async def catch_up(self, timeout: float) -> int:
        """Wait until the copy has every transaction that committed before this call; return its revision."""
        try:
            async with asyncio.timeout(timeout):
                head = await self.store.read_key(schema.HEAD_KEY)
                revision = head.revision if head else 0
                if await self.wait_for_revision(revision, timeout):
                    return revision
        except TimeoutError:
            pass
        raise StoreUnavailableError(f"the store gave no current state within timeout={timeout}s")

    async def wait_for_revision(self, revision: int, timeout: float) -> bool:
        return await self.updates.wait_until(lambda: self.revision >= revision, timeout)

    async def refresh_key(self, key: str) -> None:
        """Read one key without waiting for the watch."""
        if entry := await self.store.read_key(key):
            self._put_in_table(entry)

    async def commit_transaction(
        self, expected_revisions: Mapping[str, int], writes: Sequence[Put | Delete], events: EventBatch | None
    ) -> bool:
        """Compare and swap. Afterward the tables hold the written values, or else the conflicting ones."""
        revision = await self._committer.compare_and_swap(expected_revisions, writes, events)
        if revision is None:
            for key, expected_revision in expected_revisions.items():
                if name := self._find_table_name(key):
                    # On a slow store, the watch has usually delivered the conflicting value by now.
                    table = self._tables[name]
                    if table.get_revision(key.removeprefix(table.prefix)) <= expected_revision:
                        await self.refresh_key(key)
            return False
        for write in writes:
            if isinstance(write, Put):
                self._put_in_table(Entry(write.key, write.value, revision))
        return True

    def _find_table_name(self, key: str) -> str | None:
        name = key.partition("/")[0]
        return name if name in self._tables else None

    def _put_in_table(self, entry: Entry, *, allows_older: bool = False) -> None:
        if name := self._find_table_name(entry.key):
            self._tables[name].put_entry(entry, allows_older=allows_older)

    def _apply_update(self, update: Snapshot | Changes) -> None:
        if any(entry.key == schema.RESTORE_KEY for entry in update.entries):
            raise StoreError(schema.INCOMPLETE_RESTORE_MESSAGE)
        is_snapshot = isinstance(update, Snapshot)
        if isinstance(update, Snapshot):
            self.events.restart_after(update.revision)
            self._has_new_snapshot.set()
            cached_keys = {table.prefix + name for table in self._tables.values() for name in table.values}
            deleted_keys = tuple(cached_keys - {entry.key for entry in update.entries})
        else:
            deleted_keys = update.deleted_keys
        for entry in sorted(update.entries, key=get_entry_order):
            if entry.key.startswith(schema.EVENT_PREFIX):
                self.events.add_entry(entry)
            else:
                self._put_in_table(entry, allows_older=is_snapshot)
        for key in deleted_keys:
            if name := self._find_table_name(key):
                self._tables[name].delete_key(key)
            else:
                self.events.remove_entry(key)
        self.revision = update.revision
