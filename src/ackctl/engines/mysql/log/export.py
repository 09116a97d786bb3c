"""Exports transactions as the SQL that `mysqlbinlog` prints, which `mysql` can replay."""

import contextlib
import os
import re
import shutil
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE
from typing import IO, NamedTuple

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.formats.export_files import create_export
from ackctl.engines.mysql.formats.log_files import open_log
from ackctl.engines.mysql.log.log_tail import is_log_in_use
from ackctl.protocol.gtid import GtidSet

_MAGIC_SIZE = 4
_TRUNCATION_ERROR = "truncated in the middle of event"
"""A crash or a gap of batches ends a file so. The file has nothing more, so no retry would help."""
_GTID_PATTERN = re.compile(rb"SET @@SESSION\.GTID_NEXT= '([^']+:[0-9]+)'")


class _DecodeResult(NamedTuple):
    gtid_set: GtidSet
    """The transactions that were passed to `write_line`."""
    error: str
    """Empty unless a file is unreadable, or mysqlbinlog failed at anything but a truncated event."""
    is_truncated: bool


def find_mysqlbinlog(mysqld_path: str) -> str:
    server_directory = Path(mysqld_path).resolve().parent
    if program := shutil.which("mysqlbinlog", path=server_directory) or shutil.which("mysqlbinlog"):
        return program
    raise EngineError(f"mysqlbinlog is neither in {server_directory} nor on PATH; install the MySQL client")


def list_log_files(base_path: Path) -> list[Path]:
    paths = base_path.parent.glob(f"{base_path.name}.[0-9]*")
    return sorted(
        (path for path in paths if path.stem == base_path.name and path.suffix[1:].isdecimal()),
        key=lambda path: int(path.suffix[1:]),
    )


def find_last_log_file(base_path: Path, keyring_path: Path) -> Path | None:
    """An imported server can have its index elsewhere."""
    paths, index_path = list_log_files(base_path), base_path.with_name(f"{base_path.name}.index")
    if not paths or not index_path.exists():
        return paths[-1] if paths else None
    index = index_path.read_bytes()
    for path in paths[-2:]:
        # A rotation closes a file, creates the next one, and then adds that to the index.
        is_indexed_last = index.endswith(os.fsencode(f"{path.name}\n"))
        if is_indexed_last and (path == paths[-1] or not is_log_in_use(path, keyring_path)):
            return path
    raise EngineError(f"{paths[-1]} is not the last file in {index_path}")


def _feed_logs(log_paths: list[Path], keyring_path: Path, pipe: IO[bytes]) -> str:
    """Write the logs as one, and return the error text if one cannot be read."""
    try:
        with contextlib.suppress(BrokenPipeError), pipe:
            for index, path in enumerate(log_paths):
                with open_log(path, keyring_path) as log:
                    log.seek(_MAGIC_SIZE if index else 0)
                    shutil.copyfileobj(log, pipe)
    except (EngineError, OSError) as error:
        return f"{error}\n"
    return ""


def _decode_logs(
    program: str,
    log_paths: list[Path],
    keyring_path: Path,
    gtid_set: GtidSet,
    write_line: Callable[[bytes], object],
) -> _DecodeResult:
    command = [program, "--no-defaults", "--verbose", f"--include-gtids={gtid_set}", "-"]
    # mysqlbinlog buffers a large event in a temporary file, which must not reach a disk in clear text.
    environment = os.environ | ({"TMPDIR": "/dev/shm"} if keyring_path.exists() else {})
    with (
        ThreadPoolExecutor() as executor,
        subprocess.Popen(command, stdin=PIPE, stdout=PIPE, stderr=PIPE, env=environment) as child,
    ):
        assert child.stdin and child.stdout and child.stderr
        read_error = executor.submit(_feed_logs, log_paths, keyring_path, child.stdin)
        error_output = executor.submit(child.stderr.read)
        gtids = []
        for line in child.stdout:
            write_line(line)
            if match := _GTID_PATTERN.match(line):
                gtids.append(match[1].decode())
        error = error_output.result().decode(errors="replace") if child.wait() else ""
    is_truncated = _TRUNCATION_ERROR in error
    error = read_error.result() + ("" if is_truncated else error)
    return _DecodeResult(GtidSet.parse(",".join(gtids)), error, is_truncated)


def _group_relay_logs(
    program: str, log_paths: list[Path], keyring_path: Path, gtid_set: GtidSet
) -> list[list[Path]]:
    """A transaction can span files, so they are decoded together, but only up to a truncated event.

    mysqlbinlog would complete that event with the bytes of the next file.
    """
    groups: list[list[Path]] = []
    is_continued = False
    for path in log_paths:
        groups.append([*groups.pop(), path] if is_continued else [path])
        is_continued = not _decode_logs(program, [path], keyring_path, gtid_set, lambda _: None).is_truncated
    return groups


def export_transactions(
    program: str,
    binary_log_base: Path,
    relay_log_base: Path,
    keyring_path: Path,
    gtid_set: GtidSet,
    output_path: Path,
) -> GtidSet:
    """Search the binary logs and then the relay logs, each from the newest. Return what none has."""
    missing_set, errors = gtid_set, ""

    def search_logs(batches: list[list[Path]]) -> list[tuple[list[Path], GtidSet]]:
        nonlocal missing_set, errors
        parts: list[tuple[list[Path], GtidSet]] = []
        for batch in reversed(batches):
            if not missing_set:
                break
            found_set, error, _ = _decode_logs(program, batch, keyring_path, missing_set, lambda _: None)
            missing_set -= found_set
            errors += error
            if found_set:
                parts.insert(0, (batch, found_set))
        return parts

    parts = search_logs([[path] for path in list_log_files(binary_log_base)])
    if missing_set:
        relay_log_paths = list_log_files(relay_log_base)
        parts += search_logs(_group_relay_logs(program, relay_log_paths, keyring_path, missing_set))
    if missing_set and errors:
        raise EngineError(f"mysqlbinlog could not export {missing_set}: {errors.strip()}")
    with create_export(output_path, keyring_path) as write_output:
        write_output(f"# Requested: {gtid_set}\n# No longer in any log: {missing_set}\n".encode())
        for batch, found_set in parts:
            written_set, error, _ = _decode_logs(program, batch, keyring_path, found_set, write_output)
            if written_set != found_set:
                raise EngineError(f"mysqlbinlog could not export {found_set - written_set}: {error.strip()}")
    return missing_set
