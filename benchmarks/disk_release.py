"""Commit latency on MySQL while disk space is freed: python -m benchmarks.disk_release [LOG_FILE_COUNT]

Each method frees as much as LOG_FILE_COUNT binary logs. The paced purge does so on both members, which share
one disk here, and the single statement only on the primary. The primary rotates its log once during each
purge, as it does every 22 s at 500 GiB a day.
"""

import asyncio
import contextlib
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ackctl.agent.resources.deletion import DeletionPacer
from ackctl.engines.mysql.connection.sessions import Session, connect_as_superuser
from ackctl.lab.experiment import Experiment, Traffic, run_experiment
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.load import summarize_latency
from ackctl.lab.waiting import wait_until

FLEET_FILE = '[clusters.bench]\nengine = "mysql"\nreplicas = 1\nack_floor = 1\ncommit_timeout = "1m"\n'
MIB = 1024**2
LOG_FILE_MIB = 128
WRITE_RATE = 500
TIMEOUT = 600.0


def list_logs(experiment: Experiment, instance: str) -> list[Path]:
    return sorted(experiment.fleet.get_instance(instance).data_directory.glob("binlog.[0-9]*"))


async def execute_statements(experiment: Experiment, statements: list[str]) -> None:
    directory = experiment.fleet.get_instance("bench-1").runtime_directory
    with contextlib.closing(await connect_as_superuser(directory)) as connection:
        for statement in statements:
            await Session(connection).execute(statement)


def write_logs(experiment: Experiment, file_count: int) -> None:
    """Each update logs the unchanged column twice."""
    statements = [
        "CREATE TABLE IF NOT EXISTS app.filler (id INT PRIMARY KEY, counter INT, content MEDIUMBLOB)",
        f"REPLACE INTO app.filler VALUES (1, 0, REPEAT('x', {MIB // 2}))",
        *["UPDATE app.filler SET counter = counter + 1"] * (file_count * LOG_FILE_MIB),
    ]
    asyncio.run(execute_statements(experiment, statements))
    wait_until(lambda: len(list_logs(experiment, "bench-2")) > file_count, "the replica's logs", TIMEOUT)


def rotate_during_purge(experiment: Experiment, purge_logs: Callable[[Experiment], None]) -> None:
    oldest_path = list_logs(experiment, "bench-1")[0]
    with ThreadPoolExecutor(1) as executor:
        purge = executor.submit(purge_logs, experiment)
        wait_until(lambda: not oldest_path.exists(), "the start of the purge", TIMEOUT)
        asyncio.run(execute_statements(experiment, ["FLUSH LOCAL BINARY LOGS"]))
        purge.result()


def purge_at_once(experiment: Experiment) -> None:
    last_name = list_logs(experiment, "bench-1")[-1].name
    asyncio.run(execute_statements(experiment, [f"PURGE BINARY LOGS TO '{last_name}'"]))


def purge_paced(experiment: Experiment) -> None:
    def is_purged() -> bool:
        return all(len(list_logs(experiment, name)) <= 2 for name in ("bench-1", "bench-2"))

    experiment.apply(FLEET_FILE + 'max_log_size = "1kB"')
    wait_until(is_purged, "the purge", TIMEOUT)
    experiment.apply(FLEET_FILE)


def write_large_file(directory: Path, file_count: int) -> None:
    directory.mkdir(exist_ok=True)
    with (directory / "table.ibd").open("wb", buffering=0) as file:
        file.writelines([os.urandom(MIB)] * (file_count * LOG_FILE_MIB))
        os.fsync(file.fileno())


def delete_paced(directory: Path) -> None:
    """The pacer empties a linked directory before it returns."""
    (link := directory.with_name("link")).symlink_to(directory)
    asyncio.run(DeletionPacer(directory.with_name("trash")).delete_directory(link))


def measure_methods(directory: Path, file_count: int) -> None:
    intervals, copy_directory = [], directory / "copy"
    options, traffic = FleetOptions(host_count=2), Traffic(rate=WRITE_RATE)
    with run_experiment(directory / "fleet", FLEET_FILE, options, traffic) as experiment:

        def measure_method(name: str, free_space: Callable[[], None]) -> None:
            os.sync()
            experiment.wait_for_writes("bench", 4 * WRITE_RATE)
            started_at = time.monotonic()
            free_space()
            experiment.wait_for_writes("bench", 2 * WRITE_RATE)
            intervals.append((name, started_at, time.monotonic()))

        write_logs(experiment, file_count)
        measure_method("control", lambda: experiment.wait_for_writes("bench", 8 * WRITE_RATE))
        measure_method("purge at once", lambda: rotate_during_purge(experiment, purge_at_once))
        purge_paced(experiment)
        write_logs(experiment, file_count)
        measure_method("paced purge", lambda: rotate_during_purge(experiment, purge_paced))
        write_large_file(copy_directory, file_count)
        measure_method("deletion at once", lambda: shutil.rmtree(copy_directory))
        write_large_file(copy_directory, file_count)
        measure_method("paced deletion", lambda: delete_paced(copy_directory))
        verdict = experiment.finish()
    for name, start, end in intervals:
        latency = summarize_latency(verdict.histories["bench"], start, end)
        print(f"{name}: {end - start:.0f} s, {latency.describe()}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        measure_methods(Path(temporary_directory), int(sys.argv[1]) if sys.argv[1:] else 30)
