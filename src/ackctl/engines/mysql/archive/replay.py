"""Replays archived transactions with MySQL's own applier, by appending them to a relay log of the server.

DDL, XA, accounts and compressed transactions thus behave as on a replica, and an encrypted log stays so.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Connector, Row, Session
from ackctl.engines.mysql.formats.log_files import append_to_log
from ackctl.engines.mysql.formats.logged_transactions import iterate_transactions
from ackctl.engines.mysql.replica.applier_error import add_worker_error
from ackctl.engines.mysql.replica.empty_xa import prepare_empty_branch
from ackctl.engines.mysql.replica.replication import read_channel
from ackctl.engines.transaction_log import ReplayError, ReplayLimit
from ackctl.protocol.gtid import GtidSet

MAX_RELAY_LOG_SIZE = 512 * 1024**2
POLL_INTERVAL = 0.05
MAX_IDLE_POLL_COUNT = 600


def _cut_part(part: bytes, pending_size: int, limit: ReplayLimit) -> tuple[bytes, int]:
    """`pending_size` bytes belong to an earlier transaction. Return the admitted bytes and its new value."""
    end = pending_size
    for start, end, origin, number, time in iterate_transactions(part, pending_size):  # noqa: B007
        if origin and not limit.admit_transaction(origin, number, time):
            return part[:start], 0
    return part, end - len(part)


async def replay_parts(context: InstanceContext, parts: AsyncIterator[bytes], limit: ReplayLimit) -> None:
    """A call after an interrupted one repairs what that has left."""
    with contextlib.closing(Connector(context)) as connector:
        session = await connector.open_session(ADMIN_USER)
        await session.execute("STOP REPLICA")
        path, size, pending_size = await _create_relay_log(session), 0, 0
        async for part in parts:
            part, pending_size = await asyncio.to_thread(_cut_part, part, pending_size, limit)
            await asyncio.to_thread(append_to_log, path, context.keyring_path, part)
            size += len(part)
            if limit.is_reached:
                break
            if size >= MAX_RELAY_LOG_SIZE and not pending_size:
                await _apply_relay_log(session, context, path, limit.admitted.get_set())
                await _purge_binary_log(session)
                path, size = await _create_relay_log(session), 0
        await _apply_relay_log(session, context, path, limit.admitted.get_set())
        await session.execute("RESET REPLICA ALL")


async def _create_relay_log(session: Session) -> Path:
    """Return a file that the server has closed. The receiver never starts, so the host is not contacted."""
    await session.execute(
        "RESET REPLICA ALL; CHANGE REPLICATION SOURCE TO SOURCE_HOST = 'localhost', "
        "SOURCE_AUTO_POSITION = 0; FLUSH LOCAL RELAY LOGS"
    )
    index_path = Path(await session.read_value("SELECT @@relay_log_index"))
    data_directory = Path(await session.read_value("SELECT @@datadir"))
    return data_directory / (await asyncio.to_thread(index_path.read_text)).splitlines()[-2]


async def _apply_relay_log(session: Session, context: InstanceContext, path: Path, gtid_set: GtidSet) -> None:
    await session.execute(
        "CHANGE REPLICATION SOURCE TO RELAY_LOG_FILE = %s, RELAY_LOG_POS = 4; START REPLICA SQL_THREAD",
        path.name,
    )
    idle_poll_count, previous_set = 0, None
    while channel := await read_channel(session):
        if gtid_set <= (executed_set := GtidSet.parse(channel["Executed_Gtid_Set"])):
            await session.execute("STOP REPLICA")
            return
        if channel["Replica_SQL_Running"] == "No":
            channel = await read_channel(session) or channel
            executed_set = GtidSet.parse(channel["Executed_Gtid_Set"])
            await prepare_empty_branch(session, context, channel)
            if GtidSet.parse(await session.read_value("SELECT @@global.gtid_executed")) == executed_set:
                cause = (await add_worker_error(session, channel))[
                    "Last_SQL_Error"
                ] or "the applier was stopped"
                raise ReplayError(f"cannot replay {gtid_set - executed_set}: {cause}")
            await session.execute("START REPLICA SQL_THREAD")
        is_idle = executed_set == previous_set and await _is_applier_idle(session, channel)
        idle_poll_count, previous_set = idle_poll_count + 1 if is_idle else 0, executed_set
        if idle_poll_count >= MAX_IDLE_POLL_COUNT:
            raise ReplayError(
                f"the applier has read the archived log without applying {gtid_set - executed_set}"
            )
        await asyncio.sleep(POLL_INTERVAL)
    raise EngineError("the replay's replication channel was removed")


async def _is_applier_idle(session: Session, channel: Row) -> bool:
    has_read_log = "has read all relay log" in (channel["Replica_SQL_Running_State"] or "")
    return has_read_log and not await session.read_value("SELECT @@global.gtid_owned")


async def _purge_binary_log(session: Session) -> None:
    """No replica exists yet, and a day of replayed log could fill the disk."""
    (status,) = await session.execute("SHOW BINARY LOG STATUS")
    await session.execute("PURGE BINARY LOGS TO %s", status["File"])
