"""The checker's verdict."""

from collections import Counter
from enum import IntEnum
from typing import Literal

from msgspec import Struct

MAX_DESCRIBED_VIOLATIONS = 20
SLOW_SCALE_UP = "slow_scale_up"

LatencyResult = Literal["kept", "missed", "not judged"]


class Promise(IntEnum):
    DURABLE_WRITES = 1
    ACK_FLOOR = 2
    SAFE_REMOVAL = 3
    SMOOTH_SCALE_UP = 4
    RESIZE_COMPLETION = 5


PROMISE_DESCRIPTIONS = {
    Promise.DURABLE_WRITES: "every successful write was held by the primary and K replicas, and none is lost",
    Promise.ACK_FLOOR: "K stayed at or above the floor, and no commit was asynchronous",
    Promise.SAFE_REMOVAL: "data was deleted only after the remaining copies held every successful write",
    Promise.SMOOTH_SCALE_UP: "K rose only after the replicas had caught up",
    Promise.RESIZE_COMPLETION: "every resize completed, or stopped with a reported reason",
}


class Violation(Struct, frozen=True):
    promise: Promise
    cluster: str
    kind: str
    message: str
    write_count: int = 0
    """How many writes it affects."""


class LatencyJudgment(Struct, frozen=True):
    """Whether one scale-up kept the latency bound of promise 4."""

    result: LatencyResult
    message: str


class ClusterReport(Struct, frozen=True):
    cluster: str
    success_count: int
    failure_count: int
    replica_counts: dict[int, int]
    """Maps n to the number of writes that exactly n replicas held when they succeeded."""
    violations: list[Violation]
    read_count: int = 0
    unfenced_read_count: int = 0
    """Stale reads from a primary that nothing could fence."""
    compared_copies: list[str] = []
    """The instances whose table checksums were compared."""
    uncompared_copies: list[str] = []
    """The other running instances."""
    scale_ups: list[LatencyJudgment] = []


class Report(Struct, frozen=True):
    clusters: list[ClusterReport]

    @property
    def violations(self) -> list[Violation]:
        return [violation for cluster in self.clusters for violation in cluster.violations]

    @property
    def is_ok(self) -> bool:
        return not self.violations

    @property
    def latency_result(self) -> LatencyResult:
        results = {item.result for cluster in self.clusters for item in cluster.scale_ups}
        if "missed" in results:
            return "missed"
        return "kept" if results == {"kept"} else "not judged"

    def describe(self) -> str:
        replica_counts = sum((Counter(cluster.replica_counts) for cluster in self.clusters), Counter[int]())
        distribution = ", ".join(f"{count}: {total:,}" for count, total in sorted(replica_counts.items()))
        compared_count = sum(len(cluster.compared_copies) for cluster in self.clusters)
        copy_count = compared_count + sum(len(cluster.uncompared_copies) for cluster in self.clusters)
        lines = [
            f"Checked {len(self.clusters)} cluster(s): "
            f"{sum(cluster.success_count for cluster in self.clusters):,} successful writes, "
            f"{sum(cluster.failure_count for cluster in self.clusters):,} failed, "
            f"{sum(cluster.read_count for cluster in self.clusters):,} reads",
            f"Writes by the number of replicas that held them at success: {distribution}",
            f"Compared the table checksums of {compared_count:,} of {copy_count:,} running copies",
        ]
        if count := sum(cluster.unfenced_read_count for cluster in self.clusters):
            lines.append(
                f"{count:,} stale reads came from an unreachable former primary without a running agent"
            )
        for promise, description in PROMISE_DESCRIPTIONS.items():
            details = [
                f"{item.cluster}: {item.message}"
                for item in self.violations
                if item.promise is promise and item.kind != SLOW_SCALE_UP
            ]
            result = "BROKEN" if details else "kept  "
            if promise is Promise.SMOOTH_SCALE_UP:
                lines += _format_result(f"{result} promise 4, ack count: {description}", details)
                lines += self._describe_latency()
            else:
                lines += _format_result(f"{result} promise {promise.value}: {description}", details)
        return "\n".join(lines)

    def _describe_latency(self) -> list[str]:
        result = self.latency_result
        label = {"kept": "kept  ", "missed": "MISSED", "not judged": "not judged:"}[result]
        if any(violation.kind == SLOW_SCALE_UP for violation in self.violations):
            label = "BROKEN"
        details = [
            f"{cluster.cluster}: {item.message}"
            for cluster in self.clusters
            for item in cluster.scale_ups
            if item.result == result
        ]
        heading = f"{label} promise 4, latency: the bound on p99 during a scale-up"
        return _format_result(heading, details or ["no scale-up was declared"])


def _format_result(heading: str, details: list[str]) -> list[str]:
    lines = [heading, *(f"    {detail}" for detail in details[:MAX_DESCRIBED_VIOLATIONS])]
    if (omitted_count := len(details) - MAX_DESCRIBED_VIOLATIONS) > 0:
        lines.append(f"    and {omitted_count} more")
    return lines
