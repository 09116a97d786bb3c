"""Logs each window of the link's control law as a tab-separated line, in a file for each process."""

import os
import time
from pathlib import Path

from ackctl.relay.link_control import LinkController

DIRECTORY_VARIABLE = "ACKCTL_BENCHMARK_TRACE_DIRECTORY"


def write_line(name: str, *values: object) -> None:
    with (Path(os.environ[DIRECTORY_VARIABLE]) / f"{name}-{os.getpid()}.tsv").open("a") as file:
        file.write("\t".join(map(str, (time.time(), *values))) + "\n")


def trace_laws() -> None:
    """Do nothing unless `DIRECTORY_VARIABLE` is set."""
    if DIRECTORY_VARIABLE not in os.environ:
        return
    end_window = LinkController._end_window

    def trace_rate(self, now):
        write_line("link", self._round_trip_time, self._network_time, self.threshold, self.law.rate)
        end_window(self, now)

    LinkController._end_window = trace_rate
