"""A cluster grows, has every member replaced and shrinks under sysbench, with the example HAProxy file."""

import asyncio
import contextlib
import itertools
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

import pytest

from ackctl.engines.mysql.connection.sessions import Session, connect_as_superuser
from ackctl.lab.local.mysql import ensure_application_account
from ackctl.lab.waiting import wait_until
from benchmarks.clients.deployment import EXAMPLE_DIRECTORY, TIMEOUT, run_haproxy, run_process
from tests.support.programs import find_utility

THREAD_COUNT = 8
FLEET_FILE = (
    "".join(f'[hosts.host-{number}]\naddress = "127.0.0.1:{number}"\nslots = 1\n' for number in range(1, 8))
    + """
[clusters.payments]
engine = "mysql"
replicas = 2
ack_count = 1
ack_floor = 1
removal_retention = "0s"
"""
)


class Write(NamedTuple):
    is_acknowledged: bool
    row_id: int
    started_at: float
    ended_at: float


def read_writes(directory: Path) -> list[Write]:
    lines = [line.split() for path in directory.iterdir() for line in path.read_text().split("\n")[:-1]]
    return [
        Write(outcome == "ok", int(row_id), float(start), float(end)) for outcome, row_id, start, end in lines
    ]


def get_longest_stall(writes: list[Write], start: float, end: float) -> float:
    times = sorted(
        write.ended_at for write in writes if write.is_acknowledged and start <= write.ended_at <= end
    )
    return max(later - earlier for earlier, later in itertools.pairwise([start, *times, end]))


async def read_row_ids(runtime_directory: Path) -> set[int]:
    with contextlib.closing(await connect_as_superuser(runtime_directory)) as connection:
        return {row["id"] for row in await Session(connection).execute("SELECT id FROM app.recorded")}


@pytest.mark.mysql
@pytest.mark.timeout(3 * TIMEOUT)
def test_only_the_switchover_fails_writes_and_no_acknowledged_row_is_missing(start_fleet, tmp_path):
    fleet = start_fleet(FLEET_FILE)
    output_directory = tmp_path / "writes"
    output_directory.mkdir()
    account = ensure_application_account(fleet.directory)
    (tmp_path / "sysbench.cfg").write_text(f"[general]\n[mysql]\nmysql-password={account.password}\n")
    sysbench_command = [
        find_utility("sysbench"),
        str(EXAMPLE_DIRECTORY / "recorded_insert.lua"),
        f"--config-file={tmp_path / 'sysbench.cfg'}",
        *("--mysql-host=127.0.0.1", "--mysql-user=app", "--mysql-db=app"),
        *(f"--threads={THREAD_COUNT}", "--rate=200", "--time=0", f"--output_directory={output_directory}"),
    ]
    phases: dict[str, tuple[float, float]] = {}

    def run_phase(name: str, *arguments: str) -> None:
        """A phase ends when every sysbench thread has written again."""
        started_at = time.monotonic()
        if arguments:
            fleet.run_command(*arguments, "--wait", timeout=TIMEOUT)
        finished_at = time.monotonic()

        def has_every_thread_written() -> bool:
            assert sysbench.poll() is None, (tmp_path / "sysbench.log").read_text()
            writes = [write for write in read_writes(output_directory) if write.started_at > finished_at]
            return (
                len({write.row_id % THREAD_COUNT for write in writes if write.is_acknowledged})
                == THREAD_COUNT
            )

        wait_until(has_every_thread_written, lambda: f"writes after {name}", TIMEOUT, 0.2)
        phases[name] = (started_at, time.monotonic())

    with run_haproxy(fleet, find_utility("haproxy")) as deployment:
        sysbench_command.append(f"--mysql-port={deployment.primary.port}")
        subprocess.run([*sysbench_command, "prepare"], check=True)
        with run_process([*sysbench_command, "run"], tmp_path / "sysbench.log") as sysbench:
            run_phase("start")
            run_phase("grow", "resize", "payments", "--replicas", "4", "--ack-count", "2")
            status = fleet.get_status("payments")
            original_names = {instance.name for instance in status.instances}
            assert (len(original_names), status.ack_count) == (5, 2)
            for name in sorted(original_names - {status.primary}):
                run_phase(f"replace {name}", "replace", "payments", name)
            run_phase("replace the primary", "replace", "payments", status.primary)
            run_phase("shrink", "resize", "payments", "--replicas", "2", "--ack-count", "1")

    writes = read_writes(output_directory)
    failed_writes = [write for write in writes if not write.is_acknowledged]
    for name, (start, end) in list(phases.items())[1:]:
        failed_count = sum(start <= write.started_at <= end for write in failed_writes)
        stall = get_longest_stall(writes, start, end)
        print(f"{name}: {end - start:.1f} s, longest stall {stall:.3f} s, {failed_count} failed writes")
    start, end = phases["replace the primary"]
    assert [write for write in failed_writes if not start <= write.ended_at <= end] == []
    assert [event.kind for event in fleet.get_events("payments")].count("promote") == 2

    status = fleet.get_status("payments")
    final_names = {instance.name for instance in status.instances}
    assert (status.state, len(final_names), status.ack_count) == ("ready", 3, 1)
    assert final_names.isdisjoint(original_names)
    acknowledged_ids = {write.row_id for write in writes if write.is_acknowledged}
    for name in final_names:
        directory = fleet.get_instance(name).runtime_directory
        wait_until(
            lambda directory=directory: acknowledged_ids <= asyncio.run(read_row_ids(directory)),
            lambda name=name: f"every acknowledged row on {name}",
            60.0,
        )
