"""Measure the source's pacing alone: TLS over a kernel queue, beside processes that use every CPU.

Prefix the command with `unshare -rn`. It prints the rate, the sender's CPU time and the link's queue.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import socket
import ssl
import struct
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from ackctl.agent.resources.cpu_priority import lower_cpu_priority
from ackctl.engines.clone_stream import CloneEndpoint, write_bytes
from ackctl.relay import link_control, rate_law, sender
from ackctl.relay.messages import CREDENTIALS_FILE, OFFSET_SIZE, create_tls_context
from ackctl.relay.network_path import NetworkPath
from ackctl.relay.pacing import MAX_CHUNK_SIZE, Stopwatch
from ackctl.relay.sender import PacedSender
from ackctl.transport.certificates import create_pinned_certificate
from benchmarks.relay import tracing
from benchmarks.relay.links import add_queue, prepare_loopback

SOURCE_HOST, MEMBER_HOST, PORT = "127.0.0.2", "127.0.0.3", 7000
PROBE_INTERVAL = 0.005
SO_TIMESTAMPNS = 35


def use_cpu() -> None:
    while True:
        pass


async def receive_stream() -> None:
    tls, offset = create_tls_context(ssl.PROTOCOL_TLS_CLIENT), 0
    reader, writer = await asyncio.open_connection(
        SOURCE_HOST, PORT, ssl=tls, limit=MAX_CHUNK_SIZE, local_addr=(MEMBER_HOST, 0)
    )
    with contextlib.suppress(OSError):
        while chunk := await reader.read(MAX_CHUNK_SIZE):
            offset += len(chunk)
            write_bytes(writer, offset.to_bytes(OFFSET_SIZE))


def measure_queue(duration: float) -> None:
    """Send datagrams over the link, as acks would be. The kernel stamps their arrival."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind((SOURCE_HOST, PORT))
        probe.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        delays, deadline = [], time.monotonic() + duration
        while time.monotonic() < deadline:
            probe.sendto(b"", (SOURCE_HOST, PORT))
            sent_at = time.time()
            seconds, nanoseconds = struct.unpack("qq", probe.recvmsg(1, 64)[1][0][2])
            delay = max(0.0, seconds + nanoseconds / 1e9 - sent_at)
            delays += [delay] * (1 + int(delay / PROBE_INTERVAL))
            time.sleep(PROBE_INTERVAL)
    print(
        "queue p50 {:.2f}, p90 {:.2f}, p99 {:.2f} ms;".format(*np.percentile(delays, (50, 90, 99)) * 1000),
        end=" ",
        flush=True,
    )


async def send_stream(listener: socket.socket, options: argparse.Namespace) -> float:
    """Return the bytes per second."""
    connections, data, sent_size = asyncio.Queue(), bytes(MAX_CHUNK_SIZE), 0
    tls = create_tls_context(ssl.PROTOCOL_TLS_SERVER)
    await asyncio.start_server(lambda *streams: connections.put_nowait(streams), sock=listener, ssl=tls)
    reader, writer = await connections.get()

    async def read_chunk(offset: int, max_size: int) -> bytes:
        nonlocal sent_size
        sent_size = offset
        return data[:max_size]

    endpoint = CloneEndpoint()
    pacer = PacedSender(lambda: options.cap * 1e6, Stopwatch(), NetworkPath(writer, endpoint))
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(options.duration):
            await asyncio.gather(
                pacer.send_stream(0, read_chunk, endpoint.create_network_sender(writer)),
                pacer.read_acknowledgements(reader),
            )
    return sent_size / options.duration


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cap", type=float, default=200, help="MB/s")
    parser.add_argument("--link", type=float, default=1250, help="MB/s")
    parser.add_argument("--busy-processes", type=int, default=0)
    parser.add_argument("--duration", type=float, default=15, help="seconds")
    parser.add_argument("--congestion-control", choices=("cubic", "bbr"), default="cubic")
    parser.add_argument("--background", action="store_true", help="give both ends the priority of a relay")
    parser.add_argument("--set", nargs="+", default=[], metavar="NAME=VALUE", help="constants of the pacing")
    options = parser.parse_args()
    for name, value in (item.split("=") for item in options.set):
        module = next(item for item in (link_control, rate_law, sender) if hasattr(item, name))
        setattr(module, name, type(getattr(module, name))(value))
    tracing.trace_laws()
    prepare_loopback(options.congestion_control)
    add_queue("1:1", int(options.link * 1e6), [f"match ip src {SOURCE_HOST}"])
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        Path(CREDENTIALS_FILE).write_text("".join(create_pinned_certificate(os.urandom(32))))
        listener = socket.create_server((SOURCE_HOST, PORT))
        targets = [lambda: measure_queue(options.duration), lambda: uvloop.run(receive_stream())]
        processes = [
            multiprocessing.get_context("fork").Process(target=target, daemon=True)
            for target in (*targets, *[use_cpu] * options.busy_processes)
        ]
        for process in processes:
            process.start()
        for pid in (os.getpid(), processes[1].pid) if options.background else ():
            lower_cpu_priority(pid)
        started_at = time.process_time()
        rate = uvloop.run(send_stream(listener, options))
        processes[0].join()
    share, cores = (
        rate / min(options.cap, options.link) / 1e6,
        (time.process_time() - started_at) / options.duration,
    )
    print(f"{rate / 1e6:.1f} MB/s, {share:.0%} of the limit; sender {cores:.2f} cores")


if __name__ == "__main__":
    main()
