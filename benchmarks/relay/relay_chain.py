"""Relay processes between running engines, without agents."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import psutil
from msgspec.structs import replace

from ackctl.agent.resources.relay_process import SOURCE_DIRECTORY_PREFIX, RelayProcess, derive_credentials
from ackctl.agent.settings import AgentSettings
from ackctl.engines.interface import Engine
from ackctl.protocol.grant import Grant
from ackctl.relay.messages import ANSWER_TIMEOUT, RelayLimits, RelaySettings, RelayUpdate
from ackctl.transport.settings import SecuritySettings

CHAIN_ID = "chain"
UNLIMITED_RATE = 2**40
CORE_COUNT = 8
GRANT_INTERVAL = 1.0


class RelayChain(NamedTuple):
    source: RelayProcess
    members: list[RelayProcess]


class ChainMember(NamedTuple):
    engine: Engine
    """Provides the relay's directory and credentials."""
    bases: Sequence[Path]


class UsageMeter:
    """The CPU time and the memory of a relay and its workers. A page that they share counts once."""

    def __init__(self, relay: RelayProcess) -> None:
        self.loop_seconds = self.relay_seconds = self.cpu_seconds = 0.0
        """Of the event loop's thread, of all the relay's threads, and of those and the workers."""
        self.size = self.peak_size = self.peak_worker_count = 0
        self._relay = relay

    def sample_usage(self) -> None:
        with contextlib.suppress(psutil.Error):
            if process := self._relay.find_process():
                workers, times = process.children(), process.cpu_times()
                self.size = sum(item.memory_full_info().pss for item in (process, *workers))
                self.cpu_seconds = sum(times[:4]) + sum(sum(worker.cpu_times()[:2]) for worker in workers)
                self.loop_seconds, self.relay_seconds = sum(min(process.threads())[1:]), sum(times[:2])
                self.peak_size = max(self.peak_size, self.size)
                self.peak_worker_count = max(self.peak_worker_count, len(workers))


def _start_relay(engine: Engine, name: str, settings: RelaySettings) -> RelayProcess:
    context = engine.context
    relay = RelayProcess(context.runtime_directory, name)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    agent = AgentSettings(state_directory="", security=SecuritySettings(token_file=""))
    credentials = derive_credentials((context.cluster_secret,), context.cluster_secret)
    relay.start(replace(settings, endpoint=engine.get_clone_endpoint()), agent, port, credentials)
    return relay


async def _renew_grant(relay: RelayProcess, grant: Grant) -> None:
    while True:
        await relay.exchange_update(RelayUpdate(grant=grant))
        await asyncio.sleep(GRANT_INTERVAL)


@contextlib.asynccontextmanager
async def run_chain(
    donor: Engine,
    donor_address: str,
    members: Mapping[str, ChainMember],
    max_rate: int,
    answer_timeout: float = ANSWER_TIMEOUT,
    core_count: float = CORE_COUNT,
) -> AsyncIterator[RelayChain]:
    """Run the relays, in the order of `members`, and grant each of them `core_count` cores."""
    settings = RelaySettings(
        chain_id=CHAIN_ID,
        member=None,
        source_address=donor_address,
        endpoint=donor.get_clone_endpoint(),
        limits=RelayLimits(version=(0, 0), max_rate=max_rate, stall_timeout=60.0, members=tuple(members)),
        data_size=(await donor.read_status()).data_size,
        answer_timeout=answer_timeout,
    )
    async with contextlib.AsyncExitStack() as stack:
        chain = RelayChain(_start_relay(donor, SOURCE_DIRECTORY_PREFIX + next(iter(members)), settings), [])
        stack.push_async_callback(chain.source.stop)
        settings = replace(settings, source_address=chain.source.read_settings().peer_address)
        for name, member in members.items():
            settings = replace(settings, member=name, basis_directories=tuple(map(str, member.bases)))
            chain.members.append(_start_relay(member.engine, name, settings))
            stack.push_async_callback(chain.members[-1].stop)
        for relay in (chain.source, *chain.members):
            stack.callback(asyncio.create_task(_renew_grant(relay, Grant(core_count=core_count))).cancel)
        yield chain


@contextlib.asynccontextmanager
async def clone_through_chain(
    donor: Engine,
    bases: Mapping[Engine, Sequence[Path]],
    max_rate: int,
    answer_timeout: float = ANSWER_TIMEOUT,
    core_count: float = CORE_COUNT,
) -> AsyncIterator[RelayChain]:
    """Start a clone on each key of `bases`, in that order along the chain."""
    members = {engine.context.instance: ChainMember(engine, paths) for engine, paths in bases.items()}
    address = f"127.0.0.1:{donor.context.port}"
    async with run_chain(donor, address, members, max_rate, answer_timeout, core_count) as chain:
        for recipient, member in zip(bases, chain.members, strict=True):
            await recipient.start_clone(member.read_settings().engine_address, UNLIMITED_RATE)
        yield chain
