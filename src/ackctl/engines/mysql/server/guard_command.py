"""The command and the environment that start mysqld under its guard."""

import importlib.util
import json
import sys
from collections.abc import Mapping
from pathlib import Path

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql import syscall_guard
from ackctl.engines.mysql.configuration.files import get_log_paths, read_started_options
from ackctl.engines.mysql.connection.credentials import ADMIN_USER, derive_password
from ackctl.engines.mysql.connection.secret_file import read_secrets
from ackctl.engines.mysql.connection.sessions import SOCKET_NAME
from ackctl.engines.mysql.formats.option_values import normalize_value
from ackctl.engines.mysql.syscall_guard.settings import SETTINGS_VARIABLE, GuardSettings

ROTATION_TIMEOUT = 10.0
"""Seconds. An agent releases the commits sooner, which spares the replicas a rebuild."""


def wrap_command(command: list[str]) -> list[str]:
    if (library := importlib.util.find_spec("pymysql")) is None or library.origin is None:
        raise EngineError("the guard of mysqld needs the package PyMySQL, which is not installed")
    main_path = Path(syscall_guard.__file__).with_name("__main__.py")
    return [sys.executable, "-I", "-S", str(main_path), str(Path(library.origin).parents[1]), *command]


def list_passwords(context: InstanceContext) -> list[str]:
    return [
        derive_password(context, ADMIN_USER, secret) for secret in read_secrets(context).list_candidates()
    ]


def _get_number(options: Mapping[str, str], name: str) -> int:
    values = (normalize_value(value) for key, value in options.items() if key.removeprefix("loose_") == name)
    return int(max((value for value in values if isinstance(value, float)), default=0))


def create_environment(context: InstanceContext) -> dict[str, str]:
    """Call after the option file of the start has been written."""
    options, log_paths = read_started_options(context), get_log_paths(context)
    log_base, relay_log_base = (
        str((context.data_directory.absolute() / log_paths[name]).with_suffix(""))
        for name in ("log_bin", "relay_log")
    )
    settings = GuardSettings(
        runtime_directory=str(context.runtime_directory.absolute()),
        server_socket_name=SOCKET_NAME,
        user=ADMIN_USER,
        passwords=list_passwords(context),
        log_base=log_base,
        relay_log_base=relay_log_base,
        keyring_path=str(context.keyring_path.absolute()),
        log_cache_size=_get_number(options, "binlog_cache_size"),
        open_files_limit=_get_number(options, "open_files_limit"),
        rotation_timeout=ROTATION_TIMEOUT,
    )
    return {SETTINGS_VARIABLE: json.dumps(settings)}
