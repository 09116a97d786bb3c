"""The donor's side of the clone plugin: what prevents a clone, and what blocks a running one."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Mapping

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.log_volumes import load_layout
from ackctl.engines.mysql.clients.locks import list_backup_lock_holders
from ackctl.engines.mysql.cloning.deadlock import DeadlockBreaker, abort_clones, end_orphaned_workers
from ackctl.engines.mysql.cloning.redo_capacity import RedoCapacity
from ackctl.engines.mysql.connection.credentials import ADMIN_USER, CLONE_USER, IS_OWN_USER
from ackctl.engines.mysql.connection.sessions import SerialSession, Session
from ackctl.engines.mysql.encryption.monitor import ENCRYPTION_FLAG
from ackctl.engines.mysql.server.read_only import open_local_writer

POLL_INTERVAL = 2.0
DONOR_POLL_INTERVAL = 0.5
MAX_SCAN_SHARE = 0.002
"""The part of the time that the check of the preconditions may take. It reads a row for each tablespace."""
MAX_SCAN_INTERVAL = 60.0
MIN_PACKET_SIZE = 2 * 1024**2

_PRECONDITION_QUERIES = f"""
    SELECT @@global.max_allowed_packet AS packet_size;
    SELECT name AS name, path AS path FROM information_schema.innodb_tablespaces_brief
        WHERE path LIKE '/%.ibd' AND LEFT(path, CHAR_LENGTH(@@datadir)) != @@datadir LIMIT 1;
    SELECT name AS name FROM information_schema.innodb_tablespaces_brief
        WHERE CAST(flag AS UNSIGNED) & {ENCRYPTION_FLAG} LIMIT 1
"""
_IMPORT_QUERY = f"""
    SELECT id AS id FROM performance_schema.threads
        JOIN performance_schema.variables_by_thread USING (thread_id)
        JOIN information_schema.processlist ON id = processlist_id
    WHERE variable_name = 'sql_log_bin' AND variable_value = 'OFF' AND NOT {IS_OWN_USER} LIMIT 1
"""
_HAS_IMPORTED_GTIDS_QUERY = f"""
    SELECT set_time IS NOT NULL AND NOT @@global.read_only FROM performance_schema.variables_info
    WHERE variable_name = 'gtid_purged' AND NOT set_user <=> '{ADMIN_USER}'
"""
_DONOR_OPTIONS = {"innodb_redo_log_capacity", "clone_donor_timeout_after_network_failure"}


async def find_clone_precondition_error(session: Session, *, has_shared_keyring: bool) -> str | None:
    (variables,), external, encrypted = await session.execute_batch(_PRECONDITION_QUERIES)
    if (packet_size := variables["packet_size"]) < MIN_PACKET_SIZE:
        return f"max_allowed_packet={packet_size} is below {MIN_PACKET_SIZE}; raise it"
    if external:
        return (
            f"tablespace {external[0]['name']} is outside the data directory, at {external[0]['path']}; "
            "copy its rows into a table without DATA DIRECTORY"
        )
    if encrypted and not has_shared_keyring:
        return (
            f"tablespace {encrypted[0]['name']} is encrypted, and a new instance has no keyring; "
            "set mysql.encryption = true"
        )
    return None


async def find_import_error(session: Session) -> str | None:
    """A dump sets its GTIDs first, so a clone during its import has those without all of their rows."""
    if await session.read_value(_HAS_IMPORTED_GTIDS_QUERY) and (
        rows := (await session.query_processlist(_IMPORT_QUERY))[0]
    ):
        session_id = rows[0]["id"]
        return f"gtid_purged was set, and session {session_id} still has sql_log_bin=OFF; let it end"
    return None


async def ensure_relay_privilege(session: Session) -> None:
    """Grant BACKUP_ADMIN to the local clone account of a 0.2.0 data directory, unless a backup runs."""
    query = (
        "SELECT @@global.skip_name_resolve OR EXISTS (SELECT 1 FROM mysql.global_grants "
        "WHERE user = %s AND host = 'localhost' AND priv = 'BACKUP_ADMIN')"
    )
    if not await session.read_value(query, CLONE_USER) and not await list_backup_lock_holders(session):
        async with open_local_writer(session) as writer:
            await writer.execute(f"GRANT BACKUP_ADMIN ON *.* TO {CLONE_USER}@localhost")


class DonorMonitor:
    """Has its own session and task, so that no status read waits for a scan of the data dictionary."""

    def __init__(
        self,
        context: InstanceContext,
        session: SerialSession,
        default_options: Mapping[str, str],
        has_shared_keyring: Callable[[], bool],
    ) -> None:
        self.precondition_error: str | None = None
        self._session = session
        self._has_shared_keyring = has_shared_keyring
        self._pending_defaults = {
            name: int(default_options[name]) for name in _DONOR_OPTIONS & default_options.keys()
        }
        self._scan_error: str | None = None
        self._next_scan_at = 0.0
        self._deadlock_breaker = DeadlockBreaker()
        self._redo_capacity = RedoCapacity(
            context.runtime_directory,
            context.data_directory,
            load_layout(context.runtime_directory).redo_directory,
        )
        self._task = asyncio.create_task(self._run())

    def close(self) -> None:
        self._task.cancel()

    async def _run(self) -> None:
        is_donor = False
        while True:
            with contextlib.suppress(EngineError, OSError):
                async with self._session.acquire() as session:
                    if is_donor := bool(await session.list_threads("user = %s", CLONE_USER)):
                        await self._deadlock_breaker.check_progress(session)
                    await end_orphaned_workers(session)
                    await self._apply_defaults(session)
                    await self._redo_capacity.reconcile_capacity(session, is_donor=is_donor)
                    await self._check_preconditions(session)
            await asyncio.sleep(DONOR_POLL_INTERVAL if is_donor else POLL_INTERVAL)

    async def _apply_defaults(self, session: Session) -> None:
        """An imported server, or one that an earlier version started, may not restart for months."""
        query = "SELECT variable_source FROM performance_schema.variables_info WHERE variable_name = %s"
        for name, value in self._pending_defaults.items():
            if await session.read_value(query, name) == "COMPILED":
                await session.execute(f"SET GLOBAL {name} = %s", value)
        self._pending_defaults = {}

    async def _check_preconditions(self, session: Session) -> None:
        if (started_at := time.monotonic()) >= self._next_scan_at:
            self._scan_error = await find_clone_precondition_error(
                session, has_shared_keyring=self._has_shared_keyring()
            )
            self._next_scan_at = started_at + min(
                (time.monotonic() - started_at) / MAX_SCAN_SHARE, MAX_SCAN_INTERVAL
            )
        if import_error := await find_import_error(session):
            await abort_clones(session)
        self.precondition_error = import_error or self._scan_error
