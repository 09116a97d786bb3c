"""Lets mysqld itself check server options."""

import os
import subprocess
import tempfile
from collections.abc import Collection, Mapping
from pathlib import Path

from ackctl.config.mysql_log_paths import DEFAULT_LOG_PATHS
from ackctl.config.mysql_options import (
    TLS_OPTION_NAMES,
    normalize_option_name,
    validate_mysql_options,
)
from ackctl.engines.mysql.configuration import files
from ackctl.engines.mysql.configuration.keyring import find_keyring_conflict
from ackctl.engines.mysql.configuration.tls_files import TlsFiles, find_cipher_error, find_handshake_error
from ackctl.engines.mysql.connection.sessions import Session

_EXTENSION_VARIABLE_QUERY = """
    SELECT variable_name AS name FROM performance_schema.global_variables;
    SELECT LOWER(name) AS name FROM mysql.plugin
"""


async def read_extension_variables(session: Session) -> set[str]:
    """Return the names of the variables of the installed components and plugins."""
    variables, plugins = await session.execute_batch(_EXTENSION_VARIABLE_QUERY)
    plugin_names = tuple(row["name"] for row in plugins)
    names = (row["name"] for row in variables)
    return {*plugin_names, *(name for name in names if "." in name or name.startswith(plugin_names))}


def find_option_error(program: str, options: Mapping[str, str], known_names: Collection[str]) -> str | None:
    """Return why `mysqld --validate-config` rejects `options`, or None.

    It opens no data directory, so it lacks the installed plugins and components. It therefore accepts
    `known_names` even if they are unknown to it.
    """
    try:
        validate_mysql_options(options)
    except ValueError as error:
        return str(error)
    options = {normalize_option_name(name): value for name, value in options.items()}
    if conflict := find_keyring_conflict(program, options):
        return conflict
    if "ssl_ca" in options:
        tls_files = TlsFiles._make(options[name] for name in TLS_OPTION_NAMES)
        if handshake_error := find_handshake_error(tls_files, tls_files):
            return handshake_error
    if cipher_error := find_cipher_error(options):
        return cipher_error
    options = {
        f"loose_{name}" if name in known_names else name: value
        for name, value in options.items()
        if name not in DEFAULT_LOG_PATHS
    }
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, files.OPTION_FILE_NAME)
        files.write_option_file(
            path, "mysqld", {**files.PLUGIN_OPTIONS, **files.DEFAULT_OPTIONS, **options, "datadir": directory}
        )
        result = subprocess.run(
            [program, f"--defaults-file={path}", "--validate-config"],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            errors="replace",
        )
    errors = [line.split("] ", 3)[-1] for line in result.stderr.splitlines() if "[ERROR]" in line]
    # A bad value of a plugin's loose_ option gives exit status 0, but that plugin would not start.
    if result.returncode == 0 and not errors:
        return None
    causes = [error for error in errors if error != "Aborting"] or result.stderr.splitlines()[:1]
    cause = " ".join(causes[:2]).replace(f"{program}: ", "")
    return cause or f"{os.path.basename(program)} exited with status {result.returncode}"
