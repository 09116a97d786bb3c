"""What to send: Poisson arrivals on Zipf-distributed keys."""

import math
from functools import cache

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from ackctl.api.mysql_account import MysqlAccount
from ackctl.config.spec import EngineName
from ackctl.lab.errors import InvalidLabInputError

ZIPF_EXPONENT = 0.99
RATE_PER_CONNECTION = 50
MIN_CONNECTION_COUNT = 8
MAX_CONNECTION_COUNTS = {"sim": 512, "mysql": 64}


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

    def __post_init__(self) -> None:
        for name in ("rate", "key_count", "connection_count", "timeout"):
            if (value := getattr(self, name)) is not None and not 0 < value < math.inf:
                raise InvalidLabInputError(f"{self.cluster}: {name}={value} must be positive and finite")
        if self.engine == "mysql" and self.mysql_account is None:
            raise InvalidLabInputError(f"{self.cluster}: engine=mysql requires mysql_account")

    @property
    def peak_rate(self) -> float:
        return self.rate * max([1.0, *(burst.factor for burst in self.bursts)])

    def get_rate(self, elapsed: float) -> float:
        factors = [burst.factor for burst in self.bursts if 0 <= elapsed - burst.start < burst.duration]
        return self.rate * max(factors, default=1.0)

    def get_connection_count(self) -> int:
        scaled_count = max(MIN_CONNECTION_COUNT, math.ceil(self.peak_rate / RATE_PER_CONNECTION))
        return self.connection_count or min(scaled_count, MAX_CONNECTION_COUNTS[self.engine])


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
