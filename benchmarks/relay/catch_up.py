"""Measure the catch-up's proxy alone, over a kernel queue.

Prefix the command with `unshare -rn`. It prints the link's queue and the rate.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import socket

import uvloop

from ackctl.agent.resources.window_proxy import MAX_RATE, WindowProxy
from ackctl.protocol.grant import Grant
from ackctl.transport.addresses import format_address, parse_address
from benchmarks.relay.links import add_queue, prepare_loopback
from benchmarks.relay.pacer import PORT, SOURCE_HOST, measure_queue

CHUNK_SIZE = 256 * 1024


def send_log(listener: socket.socket) -> None:
    connection, _ = listener.accept()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        while True:
            connection.sendall(bytes(CHUNK_SIZE))


async def receive_log(options: argparse.Namespace) -> float:
    """Return the bytes per second."""
    address, size = format_address(SOURCE_HOST, PORT), 0
    with contextlib.closing(WindowProxy(address, Grant)) as proxy:
        proxy_address = await proxy.start_listening()
        reader, _writer = await asyncio.open_connection(
            *parse_address(address if options.direct else proxy_address)
        )
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(options.duration):
                while chunk := await reader.read(CHUNK_SIZE):
                    size += len(chunk)
    return size / options.duration


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--link", type=float, default=1250, help="MB/s")
    parser.add_argument("--duration", type=float, default=10, help="seconds")
    parser.add_argument("--direct", action="store_true", help="without the proxy")
    options = parser.parse_args()
    prepare_loopback("cubic")
    add_queue("1:1", int(options.link * 1e6), [f"match ip src {SOURCE_HOST}"])
    listener = socket.create_server((SOURCE_HOST, PORT))
    processes = [
        multiprocessing.get_context("fork").Process(target=target, daemon=True)
        for target in (lambda: measure_queue(options.duration), lambda: send_log(listener))
    ]
    for process in processes:
        process.start()
    rate = uvloop.run(receive_log(options))
    processes[0].join()
    print(f"{rate / 1e6:.1f} MB/s, {rate / min(MAX_RATE, options.link * 1e6):.0%} of the limit")


if __name__ == "__main__":
    main()
