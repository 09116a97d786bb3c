"""The contract of store/interface.py, for both stores."""

import asyncio
import contextlib
import sqlite3
import time

import pytest

from ackctl.store import StoreSettings
from ackctl.store.interface import ABSENT, Delete, Entry, LeaseExpiredError, Put, StoreUnavailableError
from tests.support.etcd_cluster import EtcdCluster


class SqliteFile:
    def __init__(self, directory):
        self.settings = StoreSettings(path=str(directory / "store.db"))
        self._backup_path = directory / "backup.db"

    def back_up(self):
        self._copy_database(self.settings.path, self._backup_path)

    def restore(self):
        self._copy_database(self._backup_path, self.settings.path)

    def _copy_database(self, source_path, target_path):
        with (
            contextlib.closing(sqlite3.connect(source_path)) as source,
            contextlib.closing(sqlite3.connect(target_path)) as target,
        ):
            source.backup(target)


@pytest.fixture(params=["sqlite", pytest.param("etcd", marks=pytest.mark.etcd)])
def backend(request, tmp_path, exit_stack):
    return (
        SqliteFile(tmp_path) if request.param == "sqlite" else exit_stack.enter_context(EtcdCluster(tmp_path))
    )


@pytest.fixture
async def store(backend, connect):
    return await connect(backend.settings)


async def test_compare_and_swap_requires_every_expected_revision(store):
    first = await store.compare_and_swap({"a": ABSENT}, [Put("a", b"1"), Put("b", b"")])
    assert await store.compare_and_swap({"a": ABSENT}, [Put("a", b"2")]) is None
    assert await store.compare_and_swap({"a": first, "b": first + 1}, [Delete("a"), Put("c", b"")]) is None
    assert await store.compare_and_swap({"c": first}, [Put("c", b"")]) is None
    assert (await store.read_prefix("")).entries == (Entry("a", b"1", first), Entry("b", b"", first))

    second = await store.compare_and_swap({"a": first, "b": first}, [Put("a", b"\0\xff\n"), Delete("b")])
    assert second == first + 1
    assert await store.read_key("a") == Entry("a", b"\0\xff\n", second)
    assert await store.read_key("b") is None
    assert await store.compare_and_swap({"b": second}, []) is None
    assert await store.compare_and_swap({"b": ABSENT}, [Delete("b")]) == second


async def test_read_prefix_bounds_and_order(store):
    keys = ["a", "a/1", "a/2", "a/é", "a0"]
    revision = await store.compare_and_swap({}, [Put(key, b"x" * 200_000) for key in reversed(keys)])

    async def read_keys(**options):
        snapshot = await store.read_prefix("a/", **options)
        assert snapshot.revision == revision
        return [entry.key for entry in snapshot.entries]

    assert await read_keys() == ["a/1", "a/2", "a/é"]
    assert await read_keys(start_key="a/2", limit=1) == ["a/2"]
    assert await read_keys(reverse=True, limit=2) == ["a/é", "a/2"]
    assert await read_keys(start_key="b") == []
    assert await read_keys(limit=0) == []


async def test_large_prefix_is_read_at_one_revision_and_watched_whole(store, create_mirror):
    """The 12 MB here exceed what etcd's gateway puts in one response."""
    mirror = await create_mirror(store, "", {})
    values = {f"{index:04}": bytes(10_000) for index in range(1200)}
    keys = list(values)
    for start in range(0, len(keys), 100):
        await store.compare_and_swap({}, [Put(key, values[key]) for key in keys[start : start + 100]])
    await mirror.wait_for_values(values)
    assert mirror.snapshot_count == 1
    assert all(len(state) % 100 == 0 for state in mirror.history)

    async def rewrite_first_and_last_key():
        for _ in range(50):
            await store.compare_and_swap({}, [Put(keys[0], b""), Put(keys[-1], b"")])

    snapshot, _ = await asyncio.gather(store.read_prefix(""), rewrite_first_and_last_key())
    assert [entry.key for entry in snapshot.entries] == keys
    assert snapshot.entries[0].value == snapshot.entries[-1].value
    assert max(entry.revision for entry in snapshot.entries) == snapshot.revision
    tail = await store.read_prefix("", reverse=True, limit=1000)
    assert [entry.key for entry in tail.entries] == keys[::-1][:1000]


async def test_transaction_limits(store):
    assert await store.compare_and_swap({}, [Put(str(index), b"") for index in range(128)])
    with pytest.raises(ValueError, match="129 writes"):
        await store.compare_and_swap({}, [Put(str(index), b"") for index in range(129)])
    with pytest.raises(ValueError, match="more than once"):
        await store.compare_and_swap({}, [Put("a", b""), Delete("a")])


async def test_concurrent_clients_lose_no_update_and_watches_see_whole_transactions(
    backend, store, connect, create_mirror
):
    async def increment_counters(client):
        for _ in range(25):
            while True:
                entry = await client.read_key("counter/a")
                value = str(int(entry.value) + 1).encode()
                writes = [Put("counter/a", value), Put("counter/b", value), Put("other", value)]
                if await client.compare_and_swap({entry.key: entry.revision}, writes):
                    break

    await store.compare_and_swap({}, [Put("counter/a", b"0"), Put("counter/b", b"0")])
    mirror = await create_mirror(store, "counter/", {"counter/a": b"0", "counter/b": b"0"})
    clients = [await connect(backend.settings) for _ in range(2)]
    await asyncio.gather(
        *map(increment_counters, clients * 2),
        mirror.wait_for_values({"counter/a": b"100", "counter/b": b"100"}),
    )
    assert all(values["counter/a"] == values["counter/b"] for values in mirror.history)
    assert mirror.snapshot_count == 1


async def test_watch_reports_deletion_and_recreation(store, create_mirror):
    await store.compare_and_swap({}, [Put("a", b"1"), Put("b", b"1")])
    mirror = await create_mirror(store, "", {"a": b"1", "b": b"1"})
    await store.compare_and_swap({}, [Delete("a"), Delete("b")])
    await store.compare_and_swap({}, [Put("a", b"x" * 500_000)])
    await mirror.wait_for_values({"a": b"x" * 500_000})


async def test_watch_omits_prefixes_from_the_snapshot_only(store):
    keys = ("a", "b", "b/", "b/1", "b0", "d/1", "e")
    revision = await store.compare_and_swap({}, [Put(key, b"") for key in keys])
    async with contextlib.aclosing(store.watch_prefix("", omitted_prefixes=("d/", "b/"))) as watch:
        snapshot = await anext(watch)
        assert ([entry.key for entry in snapshot.entries], snapshot.revision) == (
            ["a", "b", "b0", "e"],
            revision,
        )
        await store.compare_and_swap({}, [Put("b/2", b""), Delete("d/1")])
        changes = await asyncio.wait_for(anext(watch), 60)
        assert ([entry.key for entry in changes.entries], changes.deleted_keys) == (["b/2"], ("d/1",))


async def test_watch_resynchronizes_after_a_restore_that_reuses_revisions(backend, store, create_mirror):
    await store.compare_and_swap({}, [Put("kept", b"")])
    await asyncio.to_thread(backend.back_up)
    await store.read_key("kept")
    mirror = await create_mirror(store, "", {"kept": b""})
    lost_revision = await store.compare_and_swap({}, [Put("lost", b"")])
    await mirror.wait_for_values({"kept": b"", "lost": b""})
    await asyncio.to_thread(backend.restore)
    assert await store.read_key("lost") is None
    assert await store.compare_and_swap({}, [Put("new", b"")]) == lost_revision
    await mirror.wait_for_values({"kept": b"", "new": b""})


async def test_lease_outlives_its_ttl_only_while_renewed(backend, store, connect, create_mirror):
    owner = await connect(backend.settings)
    renewed_lease, abandoned_lease = await store.grant_lease(4), await owner.grant_lease(5)
    await owner.compare_and_swap(
        {}, [Put("renewed", b"", renewed_lease), Put("abandoned", b"", abandoned_lease)]
    )
    await owner.close()
    mirror = await create_mirror(store, "", {"renewed": b"", "abandoned": b""})
    deadline = time.monotonic() + 60
    while await store.read_key("abandoned"):
        assert time.monotonic() < deadline
        await store.renew_lease(renewed_lease)
        await asyncio.sleep(0.1)
    await mirror.wait_for_values({"renewed": b""})
    await mirror.wait_for_values({})
    with pytest.raises(LeaseExpiredError):
        await store.renew_lease(renewed_lease)


async def test_revoked_lease_deletes_its_keys_and_refuses_new_ones(store):
    lease_id = await store.grant_lease(60)
    await store.compare_and_swap({}, [Put("leased", b"", lease_id), Put("detached", b"", lease_id)])
    await store.compare_and_swap({}, [Put("detached", b"")])
    await store.revoke_lease(lease_id)
    await store.revoke_lease(lease_id)
    with pytest.raises(LeaseExpiredError):
        await store.compare_and_swap({}, [Put("plain", b""), Put("leased", b"", lease_id)])
    assert [entry.key for entry in (await store.read_prefix("")).entries] == ["detached"]


async def test_closed_store_is_unavailable(store):
    await store.close()
    with pytest.raises(StoreUnavailableError):
        await store.read_key("a")
    with pytest.raises(StoreUnavailableError):
        await store.compare_and_swap({}, [Put("a", b"")])
