"""Estimates how much of an instance's data crosses the link in a clone, for time estimates."""

import asyncio
import bisect
import contextlib
import itertools
import os
import subprocess

import zstandard

from ackctl.agent.resources.cpu_priority import lower_cpu_priority
from ackctl.engines.interface import Engine, EngineError
from ackctl.engines.mysql.cloning import link_share
from ackctl.engines.mysql.cloning.clone_stream import MysqlCloneEndpoint
from ackctl.engines.mysql.cloning.page_files import CloneLayout

SAMPLE_COUNT = 32
SAMPLE_SIZE = 64 * 1024
RESAMPLED_SIZE_CHANGE = 0.1
MIN_SHARE = 1 / 8
"""The relays rarely read more than 8 times their cap."""
MIN_PAGE_CODEC_SIZE = 256 * 1024**2
"""For less unencrypted data, a better estimate is not worth the start of a process."""
MIN_PAGE_CODEC_SIZE_CHANGE = 64 * 1024**2
"""That process takes half a second of CPU time, and a small instance often grows by a tenth."""


class CompressionSampler:
    def __init__(self) -> None:
        self._share = 1.0
        self._sampled_size = self._min_size_change = 0
        self._job: asyncio.Future[None] | None = None

    def get_share(self, engine: Engine, data_size: int) -> float:
        """Return the last result, and sample again in a thread if `data_size` has changed much since."""
        min_change = max(self._min_size_change, RESAMPLED_SIZE_CHANGE * self._sampled_size)
        has_changed = abs(data_size - self._sampled_size) > min_change
        if data_size >= SAMPLE_COUNT * SAMPLE_SIZE and has_changed and (not self._job or self._job.done()):
            self._sampled_size = data_size
            self._job = asyncio.get_running_loop().run_in_executor(None, self._update_share, engine)
        return self._share

    def _update_share(self, engine: Engine) -> None:
        with contextlib.suppress(OSError, ValueError, EngineError):
            endpoint = engine.get_clone_endpoint()
            uses_page_codec = isinstance(endpoint, MysqlCloneEndpoint) and (
                endpoint.has_keyring or self._sampled_size >= MIN_PAGE_CODEC_SIZE
            )
            self._min_size_change = MIN_PAGE_CODEC_SIZE_CHANGE if uses_page_codec else 0
            if share := _sample_pages(engine) if uses_page_codec else _sample_files(engine):
                self._share = min(1.0, max(MIN_SHARE, round(share, 2)))


def _sample_pages(engine: Engine) -> float:
    """Raise `ValueError` if the process has failed, as when a file is dropped."""
    command = CloneLayout.from_context(engine.context).create_command(link_share.__name__)
    null = subprocess.DEVNULL
    with subprocess.Popen(command, stdin=null, stdout=subprocess.PIPE, stderr=null) as child:
        lower_cpu_priority(child.pid)
        return float(child.communicate()[0])


def _sample_files(engine: Engine) -> float | None:
    """Compress blocks at even distances over all files."""
    sample_size = compressed_size = 0
    paths = sorted(engine.list_page_files(is_receiving=False).values())
    offsets = [0, *itertools.accumulate(path.stat().st_size for path in paths)]
    for position in range(0, offsets[-1], offsets[-1] // SAMPLE_COUNT + 1):
        index = bisect.bisect_right(offsets, position) - 1
        with paths[index].open("rb", buffering=0) as file:
            block = os.pread(file.fileno(), SAMPLE_SIZE, position - offsets[index])
        sample_size += len(block)
        compressed_size += len(zstandard.compress(block, 1))
    return compressed_size / sample_size if sample_size else None
