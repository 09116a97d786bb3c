"""The phases of one resize, from the statuses that a benchmark polls."""

import math
from collections import Counter
from dataclasses import dataclass, field

from ackctl.api import types as api
from benchmarks.fleet.measurement import MIB


@dataclass
class Resize:
    """The durations are seconds from `start`, and infinite for what did not happen in time."""

    start: float
    clone_size: int = 0
    received_sizes: dict[tuple[str, int], int] = field(default_factory=dict)
    """The link bytes of each recipient and attempt."""
    first_byte_after: float = math.inf
    copied_after: float = 0.0
    raised_after: float = math.inf
    completed_after: float = math.inf
    ready_after: float = math.inf
    state_ends: dict[str, float] = field(default_factory=dict)
    """When a replica was last seen in each state."""
    sent_sizes: dict[tuple[str, int], int] = field(default_factory=dict)
    """By donor and attempt. All members of a chain report the same stream."""

    def add_status(self, status: api.ClusterStatus, elapsed: float) -> None:
        for instance in status.instances:
            self.state_ends[instance.state] = elapsed
            # A failed attempt reports the data that it keeps, and no link bytes.
            if (clone := instance.clone) and instance.state == "cloning" and not instance.error:
                self.clone_size = max(self.clone_size, clone.total_bytes)
                self.copied_after = elapsed
                if clone.copied_bytes:
                    self.first_byte_after = min(self.first_byte_after, elapsed)
                for sizes, name in ((self.sent_sizes, clone.donor), (self.received_sizes, instance.name)):
                    key = name or "", clone.attempt
                    sizes[key] = max(sizes.get(key, 0), clone.link_bytes or clone.copied_bytes)
        if status.ack_count == status.spec.ack_count:
            self.raised_after = min(self.raised_after, elapsed)
        if status.completed_generation == status.generation:
            self.completed_after = min(self.completed_after, elapsed)
            if status.state == "ready":
                self.ready_after = elapsed

    def describe(self, data_size: int, max_clone_rate: int) -> str:
        clone_duration, link_size = data_size / max_clone_rate, sum(self.sent_sizes.values())
        recipient_sizes = Counter[str]()
        for (name, _), size in self.received_sizes.items():
            recipient_sizes[name] += size
        phase_ends = {
            "first byte": self.first_byte_after,
            "copied": self.copied_after,
            **{name: self.state_ends.get(name) for name in ("recovering", "catching_up", "warming_up")},
            "K": self.raised_after,
            "complete": self.completed_after,
            "ready": self.ready_after,
        }
        return (
            f"{self.ready_after / clone_duration:.3f} T; "
            f"T {clone_duration:.1f} s for {data_size / MIB:,.0f} MiB, "
            f"{len(self.received_sizes)} clones of {self.clone_size / MIB:,.0f} MiB, "
            f"{link_size / MIB:,.1f} MiB sent, "
            f"at most {max(recipient_sizes.values(), default=0) / MIB:,.1f} to one recipient; "
            + ", ".join(f"{name} {seconds:.1f} s" for name, seconds in phase_ends.items() if seconds)
        )
