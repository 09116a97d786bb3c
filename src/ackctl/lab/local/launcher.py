"""Runs a module with a wall clock and a disk usage that another process can set.

Usage: python -m ackctl.lab.local.launcher OFFSET_FILE MODULE ARGUMENT...
"""

import mmap
import os
import runpy
import shutil
import struct
import sys
import time
from pathlib import Path

OFFSET_FORMAT = struct.Struct("d")
DISK_USAGE_FILE_NAME = "disk_usage"
"""Beside the offset file. While it exists, it holds the total, used and free bytes of every disk."""


def write_clock_offset(offset_path: Path, seconds: float) -> None:
    # Truncation would raise SIGBUS in a process that has the file mapped.
    with open(os.open(offset_path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(OFFSET_FORMAT.pack(seconds))


def install_skewed_clock(offset_path: Path) -> None:
    with offset_path.open("rb") as file:
        offset = mmap.mmap(file.fileno(), OFFSET_FORMAT.size, access=mmap.ACCESS_READ)
    get_real_time = time.time
    time.time = lambda: get_real_time() + float(OFFSET_FORMAT.unpack_from(offset)[0])


def install_disk_limit(usage_path: Path) -> None:
    get_real_usage = shutil.disk_usage

    def get_usage(path: Path) -> tuple[int, ...]:
        usage = get_real_usage(path)
        try:
            return type(usage)(*map(int, usage_path.read_text().split()))
        except FileNotFoundError:
            return usage

    shutil.disk_usage = get_usage  # type: ignore[assignment]


if __name__ == "__main__":
    if sys.argv[3:4] == ["agent"]:
        from ackctl.lab.local.crash_points import install_crash_points

        install_crash_points(Path(sys.argv[1]).parent)
    install_disk_limit(Path(sys.argv[1]).with_name(DISK_USAGE_FILE_NAME))
    install_skewed_clock(Path(sys.argv.pop(1)))
    runpy.run_module(sys.argv.pop(1), run_name="__main__")
