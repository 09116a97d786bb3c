"""A fluid model of a chain's links and disks around the source's real decisions. A rate of 1 is the cap."""

import functools
import itertools
import random
from dataclasses import dataclass, field
from typing import NamedTuple

from ackctl.lab.errors import WaitTimeoutError
from ackctl.relay.bottleneck import Interval, StreamLimits
from ackctl.relay.chain import Chain
from ackctl.relay.messages import MemberReport
from ackctl.relay.source import EVALUATION_INTERVAL, MAX_BUFFER_SIZE

CAP = 200e6
DEFAULT_RATE = 1.25
STEPS_PER_EVALUATION = 5
STEP = EVALUATION_INTERVAL / STEPS_PER_EVALUATION
MAX_DURATION_FACTOR = 20


def create_varying_rate(seed, min_rate, max_rate, period):
    get_rate = functools.cache(lambda index: random.Random(f"{seed} {index}").uniform(min_rate, max_rate))
    phase = random.Random(seed).random()
    return lambda now: get_rate(int(now / period + phase))


class CloneResult(NamedTuple):
    removed_names: str
    order: str
    duration: float
    """Over the duration at the cap."""


@dataclass
class ChainModel:
    """Each dictionary maps a member, or "donor", to a rate or to a function from the time to a rate."""

    names: str
    duration: float = 200
    outbound: dict = field(default_factory=dict)
    inbound: dict = field(default_factory=dict)
    disks: dict = field(default_factory=dict)
    get_share: object = lambda now: 1
    is_silent: object = lambda name, now: False

    def run_clone(self):
        chain, data_size = Chain(self.names), CAP * self.duration
        limits = StreamLimits(data_size, CAP, MAX_BUFFER_SIZE, MAX_BUFFER_SIZE, stall_limit=self.duration)
        received, consumed = (dict.fromkeys(("donor", *self.names), 0) for _ in range(2))
        link_seconds = 0

        def get_step_size(rates, name):
            rate = rates.get(name, DEFAULT_RATE)
            return CAP * STEP * (rate(now) if callable(rate) else rate)

        for step in range(1, int(MAX_DURATION_FACTOR * self.duration / STEP)):
            now = step * STEP
            permitted_rate = CAP * self.get_share(now)
            order = [name for name in chain.get_order(now) if not self.is_silent(name, now)]
            max_offset = min(data_size, chain.get_retained_offset() + chain.get_read_ahead_size(limits, now))
            for sender, name in itertools.pairwise(["donor", *order]):
                size = min(get_step_size(self.outbound, sender), get_step_size(self.inbound, name))
                if sender == "donor":
                    link_seconds += STEP * (size < min(permitted_rate * STEP, max_offset - received[name]))
                    size = min(size, permitted_rate * STEP)
                    received[sender] = max(received[sender], min(max_offset, received[name] + size))
                received[name] += max(0, min(size, received[sender] - received[name]))
                consumed[name] = min(received[name], consumed[name] + get_step_size(self.disks, name))
            for name in self.names:
                if not self.is_silent(name, now):
                    report = MemberReport(
                        member=name, received_offset=received[name], consumed_offset=consumed[name]
                    )
                    chain.add_report(report, now)
            if chain.get_retained_offset() >= data_size:
                return CloneResult("".join(chain.removal_causes), "".join(order), now / self.duration)
            if step % STEPS_PER_EVALUATION == 0:
                chain.evaluate_interval(
                    Interval(EVALUATION_INTERVAL, link_seconds, permitted_rate), limits, now
                )
                link_seconds = 0
        raise WaitTimeoutError(f"the clone has not finished after {now} s")
