"""The CPU quota of the agent's cgroup, which its databases share. The kernel stops them all above it."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

MEMBERSHIP_PATH = Path("/proc/self/cgroup")
CGROUP_ROOT = Path("/sys/fs/cgroup")


class CpuQuota(NamedTuple):
    core_count: float
    used_seconds: float


def read_cpu_quota() -> CpuQuota | None:
    """Return the lowest quota of the agent's cgroup and of its visible ancestors."""
    quotas = []
    for is_unified, path in _list_cgroups():
        # Version 2 writes "max" for no quota, and version 1 writes -1.
        with contextlib.suppress(OSError, ValueError):
            quotas.append(_read_unified_quota(path) if is_unified else _read_legacy_quota(path))
    return min((quota for quota in quotas if quota.core_count > 0), default=None)


def _list_cgroups() -> Iterator[tuple[bool, Path]]:
    """The paths are relative. A container can have its own cgroup mounted as the root."""
    with contextlib.suppress(OSError):
        for line in MEMBERSHIP_PATH.read_text().splitlines():
            _, controllers, name = line.split(":", 2)
            if not controllers or "cpu" in controllers.split(","):
                path = Path(name.lstrip("/"))
                yield from ((not controllers, item) for item in (path, *path.parents))


def _read_unified_quota(path: Path) -> CpuQuota:
    quota, period = map(int, (CGROUP_ROOT / path / "cpu.max").read_text().split())
    counters = dict(map(str.split, (CGROUP_ROOT / path / "cpu.stat").read_text().splitlines()))
    return CpuQuota(quota / period, int(counters["usage_usec"]) / 1e6)


def _read_legacy_quota(path: Path) -> CpuQuota:
    quota, period = (
        int((CGROUP_ROOT / "cpu" / path / f"cpu.cfs_{name}_us").read_text()) for name in ("quota", "period")
    )
    return CpuQuota(quota / period, int((CGROUP_ROOT / "cpuacct" / path / "cpuacct.usage").read_text()) / 1e9)
