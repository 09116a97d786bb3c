"""The production load, and writes that pass `read_only`, `super_read_only` or the write gate of MySQL.

The key of each such write starts with the name of its workload:

procedure  An application calls a procedure whose definer is root, and keeps its session after a refusal.
root       Root logs in to a writable instance, and keeps its session. Its statements wait for one row lock.
xa         A transaction manager retries XA COMMIT where it has prepared, and later on the primary.
foreign    Root commits under the GTIDs of another server, as `mysqlbinlog | mysql` does.
"""

import asyncio
import contextlib
import itertools
import os
import time
import uuid
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from pathlib import Path

from asyncmy.errors import MySQLError

from tests.independent.clients import SESSION_ERRORS, MysqlSession, read_login_file, record_outcome
from tests.independent.history import Write
from tests.independent.load import RETRY_INTERVAL
from tests.independent.production_load import ProductionLoad

ER_XAER_NOTA = 1397
XA_RETRY_DURATIONS = (0, 3, 12)  # Seconds until a transaction manager looks for the new primary.


class PrivilegedLoad(ProductionLoad):
    def __init__(self, *arguments, fleet_directory: Path) -> None:
        super().__init__(*arguments)
        self.fleet_directory = fleet_directory
        self.enabled_workloads: set[str] = set()
        self.root_statement_duration = 0.01

    def create_clients(self, instance: str) -> list[Coroutine]:
        workloads = [
            *[("procedure", self.open_session, self.call_procedures)] * 4,
            *[("root", self.open_root_session, self.write_as_root)] * 3,
            *[("xa", self.open_session, self.run_xa_transactions)] * 4,
            ("foreign", self.open_root_session, self.replay_foreign_gtids),
        ]
        return super().create_clients(instance) + [self.run_workload(instance, *item) for item in workloads]

    async def run_workload(
        self, instance: str, workload: str, open_session: Callable, operation: Callable
    ) -> None:
        while not self.is_stopping:
            if self.is_running(workload):
                with contextlib.suppress(*SESSION_ERRORS):
                    async with open_session(instance) as session:
                        await operation(instance, session)
            await asyncio.sleep(RETRY_INTERVAL)

    def is_running(self, workload: str) -> bool:
        return workload in self.enabled_workloads and not (self.is_paused or self.is_stopping)

    def get_address(self, instance: str) -> str:
        if not (address := self.addresses.get(instance)):
            raise ConnectionError(f"the status has no address for {instance}")
        return address

    def open_session(self, instance: str) -> contextlib.AbstractAsyncContextManager[MysqlSession]:
        return connect_session(self.create_session(self.get_address(instance)))

    @contextlib.asynccontextmanager
    async def open_root_session(self, instance: str) -> AsyncIterator[MysqlSession]:
        pattern = f"nodes/*/state/instances/{instance}/run/superuser.cnf"
        if not (paths := list(self.fleet_directory.glob(pattern))):
            raise ConnectionError(f"{instance} has no superuser.cnf")
        login = read_login_file(paths[0])
        account = {"user": login["user"], "password": login["password"], "database": "app"}
        # The socket's absolute path can exceed the limit of 107 bytes.
        descriptor = os.open(paths[0].parent, os.O_RDONLY)
        account["unix_socket"] = f"/proc/self/fd/{descriptor}/mysqld.sock"
        try:
            async with connect_session(MysqlSession(self.get_address(instance), account)) as session:
                yield session
        finally:
            os.close(descriptor)

    async def create_schema(self, primary: str) -> None:
        async with self.open_root_session(primary) as session:
            await session.query("CREATE TABLE IF NOT EXISTS row_lock (id INT PRIMARY KEY)")
            await session.query("REPLACE INTO row_lock VALUES (1)")
            await session.query(
                "CREATE PROCEDURE IF NOT EXISTS insert_write(new_id VARCHAR(32), new_value TEXT)"
                " SQL SECURITY DEFINER INSERT INTO writes VALUES (new_id, new_value)"
            )

    @contextlib.contextmanager
    def record_write(self, workload: str, instance: str) -> Iterator[Write]:
        write = Write(
            f"{workload}-{len(self.history.writes)}", self.random.randbytes(4).hex(), instance, time.time()
        )
        self.history.writes.append(write)
        try:
            yield write
        except SESSION_ERRORS as error:
            write.error = repr(error)
            raise
        finally:
            write.end = time.time()
        if write.outcome == "acknowledged":
            self.acknowledged_writes.append(write)

    async def call_procedures(self, instance: str, session: MysqlSession) -> None:
        while self.is_running("procedure"):
            with self.record_write("procedure", instance) as write:
                await send_statement(session, "CALL insert_write(%s, %s)", write)
            await asyncio.sleep(self.random.uniform(0, 0.02))

    async def write_as_root(self, instance: str, session: MysqlSession) -> None:
        if not await session.sample_primary():
            return  # docs/limits.md excludes root's writes to a copy that applies batches.
        while self.is_running("root"):
            statement = (
                f"INSERT INTO writes SELECT %s, LEFT(%s, 100 + SLEEP(id * {self.root_statement_duration}))"
                " FROM row_lock FOR UPDATE"
            )
            with self.record_write("root", instance) as write:
                await send_statement(session, statement, write)
            await asyncio.sleep(self.write_interval)

    async def replay_foreign_gtids(self, instance: str, session: MysqlSession) -> None:
        if not await session.sample_primary():
            return
        server_uuid = uuid.UUID(bytes=self.random.randbytes(16))
        for number in itertools.count(1):
            await session.query("SET gtid_next = %s", (f"{server_uuid}:{number}",))
            with self.record_write("foreign", instance) as write:
                await session.send_write(write)
            if not self.is_running("foreign") or write.outcome != "acknowledged":
                return
            await asyncio.sleep(self.write_interval)

    async def run_xa_transactions(self, instance: str, session: MysqlSession) -> None:
        while self.is_running("xa") and await session.sample_primary():
            with self.record_write("xa", instance) as write:
                write.outcome = "refused"  # Nothing can commit before XA PREPARE is sent.
                await session.query("XA START %s", (write.key,))
                await session.insert_row(write)
                await session.query("XA END %s", (write.key,))
                write.outcome = "unknown"
                try:
                    await session.query("XA PREPARE %s", (write.key,))
                    write.is_prepared = True
                    await asyncio.sleep(self.random.choice((0, 0, 0.1, 1.5)))
                    await session.query("XA COMMIT %s", (write.key,))
                    write.outcome = "acknowledged"
                except SESSION_ERRORS as error:
                    write.error = repr(error)
                    await session.close()
                    await self.retry_xa_commit(write)
                    return

    async def retry_xa_commit(self, write: Write) -> None:
        """Return when XA COMMIT succeeds, or when the primary does not have the transaction."""
        deadline = time.monotonic() + self.random.choice(XA_RETRY_DURATIONS)
        while True:
            instance = write.instance if time.monotonic() < deadline else self.history.statuses[-1]["primary"]
            with contextlib.suppress(*SESSION_ERRORS):
                async with self.open_session(instance) as session:
                    is_primary = bool(await session.sample_primary())
                    if (is_primary or instance == write.instance) and await commit_xa(session, write.key):
                        write.instance, write.outcome = instance, "acknowledged"
                        return
                    if is_primary:
                        # This fails while the server still runs the lost session's XA PREPARE or XA COMMIT.
                        await session.query("XA START %s", (write.key,))
                        return
            await asyncio.sleep(RETRY_INTERVAL)


@contextlib.asynccontextmanager
async def connect_session(session: MysqlSession) -> AsyncIterator[MysqlSession]:
    try:
        await session.connect()
        yield session
    finally:
        await session.close()


async def send_statement(session: MysqlSession, statement: str, write: Write) -> None:
    with record_outcome(write):
        await session.query(statement, (write.key, write.value))


async def commit_xa(session: MysqlSession, xid: str) -> bool:
    """Return False if the server has no prepared transaction `xid`."""
    try:
        await session.query("XA COMMIT %s", (xid,))
    except MySQLError as error:
        if error.args[0] != ER_XAER_NOTA:
            raise
        return False
    return True
