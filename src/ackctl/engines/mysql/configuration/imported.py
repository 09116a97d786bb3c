"""What an imported server keeps from its previous setup. A server that the agent created has no such file."""

import contextlib
import os
from pathlib import Path
from typing import Literal

import msgspec
import psutil
from msgspec import Struct

from ackctl.config.mysql_options import remove_loose_prefixes
from ackctl.engines.interface import EngineError
from ackctl.engines.page_cache import read_polled_file
from ackctl.transport.files import sync_directory, write_private_file

IMPORT_FILE_NAME = "adopted.json"


class Account(Struct, frozen=True, order=True):
    user: str
    host: str

    def __str__(self) -> str:
        return f"{self.user}@{self.host}"


class OwnOption(Struct, frozen=True):
    """A replica's option that differed from the primary's. It holds until the declared value changes."""

    name: str
    value: str
    declared_value: str | None


class ImportedServer(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    program: str
    """The server's own mysqld. Another release would upgrade the data directory. Empty for mysqld_path."""
    options: dict[str, str]
    """These override all other options."""
    option_files: tuple[str, ...]
    locked_accounts: frozenset[Account]
    error_log_offset: int
    """The original error log also has the shutdowns of earlier runs, before this offset."""
    is_managed: bool = False
    """The option files fence a restart. Until then, a restart must keep the server's UUID."""
    own_options: tuple[OwnOption, ...] = ()

    def get_usable_options(self) -> dict[str, str]:
        """A reboot removes the directories in /run, and the agent's user cannot create one there."""
        return {
            name: value
            for name, value in self.options.items()
            if name not in ("socket", "pid_file") or not os.path.isabs(value) or Path(value).parent.is_dir()
        }

    def add_own_options(self, declared_options: dict[str, str]) -> dict[str, str]:
        declared_values = remove_loose_prefixes(declared_options)
        return declared_options | {
            option.name: option.value
            for option in self.own_options
            if declared_values.get(option.name.removeprefix("loose_")) == option.declared_value
        }


def load_imported_server(runtime_directory: Path) -> ImportedServer | None:
    path = runtime_directory / IMPORT_FILE_NAME
    try:
        return msgspec.json.decode(read_polled_file(path), type=ImportedServer)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError) as error:
        raise EngineError(f"cannot read {path}: {error}") from error


def store_imported_server(runtime_directory: Path, server: ImportedServer) -> None:
    write_private_file(runtime_directory / IMPORT_FILE_NAME, msgspec.json.encode(server), is_durable=True)


def restore_program_link(runtime_directory: Path, process: psutil.Process) -> None:
    """ackctl 0.4 stored the target of the link through which the server was started. An upgrade moves it."""
    server = load_imported_server(runtime_directory)
    if server is None or not server.is_managed or server.program != process.exe():
        return
    path = next(iter(process.cmdline()), "")
    is_link = os.path.isabs(path) and path != server.program and os.path.realpath(path) == server.program
    # The instance's own links lead to the stored program.
    if is_link and not Path(path).parent.resolve().is_relative_to(runtime_directory.resolve()):
        store_imported_server(runtime_directory, msgspec.structs.replace(server, program=path))


def remove_server_uuid(data_directory: Path) -> None:
    """Make the next start generate a UUID. A stored next UUID would be used again after a disk restore."""
    try:
        (data_directory / "auto.cnf").unlink(missing_ok=True)
        sync_directory(data_directory)
    except OSError as error:
        raise EngineError(f"cannot remove auto.cnf from data_directory={data_directory}: {error}") from error


def find_server_process(data_directory: Path) -> psutil.Process | None:
    """Find a server that something else started. mysqld makes datadir its working directory."""
    expected_directory = os.path.realpath(data_directory)
    for pid in psutil.pids():
        with contextlib.suppress(psutil.Error):
            process = psutil.Process(pid)
            if process.name() == "mysqld" and process.cwd() == expected_directory:
                return process
    return None
