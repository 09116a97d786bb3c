"""Faults between hosts and controllers. Database clients and the store stay connected."""

import contextlib
from collections.abc import Iterator
from typing import Annotated, ClassVar, Literal

from msgspec import Meta

from ackctl.lab.faults.base import Fault, FaultInjector
from ackctl.lab.faults.disk import PowerLoss
from ackctl.lab.faults.targets import Selector, Targets
from ackctl.lab.network.messages import (
    AddRule,
    HoldConnections,
    NodePair,
    ProxyCommand,
    RemoveRule,
    ResetConnections,
)


class NetworkFault(Fault, frozen=True):
    """An instance stands for its whole host."""

    peers: Selector = ()
    """The other side. By default it is every node that is not a target."""
    direction: Literal["both", "outbound", "inbound"] = "both"
    """`outbound` affects the bytes that the target sends."""

    needs_instrumentation: ClassVar[bool] = True

    def select_targets(self, injector: FaultInjector, cluster: str | None) -> Targets:
        targets = injector.resolver.resolve_targets(self.target, cluster)
        peers = injector.resolver.resolve_targets(self.peers, cluster)
        peer_names = peers.node_names if self.peers else set(injector.fleet.layout.nodes)
        peer_names -= targets.node_names | {node.name for node in injector.fleet.layout.get_nodes("store")}
        return Targets(targets.nodes, targets.instances, frozenset(peer_names))

    def create_command(self, rule_id: int, pairs: frozenset[NodePair]) -> ProxyCommand:
        raise NotImplementedError

    def get_pairs(self, targets: Targets) -> frozenset[NodePair]:
        names = targets.node_names - {node.name for node in targets.nodes if node.kind == "store"}
        outbound = frozenset((name, peer) for name in names for peer in targets.peer_names)
        inbound = frozenset((peer, name) for name, peer in outbound)
        return {"outbound": outbound, "inbound": inbound, "both": outbound | inbound}[self.direction]

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        with self.impair_links(injector, self.get_pairs(targets)):
            yield

    @contextlib.contextmanager
    def impair_links(self, injector: FaultInjector, pairs: frozenset[NodePair]) -> Iterator[None]:
        proxy = injector.fleet.proxy
        assert proxy
        rule_id = next(injector.rule_ids)
        proxy.send_command(self.create_command(rule_id, pairs))
        try:
            yield
        finally:
            proxy.send_command(RemoveRule(rule_id))


class Partition(NetworkFault, frozen=True):
    """Nothing arrives and no connection opens. Healing delivers what was sent meanwhile."""

    def create_command(self, rule_id: int, pairs: frozenset[NodePair]) -> ProxyCommand:
        return AddRule(rule_id=rule_id, pairs=pairs, is_blocked=True)


class LoseHost(Fault, frozen=True):
    """The hosts of the targets lose power and close no connection to another node. Healing restarts them."""

    needs_instrumentation: ClassVar[bool] = True

    def select_targets(self, injector: FaultInjector, cluster: str | None) -> Targets:
        hosts = injector.resolver.expand_to_hosts(injector.resolver.resolve_targets(self.target, cluster))
        peer_names = Partition(tuple(sorted(hosts.node_names))).select_targets(injector, cluster).peer_names
        return Targets(hosts.nodes, hosts.instances, peer_names)

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        with Partition().activate(injector, targets), PowerLoss().activate(injector, targets):
            yield


class Delay(NetworkFault, frozen=True):
    latency: float = 0.1
    """Seconds added in each affected direction."""

    def create_command(self, rule_id: int, pairs: frozenset[NodePair]) -> ProxyCommand:
        return AddRule(rule_id=rule_id, pairs=pairs, delay=self.latency)


class LimitBandwidth(NetworkFault, frozen=True):
    bandwidth: Annotated[int, Meta(gt=0)] = 100_000
    """Bytes per second to or from each peer."""

    def create_command(self, rule_id: int, pairs: frozenset[NodePair]) -> ProxyCommand:
        return AddRule(rule_id=rule_id, pairs=pairs, bandwidth=self.bandwidth)


class Hold(NetworkFault, frozen=True):
    """Open connections stall while new ones work. Healing delivers the stale bytes."""

    def create_command(self, rule_id: int, pairs: frozenset[NodePair]) -> ProxyCommand:
        return HoldConnections(rule_id, pairs)


class HalfOpen(NetworkFault, frozen=True):
    """The peers' ends of open connections are reset, and the target's ends stay open and silent."""

    direction: Literal["outbound", "inbound"] = "outbound"
    """`inbound` exchanges the two sides."""

    def create_command(self, rule_id: int, pairs: frozenset[NodePair]) -> ProxyCommand:
        return HoldConnections(rule_id, pairs, is_half_open=True)


class Reset(NetworkFault, frozen=True):
    """Open connections are reset. Bytes that a partition or a delay holds on them are lost."""

    def create_command(self, rule_id: int, pairs: frozenset[NodePair]) -> ProxyCommand:
        return ResetConnections(pairs)
