"""Alternative control laws. `python -m benchmarks.throttle.laws LAW ...` runs ackctl with one."""

import runpy
import sys

from ackctl.agent.transfer import throttle
from ackctl.agent.transfer.rate_control import DEFAULT_THRESHOLD, REFERENCE_INTERVAL, RateController


class FixedRate(RateController):
    def __init__(self, reaction_time: float) -> None:
        super().__init__(reaction_time)
        self.share = 1.0

    def update_share(self, latency: float | None, threshold: float | None, elapsed: float) -> None:
        """Ignore the feedback."""


class AdditiveIncrease(RateController):
    """TCP Reno's law: halve above the threshold, otherwise add 2% of the cap."""

    def update_share(self, latency: float | None, threshold: float | None, elapsed: float) -> None:
        latency, threshold = latency or 0.0, threshold or DEFAULT_THRESHOLD
        self._set_share(
            self.share / 2 if latency > threshold else self.share + 0.02 * elapsed / REFERENCE_INTERVAL
        )


class Proportional(RateController):
    """LEDBAT's law: change the rate in proportion to the distance of latency from the threshold."""

    def update_share(self, latency: float | None, threshold: float | None, elapsed: float) -> None:
        latency, threshold = latency or 0.0, threshold or DEFAULT_THRESHOLD
        self._set_share(self.share * max(0.5, 1 + 0.15 * (threshold - latency) / threshold))


LAWS = {"fixed": FixedRate, "aimd": AdditiveIncrease, "proportional": Proportional, "product": RateController}

if __name__ == "__main__":
    vars(throttle)["RateController"] = LAWS[sys.argv.pop(1)]
    runpy.run_module("ackctl", run_name="__main__")
