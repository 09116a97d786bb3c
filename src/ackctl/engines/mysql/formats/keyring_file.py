"""The data file of MySQL's component_keyring_file."""

import contextlib
import json
from collections.abc import Mapping
from pathlib import Path

from ackctl.engines.interface import EngineError
from ackctl.transport.files import sync_directory, write_private_file

Entries = dict[tuple[str, str], dict[str, object]]
"""The file's elements, by owner and key ID."""

_MASTER_KEY_PREFIX = "INNODBKey-"
_PADDING: dict[str, object] = {
    "user": "",
    "data_id": "ackctl-padding",
    "data_type": "SECRET",
    "data": "00" * 8192,
    "extension": [],
}
"""The component ignores the failure of a write that fits in its stream's buffer, and then uses a key that it
has not stored. With this element every write exceeds that buffer, so the key's creation fails instead."""


class DamagedKeyringError(EngineError):
    pass


def _parse_entries(content: bytes) -> Entries:
    elements = json.loads(content)["elements"] if content else []
    return {(element["user"], element["data_id"]): element for element in elements}


def _get_backup_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.backup")


def _get_copy_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.copy")


def _write_entries(path: Path, entries: Entries) -> None:
    content = json.dumps({"version": "1.0", "elements": list(entries.values())})
    write_private_file(path, content, is_durable=True)


def read_entries(path: Path) -> Entries:
    """The server writes `path`.backup, then truncates and writes `path`, and then deletes the backup."""
    cause = None
    for candidate in (path, _get_backup_path(path), path):
        try:
            if entries := _parse_entries(candidate.read_bytes()):
                return entries
        except FileNotFoundError:
            continue
        except (ValueError, KeyError, TypeError) as error:
            cause = error
    if cause:
        raise DamagedKeyringError(f"the keyring {path} is damaged: {cause!r}")
    return {}


def add_entries(path: Path, entries: Mapping[tuple[str, str], dict[str, object]]) -> None:
    """Durably add the keys that `path` lacks. A server that has it open drops them at its next write."""
    if not entries.keys() <= (current := read_entries(path)).keys():
        _write_entries(path, {**entries, **current})


def select_master_keys(entries: Entries) -> Entries:
    return {key: entry for key, entry in entries.items() if key[1].startswith(_MASTER_KEY_PREFIX)}


def _read_intact_entries(path: Path) -> Entries:
    with contextlib.suppress(FileNotFoundError, ValueError, KeyError, TypeError):
        return _parse_entries(path.read_bytes())
    return {}


def _merge_files(path: Path) -> Entries:
    """The server removes keys of other kinds on purpose, but never a master key of InnoDB."""
    entries = _read_intact_entries(path) | _read_intact_entries(_get_backup_path(path))
    copied_entries = _read_intact_entries(_get_copy_path(path))
    return select_master_keys(copied_entries) | entries if entries else copied_entries


def save_copy(path: Path) -> None:
    """Write the keys atomically to a file that the server never truncates."""
    _write_entries(_get_copy_path(path), _merge_files(path))


def repair_keyring(path: Path) -> None:
    """Call before each start, which would copy even an incomplete backup over `path`."""
    # If no file is intact, `read_entries` raises an error for a damaged one, which is then not overwritten.
    entries = (_merge_files(path) or read_entries(path)) | {("", str(_PADDING["data_id"])): _PADDING}
    for destination in (_get_copy_path(path), path):
        if _read_intact_entries(destination) != entries:
            _write_entries(destination, entries)
    _get_backup_path(path).unlink(missing_ok=True)
    sync_directory(path.parent)


def read_key(path: Path, key_id: str) -> bytes:
    if (entry := read_entries(path).get(("", key_id))) is None:
        raise EngineError(f"the keyring {path} lacks key_id={key_id}")
    return bytes.fromhex(str(entry["data"]))
