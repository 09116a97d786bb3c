"""A cluster grows, has every member replaced and shrinks under sysbench, with the example HAProxy file."""

import asyncio
import contextlib
import itertools
import re
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import pytest

from ackctl.engines.mysql.sessions import Session, connect_as_root
from ackctl.lab.fleet import LocalFleet
from ackctl.lab.local.mysql import ensure_application_account
from ackctl.lab.waiting import wait_until
from tests.support.programs import find_utility

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "haproxy"
TIMEOUT = 600.0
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


@contextlib.contextmanager
def run_process(command: list[str], log_path: Path) -> Iterator[subprocess.Popen]:
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            yield process
        finally:
            process.kill()


def write_haproxy_file(fleet: LocalFleet, port: int, path: Path) -> None:
    """Replace only the addresses of the example."""
    text = re.sub(r"(?m)^ +server .*\n", "", (EXAMPLE_DIRECTORY / "haproxy.cfg").read_text())
    text = text.replace("bind 127.0.0.1:3306", f"bind 127.0.0.1:{port}")
    for agent in fleet.layout.get_nodes("agent"):
        for instance_port in agent.ports[1:]:
            text += (
                f"    server {agent.name}-{instance_port} {agent.host}:{instance_port} port {agent.port}\n"
            )
    path.write_text(text)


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
    with contextlib.closing(await connect_as_root(runtime_directory)) as connection:
        return {row["id"] for row in await Session(connection).execute("SELECT id FROM app.recorded")}


@pytest.mark.mysql
@pytest.mark.timeout(3 * TIMEOUT)
def test_only_the_switchover_fails_writes_and_no_acknowledged_row_is_missing(start_fleet, tmp_path):
    fleet = start_fleet(FLEET_FILE)
    output_directory = tmp_path / "writes"
    output_directory.mkdir()
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    write_haproxy_file(fleet, port, tmp_path / "haproxy.cfg")
    account = ensure_application_account(fleet.directory)
    (tmp_path / "sysbench.cfg").write_text(f"[general]\n[mysql]\nmysql-password={account.password}\n")
    sysbench_command = [
        find_utility("sysbench"),
        str(EXAMPLE_DIRECTORY / "recorded_insert.lua"),
        f"--config-file={tmp_path / 'sysbench.cfg'}",
        *("--mysql-host=127.0.0.1", f"--mysql-port={port}", "--mysql-user=app", "--mysql-db=app"),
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

    with run_process(
        [find_utility("haproxy"), "-f", str(tmp_path / "haproxy.cfg")], tmp_path / "haproxy.log"
    ):
        # HAProxy treats every server as up until its first check.
        server_count = sum(agent.extra_port_count for agent in fleet.layout.get_nodes("agent"))
        wait_until(
            lambda: (tmp_path / "haproxy.log").read_text().count(" is DOWN") >= server_count - 1,
            lambda: f"the first health checks; {(tmp_path / 'haproxy.log').read_text()}",
            TIMEOUT,
        )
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
