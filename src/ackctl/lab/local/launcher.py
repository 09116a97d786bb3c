"""Runs a module with a wall clock that another process can skew.

Usage: python -m ackctl.lab.local.launcher OFFSET_FILE MODULE ARGUMENT...
"""

import mmap
import os
import runpy
import struct
import sys
import time
from pathlib import Path

OFFSET_FORMAT = struct.Struct("d")


def write_clock_offset(offset_path: Path, seconds: float) -> None:
    # Truncation would raise SIGBUS in a process that has the file mapped.
    with open(os.open(offset_path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(OFFSET_FORMAT.pack(seconds))


def install_skewed_clock(offset_path: Path) -> None:
    with offset_path.open("rb") as file:
        offset = mmap.mmap(file.fileno(), OFFSET_FORMAT.size, access=mmap.ACCESS_READ)
    get_real_time = time.time
    time.time = lambda: get_real_time() + float(OFFSET_FORMAT.unpack_from(offset)[0])


if __name__ == "__main__":
    install_skewed_clock(Path(sys.argv.pop(1)))
    runpy.run_module(sys.argv.pop(1), run_name="__main__")
