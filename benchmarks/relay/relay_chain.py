"""Relay processes between running engines, without agents."""

import contextlib
import socket
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from ackctl.agent.resources.relay_process import (
    MEMBER_DIRECTORY_NAME,
    SOURCE_DIRECTORY_PREFIX,
    RelayProcess,
    derive_credentials,
)
from ackctl.agent.settings import AgentSettings
from ackctl.engines.interface import Engine
from ackctl.relay.messages import ANSWER_TIMEOUT, RelayLimits, RelaySettings
from ackctl.transport.settings import SecuritySettings

CHAIN_ID = "chain"
UNLIMITED_RATE = 2**40


class RelayChain(NamedTuple):
    source: RelayProcess
    members: list[RelayProcess]


def _start_relay(engine: Engine, name: str, settings: RelaySettings) -> RelayProcess:
    context = engine.context
    relay = RelayProcess(context.runtime_directory, name)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    agent = AgentSettings(state_directory="", security=SecuritySettings(token_file=""))
    credentials = derive_credentials((context.cluster_secret,), context.cluster_secret)
    relay.start(replace(settings, endpoint=engine.get_clone_endpoint()), agent, port, credentials)
    return relay


@contextlib.asynccontextmanager
async def clone_through_chain(
    donor: Engine,
    bases: Mapping[Engine, Sequence[Path]],
    max_rate: int,
    answer_timeout: float = ANSWER_TIMEOUT,
) -> AsyncIterator[RelayChain]:
    """Start a clone on each key of `bases`, in that order along the chain."""
    names = tuple(recipient.context.instance for recipient in bases)
    settings = RelaySettings(
        chain_id=CHAIN_ID,
        member=None,
        source_address=f"127.0.0.1:{donor.context.port}",
        endpoint=donor.get_clone_endpoint(),
        limits=RelayLimits(version=(0, 0), max_rate=max_rate, stall_timeout=60.0, members=names),
        data_size=(await donor.read_status()).data_size,
        answer_timeout=answer_timeout,
    )
    async with contextlib.AsyncExitStack() as stack:
        chain = RelayChain(_start_relay(donor, SOURCE_DIRECTORY_PREFIX + names[0], settings), [])
        stack.push_async_callback(chain.source.stop)
        settings = replace(settings, source_address=chain.source.read_settings().peer_address)
        for name, (recipient, directories) in zip(names, bases.items(), strict=True):
            settings = replace(settings, member=name, basis_directories=tuple(map(str, directories)))
            chain.members.append(_start_relay(recipient, MEMBER_DIRECTORY_NAME, settings))
            stack.push_async_callback(chain.members[-1].stop)
        for recipient, member in zip(bases, chain.members, strict=True):
            await recipient.start_clone(member.read_settings().engine_address, UNLIMITED_RATE)
        yield chain
