"""The longest write stall of a switchover on MySQL: python -m benchmarks.mysql_switchover [REPLICAS:K ...]"""

import sys
import tempfile
import time
from pathlib import Path

from ackctl.lab.experiment import Traffic, run_experiment
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.load import summarize_latency

DEFAULT_SHAPES = ("1:1", "2:1", "2:2")
SWITCHOVER_COUNT = 6
WRITE_RATE = 500


def measure_stalls(replicas: int, ack_count: int) -> list[float]:
    fleet_file = (
        f'[clusters.bench]\nengine = "mysql"\nreplicas = {replicas}\nack_count = {ack_count}\nack_floor = 1'
    )
    options = FleetOptions(host_count=replicas + 1)
    intervals = []
    with (
        tempfile.TemporaryDirectory() as directory,
        run_experiment(Path(directory), fleet_file, options, Traffic(rate=WRITE_RATE)) as experiment,
    ):
        for _ in range(SWITCHOVER_COUNT):
            started_at = time.monotonic()
            experiment.fleet.run_command("switchover", "bench", "--wait")
            experiment.wait_for_writes("bench", 2 * WRITE_RATE)
            intervals.append((started_at, time.monotonic()))
        verdict = experiment.finish()
    if not verdict.is_ok:
        sys.exit(verdict.describe())
    return [summarize_latency(verdict.histories["bench"], *interval).longest_stall for interval in intervals]


if __name__ == "__main__":
    for shape in sys.argv[1:] or DEFAULT_SHAPES:
        stalls = measure_stalls(*map(int, shape.split(":")))
        print(
            f"replicas:ack_count={shape} stalls in ms:",
            *(round(stall * 1000) for stall in stalls),
            flush=True,
        )
