"""A TCP proxy that bounds the rate of a clone."""

import asyncio
import contextlib


class PacedProxy:
    """MySQL's own limit lets a fast disk copy a small server within its first interval."""

    def __init__(self, donor, rate):
        self.rate = rate
        self._donor = donor

    async def start_server(self):
        server = await asyncio.start_server(self._serve_connection, "127.0.0.1", 0)
        self._donor.start_task(server.serve_forever())
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def _serve_connection(self, reader, writer):
        donor_reader, donor_writer = await asyncio.open_connection("127.0.0.1", self._donor.context.port)
        self._donor.start_task(self._forward_bytes(reader, donor_writer))
        self._donor.start_task(self._forward_bytes(donor_reader, writer))

    async def _forward_bytes(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while chunk := await reader.read(128 * 1024):
                writer.write(chunk)
                await writer.drain()
                await asyncio.sleep(len(chunk) / self.rate)
