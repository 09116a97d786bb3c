"""Limits the outbound link of an instance: the simulator's own link, or a kernel queue for MySQL."""

import socket
import subprocess
from typing import Literal

import psutil

from ackctl.sim.faults import call_admin
from ackctl.sim.link import QUEUE_DURATION
from benchmarks.engine_cluster import Member

Bottleneck = Literal["host", "switch"]
"""TCP limits what one socket queues on its own host. It fills the buffer of a switch."""

DEVICES = {"host": "lo", "switch": "switch"}
"""A socket accounts for a packet until it leaves `lo`; its ingress is redirected to `switch`."""
PACKET_SIZE = 1500
BURST_DURATION = 0.001


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True)


def prepare_loopback() -> None:
    """Refuse to shape any loopback interface but that of a new network namespace."""
    if subprocess.check_output(["ip", "-o", "link", "show", "up"]).strip():
        raise SystemExit("engine=mysql needs a new network namespace: prefix the command with `unshare -rn`")
    run_command(f"ip link set lo up mtu {PACKET_SIZE} gso_max_segs 1")
    run_command("ip link add switch type ifb")
    run_command("ip link set switch up")
    run_command("tc qdisc add dev lo ingress")
    run_command(
        "tc filter add dev lo ingress protocol ip u32 match u32 0 0 action mirred egress redirect dev switch"
    )
    for device in DEVICES.values():
        run_command(f"tc qdisc add dev {device} root handle 1: htb")


def set_congestion_control(name: str) -> None:
    """Apply to new connections."""
    run_command(f"ip route replace local 127.0.0.1 dev lo table local congctl {name}")


def list_local_ports(member: Member) -> set[int]:
    """Return the listening port, and the receiver's, from which the acks leave."""
    process = psutil.Process(int((member.context.runtime_directory / "mysqld.pid").read_text()))
    return {item.laddr.port for item in process.net_connections() if item.type == socket.SOCK_STREAM}


def limit_links(members: list[Member], bandwidth: int, bottleneck: Bottleneck) -> None:
    if not members[0].is_mysql:
        for member in members:
            call_admin(member.context.runtime_directory, "set_link_bandwidth", bandwidth=bandwidth)
        return
    for device in DEVICES.values():
        run_command(f"tc qdisc del dev {device} root")
        run_command(f"tc qdisc add dev {device} root handle 1: htb")
    device = DEVICES[bottleneck]
    packet_count = int(bandwidth * QUEUE_DURATION / PACKET_SIZE)
    burst_size = int(bandwidth * BURST_DURATION) + PACKET_SIZE
    rate = f"rate {bandwidth}bps burst {burst_size} cburst {burst_size} quantum {PACKET_SIZE}"
    for number, member in enumerate(members, 1):
        run_command(f"tc class add dev {device} parent 1: classid 1:{number} htb {rate}")
        run_command(f"tc qdisc add dev {device} parent 1:{number} pfifo limit {packet_count}")
        for port in list_local_ports(member):
            match = f"match ip sport {port} 0xffff flowid 1:{number}"
            run_command(f"tc filter add dev {device} parent 1: protocol ip prio 1 u32 {match}")
