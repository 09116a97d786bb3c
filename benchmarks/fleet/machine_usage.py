"""Record this machine's cumulative CPU, disk and link counters, as one JSON object for each sample."""

import argparse
import contextlib
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np
import psutil

from benchmarks.reference.monitor import classify_process

SAMPLE_INTERVAL = 3.0

Sample = dict[str, float]
"""`time` is a Unix time, and `core_count` and `used_memory` are levels. Every other value is cumulative."""


def read_machine_counters() -> Sample:
    cpu, memory = psutil.cpu_times(), psutil.virtual_memory()
    # A tunnel or a mapped device repeats the bytes of the device beneath it.
    disk = max(psutil.disk_io_counters(perdisk=True).values(), key=lambda item: item.write_bytes)
    links = [item for name, item in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    return {
        "time": time.time(),
        "core_count": psutil.cpu_count() or 1,
        "used_memory": memory.total - memory.available,
        "busy": cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq,
        "iowait": cpu.iowait,
        "steal": cpu.steal,
        "disk_read_bytes": disk.read_bytes,
        "disk_write_bytes": disk.write_bytes,
        "disk_request_count": disk.read_count + disk.write_count,
        "disk_busy": disk.busy_time / 1000,
        "sent_bytes": max((link.bytes_sent for link in links), default=0),
        "received_bytes": max((link.bytes_recv for link in links), default=0),
    }


def record_samples(output_path: Path) -> None:
    """`cpu_KIND` omits the seconds that a process uses between its last sample and its exit."""
    seconds_by_pid: dict[int, float] = {}
    seconds_by_kind: Counter[str] = Counter()
    with output_path.open("ab", buffering=0) as output_file:
        while True:
            previous_seconds, seconds_by_pid = seconds_by_pid, {}
            for process in psutil.process_iter():
                with contextlib.suppress(psutil.Error):
                    kind = classify_process(" ".join(process.cmdline()))
                    seconds = seconds_by_pid[process.pid] = sum(process.cpu_times()[:2])
                    seconds_by_kind[f"cpu_{kind}"] += seconds - previous_seconds.get(process.pid, 0.0)
            sample = read_machine_counters() | {
                name: round(value, 2) for name, value in seconds_by_kind.items()
            }
            output_file.write(msgspec.json.encode(sample) + b"\n")
            time.sleep(SAMPLE_INTERVAL)


def read_samples(path: Path) -> list[Sample]:
    return msgspec.json.Decoder(Sample).decode_lines(path.read_bytes())


def compute_rates(samples: Sequence[Sample], start_time: float, end_time: float) -> dict[str, float]:
    """Return each cumulative counter's increase per second between the two Unix times."""
    times = [sample["time"] for sample in samples]
    rates = {}
    for name in samples[-1]:
        first, last = np.interp([start_time, end_time], times, [sample.get(name, 0.0) for sample in samples])
        rates[name] = float(last - first) / (end_time - start_time)
    return rates


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    record_samples(parser.parse_args().output_path)
