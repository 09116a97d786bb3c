"""The log archive's CPU time for each transaction of an encrypted MySQL log, and its replay rate.

python -m benchmarks.log_archive [--transactions N] [--directory DISK]
"""

import argparse
import asyncio
import contextlib
import shutil
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import msgspec

from ackctl.agent.archive.replay import replay_archive
from ackctl.backup.keys import BackupKeys
from ackctl.backup.object_store import ObjectStore
from ackctl.backup.repository import Repository
from ackctl.backup.segments import SegmentUpload
from ackctl.engines.mysql.engine import MysqlEngine
from ackctl.lab.local.mysql import ensure_application_account
from ackctl.protocol.archive import Segment
from ackctl.protocol.backup import RestorePlan
from ackctl.protocol.configuration import INITIAL_VERSION
from ackctl.protocol.gtid import GtidSet
from benchmarks.deployment import CLUSTER
from benchmarks.engine_cluster import Member
from benchmarks.mysql_apply import WORKLOADS, create_member, execute_as_root, prepare_backlog

PEAK_RATE = 20_000
RUN_COUNT = 3
CHECKSUM_QUERY = "CHECKSUM TABLE app.account, app.entry"


def create_encrypted_member(directory: Path, number: int) -> Member:
    member = create_member(directory, f"{CLUSTER}-{number}", 512 * 1024**2)
    settings = msgspec.structs.replace(member.context.settings, encryption=True)
    member.context = replace(member.context, settings=settings, temporary_root=Path("/dev/shm"))
    member.engine = MysqlEngine(member.context)
    return member


async def write_segment(primary: Member, repository: Repository, start_set: GtidSet, end_set: GtidSet) -> int:
    """Return the size of the log."""
    log, upload = primary.engine.get_transaction_log(), SegmentUpload(repository, 0)
    needed_set, cursor = end_set - start_set, None
    while needed_set or (cursor and cursor.pending_size):
        chunk = await asyncio.to_thread(log.read_chunk, needed_set, cursor)
        await upload.add_chunk(chunk.data)
        needed_set, cursor = needed_set - chunk.gtid_set, chunk.cursor
    fields = {"number": 0, "run_number": 0, "version": INITIAL_VERSION, "end_time": 0.0}
    await upload.commit_segment(Segment(gtid_set=end_set - start_set, end_set=end_set, **fields))
    return upload.size


async def measure_archive(directory: Path, transaction_count: int) -> bool:
    """Return whether the replay gave the same rows."""
    ensure_application_account(directory)
    primary, restored = (create_encrypted_member(directory, number) for number in (1, 2))
    async with contextlib.AsyncExitStack() as stack:
        for member in (primary, restored):
            stack.push_async_callback(member.engine.stop)
        workload = replace(WORKLOADS["production"], transaction_count=transaction_count)
        await prepare_backlog(primary, directory / "base", workload)
        shutil.copytree(directory / "base", restored.context.data_directory, dirs_exist_ok=True)
        shutil.copytree(primary.context.keyring_path.parent, restored.context.keyring_path.parent)
        await restored.start_process()
        start_set, end_set = [(await item.engine.read_status()).applied_set for item in (restored, primary)]
        expected_checksums = await execute_as_root(primary, CHECKSUM_QUERY)
        for member in (primary, restored):
            await member.engine.disconnect()
        for run in range(RUN_COUNT):
            store = ObjectStore((directory / f"bucket-{run}").as_uri())
            repository = Repository(store, BackupKeys([bytes(32)]), CLUSTER, "id")
            started_at = time.process_time()
            size = await write_segment(primary, repository, start_set, end_set)
            cost = (time.process_time() - started_at) / transaction_count
            print(
                f"archive: {1e6 * cost:.1f} us for a transaction of {size // transaction_count} bytes, "
                f"{cost * PEAK_RATE:.2f} cores at {PEAK_RATE:,}/s"
            )
        await restored.engine.connect()
        started_at = time.monotonic()
        await replay_archive(restored.engine, repository, RestorePlan(backup_id="", last_segment=0))
        print(f"replay: {transaction_count / (time.monotonic() - started_at):,.0f} transactions/s")
        return await execute_as_root(restored, CHECKSUM_QUERY) == expected_checksums


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--transactions", type=int, default=200_000)
    parser.add_argument("--directory", type=Path)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        if not asyncio.run(measure_archive(Path(directory), options.transactions)):
            sys.exit("the replayed rows differ")


if __name__ == "__main__":
    main()
