"""Estimates how much of an instance's data crosses the link in a clone, for time estimates."""

import asyncio
import bisect
import contextlib
import itertools
import os

import zstandard

from ackctl.engines.interface import Engine

SAMPLE_COUNT = 32
SAMPLE_SIZE = 64 * 1024
RESAMPLED_SIZE_CHANGE = 0.1
MIN_SHARE = 1 / 8
"""The source relay reads at most 8 times its cap."""


class CompressionSampler:
    def __init__(self) -> None:
        self._share = 1.0
        self._sampled_size = 0
        self._job: asyncio.Future[None] | None = None

    def get_share(self, engine: Engine, data_size: int) -> float:
        """Return the last result, and sample again in a thread if `data_size` has changed much since."""
        has_changed = abs(data_size - self._sampled_size) > RESAMPLED_SIZE_CHANGE * self._sampled_size
        if data_size >= SAMPLE_COUNT * SAMPLE_SIZE and has_changed and (not self._job or self._job.done()):
            self._sampled_size = data_size
            self._job = asyncio.get_running_loop().run_in_executor(None, self._sample_files, engine)
        return self._share

    def _sample_files(self, engine: Engine) -> None:
        """Compress blocks at even distances over all files."""
        sample_size = compressed_size = 0
        with contextlib.suppress(OSError):
            paths = sorted(engine.list_page_files(is_receiving=False).values())
            offsets = [0, *itertools.accumulate(path.stat().st_size for path in paths)]
            for position in range(0, offsets[-1], offsets[-1] // SAMPLE_COUNT + 1):
                index = bisect.bisect_right(offsets, position) - 1
                with paths[index].open("rb", buffering=0) as file:
                    block = os.pread(file.fileno(), SAMPLE_SIZE, position - offsets[index])
                sample_size += len(block)
                compressed_size += len(zstandard.compress(block, 1))
        if sample_size:
            self._share = min(1.0, max(MIN_SHARE, round(compressed_size / sample_size, 2)))
