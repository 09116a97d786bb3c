"""One cluster under load, as a benchmark sees it, whether ackctl or a runbook operates it."""

import contextlib
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator

from msgspec import Struct

from ackctl.config.spec import EngineName
from ackctl.lab.checker import Report
from ackctl.lab.load import Burst, History, LoadGenerator, Workload
from benchmarks.mysql_data import SchemaName

CLUSTER = "payments"
MIB = 1024**2
SIM_RATES: dict[Workload, float] = {"production": 2000, "single_row": 20_000}
"""The writes/s of a busy simulated cluster. Both workloads then log about as many bytes."""


class Parameters(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """At the defaults the log grows at about 4% of `clone_rate`, as it does at full size."""

    engine: EngineName = "sim"
    replicas: int = 2
    ack_count: int = 1
    workload: Workload = "production"
    write_rate: float = SIM_RATES["production"]
    peak_factor: float = 1.0
    """The load generator is sized for this multiple of `write_rate`."""
    clone_duration: float = 20.0
    """T, the duration of one clone at `clone_rate`."""
    compression_ratio: float = 1.0
    """Of the simulator's data. At 1, a copy fills the link for all of T."""
    mysql_schema: SchemaName = "random"
    """`payments` compresses three times, but its random index keys make the preload take minutes."""
    clone_rate: int = 20 * MIB
    link_bandwidth: int = 40 * MIB
    baseline_duration: float = 10.0
    recovery_duration: float = 0.2
    """Of a simulated copy. A clone is consistent at its end, so this sets the backlog of the catch-up."""

    @property
    def data_size(self) -> int:
        return int(self.clone_duration * self.clone_rate)

    @property
    def bursts(self) -> tuple[Burst, ...]:
        return (Burst(0.0, 0.0, self.peak_factor),)


class Deployment(ABC):
    """Each operation returns when it is complete."""

    load: LoadGenerator

    def __init__(self, parameters: Parameters) -> None:
        self.parameters = parameters
        self.phases: list[tuple[str, float, float]] = []
        """The name, start and end of each measured interval."""
        self.figures: dict[str, float] = {}

    @abstractmethod
    def resize_cluster(self, replicas: int, ack_count: int) -> None: ...

    @abstractmethod
    def replace_replica(self) -> None: ...

    @abstractmethod
    def check_history(self) -> tuple[History, Report, list[str]]:
        """Stop the load, and return its history, the checker's report and any other problems."""

    @contextlib.contextmanager
    def measure_phase(self, name: str) -> Iterator[None]:
        started = time.monotonic()
        yield
        self.phases.append((name, started, time.monotonic()))
