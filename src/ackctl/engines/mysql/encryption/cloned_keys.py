"""Lets an encrypted clone survive a crash between its first recovery and its first checkpoint.

The cloned redo log can hold tablespace keys under the donor's master key. Only the first recovery skips
those records, so a second one needs that key. See journal/decisions/encryption.md.
"""

import asyncio
from pathlib import Path

import msgspec

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.formats import keyring_file
from ackctl.engines.mysql.server.dirty_pages import lower_dirty_page_limits, restore_dirty_page_limits
from ackctl.transport.files import write_private_file

POLL_INTERVAL = 0.02

_MARKER_NAME = "awaits-checkpoint"
_LSN_QUERY = "SELECT variable_value FROM performance_schema.global_status WHERE variable_name = %s"


def _get_marker_path(context: InstanceContext) -> Path:
    return context.runtime_directory / _MARKER_NAME


def mark_first_recovery(context: InstanceContext) -> None:
    """Call before each start. The first on cloned files deletes the list of the files to replace."""
    if context.keyring_path.parent.exists() and (context.data_directory / "#clone/#replace_files").exists():
        write_private_file(_get_marker_path(context), "", is_durable=True)


def needs_donor_keys(context: InstanceContext) -> bool:
    return _get_marker_path(context).exists()


async def wait_for_checkpoint(session: Session, context: InstanceContext) -> None:
    """Call before the server counts as running, after which its donor is no longer known."""
    if needs_donor_keys(context):
        recovered_lsn = int(await session.read_value(_LSN_QUERY, "Innodb_redo_log_current_lsn"))
        await lower_dirty_page_limits(session)
        while int(await session.read_value(_LSN_QUERY, "Innodb_redo_log_checkpoint_lsn")) < recovered_lsn:
            await asyncio.sleep(POLL_INTERVAL)
        await restore_dirty_page_limits(session, context)
        _get_marker_path(context).unlink()


def encode_master_keys(context: InstanceContext) -> bytes:
    entries = keyring_file.read_entries(context.keyring_path)
    return msgspec.json.encode(list(keyring_file.select_master_keys(entries).items()))


def add_master_keys(context: InstanceContext, encoded_keys: bytes) -> None:
    """The server must not be running."""
    try:
        items = msgspec.json.decode(encoded_keys, type=list[tuple[tuple[str, str], dict[str, object]]])
    except msgspec.DecodeError as error:
        raise EngineError(f"the donor's master keys are malformed: {error}") from None
    keyring_file.add_entries(context.keyring_path, dict(items))
