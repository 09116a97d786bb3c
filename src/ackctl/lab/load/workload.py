"""What to send: Poisson arrivals on Zipf-distributed keys."""

import math
from functools import cache
from typing import Literal, get_args

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from ackctl.api.mysql_account import MysqlAccount
from ackctl.config.spec import EngineName
from ackctl.lab.errors import InvalidLabInputError

ZIPF_EXPONENT = 0.99
RATE_PER_CONNECTION = 50
MIN_CONNECTION_COUNT = 8
MAX_CONNECTION_COUNTS = {"sim": 512, "mysql": 400}
RATE_PER_PARTITION = 100
"""MySQL locks a row until its commit is acknowledged. At this rate the busiest row has 10 updates/s."""

Workload = Literal["production", "single_row"]


class Burst(Struct, frozen=True):
    """Multiplies the rate by `factor` for `duration` seconds, from `start` seconds after the load starts."""

    start: float
    duration: float
    factor: float


class ClusterLoad(Struct, frozen=True):
    cluster: str
    rate: float
    """Writes per second."""
    engine: EngineName = "sim"
    bursts: tuple[Burst, ...] = ()
    mysql_account: MysqlAccount | None = None
    key_count: int = 10_000
    connection_count: int | None = None
    """Each connection has at most one write in flight. The default scales with `peak_rate`."""
    timeout: float = 10.0
    """A write fails after this duration in the queue, or without a reply."""
    workload: Workload = "production"
    """`production` sends transfers and reads every instance. `single_row` writes one row of 30 bytes."""
    is_compressible: bool = True
    """Whether the payloads of the production workload are payment records or random text."""
    payload_version: int = 2
    """1 in a history of format version 1, whose payloads are excerpts of a shorter random text."""
    read_ratio: float = 0.25
    """Reads per write in the production workload, over all instances."""
    partition_count: int | None = None
    """On MySQL, the number of ranges of `key_count` keys. The default scales with `peak_rate`."""
    extra_statements: tuple[str, ...] = ()
    """On MySQL, each transfer also runs one of these, in turn, with `{write_id}`, `{key}` and `{amount}`."""

    def __post_init__(self) -> None:
        for name in ("rate", "key_count", "connection_count", "timeout", "partition_count"):
            if (value := getattr(self, name)) is not None and not 0 < value < math.inf:
                raise InvalidLabInputError(f"{self.cluster}: {name}={value} must be positive and finite")
        if not 0 <= self.read_ratio < math.inf:
            raise InvalidLabInputError(
                f"{self.cluster}: read_ratio={self.read_ratio} must be finite and not negative"
            )
        if self.workload not in get_args(Workload):
            raise InvalidLabInputError(
                f"{self.cluster}: workload={self.workload!r} must be one of {get_args(Workload)}"
            )
        if self.engine == "mysql" and self.mysql_account is None:
            raise InvalidLabInputError(f"{self.cluster}: engine=mysql requires mysql_account")

    @property
    def peak_rate(self) -> float:
        return self.rate * max([1.0, *(burst.factor for burst in self.bursts)])

    @property
    def read_rate(self) -> float:
        return self.rate * self.read_ratio if self.workload == "production" else 0.0

    def get_rate(self, elapsed: float) -> float:
        factors = [burst.factor for burst in self.bursts if 0 <= elapsed - burst.start < burst.duration]
        return self.rate * max(factors, default=1.0)

    def get_connection_count(self) -> int:
        scaled_count = max(MIN_CONNECTION_COUNT, math.ceil(self.peak_rate / RATE_PER_CONNECTION))
        return self.connection_count or min(scaled_count, MAX_CONNECTION_COUNTS[self.engine])

    def get_partition_count(self) -> int:
        if self.engine == "sim" or self.workload == "single_row":
            return 1
        return self.partition_count or math.ceil(self.peak_rate / RATE_PER_PARTITION)

    def draw_keys(self, generator: np.random.Generator, count: int) -> NDArray[np.intp]:
        partitions = generator.integers(self.get_partition_count(), size=count)
        return partitions * self.key_count + draw_keys(generator, self.key_count, count)


def _compute_zipf_weights(count: int) -> NDArray[np.float64]:
    weights = np.arange(1, count + 1, dtype=np.float64) ** -ZIPF_EXPONENT
    return weights / float(weights.sum())


@cache
def _compute_zipf_boundaries(count: int) -> NDArray[np.float64]:
    return np.cumsum(_compute_zipf_weights(count))[:-1]


def distribute_rate(total_rate: float, cluster_count: int) -> list[float]:
    """Split `total_rate` by Zipf's law, busiest cluster first."""
    return [total_rate * float(weight) for weight in _compute_zipf_weights(cluster_count)]


def draw_keys(generator: np.random.Generator, key_count: int, write_count: int) -> NDArray[np.intp]:
    return np.searchsorted(_compute_zipf_boundaries(key_count), generator.random(write_count))
