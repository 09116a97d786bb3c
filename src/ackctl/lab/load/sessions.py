"""Client connections to both engines. A success carries the GTID that the server assigned."""

import asyncio
from collections.abc import Sequence
from typing import Protocol

from asyncmy.errors import MySQLError

from ackctl.lab.load.history import Reply
from ackctl.lab.load.mysql_session import MysqlSession, connect_mysql
from ackctl.lab.load.sim_session import RespConnection, RespSession
from ackctl.lab.load.transfers import Row
from ackctl.lab.load.workload import ClusterLoad

__all__ = ["SESSION_ERRORS", "RespConnection", "Session", "open_session"]

SESSION_ERRORS = (OSError, EOFError, MySQLError)
"""What an unreachable or refusing server raises. `TimeoutError` is an `OSError`."""


class Session(Protocol):
    async def write(self, key: int, write_id: int) -> Reply: ...

    async def read_key(self, key: int) -> tuple[int, bool]:
        """Return the ID of the last write to `key`, and whether the server answered as a primary."""

    async def read_write_ids(self, keys: Sequence[int]) -> list[int]:
        """Return the IDs of this run's writes that the server stores under `keys`."""

    async def read_rows(self, keys: Sequence[int]) -> list[Row]:
        """Return the updated rows of the production workload, with an element for each of `keys`."""

    def close(self) -> None: ...


async def open_session(load: ClusterLoad, address: str, run_id: int) -> Session:
    async with asyncio.timeout(load.timeout):
        if load.mysql_account is None or load.engine == "sim":
            return RespSession(await RespConnection.open(address), load, run_id)
        return MysqlSession(await connect_mysql(address, load.mysql_account), load, run_id)
