"""The nodes of a local fleet and their loopback addresses, stored as `layout.json`."""

import ipaddress
import itertools
import math
import random
import socket
import sys
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from ackctl.config.fleet_file import Fleet
from ackctl.config.spec import MAX_REPLICA_COUNT, HostSpec
from ackctl.lab.errors import InvalidLabInputError, LabError
from ackctl.lab.local.addresses import reserve_subnet
from ackctl.transport.addresses import format_address, parse_address

LAYOUT_FORMAT_VERSION = 1
MAX_HOST_COUNT = 200
MAX_CONTROLLER_COUNT = 16
ZONES = ("a", "b", "c")
FIRST_PORT, LAST_PORT = 10_000, 32_767
"""Below the ephemeral ports, so that no outbound connection takes the port of a process that is down."""

NodeKind = Literal["controller", "agent", "store"]
StoreKind = Literal["sqlite", "etcd"]


class FleetOptions(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    controller_count: Annotated[int, Meta(ge=1, le=MAX_CONTROLLER_COUNT)] = 1
    host_count: Annotated[int, Meta(ge=1, le=MAX_HOST_COUNT)] | None = None
    """By default every cluster can grow to 8 replicas and still replace one."""
    store: StoreKind = "sqlite"
    etcd_member_count: Annotated[int, Meta(ge=1, le=5)] = 3
    injects_faults: bool = False
    """Route traffic between nodes through the proxy, and let their clocks be skewed."""
    records_evidence: bool = False
    """Simulator instances keep a copy of every transaction for the checker."""
    has_own_subnet: bool = sys.platform == "linux"
    """Give each node an address in a random 127.x.0.0/16, instead of 127.0.0.1."""
    reduces_footprint: bool = True
    """MySQL servers get small buffers instead of the default options."""
    admits_by_cpu: bool = False
    """Planned clones wait while the machine is short of CPU, so other programs can change a scenario."""


class Node(Struct, frozen=True, kw_only=True):
    name: str
    kind: NodeKind
    host: str
    port: int
    first_extra_port: int = 0
    extra_port_count: int = 0
    """The extra ports are those of an agent's instances, or an etcd member's peer listener."""
    zone: str = ""
    slots: int = 0
    labels: dict[str, str] | UnsetType = UNSET
    memory: int | UnsetType = UNSET

    @property
    def address(self) -> str:
        return format_address(self.host, self.port)

    @property
    def ports(self) -> tuple[int, ...]:
        return (self.port, *range(self.first_extra_port, self.first_extra_port + self.extra_port_count))


class Layout(Struct, kw_only=True):
    format_version: int = LAYOUT_FORMAT_VERSION
    options: FleetOptions
    subnet: str
    """The first two octets of every address."""
    mysqld_path: str | None = None
    nodes: dict[str, Node] = {}

    def get_nodes(self, kind: NodeKind) -> list[Node]:
        return [node for node in self.nodes.values() if node.kind == kind]

    def get_node(self, name: str) -> Node:
        if name not in self.nodes:
            raise InvalidLabInputError(
                f"no controller, agent or store is named {name!r}; expected one of {', '.join(self.nodes)}"
            )
        return self.nodes[name]

    def get_proxy_host(self, source: Node, target: Node) -> str:
        return f"{self.subnet}.{source.host.rpartition('.')[2]}.{target.host.rpartition('.')[2]}"

    def get_proxied_targets(self, source: Node) -> list[Node]:
        if not self.options.injects_faults or source.kind == "store":
            return []
        members = self.get_nodes("store") if source.kind == "controller" else []
        return [node for node in self.get_nodes("agent") + members if node != source]

    def get_zone_nodes(self, zone: str) -> list[Node]:
        """Controllers and store members belong to the hosts' zones in turn."""
        zones = sorted({node.zone for node in self.get_nodes("agent")})
        return [node for node in self.get_nodes("agent") if node.zone == zone] + [
            node
            for nodes in (self.get_nodes("controller"), self.get_nodes("store"))
            for node, node_zone in zip(nodes, itertools.cycle(zones))
            if node_zone == zone
        ]

    def get_host_specs(self) -> dict[str, HostSpec]:
        return {
            node.name: HostSpec(
                address=node.address, zone=node.zone, slots=node.slots, labels=node.labels, memory=node.memory
            )
            for node in self.get_nodes("agent")
        }

    def add_node(
        self, name: str, kind: NodeKind, extra_port_count: int = 0, spec: HostSpec | None = None
    ) -> Node:
        """A host keeps a loopback address from the fleet file, unless it needs one in the fleet's subnet."""
        if name in self.nodes:
            raise InvalidLabInputError(f"the name {name!r} is already used by a {self.nodes[name].kind}")
        host = f"{self.subnet}.0.{len(self.nodes) + 1}" if self.options.has_own_subnet else "127.0.0.1"
        declared_port = None
        if spec and is_loopback_address(spec.address) and not self.options.has_own_subnet:
            host, declared_port = parse_address(spec.address)
        first_port = self._find_free_ports(host, extra_port_count + 1)
        self.nodes[name] = Node(
            name=name,
            kind=kind,
            host=host,
            port=declared_port or first_port,
            first_extra_port=first_port + 1,
            extra_port_count=extra_port_count,
            zone=spec.zone if spec else "",
            slots=spec.slots if spec else 0,
            labels=spec.labels if spec else UNSET,
            memory=spec.memory if spec else UNSET,
        )
        return self.nodes[name]

    def add_controller(self) -> Node:
        return self.add_node(f"controller-{len(self.get_nodes('controller')) + 1}", "controller")

    def _find_free_ports(self, host: str, port_count: int) -> int:
        reserved_ports = {port for node in self.nodes.values() if node.host == host for port in node.ports}
        candidates = list(range(FIRST_PORT, LAST_PORT - port_count, port_count))
        # Independent of any seeded generator, since concurrent fleets must differ.
        random.SystemRandom().shuffle(candidates)
        for first_port in candidates:
            ports = range(first_port, first_port + port_count)
            if reserved_ports.isdisjoint(ports) and all(is_port_free(host, port) for port in ports):
                return first_port
        raise LabError(f"{host} has no {port_count} consecutive free ports in {FIRST_PORT}-{LAST_PORT}")


def is_port_free(host: str, port: int) -> bool:
    with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as probe:
        try:
            probe.bind((host, port))
        except OSError:
            return False
    return True


def is_loopback_address(address: str) -> bool:
    try:
        return ipaddress.ip_address(address.rpartition(":")[0].strip("[]")).is_loopback
    except ValueError:
        return False


def plan_hosts(fleet: Fleet, options: FleetOptions) -> dict[str, HostSpec]:
    """Return the hosts of the fleet file, or else generated ones."""
    if fleet.hosts:
        if options.host_count is not None:
            raise InvalidLabInputError(
                f"host_count={options.host_count} conflicts with the fleet file's {len(fleet.hosts)} hosts"
            )
        return fleet.hosts
    max_instance_count = MAX_REPLICA_COUNT + 2
    host_count = options.host_count or min(max(max_instance_count, len(fleet.clusters) // 10), 64)
    # The proxy listens on every port for every pair of nodes, so a proxied host has fewer spare slots.
    min_slots = 4 if options.injects_faults else 16
    slots = max(min_slots, math.ceil(len(fleet.clusters) * min(max_instance_count / host_count, 1)))
    return {
        f"host-{index + 1}": HostSpec(address="", zone=ZONES[index % len(ZONES)], slots=slots)
        for index in range(host_count)
    }


def create_layout(fleet: Fleet, options: FleetOptions) -> Layout:
    if options.injects_faults and not options.has_own_subnet:
        raise InvalidLabInputError("injects_faults=true needs has_own_subnet=true, which needs Linux")
    hosts = plan_hosts(fleet, options)
    if len(hosts) > MAX_HOST_COUNT:
        raise InvalidLabInputError(f"a local fleet has at most {MAX_HOST_COUNT} hosts, not {len(hosts)}")
    for name, spec in fleet.clusters.items():
        if spec.replicas >= len(hosts):
            raise InvalidLabInputError(
                f"{name}: replicas={spec.replicas} needs {spec.replicas + 1} hosts, not {len(hosts)}"
            )
    layout = Layout(options=options, subnet=reserve_subnet() if options.has_own_subnet else "127.0")
    for index in range(options.etcd_member_count if options.store == "etcd" else 0):
        layout.add_node(f"store-{index + 1}", "store", extra_port_count=1)
    for name, host in hosts.items():
        # A stopped instance keeps its port but holds no slot.
        layout.add_node(name, "agent", extra_port_count=2 * host.slots + 4, spec=host)
    for _ in range(options.controller_count):
        layout.add_controller()
    return layout


def save_layout(layout: Layout, directory: Path) -> None:
    temporary_path = directory / "layout.json.tmp"
    temporary_path.write_bytes(msgspec.json.format(msgspec.json.encode(layout)))
    temporary_path.replace(directory / "layout.json")


def has_layout(directory: Path) -> bool:
    return (directory / "layout.json").exists()


def load_layout(directory: Path) -> Layout:
    if not has_layout(directory):
        raise InvalidLabInputError(f"{directory} holds no local fleet; create one with `ackctl local up`")
    try:
        layout = msgspec.json.decode((directory / "layout.json").read_bytes(), type=Layout)
    except msgspec.DecodeError as error:
        raise LabError(f"{directory}/layout.json is invalid: {error}") from error
    if layout.format_version != LAYOUT_FORMAT_VERSION:
        raise LabError(
            f"{directory}/layout.json has format_version={layout.format_version}; "
            f"expected {LAYOUT_FORMAT_VERSION}"
        )
    return layout
