"""A backup as the basis of a clone: only equal pages count, and no failure reaches the clone."""

import asyncio

import msgspec
import pytest

from ackctl.backup.access import BackupAccess
from ackctl.backup.chunks import INDEX_SUFFIX, StoredBlock, get_chunk_name
from ackctl.backup.keys import create_key_file
from ackctl.backup.layout import get_manifest_name
from ackctl.backup.leases import is_leased
from ackctl.backup.repository import Repository
from ackctl.protocol.backup import CloneSeed
from ackctl.relay import codec
from ackctl.relay.basis import BasisReader
from ackctl.relay.codec import PAGE_SIZE, Extent
from ackctl.relay.messages import SeedTask
from ackctl.relay.storage.seed import SeedReader
from ackctl.relay.worker_pool import WorkerPool


def create_block(letters, first_page, key):
    block = b"header" + b"".join(letter.encode() * PAGE_SIZE for letter in letters)
    extent = Extent(6, len(letters) * PAGE_SIZE, "a.ibd", first_page * PAGE_SIZE)
    return block, codec.create_offer(block, 0, [extent], key * codec.KEY_SIZE)


@pytest.fixture
async def task(tmp_path):
    create_key_file(tmp_path / "key")
    seed = CloneSeed(url=(tmp_path / "bucket").as_uri(), backup_id="1", link_share=1.0, max_delay=300.0)
    task = SeedTask(
        access=BackupAccess(key_file=str(tmp_path / "key")), cluster="a", cluster_id="b", seed=seed
    )
    for number, letters in enumerate(("abc", "def")):
        block, offer = create_block(letters, 3 * number, b"b")
        frame = memoryview(msgspec.msgpack.encode(codec.create_delta(block, 0, [], True)))
        name = get_chunk_name("1", "run", number)
        await task.open_repository().write(name, msgspec.msgpack.encode([StoredBlock(0, frame, [])]))
        await task.open_repository().write(name + INDEX_SUFFIX, msgspec.msgpack.encode({0: offer}))
    return task


async def look_up_pages(task):
    """Return the indexes of the verified pages of an offer that spans both chunks, and the seed's error."""
    workers = WorkerPool(lambda: 1.0)
    seed = SeedReader(task, workers, lambda: 1e9)
    block, offer = create_block("bXdeYg", 1, b"c")
    found = await BasisReader((), lambda path: [path], workers, seed.fill_block).read_block(offer)
    assert all(found.content[start:end] == block[start:end] for start, end in found.verified_pages.values())
    return set(found.verified_pages), seed.error


async def test_only_unchanged_pages_are_taken(task):
    assert await look_up_pages(task) == ({0, 2, 3}, None)


async def test_seed_leases_its_backup(task):
    await task.open_repository().write(get_manifest_name(task.seed.backup_id), b"")
    seed = SeedReader(task, WorkerPool(lambda: 1.0), lambda: 1e9)
    async with asyncio.timeout(60):
        while not await is_leased(task.open_repository(), task.seed.backup_id):
            await asyncio.sleep(0.01)
    assert seed.error is None


@pytest.mark.parametrize("damage", ["truncated", "missing", "key", "deleted"])
async def test_unusable_backup_is_abandoned(task, tmp_path, damage):
    (path,) = tmp_path.rglob("00000001")
    if damage == "truncated":
        path.write_bytes(path.read_bytes()[:-1])
    elif damage == "deleted":
        path.parent.rename(tmp_path / "elsewhere")
    else:
        (path if damage == "missing" else tmp_path / "key").unlink()
    indexes, error = await look_up_pages(task)
    assert (indexes, bool(error)) == (set(), True)


async def test_backup_under_an_unknown_key_is_abandoned(task, tmp_path):
    (tmp_path / "key").unlink()
    create_key_file(tmp_path / "key")
    indexes, error = await look_up_pages(task)
    assert indexes == set()
    assert "is not in the key file" in error


@pytest.mark.parametrize("method", ["read", "list_names"])
async def test_storage_that_hangs_is_abandoned(task, monkeypatch, method):
    monkeypatch.setattr(Repository, method, lambda *_: asyncio.Event().wait())
    task = msgspec.structs.replace(task, seed=msgspec.structs.replace(task.seed, max_delay=0.2))
    assert await look_up_pages(task) == (set(), "it has delayed the clone by 0.2 s")
