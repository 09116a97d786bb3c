"""Maps an instance's directory onto the files of a foreign server, and fences that server's restarts."""

import os
import re
import shutil
from collections.abc import Mapping
from pathlib import Path

import msgspec

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.configuration import files
from ackctl.engines.mysql.configuration.imported import (
    ImportedServer,
    load_imported_server,
    remove_server_uuid,
    store_imported_server,
)
from ackctl.engines.mysql.connection.sessions import SOCKET_NAME
from ackctl.engines.mysql.takeover.inspection import find_process
from ackctl.engines.mysql.takeover.messages import ServerPlan
from ackctl.transport.files import sync_directory

_HEADER_PATTERN = re.compile(rb"\n# ackctl (?:manages this server as|has released) \S+ The options below ")


def _follows_mysqld_path(context: InstanceContext, program: str, variables: Mapping[str, str]) -> bool:
    """A server that an agent has created and released runs as the target of mysqld_path, not as that link."""
    script_path = Path(variables.get("init_file") or "")
    if not script_path.match(f"run/{files.INIT_FILE_NAME}"):
        return False
    former_server, path = load_imported_server(script_path.parent), shutil.which(context.mysqld_path)
    has_own_program = former_server is not None and former_server.program != ""
    return not has_own_program and path is not None and os.path.realpath(path) == program


def _find_program(variables: Mapping[str, str]) -> str:
    """A link stays in use: an upgrade can move it, and mysqld loads the keyring manifest beside argv[0]."""
    process = find_process(variables)
    path = process.cmdline()[0]
    is_usable = os.path.realpath(path) == process.exe() or os.path.exists(f"{path}.my")
    return path if os.path.isabs(path) and is_usable else process.exe()


def link_server_files(context: InstanceContext, plan: ServerPlan, variables: Mapping[str, str]) -> None:
    """No file of the server moves. A repeated call keeps what only the first one could observe."""
    directory, data_directory = context.runtime_directory, Path(plan.local_options["datadir"])
    directory.parent.mkdir(mode=0o700, exist_ok=True)
    directory.mkdir(exist_ok=True)
    error_log_path = data_directory / variables["log_error"]
    for link, target in (
        (context.data_directory, data_directory),
        (directory / SOCKET_NAME, data_directory / variables["socket"]),
        (directory / files.ERROR_LOG_NAME, error_log_path),
    ):
        if not os.path.lexists(link):
            link.symlink_to(target)
        elif link.resolve() != target.resolve():
            raise EngineError(
                f"{link} exists and does not refer to {target}; adopt under another cluster name"
            )
    previous, program = load_imported_server(directory), _find_program(variables)
    server = ImportedServer(
        program="" if _follows_mysqld_path(context, program, variables) else program,
        options=plan.local_options,
        own_options=plan.own_options,
        option_files=tuple(sorted({*plan.option_files, *(previous.option_files if previous else ())})),
        locked_accounts=plan.locked_accounts.union(previous.locked_accounts if previous else ()),
        error_log_offset=error_log_path.stat().st_size,
    )
    store_imported_server(directory, server)
    files.write_option_files(context)
    for parent in (directory.parent, directory.parent.parent):
        sync_directory(parent)


def append_options(context: InstanceContext, server: ImportedServer, *, is_released: bool = False) -> None:
    """The last value of an option wins, so the original text stays, with its [client] groups."""
    header = (
        f"\n# ackctl has released {context.instance}. The options below keep its role.\n"
        if is_released
        else f"\n# ackctl manages this server as {context.instance}. "
        "The options below keep every start fenced.\n"
    )
    options = (context.runtime_directory / files.OPTION_FILE_NAME).read_text()
    for path in map(Path, server.option_files):
        with path.open("r+b") as file:
            file.seek(len(_HEADER_PATTERN.split(file.read())[0]))
            file.write(f"{header}{options}".encode())
            file.truncate()
            file.flush()
            os.fsync(file.fileno())


def fence_option_files(context: InstanceContext, server: ImportedServer) -> None:
    append_options(context, server)
    remove_server_uuid(context.data_directory)
    store_imported_server(context.runtime_directory, msgspec.structs.replace(server, is_managed=True))
