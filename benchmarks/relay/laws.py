"""Alternative control laws. `python -m benchmarks.relay.laws LAW MODULE ...` runs a module with one."""

import runpy
import sys

from ackctl.relay import link_control, member, sender, source
from ackctl.relay.rate_law import MAX_GROWTH, RateLaw
from benchmarks.relay import tracing

LAWS = ("product", "fixed", "aimd")
"""`fixed` ignores the link's round trips, and `aimd` applies another law to them."""


class AdditiveIncrease(RateLaw):
    """Reno's law: halve once for each queue, and otherwise add a constant."""

    increment = 0.0

    def lower_rate(self, rate: float) -> None:
        self.increment = self.increment or self.rate / 200
        self.rate, self._is_congested = self.rate if self._is_congested else self.rate / 2, True

    def raise_rate(self, max_rate: float) -> None:
        rate = self.rate + (self.increment or self.rate * MAX_GROWTH)
        self.rate, self._is_congested = max(self.rate, min(rate, max_rate)), False


def get_command(law: str, module: str) -> tuple[str, ...]:
    return (sys.executable, "-m", "benchmarks.relay.laws", law, module)


def patch_agent(law: str) -> None:
    from ackctl.agent.resources import relay_process

    relay_process.RELAY_COMMAND = get_command(law, relay_process.RELAY_COMMAND[-1])


def patch_relay(law: str) -> None:
    link_control.RateLaw = AdditiveIncrease if law == "aimd" else RateLaw
    if law == "fixed":
        source.PacedSender = member.PacedSender = lambda get_rate, stopwatch, *_: sender.PacedSender(
            get_rate, stopwatch, None
        )


if __name__ == "__main__":
    law_name, module_name = sys.argv.pop(1), sys.argv.pop(1)
    (patch_agent if module_name == "ackctl" else patch_relay)(law_name)
    tracing.trace_laws()
    runpy.run_module(module_name, run_name="__main__")
