"""Alternative control laws. `python -m benchmarks.relay.laws LAW MODULE ...` runs a module with one."""

import runpy
import sys

from ackctl.agent.transfer.relay import sender, source
from ackctl.agent.transfer.relay.link_control import QUEUE_MARGIN, START_GROWTH, Delivery, LinkController
from benchmarks.relay import tracing

LAWS = ("product", "fixed", "ack-wait-only", "round-trip-only", "aimd", "proportional")
"""`aimd` and `proportional` replace the law of `round-trip-only`, on the same signal."""


class AdditiveIncrease(LinkController):
    """Reno's law: halve once for each queue, and otherwise add a constant."""

    increment: float | None = None

    def choose_rate(self, round_trip_time: float, delivery: Delivery) -> float:
        was_draining, self._is_draining = self._is_draining, round_trip_time > self.get_threshold()
        if self._is_draining:
            self.increment = self.increment or self.rate / 200
            return self.rate if was_draining else self.rate / 2
        return self.rate + (self.increment or self.rate * START_GROWTH)


class Proportional(LinkController):
    """LEDBAT's law: change the rate in proportion to the distance of the queue from its target."""

    def choose_rate(self, round_trip_time: float, delivery: Delivery) -> float:
        distance = (self.get_threshold() - round_trip_time) / QUEUE_MARGIN
        return self.rate * max(0.5, 1 + 0.03 * min(1.0, distance))


def get_command(law: str, module: str) -> tuple[str, ...]:
    return (sys.executable, "-m", "benchmarks.relay.laws", law, module)


def patch_agent(law: str) -> None:
    """The catch-up keeps the product's law, except with `fixed`."""
    from ackctl.agent.transfer import catch_up, relay_process, throttle

    relay_process.RELAY_COMMAND = get_command(law, relay_process.RELAY_COMMAND[-1])
    if law != "fixed":
        catch_up.CatchUpThrottle.get_share = throttle.Throttle.get_share
    if law not in ("product", "ack-wait-only"):
        throttle.Throttle.get_share = lambda self: 1.0


def patch_relay(law: str) -> None:
    sender.LinkController = {"aimd": AdditiveIncrease, "proportional": Proportional}.get(law, LinkController)
    if law in ("fixed", "ack-wait-only"):
        source.PacedSender = lambda get_rate, stopwatch, _: sender.PacedSender(get_rate, stopwatch, None)


if __name__ == "__main__":
    law_name, module_name = sys.argv.pop(1), sys.argv.pop(1)
    (patch_agent if module_name == "ackctl" else patch_relay)(law_name)
    tracing.trace_laws()
    runpy.run_module(module_name, run_name="__main__")
