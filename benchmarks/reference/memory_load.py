"""Compresses and restores a buffer that exceeds the caches, on one core. Argument: the seconds to run."""

import sys
import time

import numpy as np
import zstandard

BLOCK_SIZE = 1024**2
BLOCK_COUNT = 128


def compress_blocks(duration: float) -> None:
    deadline = time.monotonic() + duration
    blocks = np.random.default_rng(0).integers(0, 4, (BLOCK_COUNT, BLOCK_SIZE), np.uint8)
    while time.monotonic() < deadline:
        for block in blocks:
            block[:] = np.frombuffer(zstandard.decompress(zstandard.compress(block.tobytes(), 1)), np.uint8)


if __name__ == "__main__":
    compress_blocks(float(sys.argv[1]))
