"""Predicts the phases of a clone from earlier clones."""

import math
import statistics
from collections.abc import Collection
from typing import NamedTuple

from ackctl.config.spec import ClusterSpec, EngineName, SimSettings
from ackctl.protocol.observation import CloneProgress, CloneTiming, Observation
from ackctl.protocol.pacing import PacingMode
from ackctl.protocol.throttle import Throttle

DEFAULT_TIMINGS: dict[EngineName, CloneTiming] = {
    "sim": CloneTiming(setup_seconds=0.3, restart_seconds=0.0),
    "mysql": CloneTiming(setup_seconds=5.0, restart_seconds=2.0),
}
"""For a cluster in which no instance reports a timing: a new or an adopted one."""

RECOVERY_RATE = 26 * 1024**2
"""Bytes per second at which MySQL replays its redo log. journal/decisions/dry-run.md has the measurements."""
PAGE_RECOVERY_RATE = 120 * 1000**2
"""Bytes of dirty pages per second that a recovery reads, changes and writes, beside `RECOVERY_RATE`."""
PAGE_RECOVERY_WRITE_COUNT = 2
"""A recovered page also passes the doublewrite buffer."""
CACHE_LOAD_RATE = 200 * 1000**2
"""Bytes per second at which a new replica fills its buffer pool."""
MIN_MEASURED_RECOVERY_SIZE = 64 * 1024**2
"""The start of the process dominates a restart that replays less."""
BOTTLENECK_SHARE = 0.9
"""A clone below this part of its cap was limited by the hosts or the throttle, which a higher cap leaves."""
MAX_ENCODED_RATE = 500 * 1000**2
"""Bytes of data per second that one clone thread and its relays handle."""
COPY_RATE_PER_CORE = 85 * 1000**2
"""Bytes of data per second that a host's part of a full MySQL clone handles with one core."""
DEFAULT_CHANGED_SHARE = 0.5
"""The part of the compressed bytes that a delta sends, until the cluster has measured one."""
PAGE_SIZE = 16 * 1024
DONOR_MEMORY_PER_PAGE = 56
"""MySQL lists the pages of the page copy in a tree and in an array."""
MIN_APPLY_RATE = 1000.0
MIN_SIM_APPLY_RATE = 20_000.0
MIN_APPLY_REDO_RATE = 20 * 1000**2
"""Bytes of redo per second. With large transactions, this lowers MIN_APPLY_RATE."""
DEFAULT_APPLY_FACTOR = 2.0
"""Without a measurement, a replica applies this multiple of the commit rate, and at least MIN_APPLY_RATE."""
MIN_APPLY_FACTOR = 1.1
"""A measurement below this multiple of the commit rate is taken to be of a different workload."""


class PageCopy(NamedTuple):
    """The stage in which MySQL sends again the pages that were written during the file copy."""

    size: int
    seconds: float

    @property
    def donor_memory_size(self) -> int:
        return self.size // PAGE_SIZE * DONOR_MEMORY_PER_PAGE


class CopyLimits(NamedTuple):
    """The bytes per second that the disks and the links of a chain's hosts permit."""

    data_rate: float = math.inf
    link_rate: float = math.inf
    recipient_disk_rate: float = math.inf
    """Also limits the recovery and the warm-up."""
    core_count: float = math.inf
    """The spare cores of the busiest host."""


UNLIMITED_COPY = CopyLimits()


def _estimate_changes(
    observations: Collection[Observation], data_size: int, copy_rate: float
) -> tuple[float, float]:
    """Return the bytes of the page copy and of the redo copy.

    The page copy repeats each page that was written during the file copy, once. Writes are assumed to be
    uniform, which is the upper bound. The redo copy has the log from the last checkpoint before the page
    copy to the end of it.
    """
    running = [item for item in observations if item.data_size]
    if not running:
        return 0.0, 0.0
    page_write_rate = statistics.median(item.page_write_rate for item in running)
    changed_size = -data_size * math.expm1(-page_write_rate / copy_rate)
    redo_size = statistics.median(
        item.recovery_size + item.redo_rate * changed_size / copy_rate for item in running
    )
    return changed_size, redo_size


def _estimate_link_share(
    observations: Collection[Observation], timings: Collection[CloneTiming], *, has_basis: bool
) -> float:
    """Return the bytes on the link for each byte of data."""
    share = statistics.median([item.compressed_share for item in observations if item.data_size] or [1.0])
    if not has_basis:
        return share
    delta_shares = [timing.link_share for timing in timings if timing.has_basis and timing.link_share]
    return min(share, statistics.median(delta_shares or [share * DEFAULT_CHANGED_SHARE]))


def _estimate_restart(
    timings: Collection[CloneTiming], recovery_size: float, dirty_page_seconds: float = 0.0
) -> float:
    """Prefer the replay rate of an earlier clone to `RECOVERY_RATE` and `dirty_page_seconds`."""
    if measured := [timing for timing in timings if timing.recovery_size >= MIN_MEASURED_RECOVERY_SIZE]:
        start_seconds = DEFAULT_TIMINGS["mysql"].restart_seconds
        return start_seconds + recovery_size * statistics.median(
            max(0.0, timing.restart_seconds - start_seconds) / timing.recovery_size for timing in measured
        )
    seconds_per_byte = 1 / RECOVERY_RATE + dirty_page_seconds / max(1.0, recovery_size)
    return statistics.median(
        timing.restart_seconds + max(0, recovery_size - timing.recovery_size) * seconds_per_byte
        for timing in timings
    )


class CloneDurations:
    """Every duration is in seconds, and assumes that the commit rate stays as it is."""

    def __init__(
        self,
        spec: ClusterSpec,
        observations: Collection[Observation],
        commit_rate: float,
        last_timing: CloneTiming | None = None,
        fleet_timings: Collection[CloneTiming] = (),
        *,
        has_basis: bool = False,
        limits: CopyLimits = UNLIMITED_COPY,
    ) -> None:
        """`fleet_timings` are of other clusters, and supply the copy rate if this one has measured none.

        `has_basis` means that the recipient's host has old data of the cluster.
        """
        timings = list(filter(None, (last_timing, *(item.clone_timing for item in observations))))
        # The clones that created the cluster copied almost nothing, so they must not outvote a later one.
        rate_timings = [timing for timing in timings if timing.copy_rate]
        timings = rate_timings or timings or [DEFAULT_TIMINGS[spec.engine]]
        self.setup_seconds = statistics.median(timing.setup_seconds for timing in timings)
        self._data_size = max((item.data_size for item in observations), default=0)
        self._max_rate: float = spec.max_clone_rate
        if isinstance(settings := spec.engine_settings, SimSettings):
            self._data_size = self._data_size or settings.data_size
            self._max_rate = min(self._max_rate, settings.link_bandwidth)
        self._link_share = _estimate_link_share(observations, rate_timings, has_basis=has_basis)
        limited_rate = min(limits.data_rate, limits.link_rate / self._link_share)
        self._max_data_rate = min(max(self._max_rate, MAX_ENCODED_RATE), limited_rate)
        has_timed_data = bool(rate_timings)
        if spec.engine == "mysql" and not (has_timed_data or has_basis):
            self._max_data_rate = min(self._max_data_rate, limits.core_count * COPY_RATE_PER_CORE)
        rate_timings = rate_timings or list(fleet_timings)
        self.is_copy_rate_assumed = (
            not rate_timings and spec.engine != "sim" and limited_rate * self._link_share >= self._max_rate
        )
        self._copy_rate = statistics.median(
            [self._predict_copy_rate(timing) for timing in rate_timings] or [self._predict_copy_rate(None)]
        )
        changed_size, self._recovery_size = _estimate_changes(observations, self._data_size, self._copy_rate)
        self._clone_size = self._data_size + changed_size + self._recovery_size
        self.page_copy = PageCopy(round(changed_size), changed_size / self._copy_rate)
        self.link_size = round(self._clone_size * self._link_share)
        running = [item for item in observations if item.data_size]
        page_rate = min(PAGE_RECOVERY_RATE, limits.recipient_disk_rate / PAGE_RECOVERY_WRITE_COUNT)
        dirty_size = statistics.median([item.dirty_size for item in running] or [0])
        self.restart_seconds = _estimate_restart(timings, self._recovery_size, dirty_size / page_rate)
        recovery_sizes = [item.recovery_size for item in running] or [0]
        self.crash_recovery_seconds = _estimate_restart(timings, statistics.median(recovery_sizes))
        if isinstance(settings, SimSettings) and not any(item.clone_timing for item in observations):
            self.setup_seconds += settings.start_time
            self.restart_seconds += settings.start_time + settings.recovery_time
            self.crash_recovery_seconds += settings.start_time + settings.recovery_time
        redo_rate = max((item.redo_rate for item in observations), default=0)
        min_apply_rate = MIN_APPLY_RATE
        if isinstance(settings, SimSettings):
            min_apply_rate = settings.apply_rate or MIN_SIM_APPLY_RATE
        if redo_rate and commit_rate:
            min_apply_rate = min(min_apply_rate, MIN_APPLY_REDO_RATE * commit_rate / redo_rate)
        apply_rate = statistics.median(
            [timing.apply_rate for timing in timings if timing.apply_rate > commit_rate * MIN_APPLY_FACTOR]
            or [max(commit_rate * DEFAULT_APPLY_FACTOR, min_apply_rate)]
        )
        self.apply_rate = apply_rate
        # A copy includes the writes up to the start of its redo copy.
        backlog_seconds = self._recovery_size / self._copy_rate + self.restart_seconds
        self.catch_up_factor = commit_rate / (apply_rate - commit_rate)
        """The catch-up for each second of commits."""
        self.catch_up_seconds = backlog_seconds * self.catch_up_factor
        warm_up_seconds = statistics.median(timing.warm_up_seconds for timing in timings)
        if not has_timed_data:
            # The load runs beside the catch-up.
            cached_size = statistics.median([item.cached_size for item in running] or [0])
            load_seconds = cached_size / min(CACHE_LOAD_RATE, limits.recipient_disk_rate)
            warm_up_seconds = max(warm_up_seconds, load_seconds - self.catch_up_seconds)
        self.warm_up_seconds = min(spec.warm_up_timeout, warm_up_seconds)

    def estimate_clone(
        self, progress: CloneProgress | None, throttle: Throttle | None = None, now: float = 0.0
    ) -> float:
        """Return the time until the recipient replicates. `progress` is that of a running clone."""
        if progress is None or not progress.total_bytes:
            copy_seconds = self._estimate_copy(
                self._clone_size, self._copy_rate, self._link_share, throttle, now
            )
            return self.setup_seconds + copy_seconds + self.restart_seconds
        link_rate = progress.link_rate or progress.rate
        rate = progress.rate * min(1.0, self._max_rate / link_rate) if link_rate else self._copy_rate
        link_share = link_rate / progress.rate if progress.rate else self._link_share
        # `total_bytes` covers only the stages that have begun, of which the redo copy is the last.
        total_size = (
            progress.total_bytes if progress.recovery_size else max(progress.total_bytes, self._clone_size)
        )
        size = max(0, total_size - progress.copied_bytes)
        return self._estimate_copy(size, rate, link_share, throttle, now) + self.restart_seconds

    def _estimate_copy(
        self, size: float, rate: float, link_share: float, throttle: Throttle | None, now: float
    ) -> float:
        """`rate` is in bytes of data. Under a throttle it does not tell the rate after the expiry."""
        if not (throttle and throttle.is_active(now)) or throttle.mode is PacingMode.UNPACED:
            return size / rate
        throttled_rate = min(throttle.rate / link_share, max(rate, self._max_data_rate))
        throttled_seconds = throttle.expires_at - now
        if size <= throttled_rate * throttled_seconds:
            return size / throttled_rate if size else 0.0
        return throttled_seconds + (size - throttled_rate * throttled_seconds) / self._copy_rate

    def _predict_copy_rate(self, timing: CloneTiming | None) -> float:
        """Return bytes of data per second. The cap bounds the bytes on the link."""
        rate = min(self._max_rate / self._link_share, self._max_data_rate)
        if timing and timing.copy_rate * timing.link_share < timing.max_rate * BOTTLENECK_SHARE:
            # A clone of ackctl 0.3 that missed its cap does not tell whether the link or a host limited it.
            is_encoded = timing.link_share != 1.0
            return min(rate, timing.copy_rate / (1.0 if is_encoded else self._link_share))
        return rate
