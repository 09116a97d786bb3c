"""Resolves the target of a fault from the agents' files, so that it works while every controller is down."""

import random
from collections.abc import Sequence
from dataclasses import dataclass

import psutil

from ackctl.api.client import ApiError
from ackctl.lab.errors import LabError
from ackctl.lab.fleet import LocalFleet
from ackctl.lab.local.instance_files import LocalInstance
from ackctl.lab.local.layout import Node
from ackctl.protocol.configuration import CloneOrder, Lifecycle, PrimaryRole, ReplicaRole

Selector = str | tuple[str, ...]
"""A name or a role, or several. An `agent:` prefix selects the agent, and `host:` its instances too.

`zone:NAME` selects the nodes and instances of a zone.
"""

ROLES = (
    "primary",
    "replica",
    "acker",
    "donor",
    "recipient",
    "instance",
    "retained_instance",
    "controller",
    "agent",
    "store",
)
"""Each selects one at random. Its plural, such as `replicas`, selects all."""


class NoTargetError(LabError):
    """Nothing has the selected name or role at present."""


@dataclass(frozen=True)
class Targets:
    nodes: tuple[Node, ...] = ()
    instances: tuple[LocalInstance, ...] = ()
    peer_names: frozenset[str] = frozenset()
    """The nodes on the other side of a network fault."""

    @property
    def names(self) -> list[str]:
        return [node.name for node in self.nodes] + [instance.name for instance in self.instances]

    @property
    def node_names(self) -> set[str]:
        """The nodes, and the hosts of the instances."""
        return {node.name for node in self.nodes} | {instance.host for instance in self.instances}

    def find_processes(self, fleet: LocalFleet) -> list[psutil.Process]:
        processes = [fleet.launcher.find_process(node) for node in self.nodes]
        processes += [instance.find_process() for instance in self.instances]
        for instance in self.instances:
            if any(node.name == instance.host for node in self.nodes):
                processes += instance.find_relay_processes()
        return [process for process in processes if process]


def is_selector_valid(selector: str, fleet_names: Sequence[str], clusters: Sequence[str]) -> bool:
    if selector.startswith("zone:"):
        return True
    name = selector.removeprefix("agent:").removeprefix("host:")
    is_instance_name = name.rpartition("-")[0] in clusters
    return name.removesuffix("s") in (*ROLES, "owner") or name in fleet_names or is_instance_name


class TargetResolver:
    def __init__(self, fleet: LocalFleet, seed: int) -> None:
        self._fleet = fleet
        self._random = random.Random(seed)

    def resolve_targets(self, selector: Selector, cluster: str | None) -> Targets:
        parts = [
            self._resolve_part(part, cluster)
            for part in ([selector] if isinstance(selector, str) else selector)
        ]
        nodes = {node.name: node for part in parts for node in part.nodes}
        instances = {instance.name: instance for part in parts for instance in part.instances}
        return Targets(tuple(nodes.values()), tuple(instances.values()))

    def expand_to_hosts(self, targets: Targets) -> Targets:
        names = targets.node_names
        return Targets(
            tuple(self._fleet.layout.nodes[name] for name in sorted(names)),
            tuple(instance for instance in self._fleet.list_instances() if instance.host in names),
        )

    def _resolve_part(self, selector: str, cluster: str | None) -> Targets:
        scope, _, name = selector.rpartition(":")
        if scope in ("agent", "host"):
            hosts = self.expand_to_hosts(self._resolve_part(name, cluster))
            return hosts if scope == "host" else Targets(hosts.nodes)
        if scope == "zone":
            if not (nodes := self._fleet.layout.get_zone_nodes(name)):
                raise NoTargetError(f"target={selector!r} matches nothing; no host has zone={name!r}")
            return self.expand_to_hosts(Targets(tuple(nodes)))
        name = self._find_owner(cluster) if selector == "owner" else selector
        role = name.removesuffix("s")
        matches: list[Node | LocalInstance]
        if role in ("controller", "agent", "store"):
            matches = [node for node in self._fleet.layout.nodes.values() if node.kind == role]
        elif role in ROLES:
            matches = [*select_by_role(self._fleet.list_instances(cluster), role)]
        else:
            matches = [*self._fleet.layout.nodes.values(), *self._fleet.list_instances()]
            matches = [match for match in matches if match.name == name]
        if name in ROLES and matches:
            matches = [self._random.choice(sorted(matches, key=lambda match: match.name))]
        if not matches:
            raise NoTargetError(
                f"target={selector!r} matches nothing; expected a name or one of {', '.join(ROLES)}"
            )
        return Targets(
            tuple(match for match in matches if isinstance(match, Node)),
            tuple(match for match in matches if isinstance(match, LocalInstance)),
        )

    def _find_owner(self, cluster: str | None) -> str:
        try:
            statuses = self._fleet.get_statuses(*([cluster] if cluster else []))
        except ApiError as error:
            raise NoTargetError(f"target='owner' is unknown: {error}") from error
        owners = [status.controller for status in statuses if status.controller in self._fleet.layout.nodes]
        return owners[0] if owners and owners[0] else "controller"


def select_by_role(instances: Sequence[LocalInstance], role: str) -> list[LocalInstance]:
    if role == "retained_instance":
        return [instance for instance in instances if instance.configuration.lifecycle is Lifecycle.STOPPED]
    instances = [instance for instance in instances if instance.configuration.lifecycle is Lifecycle.RUNNING]
    # A deposed primary whose agent is unreachable still has its old configuration.
    primary_by_cluster = {
        instance.cluster: instance.name
        for instance in sorted(instances, key=lambda instance: instance.configuration.version)
        if isinstance(instance.configuration.role, PrimaryRole)
    }
    donor_by_recipient = {
        instance.name: order.donor.instance
        for instance in instances
        if isinstance(order := instance.configuration.provisioning, CloneOrder) and not instance.has_data
    }

    def has_role(instance: LocalInstance) -> bool:
        configured_role = instance.configuration.role
        return {
            "primary": primary_by_cluster.get(instance.cluster) == instance.name,
            "replica": isinstance(configured_role, ReplicaRole) and instance.has_data,
            "acker": isinstance(configured_role, ReplicaRole) and configured_role.acking,
            "donor": instance.name in donor_by_recipient.values(),
            "recipient": instance.name in donor_by_recipient,
            "instance": True,
        }[role]

    return [instance for instance in instances if has_role(instance)]
