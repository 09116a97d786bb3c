"""A local fleet of real controllers and etcd, whose hosts are modeled in one process."""

import contextlib
import math
import resource
import sys
from collections.abc import Iterator
from pathlib import Path

from ackctl.config.spec import HostSpec
from ackctl.lab.fleet import FleetOptions, LocalFleet, declare_new_fleet
from ackctl.lab.local.addresses import reserve_subnet
from ackctl.lab.local.layout import FIRST_PORT, ZONES, Layout, save_layout
from ackctl.lab.local.processes import is_listening, kill_processes, spawn_process
from ackctl.lab.waiting import wait_until
from ackctl.transport.addresses import format_address
from benchmarks.fleet.commands.data import get_host_name

SLOTS_PER_CLUSTER = 8


@contextlib.contextmanager
def open_modeled_fleet(
    directory: Path, cluster_count: int, host_count: int, controller_count: int
) -> Iterator[LocalFleet]:
    """Yield a fleet with registered hosts that have slots for `cluster_count` clusters."""
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    options = FleetOptions(controller_count=controller_count, store="etcd", etcd_member_count=1)
    layout = Layout(options=options, subnet=reserve_subnet())
    layout.add_node("store-1", "store", extra_port_count=1)
    for _ in range(controller_count):
        layout.add_controller()
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    save_layout(layout, directory)
    ip_address = f"{layout.subnet}.1.1"
    hosts = {
        get_host_name(index): HostSpec(
            address=format_address(ip_address, FIRST_PORT + index),
            zone=ZONES[index % len(ZONES)],
            slots=math.ceil(SLOTS_PER_CLUSTER * cluster_count / host_count),
        )
        for index in range(host_count)
    }
    with LocalFleet(directory, layout) as fleet:
        fleet.launcher.write_client_settings(None)
        fleet.start_process(*layout.nodes)
        command = [sys.executable, "-m", f"{__package__}.agents", str(directory), ip_address, str(host_count)]
        process = spawn_process(command, directory / "agents.log", directory / "agents.pid", {})
        try:
            wait_until(lambda: is_listening(process, FIRST_PORT + host_count - 1), "the modeled hosts")
            declare_new_fleet(fleet.client, hosts)
            yield fleet
        finally:
            kill_processes([process])
