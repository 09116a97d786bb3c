"""A load of skewed transfers with values of 100 B to 4 kB, and a reader on every instance."""

import asyncio
import time

from tests.independent.clients import ACCOUNT_COUNT, MysqlSession
from tests.independent.history import PrimarySample, Read, Snapshot, Write
from tests.independent.load import Load

VALUE_PREFIX = "card-number:"
MIN_VALUE_SIZE = 100
MAX_VALUE_SIZE = 4000
MAX_RECONNECT_DELAY = 1.5  # Logins to the replicas would otherwise take most of the CPU time.
TRANSFER_SHARE = 0.7  # The other writes are single rows with autocommit.
ACCOUNT_WEIGHTS = [1 / rank for rank in range(1, ACCOUNT_COUNT + 1)]


class ProductionLoad(Load):
    write_interval = 0.01

    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.last_read_keys: dict[str, list[str]] = {}

    def create_write(self, instance: str, session) -> Write:
        size = MIN_VALUE_SIZE * (MAX_VALUE_SIZE / MIN_VALUE_SIZE) ** self.random.random()
        value = VALUE_PREFIX + self.random.randbytes(int(size / 2)).hex()
        write = Write(f"key-{len(self.history.writes)}", value, instance, time.time())
        if isinstance(session, MysqlSession) and self.random.random() < TRANSFER_SHARE:
            accounts = self.random.choices(range(ACCOUNT_COUNT), ACCOUNT_WEIGHTS, k=self.random.randint(2, 5))
            write.account_versions = dict.fromkeys(accounts, 0)
        return write

    async def write_key(self, instance: str, session) -> None:
        """Reconnect after a refusal, as docs/clients.md requires."""
        write_index = len(self.history.writes)
        await super().write_key(instance, session)
        if self.history.writes[write_index].outcome == "refused":
            await session.close()
            await asyncio.sleep(self.random.uniform(0, MAX_RECONNECT_DELAY))
            raise ConnectionAbortedError(f"{instance} has refused a write")

    async def read_keys(self, instance: str, session) -> None:
        sample_start = time.time()
        was_primary = bool(await session.sample_primary())
        start = time.time()
        keys = self.select_keys(instance)
        all_keys = list({*keys, *self.last_read_keys.get(instance, [])})
        rows = await session.read_rows(all_keys) if all_keys else {}
        end = time.time()
        self.last_read_keys[instance] = [key for key in keys if key in rows]
        reads = [Read(key, rows.get(key), instance, start, end) for key in all_keys]
        self.history.reads += reads
        if sample := await session.sample_primary():
            self.history.primary_samples.append(PrimarySample(instance, sample_start, time.time(), *sample))
            for read in reads:
                read.is_from_primary = was_primary
        if snapshot := await session.read_snapshot():
            self.history.snapshots.append(Snapshot(instance, end, *snapshot))
        await asyncio.sleep(0.03)
