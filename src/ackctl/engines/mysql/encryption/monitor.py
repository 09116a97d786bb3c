"""Keeps each key of a running server on disk, in the instance's own keyring."""

import asyncio
import contextlib
import os
import time
from pathlib import Path

from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.clients.locks import require_no_backup_lock
from ackctl.engines.mysql.configuration.imported import load_imported_server
from ackctl.engines.mysql.configuration.installation import FILE_COMPONENT
from ackctl.engines.mysql.configuration.keyring import LINK_DIRECTORY_NAME, ensure_keyring_directory
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Connector, SerialSession, Session
from ackctl.engines.mysql.formats import keyring_file
from ackctl.engines.mysql.server.read_only import open_local_writer
from ackctl.transport.files import sync_directory

MIN_SCAN_INTERVAL, MAX_SCAN_INTERVAL = 2.0, 60.0
MAX_SCAN_SHARE = 0.002
"""The part of the time that the search for clear tablespaces may take. It reads a row for each one."""
ENCRYPTION_FLAG = 1 << 13

_STATUS_QUERY = (
    "SELECT status_key AS name, status_value AS value FROM performance_schema.keyring_component_status"
)
_KEY_QUERY = "SELECT COALESCE(key_owner, '') AS owner, key_id AS id FROM performance_schema.keyring_keys"
_CLEAR_TABLESPACE_QUERY = f"""
    SELECT name AS name FROM information_schema.innodb_tablespaces_brief
        WHERE NOT CAST(flag AS UNSIGNED) & {ENCRYPTION_FLAG} AND path LIKE '%.ibd'
        AND name NOT IN ('ackctl/markers', 'sys/sys_config') ORDER BY name
"""
_LACKS_MASTER_KEY_QUERY = f"""
    SELECT NOT EXISTS (
        SELECT 1 FROM performance_schema.keyring_keys WHERE INSTR(key_id, CONCAT('INNODBKey-', @@server_uuid))
    ) AND NOT EXISTS (
        SELECT 1 FROM information_schema.innodb_tablespaces_brief
        WHERE CAST(flag AS UNSIGNED) & {ENCRYPTION_FLAG}
    )
"""
_LISTED_KEY_ID_LENGTH = 64
"""performance_schema truncates a longer ID."""


class KeyringMonitor:
    """Valid for one run of a server. One that the agent has not started yet can use a shared file."""

    def __init__(self, context: InstanceContext, session: SerialSession) -> None:
        self.settings = context.settings
        self.error: str | None = None
        """Set while a key is only in the server's memory, so that its data would not survive a restart."""
        self.uses_installed_keyring = False
        self._context = context
        self._session = session
        self._is_inspected = False
        self._may_need_master_key = False
        self._server_path: Path | None = None
        self._saved_identity: tuple[int, int] | None = None
        self._next_scan_at = 0.0
        self._clear_names: list[str] = []

    async def save_keys(self, control: SerialSession) -> list[str]:
        if not self._is_inspected:
            await self._inspect_component()
        if self._may_need_master_key:
            await self._ensure_master_key(control)
        if (path := self._server_path) is None or (identity := _read_identity(path)) == self._saved_identity:
            return []
        if unsaved_keys := await self._find_unsaved_keys(path):
            try:
                # This fails on a full volume, where a rotation would leave one more key unsaved.
                await asyncio.to_thread(keyring_file.save_copy, self._context.keyring_path)
                async with control.acquire() as session:
                    await _rewrite_keyring(session, path)
                # The rewrite must not cause another one.
                identity = _read_identity(path)
                unsaved_keys = await self._find_unsaved_keys(path)
            finally:
                # A key with an owner belongs to a client, and no file of the server needs it.
                has_server_key = any(not owner for owner, _ in unsaved_keys)
                self.error = f"the keyring {path} lacks keys that are in use" if has_server_key else None
            if self.error:
                return [self.error]
        self.error = None
        await asyncio.to_thread(keyring_file.save_copy, self._context.keyring_path)
        self._saved_identity = identity
        return []

    async def _ensure_master_key(self, control: SerialSession) -> None:
        """The first use of encryption would create it, and another server could erase it from the file.

        Until that use no data needs the key, so its loss is harmless, and `save_keys` can repeat the write.
        """
        assert self._server_path
        async with self._session.acquire() as session:
            lacks_master_key = await session.read_value(_LACKS_MASTER_KEY_QUERY)
        if lacks_master_key:
            async with control.acquire() as session:
                await _rewrite_keyring(session, self._server_path)
        self._may_need_master_key = False

    async def has_shared_keyring(self) -> bool:
        if not self._is_inspected:
            await self._inspect_component()
        return self.uses_installed_keyring

    async def _inspect_component(self) -> None:
        async with self._session.acquire() as session:
            status = {row["name"]: row["value"] for row in await session.execute(_STATUS_QUERY)}
        if (status.get("Component_name"), status.get("Component_status")) == (FILE_COMPONENT, "Active"):
            await asyncio.to_thread(ensure_keyring_directory, self._context, Path(status["Data_file"]))
            self._server_path = self._context.data_directory / status["Data_file"]
            self.uses_installed_keyring = (
                self._server_path.resolve() != self._context.keyring_path.resolve()
                and not _has_released_keyring(self._context)
            )
            self._may_need_master_key = self.uses_installed_keyring and status.get("Read_only") != "Yes"
        self._is_inspected = True

    async def _find_unsaved_keys(self, path: Path) -> set[tuple[str, str]]:
        """A key that exists before and after the read of the file was not being created or removed."""
        async with self._session.acquire() as session:
            earlier_keys = await _list_keys(session)
            saved_entries = await asyncio.to_thread(self._save_entries, path)
            saved_keys = {(owner, key_id[:_LISTED_KEY_ID_LENGTH]) for owner, key_id in saved_entries}
            return (earlier_keys & await _list_keys(session)) - saved_keys

    def _save_entries(self, server_path: Path) -> keyring_file.Entries:
        own_path = self._context.keyring_path
        entries = {}
        with contextlib.suppress(keyring_file.DamagedKeyringError):
            entries = keyring_file.read_entries(server_path)
        if server_path.resolve() != own_path.resolve():
            keyring_file.add_entries(own_path, entries)
            return keyring_file.read_entries(own_path)
        if entries:
            with own_path.open("rb") as file:
                os.fsync(file.fileno())
            sync_directory(own_path.parent)
        return entries

    async def find_clear_tablespaces(self) -> list[str]:
        if not (isinstance(self.settings, MysqlSettings) and self.settings.encryption):
            return []
        if (started_at := time.monotonic()) >= self._next_scan_at:
            async with self._session.acquire() as session:
                self._clear_names = [row["name"] for row in await session.execute(_CLEAR_TABLESPACE_QUERY)]
            interval = (time.monotonic() - started_at) / MAX_SCAN_SHARE
            self._next_scan_at = started_at + min(max(interval, MIN_SCAN_INTERVAL), MAX_SCAN_INTERVAL)
        return [
            f"tablespace {name} is not encrypted; alter it with ENCRYPTION = 'Y' on the primary"
            for name in self._clear_names[:1]
        ]


async def save_server_keys(context: InstanceContext) -> None:
    """Raise `EngineError` unless the instance's own keyring has each key that the server's data can need."""
    with contextlib.closing(Connector(context)) as connector:
        session = SerialSession(connector, await connector.open_session(ADMIN_USER))
        try:
            errors = await KeyringMonitor(context, session).save_keys(session)
        except EngineError as error:
            errors = [str(error)]
    if errors:
        raise EngineError(f"cannot save the keys of instance={context.instance}: {errors[0]}")


def _has_released_keyring(context: InstanceContext) -> bool:
    """A server that starts through the links of a released instance shares its keyring with no other."""
    server = load_imported_server(context.runtime_directory)
    return server is not None and server.program.endswith(f"/run/{LINK_DIRECTORY_NAME}/bin/mysqld")


def _read_identity(path: Path) -> tuple[int, int]:
    with contextlib.suppress(FileNotFoundError):
        status = path.stat()
        return status.st_ctime_ns, status.st_size
    return 0, 0


async def _list_keys(session: Session) -> set[tuple[str, str]]:
    return {(row["owner"], row["id"]) for row in await session.execute(_KEY_QUERY)}


async def _rewrite_keyring(session: Session, path: Path) -> None:
    """A new master key makes the server write all its keys. Those of other servers are then added again."""
    other_entries = {}
    with contextlib.suppress(keyring_file.DamagedKeyringError):
        other_entries = await asyncio.to_thread(keyring_file.read_entries, path)
    await require_no_backup_lock(session)
    async with open_local_writer(session) as writer:
        await writer.execute("ALTER INSTANCE ROTATE INNODB MASTER KEY")
    await asyncio.to_thread(keyring_file.add_entries, path, other_entries)
