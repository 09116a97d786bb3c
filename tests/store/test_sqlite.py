import asyncio
import contextlib
import os
import signal
import sqlite3
import sys

import psutil
import pytest

from ackctl.lab.waiting import wait_until
from ackctl.store import StoreSettings, open_store
from ackctl.store.interface import Delete, Put, StoreError, StoreUnavailableError
from ackctl.store.sqlite import client
from ackctl.store.sqlite.writer import RETAINED_REVISION_COUNT, Transact, Writer

CONTINUOUS_WRITER = """
import asyncio, itertools, sys
from ackctl.store import StoreSettings, open_store
from ackctl.store.interface import Put

async def write_continuously():
    store = await open_store(StoreSettings(path=sys.argv[1]))
    for index in itertools.count():
        await store.compare_and_swap({}, [Put("counter", str(index).encode())])
        print(index, flush=True)

asyncio.run(write_continuously())
"""


@pytest.fixture
def settings(tmp_path):
    return StoreSettings(path=str(tmp_path / "store.db"))


async def test_watch_is_woken_by_another_store_without_polling(settings, connect, create_mirror, monkeypatch):
    monkeypatch.setattr(client, "POLL_INTERVAL_SECONDS", 3600)
    mirror = await create_mirror(await connect(settings), "", {})
    await (await connect(settings)).compare_and_swap({}, [Put("a", b"")])
    await mirror.wait_for_values({"a": b""})


async def test_watch_resynchronizes_after_compaction(settings, connect, create_mirror):
    store = await connect(settings)
    await store.compare_and_swap({}, [Put("a/deleted", b"")])
    mirror = await create_mirror(store, "a/", {"a/deleted": b""})
    await store.compare_and_swap({}, [Delete("a/deleted")])
    for _ in range(RETAINED_REVISION_COUNT // 500 + 1):
        await asyncio.gather(*(store.compare_and_swap({}, [Put("b", b"")]) for _ in range(500)))
    await mirror.wait_for_values({})
    assert mirror.snapshot_count == 2


async def test_stopped_client_blocks_no_other_and_killed_client_loses_nothing(settings, connect):
    store = await connect(settings)
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", CONTINUOUS_WRITER, settings.path, stdout=asyncio.subprocess.PIPE
    )
    try:
        for _ in range(30):
            process.send_signal(signal.SIGCONT)
            await process.stdout.readline()
            await asyncio.sleep(0.003)
            process.send_signal(signal.SIGSTOP)
            assert await store.compare_and_swap({}, [Put("other", b"")])
        (writer,) = psutil.Process(process.pid).children()
        process.send_signal(signal.SIGCONT)
        await process.stdout.readline()
    finally:
        process.kill()
        output, _ = await process.communicate()
    assert int((await store.read_key("counter")).value) >= max([30, *map(int, output.split())])

    def has_writer_exited():
        try:
            return writer.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    wait_until(has_writer_exited, "the writer process to exit")


async def test_killed_writer_process_is_restarted(settings, connect):
    store = await connect(settings)
    # An earlier test's child can be a zombie, which has no command line.
    processes = psutil.process_iter(["cmdline"], ad_value=[])
    (writer,) = [process for process in processes if settings.path in process.info["cmdline"]]
    writer.kill()
    with contextlib.suppress(StoreUnavailableError):
        await store.compare_and_swap({}, [Put("a", b"")])
    assert await store.compare_and_swap({}, [Put("b", b"")])


async def test_locked_file_is_reported_as_unavailable(settings, connect):
    store = await connect(StoreSettings(path=settings.path, request_timeout_seconds=1))
    with contextlib.closing(sqlite3.connect(settings.path)) as connection:
        connection.execute("BEGIN IMMEDIATE")
        with pytest.raises(StoreUnavailableError, match=r"store\.db"):
            await store.compare_and_swap({}, [Put("a", b"")])
        assert await store.read_key("a") is None


async def test_files_are_private(settings, connect, tmp_path):
    await (await connect(settings)).compare_and_swap({}, [Put("a", b"")])
    assert {os.stat(path).st_mode & 0o077 for path in tmp_path.iterdir()} == {0}


async def test_foreign_files_are_refused(settings, tmp_path):
    with contextlib.closing(sqlite3.connect(settings.path)) as connection:
        connection.executescript("CREATE TABLE other (value); PRAGMA user_version = 9")
    with pytest.raises(StoreError, match="format version is 9"):
        await open_store(settings)
    (tmp_path / "store.db").write_text("text\n" * 1000)
    with pytest.raises(StoreError, match="not a database"):
        await open_store(settings)


def test_full_database_is_told_from_other_errors(tmp_path):
    writer = Writer(tmp_path / "store.db", 5)
    writer._connection.execute("PRAGMA max_page_count = 1")
    (response,) = writer.commit_batch([Transact({}, [Put("a", bytes(100_000))], [])])
    assert (response.error, response.is_full) == ("database or disk is full", True)
