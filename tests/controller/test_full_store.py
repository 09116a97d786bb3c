"""Idempotency keys and old events, which a controller does not read before it starts to work."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.controller.http.commands.clusters import handle_resize
from ackctl.controller.http.commands.common import CommandContext
from ackctl.controller.http.idempotency import IdempotentRequest
from ackctl.controller.state import retention
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.event_log import EventLog
from ackctl.controller.state.schema import REQUEST_PREFIX, StoredCluster, StoredRequest, create_put
from ackctl.controller.state.writer import commit_cluster
from ackctl.protocol.commands import create_record
from ackctl.protocol.safety.guard import Command
from ackctl.store.interface import Entry, StoreUnavailableError
from tests.support.controller_records import SPEC, create_resources
from tests.support.event_logs import read_event_log

CLUSTER_NAMES = sorted(f"c{index}" for index in range(100))
REQUEST = api.ResizeRequest(clusters=("*",), replicas=3, expected_generation=1, idempotency_key="first")


@pytest.fixture
async def cache(store):
    cache, resources = StoreCache(store), create_resources("")
    for name in CLUSTER_NAMES:
        await commit_cluster(
            cache, resources, StoredCluster(record=create_record(name, SPEC, "x")), Command(), "", []
        )
    return cache


async def validate_request(cache):
    """Return the function that commits REQUEST."""
    transaction = IdempotentRequest(cache, create_resources(""), REQUEST, "tester", api.RESIZE.path)
    edits = await handle_resize(CommandContext(cache, agents=None), REQUEST)
    await transaction.validate_edits(edits)
    return lambda: transaction.commit_edits(edits)


async def assert_stored_once(store, results):
    assert [(result.name, result.outcome, result.generation) for result in results] == [
        (name, "changed", 2) for name in CLUSTER_NAMES
    ]
    events = (await read_event_log(store)).read_events(None, 0, 1000)
    assert sorted(event.cluster for event in events) == CLUSTER_NAMES


@pytest.mark.parametrize("is_committed", [False, True], ids=["lost request", "lost response"])
async def test_repeated_request_stores_the_remaining_clusters(store, cache, monkeypatch, is_committed):
    compare_and_swap, call_count = store.compare_and_swap, 0

    async def fail_second_transaction(*arguments):
        nonlocal call_count
        call_count += 1
        if call_count != 2:
            return await compare_and_swap(*arguments)
        if is_committed:
            await compare_and_swap(*arguments)
        raise StoreUnavailableError("no answer")

    monkeypatch.setattr(store, "compare_and_swap", fail_second_transaction)
    with pytest.raises(StoreUnavailableError):
        await (await validate_request(cache))()
    assert {cluster.record.generation for cluster in cache.clusters.values.values()} == {1, 2}
    await assert_stored_once(store, await (await validate_request(cache))())


@pytest.mark.parametrize("is_concurrent", [False, True])
async def test_attempts_that_were_both_validated_return_the_same_results(store, cache, is_concurrent):
    first, second = await validate_request(cache), await validate_request(cache)
    results = await asyncio.gather(first(), second()) if is_concurrent else (await first(), await second())
    assert results[0] == results[1]
    await assert_stored_once(store, results[0])


async def test_scans_delete_exactly_the_expired_keys(store, monkeypatch):
    monkeypatch.setattr(retention, "SCAN_PAGE_SIZE", 2)
    result = api.ChangeResult(kind="cluster", name="pay", outcome="changed", generation=1)
    current = StoredRequest(time=time.time(), fingerprint="", result=result)
    expired = replace(current, time=current.time - retention.IDEMPOTENCY_KEY_RETENTION - 1)
    values = dict.fromkeys("abe", current) | dict.fromkeys("cdfg", expired)
    await store.compare_and_swap(
        {}, [create_put(REQUEST_PREFIX + key, value) for key, value in values.items()]
    )
    start_key = await retention.delete_expired_requests(store, "")
    assert await retention.delete_expired_requests(store, start_key) == ""
    entries = (await store.read_prefix(REQUEST_PREFIX)).entries
    assert [entry.key.removeprefix(REQUEST_PREFIX) for entry in entries] == list("abe")


def test_history_merges_with_the_changes_that_arrive_while_it_is_read():
    # Written before `first_index` existed.
    value = b'{"format_version":1,"time":1.0,"actor":"a","events":[{"kind":"k","message":"m","details":{}}]}'
    entries = {revision: Entry(f"events/pay/{9 - revision}", value, revision) for revision in range(1, 6)}
    log = EventLog()
    log.restart_after(3)
    log.add_entry(entries[4])
    log.remove_entry(entries[1].key)
    assert not log.is_complete
    log.add_history(reversed(entries.values()))
    assert [event.sequence for event in log.read_events(None, 0, 10)] == [2000, 3000, 4000]
    log.add_entry(entries[5])
    assert [event.sequence for event in log.read_events(None, 3000, 10)] == [4000, 5000]
