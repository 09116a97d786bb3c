"""Leaves a MySQL replica with a part of a transaction."""

import asyncio
import contextlib

from tests.support.engine_cluster import wait_until
from tests.support.paced_proxy import PacedProxy

LARGE_WRITE = (
    "REPLACE INTO app.items WITH RECURSIVE numbers (number) AS "
    "(SELECT 1 UNION ALL SELECT number + 1 FROM numbers WHERE number < 100) "
    "SELECT number, REPEAT(UUID(), 300) FROM numbers"
)
FORWARDED_SIZE = 300_000


class _TruncatingProxy(PacedProxy):
    """Forwards the first `FORWARDED_SIZE` bytes of all its connections together."""

    remaining_size = FORWARDED_SIZE

    async def _forward_bytes(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while self.remaining_size > 0 and (chunk := await reader.read(4096)):
                self.remaining_size -= len(chunk)
                writer.write(chunk)
                await writer.drain()


async def receive_partial_transaction(primary, replica, script=LARGE_WRITE):
    """Commit `script` on the primary. The replica's receiver is stopped afterward."""
    await replica.detach()
    await primary.execute_as_root(script)
    await primary.engine.set_allowed_replicas(frozenset({replica.name}))
    proxy = _TruncatingProxy(primary, rate=None)
    await replica.engine.set_source(await proxy.start_server(), acking=False)
    await wait_until(lambda: asyncio.sleep(0, proxy.remaining_size <= 0))
    await replica.wait_for_status(lambda status: not status.is_source_connected)
    await replica.detach()
