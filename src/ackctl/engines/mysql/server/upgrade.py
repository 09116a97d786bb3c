"""Recovers crashed files before a new release upgrades them.

MySQL upgrades its system tables before it resolves prepared transactions. Those of an applier lock such a
table, so the upgrade would time out at every start, after it has made the files unusable for the old release.
So would the open transaction of an interrupted upgrade.
"""

import contextlib
import json
import re
import subprocess

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.transport.files import write_private_file

_SCRIPT_NAME = "recovery.sql"
"""It exists until the upgrade is complete, because the first run already records the new release."""


def read_program_version(program: str) -> str:
    output = subprocess.run([program, "--no-defaults", "--version"], capture_output=True, text=True).stdout
    return match[1] if (match := re.search(r" Ver (\d+\.\d+\.\d+)", output)) else ""


def _is_new_release(context: InstanceContext, program: str) -> bool:
    with contextlib.suppress(FileNotFoundError, ValueError, LookupError):
        history = json.loads((context.data_directory / "mysql_upgrade_history").read_bytes())
        version: str = history["upgrade_history"][-1]["version"]
        return version.partition("-")[0] != read_program_version(program)
    return False


def prepare_recovery_run(context: InstanceContext, program: str, *, was_shut_down: bool) -> list[str]:
    """Return the arguments of a run that only recovers and exits, or none if the start needs no such run."""
    path = context.runtime_directory.absolute() / _SCRIPT_NAME
    if not (path.exists() or _is_new_release(context, program)):
        return []
    write_private_file(path, "SET GLOBAL innodb_fast_shutdown = 1;\nSHUTDOWN;\n", is_durable=True)
    return [] if was_shut_down else ["--upgrade=MINIMAL", f"--init-file={path}"]


async def finish_upgrade(session: Session, context: InstanceContext) -> None:
    """Only a recovery run can accept `session` before the upgrade is complete."""
    path = context.runtime_directory / _SCRIPT_NAME
    if path.exists() and not await session.read_value("SELECT @@init_file LIKE %s", f"%/{_SCRIPT_NAME}"):
        path.unlink()
