"""Finishes the page check of a clone after its recovery, before the server serves, acks or donates.

Recovery writes each page that it changes before the server accepts sessions, so usually the headers of the
deferred pages decide. The rest needs keys and a checkpoint, and runs as a process of its own.
"""

import asyncio
import contextlib
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
import pymysql
from msgspec import Struct
from msgspec.structs import replace

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.cloning.clone import create_endpoint
from ackctl.engines.mysql.cloning.page_files import (
    CloneLayout,
    KeyServer,
    KeySource,
    TablespaceFiles,
    read_check_input,
)
from ackctl.engines.mysql.connection.sessions import SerialSession
from ackctl.engines.mysql.formats.pages import HEADER, MAX_PAGE_SIZE, SYSTEM_SPACE_ID, Tablespace
from ackctl.engines.mysql.server.dirty_pages import lower_dirty_page_limits, restore_dirty_page_limits
from ackctl.transport.addresses import format_address, get_local_host, parse_address
from ackctl.transport.files import write_private_file

POLL_INTERVAL = 0.1
HEADER_CHECK_TIMEOUT = 0.5
READ_COUNT = 3
"""How often a page must fail, with a checkpoint before each read. The server may be writing it."""


class DeferredPages(Struct, frozen=True):
    name: str
    space_id: int
    """0 also if the first page is empty."""
    numbers: list[int] | None
    """None stands for the whole tablespace."""


def _get_path(layout: CloneLayout) -> Path:
    return Path(layout.runtime_directory, "deferred-pages.json")


def save_deferred_pages(layout: CloneLayout, deferred: list[DeferredPages]) -> None:
    write_private_file(_get_path(layout), msgspec.json.encode(deferred), is_durable=True)


def _list_undecided(layout: CloneLayout) -> list[tuple[TablespaceFiles, DeferredPages]]:
    """Omit the pages that recovery has initialized, and the tablespaces that it has dropped."""
    deferred = msgspec.json.decode(_get_path(layout).read_bytes(), type=list[DeferredPages])
    # Recovery can rename a file.
    by_id = {entry.space_id: entry for entry in deferred if entry.space_id != SYSTEM_SPACE_ID}
    by_name = {entry.name: entry for entry in deferred if entry.space_id == SYSTEM_SPACE_ID}
    undecided = []
    for files in layout.list_tablespaces(is_receiving=False) if deferred else ():
        # The truncation of an undo tablespace replaces its file.
        with contextlib.suppress(FileNotFoundError):
            tablespace = Tablespace.from_first_page(files.read_bytes(0, MAX_PAGE_SIZE))
            entry = by_id.get(tablespace.space_id) or by_name.get(files.name)
            if entry and entry.numbers:
                offsets = (number * tablespace.page_size for number in entry.numbers)
                content = b"".join(files.read_bytes(offset, HEADER.itemsize) for offset in offsets)
                numbers = np.array(entry.numbers)
                are_initialized = tablespace.find_initialized(np.frombuffer(content, HEADER), numbers)
                entry = replace(entry, numbers=numbers[~are_initialized].tolist())
            if entry and entry.numbers != []:
                undecided.append((files, entry))
    return undecided


def _find_damage(
    files: TablespaceFiles, entry: DeferredPages, keys: KeySource, wait_for_checkpoint: Callable[[], None]
) -> str | None:
    numbers = None if entry.numbers is None else set(entry.numbers)
    for read_index in range(READ_COUNT):
        if read_index:
            wait_for_checkpoint()
        tablespace = Tablespace.from_first_page(files.read_bytes(0, MAX_PAGE_SIZE))
        if entry.space_id not in (SYSTEM_SPACE_ID, tablespace.space_id):
            return None
        group_size = tablespace.page_size
        if numbers is not None:
            numbers |= {0} | {number - number % group_size for number in numbers}
        verdict = files.check_pages(keys, numbers).compute_verdict(checkpoint_lsn=0)
        if not verdict.is_complete and keys.error:
            raise EngineError(f"cannot fetch the key of {files.name}: {keys.error!r}")
        failed = {*verdict.damaged_numbers, *verdict.deferred_numbers}
        failed &= failed if numbers is None else numbers
        if verdict.is_complete and not failed:
            return None
        # Nothing is known of the pages of a descriptor page that has failed.
        if verdict.is_complete and all(number % group_size for number in failed):
            numbers = set(failed)
    if not failed:
        return f"{files.name} has an empty first page, or encrypted pages without a key"
    return f"page {min(failed)} of {files.name} is damaged"


def _wait_for_checkpoint(server: KeyServer) -> None:
    host, port = parse_address(server.address)
    endpoint, first_lsn = server.endpoint, None
    tls = endpoint.create_client_context()
    connection = pymysql.connect(
        host=host, port=port, user=endpoint.user, password=endpoint.password, ssl=tls
    )
    with connection, connection.cursor() as cursor:
        while True:
            cursor.execute("SHOW GLOBAL STATUS LIKE 'Innodb_redo_log_c%_lsn'")
            lsns = {name: int(value) for name, value in cursor.fetchall()}
            first_lsn = first_lsn or lsns["Innodb_redo_log_current_lsn"]
            if lsns["Innodb_redo_log_checkpoint_lsn"] >= first_lsn:
                return
            time.sleep(POLL_INTERVAL)


def main() -> None:
    """Print the first damage. An error gives no verdict."""
    layout, server = read_check_input()
    assert server, "the stdin must name the server that runs on the clone"
    keys = KeySource(Path(layout.keyring_path), server)
    for files, entry in _list_undecided(layout):
        if damage := _find_damage(files, entry, keys, lambda: _wait_for_checkpoint(server)):
            print(damage)
            return


class DeferredPageCheck:
    """Outlives the engine's connections, because the check can take longer than any operation's timeout."""

    def __init__(self) -> None:
        self._task: asyncio.Task[str | None] | None = None

    async def find_damage(self, context: InstanceContext, port: int, control: SerialSession) -> str | None:
        """Return None only when no page is undecided. A call after a cancellation awaits the same check."""
        if not (path := _get_path(layout := CloneLayout.from_context(context))).exists():
            return None
        server = KeyServer(create_endpoint(context), format_address(get_local_host(context.bind_host), port))
        task = self._task = self._task or asyncio.create_task(self._run_check(layout, server))
        if not (await asyncio.wait([task], timeout=HEADER_CHECK_TIMEOUT))[0]:
            async with control.acquire() as session:
                await lower_dirty_page_limits(session)
            await asyncio.wait([task])
        async with control.acquire() as session:
            await restore_dirty_page_limits(session, context)
        self._task = None
        if damage := task.result():
            return f"the clone is unusable: {damage}; check its donor"
        path.unlink()
        return None

    async def _run_check(self, layout: CloneLayout, server: KeyServer) -> str | None:
        if not await asyncio.to_thread(_list_undecided, layout):
            return None
        command, pipe = layout.create_command(__name__), subprocess.PIPE
        child = await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe, stderr=pipe)
        try:
            output, error_output = await child.communicate(msgspec.json.encode(server))
        finally:
            if child.returncode is None:
                child.kill()
        if child.returncode:
            cause = error_output.decode(errors="replace").strip().rpartition("\n")[2]
            raise EngineError(f"the page check ended with exit_code={child.returncode}: {cause}")
        return output.decode(errors="replace").strip() or None


if __name__ == "__main__":
    main()
