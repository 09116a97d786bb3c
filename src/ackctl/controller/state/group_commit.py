"""Merges the commits of one iteration of the event loop into few store transactions.

A transaction costs the controller, the store and every watcher far more than one more key in it does
(journal/decisions/control-plane-scale.md). No commit waits for a timer or for another transaction.
"""

import asyncio
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

from ackctl.controller.state.event_log import MAX_EVENTS_PER_REVISION, EventBatch, create_event_puts
from ackctl.controller.state.schema import HEAD_KEY, RESTORE_KEY
from ackctl.store.interface import ABSENT, MAX_TRANSACTION_OPERATIONS, Delete, Put, Store

MAX_GROUP_BYTES = 512 * 1024
"""Leaves room for keys and events below etcd's default request limit of 1.5 MiB."""


@dataclass(frozen=True)
class _Commit:
    expected_revisions: Mapping[str, int]
    writes: Sequence[Put | Delete]
    events: EventBatch | None
    revision: asyncio.Future[int | None]


class GroupCommitter:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._queue: list[_Commit] = []
        self._tasks: set[asyncio.Task[None]] = set()

    async def compare_and_swap(
        self, expected_revisions: Mapping[str, int], writes: Sequence[Put | Delete], events: EventBatch | None
    ) -> int | None:
        """Act as `Store.compare_and_swap`, and also write `events` and the head key.

        Another commit's conflict never fails this one. Commits without a common key can share a revision.
        Every commit conflicts during a restore.
        """
        loop = asyncio.get_running_loop()
        if not self._queue:
            loop.call_soon(self._flush_queue)
        commit = _Commit(expected_revisions, writes, events, loop.create_future())
        self._queue.append(commit)
        return await commit.revision

    def _flush_queue(self) -> None:
        commits, self._queue = self._queue, []
        for group in _create_groups(commits):
            self._start_transaction(group)

    def _start_transaction(self, group: Sequence[_Commit]) -> None:
        task = asyncio.create_task(self._execute_transaction(group))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _execute_transaction(self, group: Sequence[_Commit]) -> None:
        if not (group := _exclude_cancelled(group)):
            return
        try:
            revision = await self._store.compare_and_swap(
                {key: value for commit in group for key, value in commit.expected_revisions.items()}
                | {RESTORE_KEY: ABSENT},
                [
                    *(write for commit in group for write in commit.writes),
                    *create_event_puts(commit.events for commit in group if commit.events),
                    Put(HEAD_KEY, b""),
                ],
            )
        except Exception as error:
            for commit in _exclude_cancelled(group):
                commit.revision.set_exception(error)
            return
        if revision is None and len(group) > 1:
            # Nothing was written, and the store does not say which comparison failed.
            for commit in group:
                self._start_transaction([commit])
            return
        for commit in _exclude_cancelled(group):
            commit.revision.set_result(revision)


def _exclude_cancelled(commits: Sequence[_Commit]) -> list[_Commit]:
    return [commit for commit in commits if not commit.revision.cancelled()]


def _create_groups(commits: Sequence[_Commit]) -> Iterator[list[_Commit]]:
    """Divide `commits` into groups that fit one transaction and in which no two use the same key."""
    group: list[_Commit] = []
    group_keys: set[str] = set()
    byte_count = event_count = 0
    for commit in commits:
        keys = {write.key for write in commit.writes}.union(commit.expected_revisions)
        if commit.events:
            keys.add(commit.events.key)
        added_bytes = sum(len(write.value) for write in commit.writes if isinstance(write, Put))
        added_events = len(commit.events.value.events) if commit.events else 0
        if group and (
            not keys.isdisjoint(group_keys)
            or len(group_keys) + len(keys) >= MAX_TRANSACTION_OPERATIONS  # The head key is one more.
            or byte_count + added_bytes > MAX_GROUP_BYTES
            or event_count + added_events > MAX_EVENTS_PER_REVISION
        ):
            yield group
            group, group_keys, byte_count, event_count = [], set(), 0, 0
        group.append(commit)
        group_keys |= keys
        byte_count += added_bytes
        event_count += added_events
    yield group
