"""A local fleet whose agents use in-memory engines."""

import sys
from collections.abc import Mapping
from pathlib import Path

from ackctl.config.spec import ClusterSpec
from ackctl.lab.fleet import LocalFleet
from ackctl.lab.local.layout import Layout, Node
from ackctl.lab.local.nodes import NodeLauncher
from benchmarks.fleet.in_memory.check import find_cluster_problems
from benchmarks.fleet.in_memory.state import StateTable

STATE_TABLE_FILE = "engine-states"
MAX_CLUSTER_COUNT = 50_000
"""The file is sparse."""


class InMemoryLauncher(NodeLauncher):
    def get_ackctl_command(self, node: Node) -> tuple[str, ...]:
        if node.kind != "agent":
            return super().get_ackctl_command(node)
        return (sys.executable, "-m", f"{__package__}.agent", str(self.directory / STATE_TABLE_FILE))


class InMemoryFleet(LocalFleet):
    def __init__(self, directory: Path, layout: Layout) -> None:
        super().__init__(directory, layout)
        self.launcher = InMemoryLauncher(self.directory, layout)
        StateTable.create_file(self.directory / STATE_TABLE_FILE, MAX_CLUSTER_COUNT)

    def check_clusters(self, specs: Mapping[str, ClusterSpec]) -> list[str]:
        """Return the problems of the clusters, in all of which `specs` must be in effect."""
        table = StateTable(self.directory / STATE_TABLE_FILE)
        members = {status.name: [item.name for item in status.instances] for status in self.get_statuses()}
        return [
            f"{name}: {problem}"
            for name, spec in specs.items()
            for problem in find_cluster_problems(spec, members.get(name, ()), table.read_cluster(name))
        ]
