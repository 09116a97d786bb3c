"""Clients that behave like applications, each on its own threads, and record what they see."""

import collections
import contextlib
import itertools
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import pymysql
from pymysqlreplication import BinLogStreamReader
from pymysqlreplication.event import GtidEvent, HeartbeatLogEvent, XidEvent
from pymysqlreplication.row_event import WriteRowsEvent

from ackctl.lab.waiting import wait_until
from ackctl.protocol.gtid import GtidSet
from benchmarks.clients.deployment import TIMEOUT, Frontend, fetch_rows

READ_ONLY_ERRORS = (1290, 1836)
CONNECTION_ERRORS = (2003, 2006, 2013)
RETRY_DELAY = 0.002


@contextlib.contextmanager
def run_threads(*functions: Callable[[threading.Event], None]) -> Iterator[None]:
    is_stopped = threading.Event()
    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(function, is_stopped) for function in functions]
        try:
            yield
        finally:
            is_stopped.set()
            for future in futures:
                future.result()


def connect_with_retries(frontend: Frontend) -> Any:
    def try_login() -> Any:
        with contextlib.suppress(pymysql.OperationalError):
            return frontend.open_connection()

    return wait_until(try_login, f"a login at port {frontend.port}", 60.0, RETRY_DELAY)


class Write(NamedTuple):
    row_id: int
    scheduled_at: float
    ended_at: float


class Writers:
    """Open-loop inserts. Odd rows use a transaction. After a refusal a writer reconnects and retries."""

    def __init__(self, frontend: Frontend, rate: float) -> None:
        frontend.run_query("CREATE TABLE payment (id BIGINT PRIMARY KEY, amount INT)")
        self.acknowledged: list[Write] = []
        self.failures: list[str] = []
        """A refused write that had committed appears here too, as a duplicate key."""
        self.refusal_count = 0
        self._frontend = frontend
        self._rate = rate
        self._row_ids = itertools.count()
        self._started_at = time.monotonic()

    def run_writer(self, is_stopped: threading.Event) -> None:
        connection = connect_with_retries(self._frontend)
        for row_id in self._row_ids:
            scheduled_at = self._started_at + row_id / self._rate
            if is_stopped.wait(scheduled_at - time.monotonic()):
                break
            connection = self.write_row(connection, row_id, scheduled_at)
        connection.close()

    def write_row(self, connection: Any, row_id: int, scheduled_at: float) -> Any:
        """Return the connection for the next write."""
        statements = [f"INSERT INTO payment VALUES ({row_id}, 0)"]
        if row_id % 2:
            statements = [
                "BEGIN",
                *statements,
                f"UPDATE payment SET amount = 1 WHERE id = {row_id}",
                "COMMIT",
            ]
        while True:
            try:
                for statement in statements:
                    connection.query(statement)
            except pymysql.MySQLError as error:
                connection.close()
                connection = connect_with_retries(self._frontend)
                if error.args[0] in READ_ONLY_ERRORS:
                    self.refusal_count += 1
                    continue
                self.failures.append(f"row {row_id}: {error}")
            else:
                self.acknowledged.append(Write(row_id, scheduled_at, time.monotonic()))
            return connection

    def wait_for_writes(self, count: int) -> None:
        expected_count = len(self.acknowledged) + count
        wait_until(lambda: len(self.acknowledged) >= expected_count, f"{count} writes", TIMEOUT)

    def get_row_ids(self) -> set[int]:
        return {write.row_id for write in self.acknowledged}


class Readers:
    """Each query has its own connection and runs for `duration` seconds."""

    def __init__(self, frontend: Frontend, duration: float) -> None:
        self.counts_by_server: collections.Counter[str] = collections.Counter()
        self.failures: list[str] = []
        self._frontend = frontend
        self._duration = duration

    def run_reader(self, is_stopped: threading.Event) -> None:
        while not is_stopped.is_set():
            try:
                with connect_with_retries(self._frontend) as connection:
                    ((server, is_interrupted),) = fetch_rows(
                        connection, f"SELECT @@server_uuid, SLEEP({self._duration})"
                    )
            except pymysql.MySQLError as error:
                self.failures.append(str(error))
            else:
                self.counts_by_server[server] += 1
                self.failures += [f"interrupted on {server}"] * is_interrupted


class ChangeCapture:
    """Follows the inserts with mysql-replication, and resumes after the last complete transaction."""

    def __init__(self, frontend: Frontend, user: str, password: str) -> None:
        self.row_ids: list[int] = []
        self.source_uuids: set[str] = set()
        self._settings = {"host": "127.0.0.1", "port": frontend.port, "user": user, "password": password}
        self._gtid_set = GtidSet.parse(frontend.run_query("SELECT @@gtid_executed")[0][0])

    def run_capture(self, is_stopped: threading.Event) -> None:
        while not is_stopped.wait(RETRY_DELAY):
            stream = BinLogStreamReader(
                dict(self._settings),
                server_id=4242,
                blocking=True,
                auto_position=str(self._gtid_set),
                slave_heartbeat=0.5,
                only_events=[GtidEvent, WriteRowsEvent, XidEvent, HeartbeatLogEvent],
                only_tables=["payment"],
                enable_logging=False,
            )
            try:
                self._read_events(stream, is_stopped)
            except pymysql.OperationalError as error:
                if error.args[0] not in CONNECTION_ERRORS:
                    raise
            finally:
                stream.close()

    def _read_events(self, stream: Any, is_stopped: threading.Event) -> None:
        gtid, row_ids = "", []
        for event in itertools.takewhile(lambda _: not is_stopped.is_set(), stream):
            if isinstance(event, GtidEvent):
                gtid, row_ids = event.gtid, []
            elif isinstance(event, WriteRowsEvent):
                row_ids += [next(iter(row["values"].values())) for row in event.rows]
            elif isinstance(event, XidEvent):
                self.row_ids += row_ids
                self.source_uuids.add(gtid.partition(":")[0])
                self._gtid_set |= GtidSet.parse(gtid)
                # The library reconnects by itself, with the position that this attribute has then.
                stream.auto_position = str(self._gtid_set)
