"""Exports transactions as the SQL that `mysqlbinlog` prints, which `mysql` can replay."""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import BinaryIO

from ackctl.engines.interface import EngineError
from ackctl.protocol.gtid import GtidSet

_GTID_PATTERN = re.compile(rb"SET @@SESSION\.GTID_NEXT= '([^']+:[0-9]+)'")


def find_mysqlbinlog(mysqld_path: str) -> str:
    server_directory = Path(mysqld_path).resolve().parent
    if program := shutil.which("mysqlbinlog", path=server_directory) or shutil.which("mysqlbinlog"):
        return program
    raise EngineError(f"mysqlbinlog is neither in {server_directory} nor on PATH; install the MySQL client")


def list_log_files(base_path: Path) -> list[Path]:
    return sorted(base_path.parent.glob(f"{base_path.name}.[0-9]*"), key=lambda path: int(path.suffix[1:]))


def _decode_logs(
    program: str, log_paths: list[Path], gtid_set: GtidSet, output: BinaryIO
) -> tuple[GtidSet, str]:
    """Return the transactions written to `output`, and the error text if mysqlbinlog failed."""
    command = [program, "--no-defaults", "--verbose", f"--include-gtids={gtid_set}", *map(str, log_paths)]
    result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True, check=False)
    output.seek(0)
    gtids = [match[1].decode() for line in output if (match := _GTID_PATTERN.match(line))]
    return GtidSet.parse(",".join(gtids)), result.stderr if result.returncode else ""


def export_transactions(
    program: str, binary_log_base: Path, relay_log_base: Path, gtid_set: GtidSet, output_path: Path
) -> None:
    """Search the binary logs from the newest to the oldest, and then the relay logs."""
    # A transaction can span relay log files, so those are decoded together.
    batches = [[path] for path in reversed(list_log_files(binary_log_base))]
    relay_log_paths = list_log_files(relay_log_base)
    batches += [relay_log_paths] if relay_log_paths else []
    missing_set, errors = gtid_set, ""
    with tempfile.TemporaryDirectory(dir=output_path.parent) as part_directory:
        part_paths: list[Path] = []
        for batch in batches:
            if not missing_set:
                break
            part_path = Path(part_directory, batch[0].name)
            with part_path.open("w+b") as part:
                found_set, error = _decode_logs(program, batch, missing_set, part)
            missing_set -= found_set
            errors += error
            if found_set:
                part_paths.insert(len(part_paths) if batch is relay_log_paths else 0, part_path)
        # A crash can leave a truncated last event, which matters only if a transaction is missing.
        if missing_set and errors:
            raise EngineError(f"mysqlbinlog could not export {missing_set}: {errors.strip()}")
        with output_path.open("wb") as output:
            output.write(f"# Requested: {gtid_set}\n# No longer in any log: {missing_set}\n".encode())
            for part_path in part_paths:
                with part_path.open("rb") as part:
                    shutil.copyfileobj(part, output)
            output.flush()
            os.fsync(output.fileno())
