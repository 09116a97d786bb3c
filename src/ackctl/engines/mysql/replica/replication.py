"""The receiver and the applier of the default replication channel."""

import asyncio
import contextlib
import re
import time
from collections.abc import AsyncIterator

from ackctl.engines.backlog_file import add_backlog
from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.clients.locks import list_backup_lock_holders
from ackctl.engines.mysql.configuration.files import get_authority_path
from ackctl.engines.mysql.connection.credentials import REPLICA_USER_PREFIX, derive_password, get_replica_user
from ackctl.engines.mysql.connection.redaction import HELD_APPLIER_VARIABLE, redact_channel
from ackctl.engines.mysql.connection.sessions import POLL_INTERVAL, Row, Session, StatementError
from ackctl.engines.mysql.connection.worker_table import WORKER_TABLE
from ackctl.engines.mysql.replica import commit_check
from ackctl.engines.mysql.replica.empty_xa import prepare_empty_branch
from ackctl.engines.mysql.replica.filters import list_filters, remove_filters
from ackctl.engines.mysql.replica.partial_xa import cut_partial_transaction
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.transport.addresses import parse_address

_MAX_RETRY_COUNT = 2**31 - 1
_MAX_SCANNED_LOG_SIZE = 256 * 1024
"""A scan of this many bytes takes less time than a rotation."""
_LOGIN_OPTIONS = (
    "SOURCE_USER = %s, SOURCE_PASSWORD = '', SOURCE_SSL = 1, SOURCE_CONNECT_RETRY = 1, "
    "SOURCE_RETRY_COUNT = %s, SOURCE_HEARTBEAT_PERIOD = %s"
)
_CONVERSION_TIMEOUT = 0.2
"""Seconds for which a stopped receiver waits for the backlog, or else the conversion is left for later."""
_IDLE_APPLIER_STATE = "has read all relay log"
"""The subject is `Replica` or `Slave`, depending on terminology_use_previous."""
_PARTIAL_TRANSACTION_QUERY = f"""
    SELECT processlist_id AS id FROM performance_schema.threads JOIN (
        SELECT thread_id FROM performance_schema.replication_applier_status_by_coordinator
            WHERE processing_transaction != ''
        UNION SELECT thread_id FROM {WORKER_TABLE} WHERE worker_id = 0 AND applying_transaction != ''
    ) AS readers USING (thread_id)
"""
"""With replica_parallel_workers = 0 there is no coordinator, and the applier appears as worker 0."""
_IS_DDL_RUNNING_QUERY = (
    "SELECT COUNT(*) FROM performance_schema.metadata_locks "
    "WHERE object_type = 'BACKUP LOCK' AND lock_type = 'INTENTION_EXCLUSIVE'"
)


async def read_channel(session: Session) -> Row | None:
    rows = await session.execute("SHOW REPLICA STATUS")
    return redact_channel(rows[0]) if rows else None


def get_unapplied_set(channel: Row | None) -> GtidSet:
    if channel is None:
        return EMPTY_GTID_SET
    return GtidSet.parse(channel["Retrieved_Gtid_Set"]) - GtidSet.parse(channel["Executed_Gtid_Set"])


async def has_temporary_tables(session: Session) -> bool:
    """The applier has them for statement events, and no later event would restore their rows."""
    (row,) = await session.execute("SHOW GLOBAL STATUS LIKE 'Replica_open_temp_tables'")
    return int(row["Value"]) > 0


async def reset_channel(session: Session) -> None:
    """Stop replicating and delete the relay log. Also remove the channel, unless it has temporary tables."""
    await session.execute("STOP REPLICA")
    if await has_temporary_tables(session):
        await session.execute("CHANGE REPLICATION SOURCE TO SOURCE_AUTO_POSITION = 1")
    else:
        await session.execute("RESET REPLICA ALL")


async def discard_cloned_channel(session: Session, context: InstanceContext) -> None:
    """A clone copies the donor's channel without its relay log, so nothing received is lost."""
    user = await session.read_value("SELECT user_name FROM mysql.slave_master_info") or ""
    if user.startswith(REPLICA_USER_PREFIX) and user != get_replica_user(context, context.instance):
        await session.execute("RESET REPLICA ALL")


async def set_source(
    session: Session,
    context: InstanceContext,
    address: str | None,
    *,
    acking: bool,
    is_held: bool = False,
) -> None:
    await configure_source(session, context, address, acking=acking, is_held=is_held)
    if address is not None:
        await start_receiver(session, context)


async def configure_source(
    session: Session, context: InstanceContext, address: str | None, *, acking: bool, is_held: bool = False
) -> None:
    """Leave the receiver stopped and the applier running. With `is_held`, a stopped one applies nothing."""
    if address is not None:
        await commit_check.enable_check(session, context)
    channel = await read_channel(session)
    if list_filters(channel):
        await remove_filters(session, context)
        channel = await read_channel(session)
    if channel and await _is_reset(session, channel):
        await session.execute("RESET REPLICA ALL")
        channel = None
    if channel is None:
        await _create_channel(session, context)
    elif channel["Replica_IO_Running"] != "No":
        await session.execute("STOP REPLICA IO_THREAD")
    await cut_partial_transaction(session, context, channel)
    await prepare_empty_branch(session, context, channel)
    if channel and address and not is_held and await _permit_statement_events(session, context, channel):
        channel = await read_channel(session)
    await _set_acking(session, acking=acking and address is not None)
    if address and not (channel and _has_source(channel, context, address)):
        async with _keep_relay_log(session, context, is_held=is_held):
            await session.execute(
                "CHANGE REPLICATION SOURCE TO SOURCE_HOST = %s, SOURCE_PORT = %s, SOURCE_SSL_CA = %s",
                *_get_source_values(context, address),
            )
    elif not is_held and (channel is None or channel["Replica_SQL_Running"] == "No"):
        await session.execute("START REPLICA SQL_THREAD")
    if address is None or is_held:
        return
    is_applier_stable = not channel or _is_applier_working(channel) or not get_unapplied_set(channel)
    # With an applier that is about to fail, the change would delete the relay log.
    if is_applier_stable and await has_stored_password(session):
        async with _keep_relay_log(session, context):
            await session.execute("CHANGE REPLICATION SOURCE TO SOURCE_PASSWORD = ''")


async def _set_acking(session: Session, *, acking: bool) -> None:
    """The receiver reads this variable only when it starts."""
    await session.execute("SET GLOBAL rpl_semi_sync_replica_enabled = %s", int(acking))


def _get_source_values(context: InstanceContext, address: str) -> tuple[object, ...]:
    return *parse_address(address), get_authority_path(context)


def _has_source(channel: Row, context: InstanceContext, address: str) -> bool:
    values = (channel["Source_Host"], channel["Source_Port"], channel["Source_SSL_CA_File"])
    return values == _get_source_values(context, address)


async def try_start_applier(session: Session, context: InstanceContext) -> bool:
    """A restart of the receiver would interrupt the acks at each retry of a failed applier."""
    channel = await read_channel(session)
    if channel is None or list_filters(channel) or await _needs_conversion(session, channel):
        return False
    await cut_partial_transaction(session, context, channel)
    await prepare_empty_branch(session, context, channel)
    await session.execute("START REPLICA SQL_THREAD")
    return True


async def _is_reset(session: Session, channel: Row) -> bool:
    """After RESET REPLICA the channel has no relay log, and its applier cannot start without its receiver."""
    return (
        channel["Replica_IO_Running"] == channel["Replica_SQL_Running"] == "No"
        and not get_unapplied_set(channel)
        and not await session.read_value("SELECT COUNT(*) FROM mysql.slave_relay_log_info")
    )


async def has_stored_password(session: Session) -> bool:
    return bool(await session.read_value("SELECT user_password != '' FROM mysql.slave_master_info"))


async def store_password(session: Session, context: InstanceContext) -> None:
    """Store the password that the receiver has in memory, so that a plain START REPLICA works."""
    if await read_channel(session) is None or await has_stored_password(session):
        return
    password = derive_password(context, get_replica_user(context, context.instance))
    async with _keep_relay_log(session, context):
        await session.execute(
            "CHANGE REPLICATION SOURCE TO SOURCE_PASSWORD = %s; START REPLICA IO_THREAD", password
        )


async def start_receiver(session: Session, context: InstanceContext) -> None:
    """The password of START REPLICA stays in memory, so a copy of the data directory cannot log in."""
    user = get_replica_user(context, context.instance)
    password = derive_password(context, user)
    await session.execute("START REPLICA IO_THREAD USER = %s PASSWORD = %s", user, password)


async def is_receiver_without_password(session: Session) -> bool:
    """A START REPLICA by a DBA or a backup tool starts such a receiver, and it retries without end."""
    return bool(
        await session.read_value(
            "SELECT service_state != 'OFF' AND INSTR(last_error_message, '(using password: NO)') "
            "FROM performance_schema.replication_connection_status"
        )
    )


async def prepare_channel(session: Session, context: InstanceContext) -> None:
    """Start an idle applier on a primary that has no channel, which shortens its later demotion."""
    if await read_channel(session) is None:
        await set_source(session, context, None, acking=False)


async def rotate_log_for_promotion(session: Session) -> None:
    """A dump thread scans a log file from its start, so the first acks would wait for the current file.

    With semi-sync enabled the server is already a primary, where a waiting commit would block the rotation.
    """
    if await session.read_value("SELECT @@global.rpl_semi_sync_source_enabled"):
        return
    if (await session.execute("SHOW BINARY LOG STATUS"))[0]["Position"] > _MAX_SCANNED_LOG_SIZE:
        await session.execute("FLUSH LOCAL BINARY LOGS")


async def _create_channel(session: Session, context: InstanceContext) -> None:
    """The applier starts only on a channel that has a source. This placeholder is never contacted."""
    await session.execute(
        "CHANGE REPLICATION SOURCE TO SOURCE_HOST = %s, SOURCE_PORT = %s, SOURCE_AUTO_POSITION = 1, "
        f"{_LOGIN_OPTIONS}",
        context.bind_host,
        context.port,
        *_get_login_values(context),
    )


def _get_login_values(context: InstanceContext) -> tuple[object, ...]:
    user = get_replica_user(context, context.instance)
    return user, _MAX_RETRY_COUNT, TIMEOUTS.replication_heartbeat_interval


async def change_account(session: Session, context: InstanceContext) -> None:
    """Give the stopped receiver of an imported server the instance's own account. The relay log stays.

    Its earlier TLS and bind options are reset, because the test of the new login does not use them.
    """
    async with _keep_relay_log(session, context):
        await session.execute(
            f"CHANGE REPLICATION SOURCE TO {_LOGIN_OPTIONS}, SOURCE_SSL_VERIFY_SERVER_CERT = 0, "
            "SOURCE_SSL_CERT = '', SOURCE_SSL_KEY = '', SOURCE_SSL_CAPATH = '', SOURCE_SSL_CRL = '', "
            "SOURCE_SSL_CRLPATH = '', SOURCE_SSL_CIPHER = '', SOURCE_TLS_VERSION = '', "
            "SOURCE_TLS_CIPHERSUITES = NULL, SOURCE_BIND = ''",
            *_get_login_values(context),
        )


def _is_applier_working(channel: Row) -> bool:
    """A failed applier reports its error first, and counts as running until its last worker has exited."""
    return bool(channel["Replica_SQL_Running"] == "Yes" and not channel["Last_SQL_Error"])


@contextlib.asynccontextmanager
async def _keep_relay_log(
    session: Session, context: InstanceContext, *, is_held: bool = False
) -> AsyncIterator[None]:
    """Stop the receiver and start the applier, without which a change of the source deletes the relay log."""
    # This waits for another session's STOP REPLICA, during which the receiver still acks.
    await session.execute("STOP REPLICA IO_THREAD")
    channel = await read_channel(session)
    async with contextlib.AsyncExitStack() as stack:
        if ((unapplied_set := get_unapplied_set(channel)) or is_held) and channel:
            if channel["Replica_SQL_Running"] == "Yes" and not _is_applier_working(channel):
                await session.execute("STOP REPLICA SQL_THREAD")
            # No lock keeps an applier from failing just before the change.
            add_backlog(context, unapplied_set)
            await stack.enter_async_context(_refuse_applier_stops(session))
            channel = await read_channel(session)
        if channel is None or not _is_applier_working(channel):
            if unapplied_set or is_held:
                await stack.enter_async_context(
                    _start_sleeping_applier(session, unapplied_set, is_held=is_held)
                )
            else:
                await session.execute("START REPLICA SQL_THREAD")
        yield


@contextlib.asynccontextmanager
async def _refuse_applier_stops(session: Session) -> AsyncIterator[None]:
    """Under the backup lock, STOP REPLICA fails in other sessions. Acks must not wait for DDL."""
    if not await session.read_value(_IS_DDL_RUNNING_QUERY):
        lock_timeout = await session.read_value("SELECT @@session.lock_wait_timeout")
        with contextlib.suppress(StatementError):
            await session.execute("SET SESSION lock_wait_timeout = 1; LOCK INSTANCE FOR BACKUP")
        await session.execute("SET SESSION lock_wait_timeout = %s", lock_timeout)
    try:
        await session.execute("STOP REPLICA IO_THREAD")
        yield
    finally:
        if session.is_open:
            await session.execute("UNLOCK INSTANCE")


@contextlib.asynccontextmanager
async def _start_sleeping_applier(
    session: Session, unapplied_set: GtidSet, *, is_held: bool
) -> AsyncIterator[None]:
    """A stopped applier could fail again at once, so it sleeps before its first event.

    It does so while this session holds a lock. GET_LOCK itself never waits in an applier.
    With `is_held` it then fails, also if the agent exits. STOP REPLICA would not interrupt the sleep.
    """
    lock_name = f"ackctl_applier_{session.thread_id}"
    previous_statement = await session.read_value("SELECT @@global.init_replica") or ""
    await session.execute(
        "DO GET_LOCK(%s, 0); SET GLOBAL init_replica = %s",
        lock_name,
        f"DO BENCHMARK(6000, IS_FREE_LOCK('{lock_name}') OR SLEEP(0.01))"
        + (f"; SET @@{HELD_APPLIER_VARIABLE} = 1" if is_held else ""),
    )
    try:
        await session.execute("START REPLICA SQL_THREAD")
        while not (thread_ids := await session.list_threads("user = 'system user' AND state = 'User sleep'")):
            if (channel := await read_channel(session)) and channel["Replica_SQL_Running"] == "No":
                raise EngineError(
                    f"cannot change the source: that would discard {unapplied_set}, because the applier "
                    f"does not start: {channel['Last_SQL_Error']}"
                )
            await asyncio.sleep(POLL_INTERVAL)
        yield
    finally:
        if session.is_open:
            await session.execute(
                "DO RELEASE_LOCK(%s); SET GLOBAL init_replica = %s", lock_name, previous_statement
            )
    if is_held:
        await session.wait_for_exit(thread_ids)


async def discard_partial_transaction(session: Session) -> None:
    """Roll back a transaction of which the stopped receiver got only a part. It was never acknowledged.

    The applier would hold its locks until the rest arrives, and STOP REPLICA would wait 60 s for it.
    """
    while True:
        channel = await read_channel(session)
        if (
            channel is None
            or (channel["Replica_IO_Running"], channel["Replica_SQL_Running"]) != ("No", "Yes")
            or get_unapplied_set(channel)
        ):
            return
        if _IDLE_APPLIER_STATE in (channel["Replica_SQL_Running_State"] or ""):
            break
        await asyncio.sleep(POLL_INTERVAL)
    if threads := await session.execute(_PARTIAL_TRANSACTION_QUERY):
        await session.end_threads([thread["id"] for thread in threads])
        await reset_channel(session)


async def _needs_conversion(session: Session, channel: Row) -> bool:
    return not channel["Auto_Position"] or bool(
        await session.read_value(
            "SELECT gtid_only AND privilege_checks_username IS NULL "
            "FROM mysql.slave_master_info JOIN mysql.slave_relay_log_info"
        )
    )


async def _permit_statement_events(session: Session, context: InstanceContext, channel: Row) -> bool:
    """Replace a channel of ackctl 0.2, which requires row events. Return whether the channel has changed.

    The receiver must be stopped. The replacement deletes the relay log, so the applier must finish it first.
    """
    if not await _needs_conversion(session, channel):
        return False
    # The server refuses to stop the applier during a backup, and the receiver must not wait for its end.
    if channel["Auto_Position"] and await list_backup_lock_holders(session):
        return False
    if channel["Auto_Position"] and not await _has_refused_statement(session, channel):
        deadline = time.monotonic() + _CONVERSION_TIMEOUT
        while get_unapplied_set(await read_channel(session)):
            if time.monotonic() >= deadline:
                return False
            await asyncio.sleep(POLL_INTERVAL)
    else:
        await _apply_refused_statements(session, channel)
    await discard_partial_transaction(session)
    await reset_channel(session)
    await _create_channel(session, context)
    return True


async def _has_refused_statement(session: Session, channel: Row) -> bool:
    workers = await session.execute(f"SELECT last_error_message AS error FROM {WORKER_TABLE}")
    errors = " ".join([channel["Last_SQL_Error"], *(worker["error"] for worker in workers)])
    return re.search("row.format", errors, re.IGNORECASE) is not None


async def _apply_refused_statements(session: Session, channel: Row) -> None:
    """Only an explicit relay log position keeps the relay log, and that excludes SOURCE_AUTO_POSITION."""
    if channel["Auto_Position"]:
        await session.execute(
            "STOP REPLICA; CHANGE REPLICATION SOURCE TO GTID_ONLY = 0, REQUIRE_ROW_FORMAT = 0, "
            "SOURCE_AUTO_POSITION = 0, RELAY_LOG_FILE = %s, RELAY_LOG_POS = %s",
            channel["Relay_Log_File"],
            channel["Relay_Log_Pos"],
        )
    await session.execute("START REPLICA SQL_THREAD")
    while (current := await read_channel(session)) and (unapplied_set := get_unapplied_set(current)):
        if current["Replica_SQL_Running"] == "No":
            raise EngineError(f"cannot apply {unapplied_set}: {current['Last_SQL_Error']}")
        await asyncio.sleep(POLL_INTERVAL)
