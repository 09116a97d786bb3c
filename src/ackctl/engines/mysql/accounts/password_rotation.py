"""Gives a running server the passwords and the certificate of the declared secrets."""

import asyncio
import contextlib
import hashlib
import time
from collections.abc import AsyncIterator

import msgspec

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.clients.locks import list_backup_lock_holders
from ackctl.engines.mysql.configuration import files
from ackctl.engines.mysql.connection import secret_file
from ackctl.engines.mysql.connection.credentials import (
    ADMIN_USER,
    CLONE_USER,
    DBA_USER,
    IS_OWN_USER,
    ROOT_USER,
    SUPERUSER,
    derive_password,
)
from ackctl.engines.mysql.connection.password_hash import format_identification, matches_hash
from ackctl.engines.mysql.connection.sessions import (
    POLL_INTERVAL,
    Connector,
    Row,
    SerialSession,
    Session,
    StatementError,
)
from ackctl.engines.mysql.connection.worker_table import WORKER_TABLE
from ackctl.engines.mysql.replica import replication
from ackctl.engines.mysql.server.read_only import StatementWriter, open_local_writer
from ackctl.engines.mysql.server.remote import open_remote_session
from ackctl.protocol.node.engine_status import EngineWarning

RETRY_INTERVAL = 5.0
SOURCE_LOCK_TIMEOUT = 1
"""Seconds for each of: the login at the source, the request for its lock, and the receiver's login."""
LOG_ROTATION_TIMEOUT = 0.5
LOG_ROTATION_STATEMENT = "FLUSH LOCAL BINARY LOGS"
"""It waits for every commit that waits for acks, and KILL does not end it. Nothing may wait for its end."""

_OUTDATED_ACCOUNT_QUERY = f"""
    SELECT user AS user, host AS host, HEX(authentication_string) AS hash,
        HEX(COALESCE(user_attributes ->> '$.additional_password', '')) AS secondary_hash FROM mysql.user
        WHERE ({IS_OWN_USER} OR (user IN {(ROOT_USER, DBA_USER, SUPERUSER)} AND host = 'localhost'))
        AND authentication_string != ''
        AND NOT user_attributes ->> '$.metadata.ackctl_secrets' <=> %s
"""
_ADMIN_HASH_QUERY = (
    f"SELECT HEX(authentication_string) FROM mysql.user WHERE (user, host) = ('{ADMIN_USER}', 'localhost')"
)
_LONG_TRANSACTION_QUERY = f"""
    SELECT COUNT(*) FROM {WORKER_TABLE}
        WHERE service_state = 'ON' AND applying_transaction != ''
        AND applying_transaction_start_apply_timestamp < NOW(6) - INTERVAL 1 SECOND
"""
"""A worker that has failed still names its transaction."""


def _get_label(secrets: tuple[str, ...]) -> str:
    return hashlib.sha256(f"label/{sorted(secrets)}".encode()).hexdigest()[:16]


def is_derived_hash(context: InstanceContext, user: str, hexadecimal_hash: str) -> bool:
    return any(
        matches_hash(derive_password(context, user, secret), bytes.fromhex(hexadecimal_hash))
        for secret in secret_file.read_secrets(context).list_candidates()
    )


async def set_passwords(session: StatementWriter, context: InstanceContext, user: str, host: str) -> None:
    """The password in use stays valid throughout. The last statement labels the account as updated."""
    secrets = secret_file.read_secrets(context).accepted
    used_clause, *other_clauses = (
        format_identification(derive_password(context, user, secret)) for secret in secrets
    )
    # The server's policy would refuse a password that the account already has.
    await session.execute(
        f"ALTER USER %s@%s {used_clause} PASSWORD HISTORY 0 PASSWORD REUSE INTERVAL 0 DAY", user, host
    )
    change = f"{other_clauses[0]} RETAIN CURRENT PASSWORD" if other_clauses else "DISCARD OLD PASSWORD"
    label = msgspec.json.encode({"ackctl_secrets": _get_label(secrets)}).decode()
    await session.execute(f"ALTER USER %s@%s {change} ATTRIBUTE %s", user, host, label)


async def add_second_password(session: StatementWriter, context: InstanceContext, user: str) -> None:
    """Call for a new account. During a rotation, its peer may use either password."""
    if len(secret_file.read_secrets(context).accepted) > 1:
        await set_passwords(session, context, user, "%")


class PasswordUpdater:
    """Valid for one run of the server. A failure is a warning, because the accounts stay usable."""

    def __init__(self, context: InstanceContext, connector: Connector, control: SerialSession) -> None:
        self.applied_secrets: tuple[str, ...] | None = None
        self.has_foreign_passwords = False
        self.warnings: tuple[EngineWarning, ...] = ()
        self._examined_hash = ""
        self._context, self._connector, self._control = context, connector, control
        self._retry_at = 0.0
        self._updated_secrets: tuple[str, ...] | None = None
        self._reconnection_set: str | None = None
        """What the receiver had received when it was last reconnected."""

    async def apply_secrets(self) -> None:
        if time.monotonic() < self._retry_at:
            return
        secrets = secret_file.read_secrets(self._context)
        try:
            async with self._control.acquire() as session:
                if self._updated_secrets != secrets.accepted:
                    if not await _update_server(session, self._context, secrets):
                        return
                    await self._reconnect_replication(session, secrets)
                    self.has_foreign_passwords, self._updated_secrets = False, secrets.accepted
                if await self._has_receiver_resumed(session):
                    self.applied_secrets, self.warnings = secrets.accepted, ()
        except (StatementError, OSError) as error:
            self.warnings = (EngineWarning("passwords", f"cannot update the passwords: {error}"),)
            self._retry_at = time.monotonic() + RETRY_INTERVAL

    async def detect_replaced_accounts(self, serial_session: SerialSession) -> list[str]:
        """A dump of another cluster's mysql.user has other passwords, which take effect at the next start."""
        async with serial_session.acquire() as session:
            stored_hash = await session.read_value(_ADMIN_HASH_QUERY)
        if stored_hash and stored_hash != self._examined_hash:
            if not await asyncio.to_thread(is_derived_hash, self._context, ADMIN_USER, stored_hash):
                self.has_foreign_passwords, self._updated_secrets = True, None
            self._examined_hash = stored_hash
        return []

    async def _reconnect_replication(self, session: Session, secrets: secret_file.SecretFile) -> None:
        """A receiver reconnects with the password that it was started with."""
        if secrets.connected_with == secrets.accepted[0]:
            return
        channel = await replication.read_channel(session)
        if channel and channel["Replica_IO_Running"] != "No":
            async with _delay_account_statements(session, self._context, channel):
                (stopped_channel,) = await session.execute("STOP REPLICA IO_THREAD; SHOW REPLICA STATUS")
                self._reconnection_set = stopped_channel["Retrieved_Gtid_Set"]
                await replication.start_receiver(session, self._context)
        elif await session.read_value("SELECT NOT (@@global.read_only OR @@global.offline_mode)"):
            await rotate_log(self._connector)
        secrets = msgspec.structs.replace(secrets, connected_with=secrets.accepted[0])
        await asyncio.to_thread(secret_file.write_secrets, self._context, secrets)

    async def _has_receiver_resumed(self, session: Session) -> bool:
        """It cannot ack until the primary has scanned its log, and the next acker must wait for that."""
        if self._reconnection_set is not None:
            channel = await replication.read_channel(session)
            if (
                channel
                and channel["Replica_IO_Running"] != "No"
                and channel["Retrieved_Gtid_Set"] == self._reconnection_set
            ):
                return False
            self._reconnection_set = None
        return True


@contextlib.asynccontextmanager
async def _delay_account_statements(
    session: Session, context: InstanceContext, channel: Row
) -> AsyncIterator[None]:
    """Hold the source's backup lock until the receiver, which the block restarts, has logged in.

    An account statement that waited for this replica's ack would block that login.
    """
    source = None
    if channel["Replica_IO_Running"] == "Yes":
        # A source that refuses this login, as after a change of its certificate, must not stop the rotation.
        with contextlib.suppress(StatementError, OSError):
            async with asyncio.timeout(SOURCE_LOCK_TIMEOUT):
                host, port = channel["Source_Host"], channel["Source_Port"]
                source = await open_remote_session(context, host, port, CLONE_USER)
    if source is None:
        yield
        return
    with contextlib.closing(source):
        try:
            async with asyncio.timeout(SOURCE_LOCK_TIMEOUT):
                # wait_timeout releases the lock if this host fails.
                await source.execute(
                    "SET SESSION lock_wait_timeout = %s, wait_timeout = %s; LOCK INSTANCE FOR BACKUP",
                    2 * SOURCE_LOCK_TIMEOUT,
                    5 * SOURCE_LOCK_TIMEOUT,
                )
        except TimeoutError:
            raise TimeoutError("the reconnection waits for the end of DDL on the primary") from None
        yield
        deadline = time.monotonic() + SOURCE_LOCK_TIMEOUT
        while time.monotonic() < deadline and not _is_receiving(await replication.read_channel(session)):
            await asyncio.sleep(POLL_INTERVAL)


def _is_receiving(channel: Row | None) -> bool:
    """Only the states after the receiver's last query at the source name an event."""
    return channel is not None and " event" in channel["Replica_IO_State"]


async def would_block_account_statement(session: Session, context: InstanceContext) -> bool:
    """Return whether a batch, a backup or a long transaction of the applier is running."""
    return bool(
        context.unsynced_marker_path.exists()
        or await list_backup_lock_holders(session)
        or await session.read_value(_LONG_TRANSACTION_QUERY)
    )


async def _update_server(session: Session, context: InstanceContext, secrets: secret_file.SecretFile) -> bool:
    """Return False, with no change, if a statement would wait for a backup or for the applier."""
    if accounts := await _list_outdated_accounts(session, context, secrets):
        if await would_block_account_statement(session, context):
            return False
        async with open_local_writer(session) as writer:
            for account in accounts:
                if account["is_own"]:
                    await set_passwords(writer, context, account["user"], account["host"])
                else:
                    await writer.execute(f"ALTER USER {ROOT_USER}@localhost DISCARD OLD PASSWORD")
    await asyncio.to_thread(files.write_credential_files, context)
    await session.execute("ALTER INSTANCE RELOAD TLS")
    return True


async def _list_outdated_accounts(
    session: Session, context: InstanceContext, secrets: secret_file.SecretFile
) -> list[Row]:
    """An imported server's root, or one whose password a DBA has changed, is not the agent's.

    It is listed, without `is_own`, only if it has retained a derived password.
    """
    accounts = await session.execute(_OUTDATED_ACCOUNT_QUERY, _get_label(secrets.accepted))

    def is_derived(stored_hash: str) -> bool:
        return is_derived_hash(context, ROOT_USER, stored_hash)

    def select_accounts() -> list[Row]:
        rows: list[Row] = [
            row | {"is_own": row["user"] != ROOT_USER or is_derived(row["hash"])} for row in accounts
        ]
        return [row for row in rows if row["is_own"] or is_derived(row["secondary_hash"])]

    return await asyncio.to_thread(select_accounts)


async def rotate_log(connector: Connector) -> None:
    """Call before the ackers reconnect. None can ack while its dump thread scans the current file.

    After `LOG_ROTATION_TIMEOUT` the session is closed, and the server finishes the statement alone.
    """
    session = await connector.open_session(ADMIN_USER)
    with contextlib.closing(session), contextlib.suppress(TimeoutError):
        async with asyncio.timeout(LOG_ROTATION_TIMEOUT):
            await session.execute(LOG_ROTATION_STATEMENT)
