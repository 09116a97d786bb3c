"""Copies of the table at a position of the primary's log, of which an agent hashes key ranges."""

import asyncio
import bisect
import hashlib
import itertools

from ackctl.protocol.gtid import GtidSet
from ackctl.sim.records import encode_rows
from ackctl.sim.table import Table

VIEW_EXPIRY = 120.0
POLL_INTERVAL = 0.002
SORT_STEP = 20_000
"""Keys that are sorted between two turns of the event loop."""


class RowView:
    """It collects the batches that the table applies, until it is opened at one of them."""

    def __init__(self, table: Table, primary_uuid: str) -> None:
        self._source = table
        self._primary_uuid = primary_uuid
        self._copy = Table(table.copy_rows(), table.applied.get_set())
        self._later_batches = table.batch_queues[self] = []
        self._keys: list[bytes] = []

    def get_position(self) -> int:
        return self._copy.applied.get_set().get_last_number(self._primary_uuid)

    async def open_at(self, number: int) -> GtidSet:
        while not self._source.applied.contains_gtid(self._primary_uuid, number) and number:
            if self not in self._source.batch_queues:
                raise ValueError("the view is closed")
            await asyncio.sleep(POLL_INTERVAL)
        self.stop_collecting()
        for batch in self._later_batches:
            if self.get_position() < number:
                self._copy.apply_batch(batch)
        if self.get_position() != number:
            raise ValueError(f"no commit group ends at {number=}")
        keys = iter(self._copy.rows)
        while new_keys := list(itertools.islice(keys, SORT_STEP)):
            self._keys += new_keys
            self._keys.sort()
            await asyncio.sleep(0)
        return self._copy.applied.get_set()

    def stop_collecting(self) -> None:
        self._source.batch_queues.pop(self, None)

    def _select_keys(self, lower: bytes | None, upper: bytes | None) -> range:
        return range(
            0 if lower is None else bisect.bisect_right(self._keys, lower),
            len(self._keys) if upper is None else bisect.bisect_right(self._keys, upper),
        )

    def find_key(self, lower: bytes | None, upper: bytes | None, row_count: int) -> bytes | None:
        indexes = self._select_keys(lower, upper)
        return self._keys[indexes[row_count - 1]] if row_count < len(indexes) else None

    def hash_rows(self, lower: bytes | None, upper: bytes | None) -> tuple[int, str]:
        keys = [self._keys[index] for index in self._select_keys(lower, upper)]
        data = encode_rows((keys, [self._copy.rows[key] for key in keys]))
        return len(keys), hashlib.sha256(data).hexdigest()


class RowViews:
    def __init__(self, table: Table) -> None:
        self._table = table
        self._views: dict[int, RowView] = {}
        self._view_ids = itertools.count(1)

    def add_view(self, primary_uuid: str) -> int:
        view_id = next(self._view_ids)
        self._views[view_id] = RowView(self._table, primary_uuid)
        asyncio.get_running_loop().call_later(VIEW_EXPIRY, self.close_view, view_id)
        return view_id

    def get_view(self, view_id: int) -> RowView:
        if view_id not in self._views:
            raise ValueError(f"{view_id=} is closed")
        return self._views[view_id]

    def close_view(self, view_id: int) -> None:
        if view := self._views.pop(view_id, None):
            view.stop_collecting()
