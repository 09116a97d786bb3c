"""Execution of an operator's request as one idempotent commit for each cluster or host."""

import asyncio
import functools
import random
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from ackctl.api.types import Change, ChangeResult, ClusterChange
from ackctl.config.validation import ValidationError
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.fingerprint import compute_fingerprint, compute_v1_fingerprint
from ackctl.controller.state.cache import StoreCache, Table
from ackctl.controller.state.changes import add_changes
from ackctl.controller.state.event_log import create_event_batch
from ackctl.controller.state.schema import (
    REQUEST_PREFIX,
    NewEvent,
    StoredCluster,
    StoredRequest,
    StoredValue,
    create_put,
    decode_entry,
)
from ackctl.controller.state.writer import commit_cluster
from ackctl.controller.time_slices import iterate_in_slices
from ackctl.protocol.commands import CommandError
from ackctl.protocol.safety.guard import Command, Transition, UnsafeTransitionError
from ackctl.store.interface import ABSENT, Delete, Entry, Put

MAX_CONCURRENT_EDITS = 512
"""About 12 store transactions. With 3, a large request is bound by round trips and takes 3 times as long."""
MAX_ATTEMPT_COUNT = 100
MAX_CONFLICT_DELAY = 0.05
EDIT_ERRORS = (CommandError, ValidationError, RequestError)


@dataclass(frozen=True)
class Edit:
    kind: Literal["cluster", "host", "limits", "rollout"]
    name: str
    """The name in the cache's table."""
    compute_value: Callable[[], tuple[StoredValue | None, NewEvent]]
    """Derives the new value, or None for a deletion, from the cache. It runs again after a conflict."""
    transition: Transition = field(default_factory=Command)
    """How the guard checks the edit of a cluster."""


class IdempotentRequest:
    def __init__(self, cache: StoreCache, resources: FleetResources, request: Change, actor: str, path: str):
        self._cache = cache
        self._resources = resources
        self._idempotency_key = request.idempotency_key
        self._actor = actor
        self._fingerprint = compute_fingerprint(path, request)
        self._get_v1_fingerprint = functools.cache(lambda: compute_v1_fingerprint(path, request))
        self._stored_requests: dict[str, Entry] = {}
        self._request = request
        self._unstored_selection: tuple[str, ...] | None = None
        self.valid_edits: list[Edit] = []

    async def restrict_selection(self, edits: list[Edit]) -> list[Edit]:
        """Omit the clusters that a pattern or label has begun to match since the first attempt."""
        request, names = self._request, tuple(edit.name for edit in edits)
        if self._idempotency_key is None or not isinstance(request, ClusterChange):
            return edits
        if not request.labels and set(request.clusters) == set(names):
            return edits
        if (stored_names := await self._read_selection()) is None:
            self._unstored_selection = names
            return edits
        return [edit for edit in edits if edit.name in stored_names]

    async def commit_selection(self, *, has_stored_rollout: bool) -> None:
        """Call this before the first commit of the request."""
        if (names := self._unstored_selection) is None:
            return
        new_edits = self.list_uncommitted_edits()
        is_repeated = has_stored_rollout or any(
            decode_entry(entry, StoredRequest).fingerprint == self._fingerprint
            for entry in self._stored_requests.values()
        )
        # Controllers before format version 4 stored no selection.
        if new_edits and is_repeated and await self._read_selection() is None:
            raise RequestError(
                "conflict",
                f"{new_edits[0].name}: it is unknown whether the first attempt with "
                f"idempotency_key={self._idempotency_key} selected it; to change it, use a new key",
            )
        value = StoredRequest(time=time.time(), fingerprint=self._fingerprint, selected_names=names)
        put = create_put(self._get_selection_key(), value)
        is_stored = await self._cache.commit_transaction({put.key: ABSENT}, [put], None)
        if not is_stored and await self._read_selection() != set(names):
            message = f"another attempt with idempotency_key={self._idempotency_key} selected other clusters"
            raise RequestError("unavailable", message)

    async def _read_selection(self) -> set[str] | None:
        entry = await self._cache.store.read_key(self._get_selection_key())
        return set(decode_entry(entry, StoredRequest).selected_names) if entry else None

    def _get_selection_key(self) -> str:
        return f"{REQUEST_PREFIX}{self._idempotency_key}/selection/{self._fingerprint}"

    async def validate_edits(self, edits: Sequence[Edit]) -> None:
        """Raise an error with the problems of all edits, before any of them is stored."""
        errors: dict[int, Exception] = {}
        async for index, edit in iterate_in_slices(enumerate(edits)):
            try:
                edit.compute_value()
            except EDIT_ERRORS as error:
                errors[index] = error
        # Read after the validation, so that it finds every earlier attempt whose effect the validation saw.
        if self._idempotency_key is not None:
            stored = await self._cache.store.read_prefix(f"{REQUEST_PREFIX}{self._idempotency_key}/")
            self._stored_requests = {entry.key: entry for entry in stored.entries}
        self.valid_edits = [edit for index, edit in enumerate(edits) if index not in errors]
        problems: list[str] = []
        for index, edit in enumerate(edits):
            if self._find_stored_result(edit) is None and index in errors:
                if isinstance(errors[index], RequestError):
                    raise errors[index]
                problems.append(str(errors[index]))
        if problems:
            raise ValidationError(*problems)

    def list_uncommitted_edits(self) -> list[Edit]:
        """Return the valid edits that no earlier attempt of the request has stored."""
        return [edit for edit in self.valid_edits if self._find_stored_result(edit) is None]

    def get_stored_value(self, edit: Edit) -> StoredValue | None:
        return self._get_table(edit).values.get(edit.name)

    def create_result(self, edit: Edit, value: StoredValue | None) -> ChangeResult:
        previous = self.get_stored_value(edit)
        if isinstance(previous, StoredCluster) and isinstance(value, StoredCluster):
            previous = replace(previous, resized_counts=value.resized_counts)
        return ChangeResult(
            kind=edit.kind,
            name=edit.name or edit.kind,
            outcome="created" if previous is None else "unchanged" if value == previous else "changed",
            generation=value.record.generation if isinstance(value, StoredCluster) else None,
        )

    async def commit_edits(self, edits: Sequence[Edit]) -> list[ChangeResult]:
        results: dict[int, ChangeResult] = {}
        remaining_edits = enumerate(edits)

        async def commit_remaining_edits() -> None:
            for index, edit in remaining_edits:
                results[index] = await self._commit_edit(edit)

        workers = [commit_remaining_edits() for _ in range(min(len(edits), MAX_CONCURRENT_EDITS))]
        for error in await asyncio.gather(*workers, return_exceptions=True):
            if isinstance(error, EDIT_ERRORS) and results:
                message = f"{error}; {len(results)} of {len(edits)} changes were stored before this conflict"
                raise RequestError("conflict", message) from error
            if error:
                raise error
        return [results[index] for index in range(len(edits))]

    async def _commit_edit(self, edit: Edit) -> ChangeResult:
        if result := self._find_stored_result(edit):
            return result
        for _ in range(MAX_ATTEMPT_COUNT):
            try:
                value, event = edit.compute_value()
            except EDIT_ERRORS:
                # A concurrent attempt of this request may have made the change.
                if result := await self._read_stored_result(edit):
                    return result
                raise
            result, previous = self.create_result(edit, value), self.get_stored_value(edit)
            if self._idempotency_key is None and value == previous:
                return result
            # An unchanged result is stored too: its delayed retry must not undo a later change.
            if await self._commit_value(
                edit,
                value,
                result,
                [] if result.outcome == "unchanged" else [add_changes(event, previous, value)],
            ):
                return result
            if result := await self._read_stored_result(edit):
                return result
            await asyncio.sleep(random.uniform(0, MAX_CONFLICT_DELAY))
        raise RequestError("unavailable", f"{edit.kind} {edit.name}: {MAX_ATTEMPT_COUNT} attempts conflicted")

    async def _commit_value(
        self, edit: Edit, value: StoredValue | None, result: ChangeResult, events: list[NewEvent]
    ) -> bool:
        created_keys = {}
        if self._idempotency_key is not None:
            stored_request = StoredRequest(time=time.time(), fingerprint=self._fingerprint, result=result)
            created_keys[self._get_request_key(edit)] = msgspec.json.encode(stored_request)
            key_details = {"idempotency_key": self._idempotency_key}
            events = [replace(event, details=event.details | key_details) for event in events]
        if isinstance(value, StoredCluster):
            try:
                return await commit_cluster(
                    self._cache, self._resources, value, edit.transition, self._actor, events, created_keys
                )
            except UnsafeTransitionError as error:
                message = f"{edit.name}: the safety guard refused the change: {error}"
                raise RequestError("conflict", message) from error
        table = self._get_table(edit)
        key = table.prefix + edit.name
        writes: list[Put | Delete] = [Delete(key) if value is None else create_put(key, value)]
        writes += (Put(*item) for item in created_keys.items())
        event_batch = create_event_batch(None, self._actor, events) if events else None
        expected_revisions = dict.fromkeys(created_keys, ABSENT) | {key: table.get_revision(edit.name)}
        return await self._cache.commit_transaction(expected_revisions, writes, event_batch)

    def _get_table(self, edit: Edit) -> Table[Any]:
        cache = self._cache
        tables: dict[str, Table[Any]] = {
            "cluster": cache.clusters,
            "host": cache.hosts,
            "limits": cache.limits,
            "rollout": cache.rollouts,
        }
        return tables[edit.kind]

    def _get_request_key(self, edit: Edit) -> str:
        return f"{REQUEST_PREFIX}{self._idempotency_key}/{edit.kind}/{edit.name}"

    async def _read_stored_result(self, edit: Edit) -> ChangeResult | None:
        key = self._get_request_key(edit)
        if self._idempotency_key is not None and (entry := await self._cache.store.read_key(key)):
            self._stored_requests[key] = entry
        return self._find_stored_result(edit)

    def _find_stored_result(self, edit: Edit) -> ChangeResult | None:
        if (entry := self._stored_requests.get(self._get_request_key(edit))) is None:
            return None
        stored = decode_entry(entry, StoredRequest)
        if stored.fingerprint != self._fingerprint and stored.fingerprint != self._get_v1_fingerprint():
            message = (
                f"idempotency_key={self._idempotency_key} was used for a different request; use a new key"
            )
            raise RequestError("conflict", message)
        return stored.result
