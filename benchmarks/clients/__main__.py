"""python -m benchmarks.clients [switchover] [switchover-without-spare] [refresh] [warm-up] [cold]"""

import contextlib
import itertools
import os
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tomli_w

from ackctl.lab.fleet import FleetOptions, LocalFleet
from benchmarks.clients.applications import connect_with_retries
from benchmarks.clients.deployment import CLUSTER, Deployment, Frontend, fetch_rows, run_haproxy
from benchmarks.clients.scenarios import run_refresh, run_switchovers

SWITCHOVER_COUNT = 20
WRITE_RATE = 300
ROW_COUNT = 2**19
HOT_ROW_COUNT = 180_000
"""Rows have 1 kB, so the table is twice the buffer pool and the rows that are read fit in it."""
COLD_READ_OPTIONS = {
    "innodb_buffer_pool_size": "256M",
    "innodb_flush_method": "O_DIRECT",
    "innodb_redo_log_capacity": "1G",
}
READ_RATE = 100
READ_DURATION = 10.0


@contextlib.contextmanager
def start_deployment(host_count: int, **settings: object) -> Iterator[Deployment]:
    spec = {"engine": "mysql", "replicas": 2, "ack_count": 1, "ack_floor": 1, "removal_retention": "0s"}
    fleet_file = tomli_w.dumps({"clusters": {CLUSTER: spec | settings}})
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalFleet.start(Path(directory), fleet_file, FleetOptions(host_count=host_count)) as fleet,
        run_haproxy(fleet) as deployment,
    ):
        yield deployment


def measure_switchovers(ack_count: int = 1) -> None:
    with start_deployment(3, ack_count=ack_count) as deployment:
        writers = run_switchovers(deployment, SWITCHOVER_COUNT, WRITE_RATE)
        offset, events = time.time() - time.monotonic(), deployment.fleet.get_events(CLUSTER)
    gaps = list(itertools.pairwise(sorted(write.ended_at for write in writers.acknowledged)))
    stalls, demotions = [], []
    for promoted_at in [event.time - offset for event in events if event.kind == "promote"][
        -SWITCHOVER_COUNT:
    ]:
        nearby_gaps = (gap for gap in gaps if gap[0] - 0.2 < promoted_at < gap[1] + 0.2)
        start, end = max(nearby_gaps, key=lambda gap: gap[1] - gap[0])
        stalls.append(round((end - start) * 1000))
        demotions.append(round((promoted_at - start) * 1000))
    latencies = sorted(write.ended_at - write.scheduled_at for write in writers.acknowledged)
    print(
        f"ack_count={ack_count}: stalls in ms: {sorted(stalls)}; median {statistics.median(stalls)}, "
        f"{statistics.median(demotions)} before the promotion; {len(latencies)} writes, "
        f"{writers.refusal_count} refusals, none failed; slowest write {latencies[-1] * 1000:.0f} ms"
    )


def measure_refresh() -> None:
    with start_deployment(8) as deployment:
        writers, readers, capture = run_refresh(deployment, WRITE_RATE, query_duration=5.0)
    print(
        f"refresh: {len(writers.acknowledged)} writes, {len(capture.row_ids)} captured rows, "
        f"{readers.counts_by_server.total()} queries on {len(readers.counts_by_server)} servers; none failed"
    )


def read_hot_rows(servers: list[Frontend], rate: float, query_count: int) -> list[float]:
    """Return each server's p99 in ms."""

    def read_server(server: Frontend) -> float:
        with connect_with_retries(server) as connection:
            started_at, latencies = time.monotonic(), []
            for number in range(query_count):
                keys = ",".join(str(random.randrange(HOT_ROW_COUNT)) for _ in range(20))
                scheduled_at = started_at + number / rate
                time.sleep(max(0.0, scheduled_at - time.monotonic()))
                fetch_rows(connection, f"SELECT SUM(LENGTH(payload)) FROM item WHERE id IN ({keys})")
                latencies.append(time.monotonic() - scheduled_at)
        return round(statistics.quantiles(latencies, n=100)[98] * 1000, 2)

    with ThreadPoolExecutor(len(servers)) as executor:
        return list(executor.map(read_server, servers))


def measure_warm_up(timeout: str) -> None:
    with start_deployment(
        4,
        warm_up_timeout=timeout,
        mysql={
            "options": COLD_READ_OPTIONS
            | ({"innodb_buffer_pool_load_at_startup": "OFF"} if timeout == "0s" else {})
        },
    ) as deployment:
        primary, fleet = deployment.primary, deployment.fleet
        primary.run_query("CREATE TABLE item (id INT PRIMARY KEY, payload VARBINARY(1000))")
        for start in range(0, ROW_COUNT, 2048):
            rows = ",".join(f"({key}, RANDOM_BYTES(1000))" for key in range(start, start + 2048))
            primary.run_query(f"INSERT INTO item VALUES {rows}")
        fleet.wait_until_ready(CLUSTER)
        peers = [instance.name for instance in fleet.get_status(CLUSTER).instances]
        read_hot_rows([deployment.get_server(name) for name in peers], 500, 3000)
        os.sync()
        for _ in range(3):
            read_hot_rows([deployment.get_server(name) for name in peers], READ_RATE, 600)
            fleet.run_command("resize", CLUSTER, "--replicas", "3")
            status = fleet.wait_for_status(
                CLUSTER, lambda status: [instance.state for instance in status.instances] == ["serving"] * 4
            )
            servers = [deployment.get_server(instance.name) for instance in status.instances[1:]]
            *old, new = read_hot_rows(servers, READ_RATE, round(READ_RATE * READ_DURATION))
            print(f"warm_up_timeout={timeout}: p99 of the new replica {new} ms, of its peers {old} ms")
            deployment.change_cluster("resize", "--remove", status.instances[-1].name)


CASES = {
    "switchover": measure_switchovers,
    "switchover-without-spare": lambda: measure_switchovers(ack_count=2),
    "refresh": measure_refresh,
    "warm-up": lambda: measure_warm_up("10m"),
    "cold": lambda: measure_warm_up("0s"),
}

if __name__ == "__main__":
    for case in [CASES[name] for name in sys.argv[1:] or CASES]:
        case()
