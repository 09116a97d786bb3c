"""Measurements that the fleet benchmarks share."""

import contextlib
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from ackctl.api import types as api
from ackctl.api.client import Client
from ackctl.lab.waiting import wait_until

MIB = 1024**2
MEMORY_DIRECTORY = Path("/dev/shm")


def print_figure(name: str, text: str) -> None:
    print(f"{name}: {text}", flush=True)


def measure_duration(action: Callable[[], object]) -> float:
    started_at = time.monotonic()
    action()
    return time.monotonic() - started_at


@contextlib.contextmanager
def open_fleet_directory(directory: Path | None) -> Iterator[Path]:
    """Yield `directory`, which is kept, or a temporary one, in memory if possible.

    Thousands of instances that fsync to one disk would measure that disk.
    """
    parent = MEMORY_DIRECTORY if MEMORY_DIRECTORY.is_dir() else None
    with tempfile.TemporaryDirectory(prefix="ackctl-fleet-", dir=parent) as temporary_directory:
        yield directory or Path(temporary_directory)


def wait_until_ready(client: Client, timeout: float) -> None:
    """Use the long poll, since repeated status requests would be a load of their own."""
    wait_until(
        lambda: client.call(api.WAIT, api.WaitRequest(timeout=30)).is_ready,
        "every cluster to be ready",
        timeout,
    )
