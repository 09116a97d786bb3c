"""The proxy process. It exits when its stdin closes, so it never outlives its parent."""

import asyncio
import sys
from collections import defaultdict, deque
from dataclasses import dataclass, field
from functools import partial
from typing import cast

import msgspec
import uvloop

from ackctl.lab.network.messages import (
    AddRule,
    HoldConnections,
    Listen,
    NodePair,
    ProxyCommand,
    RemoveRule,
    ResetConnections,
    Route,
)
from ackctl.lab.open_files import raise_open_file_limit

MAX_QUEUED_BYTES = 256 * 1024
SEGMENT_SIZE = 16 * 1024
END_OF_STREAM = b""


@dataclass
class Link:
    """One direction between two nodes."""

    senders: set["Endpoint"] = field(default_factory=set)
    is_blocked: bool = False
    delay: float = 0.0
    bandwidth: int | None = None
    idle_at: float = 0.0

    def apply_rules(self, rules: list[AddRule]) -> None:
        self.is_blocked = any(rule.is_blocked for rule in rules)
        self.delay = sum(rule.delay for rule in rules)
        self.bandwidth = min((rule.bandwidth for rule in rules if rule.bandwidth), default=None)

    def reserve_delivery_time(self, byte_count: int, now: float) -> float:
        if self.bandwidth is None:
            return now + self.delay
        self.idle_at = max(self.idle_at, now) + byte_count / self.bandwidth
        return self.idle_at + self.delay


class Endpoint(asyncio.Protocol):
    """The socket to one node. What it receives travels over `link` to `peer`."""

    peer: "Endpoint"

    def __init__(self, link: Link) -> None:
        self.link = link
        self.transport: asyncio.Transport | None = None
        self.holding_rules: set[int] = set()
        self.queue: deque[tuple[float, bytes]] = deque()
        self.queued_byte_count = 0
        self.is_write_buffer_full = False
        self.timer: asyncio.TimerHandle | None = None
        self.loop = asyncio.get_running_loop()
        link.senders.add(self)

    @property
    def is_stalled(self) -> bool:
        return self.link.is_blocked or bool(self.holding_rules)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if self not in self.link.senders:
            self.transport.abort()
        self.peer.flush_queue()

    def data_received(self, data: bytes) -> None:
        now = self.loop.time()
        segment_size = SEGMENT_SIZE if self.link.bandwidth else len(data)
        for offset in range(0, len(data), segment_size):
            segment = data[offset : offset + segment_size]
            self.queue.append((self.link.reserve_delivery_time(len(segment), now), segment))
        self.queued_byte_count += len(data)
        self.flush_queue()

    def connection_lost(self, exc: Exception | None) -> None:
        self.queue.append((self.loop.time() + self.link.delay, END_OF_STREAM))
        self.flush_queue()

    def pause_writing(self) -> None:
        self.is_write_buffer_full = True

    def resume_writing(self) -> None:
        self.is_write_buffer_full = False
        self.peer.flush_queue()

    def flush_queue(self) -> None:
        if self.timer:
            self.timer.cancel()
            self.timer = None
        output = self.peer.transport
        while self.queue and output and not self.is_stalled:
            delivery_time, data = self.queue[0]
            if delivery_time > self.loop.time():
                self.timer = self.loop.call_later(
                    max(delivery_time - self.loop.time(), 1e-3), self.flush_queue
                )
                break
            self.queue.popleft()
            self.queued_byte_count -= len(data)
            if data == END_OF_STREAM:
                output.close()
                self.link.senders.discard(self)
            elif not output.is_closing():
                output.write(data)
        if self.transport and not self.transport.is_closing():
            if self.queued_byte_count > MAX_QUEUED_BYTES or self.peer.is_write_buffer_full:
                self.transport.pause_reading()
            else:
                self.transport.resume_reading()

    def abort_socket(self) -> None:
        self.queue.clear()
        self.queued_byte_count = 0
        if self.transport:
            self.transport.abort()

    def reset_connection(self) -> None:
        for endpoint in (self, self.peer):
            endpoint.abort_socket()
            endpoint.link.senders.discard(endpoint)


class Proxy:
    def __init__(self) -> None:
        self.links: defaultdict[NodePair, Link] = defaultdict(Link)
        self.rules: dict[int, AddRule] = {}
        self.rules_changed = asyncio.Event()
        self.servers: list[asyncio.Server] = []
        self.connect_tasks: set[asyncio.Task[None]] = set()

    def accept_connection(self, route: Route, port: int) -> Endpoint:
        client = Endpoint(self.links[route.source, route.target])
        server = Endpoint(self.links[route.target, route.source])
        client.peer, server.peer = server, client
        task = asyncio.create_task(self.connect_to_target(server, route.target_host, port))
        self.connect_tasks.add(task)
        task.add_done_callback(self.connect_tasks.discard)
        return client

    async def connect_to_target(self, server: Endpoint, host: str, port: int) -> None:
        client = server.peer
        # A TCP handshake needs both directions.
        while client.link.is_blocked or server.link.is_blocked:
            await self.rules_changed.wait()
        if client.transport and client.transport.is_closing():
            server.reset_connection()
            return
        try:
            await server.loop.create_connection(lambda: server, host, port)
        except OSError:
            server.reset_connection()

    def get_senders(self, pairs: frozenset[NodePair]) -> list[Endpoint]:
        return [sender for pair in pairs for sender in self.links[pair].senders]

    async def execute_command(self, command: ProxyCommand) -> None:
        match command:
            case Listen():
                loop = asyncio.get_running_loop()
                for route in command.routes:
                    for port in route.ports:
                        accept = partial(self.accept_connection, route, port)
                        self.servers.append(await loop.create_server(accept, route.proxy_host, port))
            case AddRule():
                self.rules[command.rule_id] = command
            case HoldConnections():
                for sender in self.get_senders(command.pairs):
                    sender.holding_rules.add(command.rule_id)
                    sender.peer.holding_rules.add(command.rule_id)
                    if command.is_half_open:
                        sender.peer.abort_socket()
            case RemoveRule():
                self.rules.pop(command.rule_id, None)
                for sender in self.get_senders(frozenset(self.links)):
                    sender.holding_rules.discard(command.rule_id)
            case ResetConnections():
                for sender in self.get_senders(command.pairs):
                    sender.reset_connection()
        for pair, link in self.links.items():
            link.apply_rules([rule for rule in self.rules.values() if pair in rule.pairs])
        for sender in self.get_senders(frozenset(self.links)):
            sender.flush_queue()
        self.rules_changed.set()
        self.rules_changed.clear()

    async def serve_commands(self) -> None:
        decoder = msgspec.json.Decoder[ProxyCommand](ProxyCommand)
        while line := await asyncio.to_thread(sys.stdin.buffer.readline):
            command = decoder.decode(line)
            if isinstance(command, Listen):
                # Rules reach only existing links.
                for route in command.routes:
                    self.links.setdefault((route.source, route.target), Link())
                    self.links.setdefault((route.target, route.source), Link())
            await self.execute_command(command)
            print(flush=True)


async def run_proxy() -> None:
    await Proxy().serve_commands()


if __name__ == "__main__":
    raise_open_file_limit()
    uvloop.run(run_proxy())
