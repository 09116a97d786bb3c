"""A recording load client.

It writes to and reads from every listed instance, whatever its role, and never abandons a request.
A deposed primary or an outdated replica therefore always has clients.
"""

import asyncio
import bisect
import contextlib
import random
import threading
import time
from collections.abc import Callable, Coroutine

from tests.independent.clients import SESSION_ERRORS
from tests.independent.history import History, PrimarySample, Read, Write

RETRY_INTERVAL = 0.15


class Load:
    write_interval = 0.003
    writers_per_instance = 6

    def __init__(self, history: History, create_session: Callable, seed: int) -> None:
        self.history = history
        self.create_session = create_session
        self.random = random.Random(seed)
        self.acknowledged_writes: list[Write] = []
        self.login_errors: list[tuple[str, str]] = []  # The instance and the message.
        self.addresses: dict[str, str] = {}
        self.requested_writers: list[str] = []  # Instances that get one more writer.
        self.is_paused = False
        self.is_stopping = False
        self.failure: BaseException | None = None
        self.thread = threading.Thread(target=self.run_thread, daemon=True)

    def start(self) -> None:
        self.thread.start()

    def stop(self) -> None:
        self.is_stopping = True
        if self.thread.is_alive():
            self.thread.join()
        if self.failure:
            raise self.failure

    def count_gate_refusals(self, instance: str) -> int:
        """MySQL's closed gate refuses the login, so the client cannot send a write."""
        return sum(name == instance and "3032" in message for name, message in self.login_errors)

    def run_thread(self) -> None:
        try:
            asyncio.run(self.run_clients())
        except BaseException as error:
            self.failure = error

    def create_clients(self, instance: str) -> list[Coroutine]:
        operations = [self.write_key] * self.writers_per_instance + [self.read_keys]
        return [self.run_client(instance, operation) for operation in operations]

    async def run_clients(self) -> None:
        tasks: dict[str, list[asyncio.Task]] = {}
        while not self.is_stopping:
            self.addresses = {
                instance["name"]: instance["address"] or self.addresses.get(instance["name"], "")
                for instance in self.history.statuses[-1]["instances"]
            } or self.addresses
            for name in self.addresses.keys() - tasks.keys():
                tasks[name] = [asyncio.create_task(client) for client in self.create_clients(name)]
            while self.requested_writers:
                name = self.requested_writers.pop()
                tasks[name].append(asyncio.create_task(self.run_client(name, self.write_key)))
            await asyncio.sleep(0.05)
        finished, _ = await asyncio.wait([task for group in tasks.values() for task in group], timeout=10)
        for task in finished:
            task.result()

    async def run_client(self, instance: str, operation: Callable) -> None:
        while not self.is_stopping:
            if address := self.addresses.get(instance):
                session = self.create_session(address)
                try:
                    try:
                        await session.connect()
                    except SESSION_ERRORS as error:
                        self.login_errors.append((instance, str(error)))
                        raise
                    while not self.is_stopping:
                        await (asyncio.sleep(0.05) if self.is_paused else operation(instance, session))
                except SESSION_ERRORS:
                    pass  # write_key has recorded the error; a failed read makes no claim.
                finally:
                    with contextlib.suppress(*SESSION_ERRORS):
                        await session.close()
            await asyncio.sleep(RETRY_INTERVAL)

    def create_write(self, instance: str, session) -> Write:
        value = self.random.randbytes(self.random.choice((4, 4, 4, 200))).hex()
        return Write(f"key-{len(self.history.writes)}", value, instance, time.time())

    async def write_key(self, instance: str, session) -> None:
        write = self.create_write(instance, session)
        self.history.writes.append(write)
        try:
            await session.send_write(write)
        except SESSION_ERRORS as error:
            write.error = repr(error)
            raise
        finally:
            write.end = time.time()
        if write.outcome == "acknowledged":
            self.acknowledged_writes.append(write)
        await asyncio.sleep(self.write_interval if write.outcome == "acknowledged" else RETRY_INTERVAL)

    def select_keys(self, instance: str) -> list[str]:
        """Select pending writes, the newest commit, a random one and the last before each crash."""
        commits = self.acknowledged_writes
        writes = [write for write in self.history.writes[-50:] if write.outcome == "unknown"]
        if commits:
            writes += [commits[-1], self.random.choice(commits)]
            for crash_time, name in self.history.crashes:
                if name == instance:
                    writes.append(commits[bisect.bisect(commits, crash_time, key=lambda item: item.end) - 1])
        return [write.key for write in writes]

    async def read_keys(self, instance: str, session) -> None:
        start = time.time()
        if keys := self.select_keys(instance):
            rows = await session.read_rows(keys)
            end = time.time()
            self.history.reads += [Read(key, rows.get(key), instance, start, end) for key in keys]
        if sample := await session.sample_primary():
            self.history.primary_samples.append(PrimarySample(instance, start, time.time(), *sample))
        await asyncio.sleep(0.03)
