"""Logs each window of both control laws as a tab-separated line, in a file for each process."""

import os
import time
from pathlib import Path

from ackctl.agent.transfer.latency import AckWaitHistory, compute_latency_threshold
from ackctl.agent.transfer.relay.link_control import LinkController

DIRECTORY_VARIABLE = "ACKCTL_BENCHMARK_TRACE_DIRECTORY"


def write_line(name: str, *values: object) -> None:
    with (Path(os.environ[DIRECTORY_VARIABLE]) / f"{name}-{os.getpid()}.tsv").open("a") as file:
        file.write("\t".join(map(str, (time.time(), *values))) + "\n")


def trace_laws() -> None:
    """Do nothing unless `DIRECTORY_VARIABLE` is set."""
    if DIRECTORY_VARIABLE not in os.environ:
        return
    choose_rate, judge_window = LinkController.choose_rate, AckWaitHistory._classify_window

    def trace_rate(self, round_trip_time, delivery):
        rates = (self.rate, self._capacity, self._max_rate)
        write_line("link", delivery.offset, round_trip_time, self.get_threshold(), *rates)
        return choose_rate(self, round_trip_time, delivery)

    def trace_window(self, latency, now):
        state = judge_window(self, latency, now)
        counts = (self._verdict.back_off_count, self._verdict.refutation_count)
        write_line("ack-wait", latency, compute_latency_threshold(self._baseline), state, *counts)
        return state

    LinkController.choose_rate, AckWaitHistory._classify_window = trace_rate, trace_window
