"""The checker's verdict."""

from collections import Counter
from enum import IntEnum

from msgspec import Struct

MAX_DESCRIBED_VIOLATIONS = 20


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
    Promise.SMOOTH_SCALE_UP: "K rose only after the replicas had caught up, and latency met any stated limit",
    Promise.RESIZE_COMPLETION: "every resize completed, or stopped with a reported reason",
}


class Violation(Struct, frozen=True):
    promise: Promise
    cluster: str
    kind: str
    message: str
    write_count: int = 0
    """How many writes it affects."""


class ClusterReport(Struct, frozen=True):
    cluster: str
    success_count: int
    failure_count: int
    replica_counts: dict[int, int]
    """Maps n to the number of writes that exactly n replicas held when they succeeded."""
    violations: list[Violation]


class Report(Struct, frozen=True):
    clusters: list[ClusterReport]

    @property
    def violations(self) -> list[Violation]:
        return [violation for cluster in self.clusters for violation in cluster.violations]

    @property
    def is_ok(self) -> bool:
        return not self.violations

    def describe(self) -> str:
        replica_counts = sum((Counter(cluster.replica_counts) for cluster in self.clusters), Counter[int]())
        distribution = ", ".join(f"{count}: {total:,}" for count, total in sorted(replica_counts.items()))
        lines = [
            f"Checked {len(self.clusters)} cluster(s): "
            f"{sum(cluster.success_count for cluster in self.clusters):,} successful writes, "
            f"{sum(cluster.failure_count for cluster in self.clusters):,} failed",
            f"Writes by the number of replicas that held them at success: {distribution}",
        ]
        for promise, description in PROMISE_DESCRIPTIONS.items():
            violations = [violation for violation in self.violations if violation.promise is promise]
            lines.append(f"{'BROKEN' if violations else 'kept  '} promise {promise.value}: {description}")
            lines.extend(
                f"    {item.cluster}: {item.message}" for item in violations[:MAX_DESCRIBED_VIOLATIONS]
            )
            if (omitted_count := len(violations) - MAX_DESCRIBED_VIOLATIONS) > 0:
                lines.append(f"    and {omitted_count} more")
        return "\n".join(lines)
