"""Sets a replica's source."""

from ackctl.agent.instance.instance import Instance
from ackctl.agent.replica.hold import end_hold_if_applier_stopped
from ackctl.agent.settings import AgentSettings
from ackctl.protocol.configuration import Peer, ReplicaRole, Role


class LocalPeer(Peer, frozen=True):
    """A source behind a proxy on this host, to whose address `peer_host_map` does not apply."""


def get_source_address(settings: AgentSettings, role: Role) -> str | None:
    if not isinstance(role, ReplicaRole) or role.source is None:
        return None
    address = role.source.address
    return address if isinstance(role.source, LocalPeer) else settings.translate_address(address)


async def set_source(instance: Instance, address: str | None, *, acking: bool) -> None:
    """A held replica's applier stays stopped as long as its source is the same. Otherwise its hold ends."""
    engine, is_held = instance.engine, instance.configuration.is_held
    if not (is_held and address and await engine.try_restart_receiver(address, acking=acking)):
        cause = "it is detached from its source" if address is None else "its source has changed"
        if instance.is_receiver_paused:
            cause = "its disk is nearly full"
        await end_hold_if_applier_stopped(instance, cause)
        await engine.set_source(address, acking=acking)
