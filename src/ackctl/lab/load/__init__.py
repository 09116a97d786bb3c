"""An open-loop load generator that records every request and reply."""

from ackctl.lab.load.generator import LoadGenerator
from ackctl.lab.load.history import History, Outcome
from ackctl.lab.load.latency import LatencySummary, summarize_latency
from ackctl.lab.load.workload import Burst, ClusterLoad, Workload, distribute_rate

__all__ = [
    "Burst",
    "ClusterLoad",
    "History",
    "LatencySummary",
    "LoadGenerator",
    "Outcome",
    "Workload",
    "distribute_rate",
    "summarize_latency",
]
