"""Limits the outbound link of each host: the simulator's own link, or for MySQL a switch's FIFO queue."""

import socket
import subprocess
from collections.abc import Callable
from typing import Any

import psutil

from ackctl.lab.fleet import LocalFleet
from ackctl.protocol.configuration import PrimaryRole
from ackctl.sim.faults import call_admin
from ackctl.sim.link import QUEUE_DURATION
from ackctl.transport.addresses import parse_address

PACKET_SIZE = 9000
BURST_DURATION = 0.001
INGRESS_FILTER = "tc filter add dev lo ingress protocol ip"


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True)


def prepare_loopback(congestion_control: str) -> None:
    """TCP limits what a socket queues on its own device, so the queue is behind the ingress of `lo`."""
    if subprocess.check_output(["ip", "-o", "link", "show", "up"]).strip():
        raise SystemExit("engine=mysql needs a new network namespace: prefix the command with `unshare -rn`")
    run_command(f"ip link set lo up mtu {PACKET_SIZE} gso_max_segs 1")
    run_command(
        f"ip route replace local 127.0.0.0/8 dev lo table local src 127.0.0.1 congctl {congestion_control}"
    )
    run_command(f"ip route replace local 127.0.0.1 dev lo table local congctl {congestion_control}")
    run_command("ip link add switch type ifb")
    run_command("ip link set switch up txqueuelen 1000")
    run_command("tc qdisc add dev switch root handle 1: htb")
    run_command("tc qdisc add dev lo ingress")


def limit_link(fleet: LocalFleet, name: str, bandwidth: int) -> None:
    instance = fleet.get_instance(name)
    if instance.engine == "sim":
        call_admin(instance.runtime_directory, "set_link_bandwidth", bandwidth=bandwidth)
        return
    host = fleet.layout.get_node(instance.host).host
    if not isinstance(instance.configuration.role, PrimaryRole):
        # A donor's connection to its own relay stays on its host.
        port = parse_address(instance.address)[1]
        run_command(f"{INGRESS_FILTER} prio 1 u32 match ip src {host} match ip sport {port} 0xffff flowid :1")
    matches = list_outbound_matches(fleet.find_process(name), lambda address: address.ip != host)
    add_queue(f"1:{host.rpartition('.')[2]}", bandwidth, [f"match ip src {host}", *matches])


def add_queue(class_id: str, bandwidth: int, matches: list[str]) -> None:
    burst_size = int(bandwidth * BURST_DURATION) + PACKET_SIZE
    rate = f"rate {bandwidth}bps burst {burst_size} cburst {burst_size} quantum {PACKET_SIZE}"
    run_command(f"tc class replace dev switch parent 1: classid {class_id} htb {rate}")
    run_command(
        f"tc qdisc replace dev switch parent {class_id} bfifo limit {int(bandwidth * QUEUE_DURATION)}"
    )
    for match in matches:
        run_command(f"tc filter add dev switch parent 1: protocol ip prio 2 u32 {match} flowid {class_id}")
        run_command(f"{INGRESS_FILTER} prio 2 u32 {match} action mirred egress redirect dev switch")


def list_outbound_matches(process: psutil.Process, is_outbound: Callable[[Any], bool]) -> list[str]:
    """A replica's acks leave from an outbound connection, which does not have the address of its server."""
    addresses = (item.laddr for item in process.net_connections() if item.type == socket.SOCK_STREAM)
    return [
        f"match ip src {item.ip} match ip sport {item.port} 0xffff" for item in addresses if is_outbound(item)
    ]
