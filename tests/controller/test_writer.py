"""Transactions of two controllers whose caches do not follow each other."""

from unittest import mock

import pytest
from msgspec.structs import replace

from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import CLAIM_PREFIX, CLUSTER_PREFIX, NewEvent, StoredCluster, create_put
from ackctl.controller.state.writer import commit_cluster
from ackctl.protocol.commands import create_record
from ackctl.protocol.safety.guard import Command, StepSequence, Transition, UnsafeTransitionError
from tests.support.controller_records import create_placed_record, create_resources, start_clone
from tests.support.event_logs import read_event_log

ANY_TRANSITION = mock.Mock(Transition)


def create_writer(store, **options):
    cache, resources = StoreCache(store), create_resources("a1 a2 a3 a4", **options)
    cache.clusters.listeners.append(
        lambda name: resources.ledger.set_claims(name, cache.clusters.values[name].claims)
    )

    async def write_record(record, *messages, transition=ANY_TRANSITION):
        events = [NewEvent("test", message) for message in messages]
        if record.name not in cache.clusters.values:
            empty_cluster = StoredCluster(record=create_record(record.name, record.spec, "secret"))
            if not await commit_cluster(cache, resources, empty_cluster, Command(), "tester", []):
                return False
        return await commit_cluster(
            cache, resources, StoredCluster(record=record), transition, "tester", events
        )

    return write_record


async def test_last_slot_goes_to_one_controller(store):
    first, second = create_writer(store, slots=1), create_writer(store, slots=1)
    assert await first(create_placed_record("pay", "a1"))
    assert not await second(create_placed_record("ads", "a2 a1"), "lost")
    assert [entry.key for entry in (await store.read_prefix(CLAIM_PREFIX)).entries] == ["claims/slots/a1/0"]
    assert (await read_event_log(store)).read_events(None, None, 10) == []


async def test_clone_budget_holds_across_controllers_until_it_is_released(store):
    first, second = create_writer(store, clones_per_fleet=1), create_writer(store, clones_per_fleet=1)
    record, other = create_placed_record("pay", "a1 a2"), start_clone(create_placed_record("ads", "a3 a4"))
    assert await first(start_clone(record))
    assert not await second(other)
    assert await first(record)
    assert await second(other)


async def test_stale_controller_cannot_overwrite_a_record(store):
    first, second = create_writer(store, slots=10_000), create_writer(store, slots=10_000)
    assert await first(create_placed_record("pay", "a1"))
    assert not await second(create_placed_record("pay", "a2"))


async def test_unchecked_record_is_not_stored(store):
    write_record, record = create_writer(store), create_placed_record("pay", "a1")
    assert await write_record(record)
    snapshot = await store.read_prefix("")
    for transition in (Command(), StepSequence(record, {})):
        with pytest.raises(UnsafeTransitionError):
            await write_record(replace(record, ack_count=8), "raise", transition=transition)
    assert await store.read_prefix("") == snapshot
    with pytest.raises(TypeError, match="create_cluster_put"):
        create_put(CLUSTER_PREFIX + "pay", StoredCluster(record=record))


async def test_event_cursor_resumes_inside_a_batch(store):
    write_record = create_writer(store)
    await write_record(create_placed_record("pay", "a1"), "1", "2", "3")
    await write_record(create_placed_record("pay-2", "a2"), "4")
    log = await read_event_log(store)
    first_page = log.read_events(None, 0, 2)
    second_page = log.read_events(None, first_page[-1].sequence, 10)
    assert [event.message for event in first_page + second_page] == ["1", "2", "3", "4"]
    assert [event.message for event in log.read_events("pay", None, 2)] == ["2", "3"]
    assert [key.split("/")[1] for key in log.get_excess_keys(1, 10_000)] == ["pay"]
    assert log.get_excess_keys(2, 200) == log.get_excess_keys(1, 10_000)
    assert log.get_excess_keys(2, 10_000) == []
