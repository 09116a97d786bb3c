"""Sets a replica's source."""

from ackctl.agent.instance.instance import Instance
from ackctl.agent.replica.hold import end_hold, find_hold_conflict, is_hold_in_effect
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
    """A held replica's applier stays stopped, or else its hold ends first."""
    engine = instance.engine
    if is_hold_in_effect(instance):
        await engine.set_receiver(address, acking=acking)
        cause = find_hold_conflict(instance, has_source=address is not None)
        if cause is None or (await engine.read_status()).is_applier_running:
            return
        await end_hold(instance, cause)
    await engine.set_source(address, acking=acking)
