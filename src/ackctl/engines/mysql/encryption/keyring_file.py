"""The data file of MySQL's component_keyring_file."""

import contextlib
import json
from collections.abc import Mapping
from pathlib import Path

from ackctl.engines.interface import EngineError
from ackctl.transport.files import sync_directory, write_private_file

Entries = dict[tuple[str, str], dict[str, object]]
"""The file's elements, by owner and key ID."""


class DamagedKeyringError(EngineError):
    pass


def _parse_entries(content: bytes) -> Entries:
    elements = json.loads(content)["elements"] if content else []
    return {(element["user"], element["data_id"]): element for element in elements}


def _get_backup_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.backup")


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


def merge_backup(path: Path) -> None:
    """Call before each start, which would copy even an incomplete backup over `path`."""
    if (backup_path := _get_backup_path(path)).exists():
        entries: Entries = {}
        for candidate in (path, backup_path):
            with contextlib.suppress(FileNotFoundError, ValueError, KeyError, TypeError):
                entries |= _parse_entries(candidate.read_bytes())
        if entries:
            _write_entries(path, entries)
            backup_path.unlink()
            sync_directory(path.parent)


def read_key(path: Path, key_id: str) -> bytes:
    if (entry := read_entries(path).get(("", key_id))) is None:
        raise EngineError(f"the keyring {path} lacks key_id={key_id}")
    return bytes.fromhex(str(entry["data"]))
