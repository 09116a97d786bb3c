"""Concurrent commits of one controller."""

import asyncio

import pytest

from ackctl.controller.state.event_log import MAX_EVENTS_PER_REVISION, create_event_batch
from ackctl.controller.state.group_commit import MAX_GROUP_BYTES, GroupCommitter
from ackctl.controller.state.schema import NewEvent
from ackctl.store.interface import ABSENT, Put, StoreUnavailableError
from tests.support.event_logs import read_event_log


def start_commits(store, keys, value=b"value", event_count=1):
    committer = GroupCommitter(store)
    return [
        asyncio.create_task(
            committer.compare_and_swap(
                {key: ABSENT},
                [Put(key, value)],
                create_event_batch(key, "tester", [NewEvent("test", key)] * event_count),
            )
        )
        for key in keys
    ]


async def read_messages(store):
    return sorted(event.message for event in (await read_event_log(store)).read_events(None, 0, 10_000))


async def test_concurrent_commits_fill_transactions(store):
    keys = [f"c{index:03}" for index in range(200)]
    revisions = await asyncio.gather(*start_commits(store, keys))
    assert len(set(revisions)) == 4
    assert [entry.revision for entry in (await store.read_prefix("c")).entries] == revisions


async def test_conflict_fails_only_its_own_commit(store):
    await store.compare_and_swap({}, [Put("b", b"earlier")])
    revisions = await asyncio.gather(*start_commits(store, "abc"))
    assert [revision is not None for revision in revisions] == [True, False, True]
    assert (await store.read_key("b")).value == b"earlier"
    assert await read_messages(store) == ["a", "c"]


async def test_one_of_two_commits_to_a_key_succeeds(store):
    assert (await asyncio.gather(*start_commits(store, "aa"))).count(None) == 1
    assert await read_messages(store) == ["a"]


async def test_large_values_get_separate_transactions(store):
    revisions = await asyncio.gather(*start_commits(store, "abcd", bytes(MAX_GROUP_BYTES // 2)))
    assert len(set(revisions)) == 2


@pytest.mark.parametrize("event_count", [3, MAX_EVENTS_PER_REVISION // 2])
async def test_event_cursor_visits_each_event_of_a_shared_revision_once(store, event_count):
    await asyncio.gather(*start_commits(store, "dbca", event_count=event_count))
    log, events = await read_event_log(store), []
    while page := log.read_events(None, events[-1].sequence if events else 0, event_count - 1):
        events += page
    assert sorted(event.message for event in events) == sorted("abcd" * event_count)


async def test_cancelled_commit_does_not_affect_its_group(store):
    first, second = start_commits(store, "ab")
    await asyncio.sleep(0)
    first.cancel()
    assert await second is not None
    assert await read_messages(store) == ["b"]


async def test_transaction_with_an_unknown_outcome_fails_every_commit_and_is_not_repeated(store, monkeypatch):
    compare_and_swap = store.compare_and_swap

    async def lose_response(*arguments):
        await compare_and_swap(*arguments)
        raise StoreUnavailableError("no answer")

    monkeypatch.setattr(store, "compare_and_swap", lose_response)
    results = await asyncio.gather(*start_commits(store, "ab"), return_exceptions=True)
    assert [type(result) for result in results] == [StoreUnavailableError] * 2
    assert await read_messages(store) == ["a", "b"]
