"""The option files, SQL scripts and certificate in an instance's runtime directory."""

import contextlib
import os
import re
import uuid
from collections.abc import Mapping
from pathlib import Path

from ackctl.config.mysql_log_paths import DEFAULT_LOG_PATHS, REDO_OPTION
from ackctl.config.mysql_options import (
    DURABILITY_OPTIONS,
    FENCING_OPTIONS,
    MAX_CONNECTION_COUNT,
    REPLICATION_OPTIONS,
    SERVER_ID_OFFSET,
    UNLIMITED_CONNECTIONS,
    is_option_enabled,
    is_option_permitted,
    needs_keyring,
    normalize_option_name,
    remove_refused_values,
    validate_stored_options,
)
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.log_volumes import load_layout
from ackctl.engines.mysql.configuration import temporary_tablespaces
from ackctl.engines.mysql.configuration.imported import load_imported_server
from ackctl.engines.mysql.configuration.keyring import get_linked_options
from ackctl.engines.mysql.configuration.restored_accounts import format_password_resets
from ackctl.engines.mysql.configuration.script_variables import format_assignments
from ackctl.engines.mysql.connection.credentials import (
    ADMIN_USER,
    CLONE_USER,
    IS_OWN_USER,
    IS_REPLICA_USER,
    MARKER_USER,
    ROOT_USER,
    SUPERUSER,
    derive_certificate,
    derive_password,
    get_instance_number,
)
from ackctl.engines.mysql.connection.password_hash import format_identification
from ackctl.engines.mysql.connection.sessions import (
    ROOT_OPTION_FILE_NAME,
    SOCKET_NAME,
    SUPERUSER_OPTION_FILE_NAME,
    read_login,
)
from ackctl.engines.mysql.formats.server_uuids import create_guarded_uuid
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.transport.files import sync_directory, write_private_file

OPTION_FILE_NAME = "my.cnf"
INIT_FILE_NAME = "init.sql"
ERROR_LOG_NAME = "error.log"
CERTIFICATE_NAME = "cluster.pem"
KEY_NAME = "cluster.key"
EARLIER_UUIDS_NAME = "earlier-uuids"
EARLIER_UUID_COUNT = 9
"""Covers three starts, each of which can have two preparatory runs."""

NATIVE_FOREIGN_KEYS = "innodb_native_foreign_keys"
"""New in 9.6. With OFF, REPLACE on a parent row deletes its child rows only on the replicas."""
FOREIGN_KEY_VERIFICATION_VIEW = "ackctl.foreign_keys_verified"
"""Its existence states that the copies have no such difference."""

TRUSTED_CREATORS_OPTION = "log_bin_trust_function_creators"
"""With OFF, a trigger or function needs SUPER. That protects only a log in the format STATEMENT."""

LOG_WRITER_THREADS = "innodb_log_writer_threads"

DEFAULT_OPTIONS = {
    TRUSTED_CREATORS_OPTION: "ON",
    f"loose_{NATIVE_FOREIGN_KEYS}": "ON",
    # Workers commit in order, so their number bounds how many transactions share an fsync.
    "replica_parallel_workers": "64",
    # A relay carries one stream.
    "clone_max_concurrency": "1",
    # The longest interruption of the network, in minutes, after which MySQL can resume a clone.
    "clone_donor_timeout_after_network_failure": "30",
    # A clone and a restart load the listed pages before they serve.
    "innodb_buffer_pool_dump_pct": "100",
    # Without them the checkpointer writes redo itself, and then waits for ever for its own checkpoint.
    LOG_WRITER_THREADS: "ON",
    "max_connections": "1000",
    # A demotion must assume that a CALL with this many transactions, including SELECTs, has committed.
    "performance_schema_events_transactions_history_size": "100",
    # A replica that connects cannot ack until the primary has scanned one log file from its start.
    "max_binlog_size": "128M",
    # A larger transaction needs a file in tmpdir, and MySQL mishandles a failed write of that file.
    "binlog_cache_size": "1M",
    # The built-in default differs between distributions, and a clone requires equal values.
    "character_set_server": "utf8mb4",
    # Without a host cache, a load balancer's TCP checks never get its host blocked.
    "host_cache_size": "0",
    "skip_name_resolve": "ON",
    # A clone copies the tables of these engines without their rows, but with the GTIDs that wrote them.
    "disabled_storage_engines": "ARCHIVE,BLACKHOLE,CSV,FEDERATED,MEMORY,MyISAM",
    "auto_generate_certs": "OFF",
    "sha256_password_auto_generate_rsa_keys": "OFF",
}
"""The user's options override these."""

DEFAULT_REDO_CAPACITY = str(2 * 1024**3)
"""A donor stalls and aborts its clone when the redo archiver falls this far behind. MySQL's is 100 MiB."""
_REDO_SIZING_OPTIONS = {"innodb_redo_log_capacity", "innodb_log_file_size", "innodb_dedicated_server"}

_ENCRYPTED_FLUSH_OPTIONS = {"loose_innodb_doublewrite_pages": "16"}
"""InnoDB has 128 buffers for encrypted writes, and yields the CPU 384 times for each page beyond them.

By default each page cleaner writes 128 pages at once (journal/decisions/after-the-copy.md).
"""

_EMPTY_RECIPIENT_OPTIONS = {
    "max_allowed_packet": "64M",
    "innodb_buffer_pool_size": "64M",
    "innodb_log_buffer_size": "8M",
    "innodb_redo_log_capacity": "32M",
}
"""These override the user's options until a clone has replaced the data. Allocation dominates a start."""

_RECIPIENT_INITIALIZATION_OPTIONS = _EMPTY_RECIPIENT_OPTIONS | {
    "innodb_doublewrite": "OFF",
    "innodb_flush_log_at_trx_commit": "0",
}
"""The shutdown that ends an initialization syncs every file, and an interrupted one starts over."""

LOG_OPTIONS = {"log_error_verbosity": "3", "log_error_suppression_list": "MY-010914"}
"""A refused login, which reveals an unmanaged copy, is a note. So is each aborted connection."""

_RUNTIME_OPTIONS = LOG_OPTIONS | {"event_scheduler": "OFF"}
"""These override the user's options, and the driver sets them on the running server."""

_FLAG_NAMES = ("ansi", "core_file", "skip_new", "skip_stack_trace")
"""mysqld rejects these options with any value."""
_OPTION_LINE_PATTERN = re.compile(r'^([\w.]+)(?:="(.*)")?$', re.MULTILINE)

PLUGIN_LIBRARIES = {
    "rpl_semi_sync_source": "semisync_source.so",
    "rpl_semi_sync_replica": "semisync_replica.so",
    "clone": "mysql_clone.so",
}
PLUGIN_OPTIONS = {
    "plugin_load": ";".join(PLUGIN_LIBRARIES.values()),
    **dict.fromkeys(PLUGIN_LIBRARIES, "FORCE_PLUS_PERMANENT"),
}

MARKER_TABLE_STATEMENTS = (
    "CREATE DATABASE IF NOT EXISTS ackctl",
    "CREATE TABLE IF NOT EXISTS ackctl.markers (id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY, "
    "written_at DATETIME(6) NOT NULL) ENGINE = InnoDB",
)

_FENCING_SCRIPT = f"""\
SET sql_log_bin = 0;
UPDATE mysql.user SET account_locked = 'Y' WHERE {IS_REPLICA_USER};
UPDATE mysql.user SET max_user_connections = {MAX_CONNECTION_COUNT} WHERE {IS_OWN_USER};
FLUSH PRIVILEGES;
"""
"""mysqld runs `init_file` before it accepts a connection and before it enables `super_read_only`."""


def write_option_file(path: Path, group: str, options: Mapping[str, object]) -> None:
    lines = [f"[{group}]"]
    for name, value in options.items():
        escaped_value = str(value).replace("\\", "\\\\").replace('"', '\\"')
        is_flag = name.removeprefix("loose_") in _FLAG_NAMES and value == "ON"
        lines.append(name if is_flag else f'{name}="{escaped_value}"')
    write_private_file(path, "\n".join(lines) + "\n")


def _get_declared_options(context: InstanceContext) -> dict[str, str]:
    assert isinstance(context.settings, MysqlSettings)
    try:
        validate_stored_options(context.settings.options)
    except ValueError as error:
        raise EngineError(str(error)) from None
    declared_options = context.settings.get_server_options()
    return {normalize_option_name(name): value for name, value in declared_options.items()}


def get_declared_log_paths(context: InstanceContext) -> dict[str, str]:
    """Only an initialization applies these. A server that started without its logs would lose them."""
    return {
        name: value for name, value in _get_declared_options(context).items() if name in DEFAULT_LOG_PATHS
    }


def get_log_paths(context: InstanceContext) -> dict[str, str]:
    """Return the paths that the server uses. A relative one is in the data directory."""
    layout, imported_server = (
        load_layout(context.runtime_directory),
        load_imported_server(context.runtime_directory),
    )
    paths = {
        "log_bin": layout.log_base,
        "relay_log": layout.relay_log_base,
        REDO_OPTION: layout.redo_directory,
    }
    paths = imported_server.options if imported_server else paths
    return {name: paths.get(name) or default for name, default in DEFAULT_LOG_PATHS.items()}


def get_user_options(context: InstanceContext) -> dict[str, str]:
    options = {
        name: value for name, value in _get_declared_options(context).items() if name not in DEFAULT_LOG_PATHS
    }
    imported_server = load_imported_server(context.runtime_directory)
    return remove_refused_values(imported_server.add_own_options(options) if imported_server else options)


def is_option_declared(context: InstanceContext, name: str) -> bool:
    return not get_user_options(context).keys().isdisjoint((name, f"loose_{name}"))


def get_server_options(context: InstanceContext) -> dict[str, str]:
    """Return the user's options, with those that only this imported server has."""
    imported_server = load_imported_server(context.runtime_directory)
    return get_user_options(context) | (imported_server.options if imported_server else {})


def get_default_options(context: InstanceContext) -> dict[str, str]:
    """A default redo capacity would override the other options that size the redo log."""
    assert isinstance(context.settings, MysqlSettings)
    names = {normalize_option_name(name).removeprefix("loose_") for name in context.settings.options}
    return DEFAULT_OPTIONS | (
        {} if names & _REDO_SIZING_OPTIONS else {"innodb_redo_log_capacity": DEFAULT_REDO_CAPACITY}
    )


def get_authority_path(context: InstanceContext) -> str:
    """Return the certificate against which replicas and clone recipients verify their peer."""
    default_path = context.runtime_directory.absolute() / CERTIFICATE_NAME
    return get_user_options(context).get("ssl_ca", str(default_path))


def write_credential_files(context: InstanceContext) -> None:
    directory = context.runtime_directory.absolute()
    certificate, key = derive_certificate(context)
    write_private_file(directory / CERTIFICATE_NAME, certificate)
    write_private_file(directory / KEY_NAME, key)
    _write_login_files(context, _read_login_user(directory / ROOT_OPTION_FILE_NAME) or ROOT_USER)


def _read_login_user(path: Path) -> str | None:
    """A power loss can leave the file empty."""
    with contextlib.suppress(OSError):
        return read_login(path)[0]
    return None


def _write_login_files(context: InstanceContext, administrator: str) -> None:
    directory = context.runtime_directory.absolute()
    for name, user in ((SUPERUSER_OPTION_FILE_NAME, SUPERUSER), (ROOT_OPTION_FILE_NAME, administrator)):
        login = {"user": user, "password": derive_password(context, user), "socket": directory / SOCKET_NAME}
        write_option_file(directory / name, "client", login)


def ensure_login_files(context: InstanceContext, administrator: str) -> None:
    """Make `administrator` the user of root.cnf."""
    names = (ROOT_OPTION_FILE_NAME, SUPERUSER_OPTION_FILE_NAME)
    if [_read_login_user(context.runtime_directory / name) for name in names] != [administrator, SUPERUSER]:
        _write_login_files(context, administrator)


def _get_flush_options(context: InstanceContext, *, is_initialization: bool) -> dict[str, str]:
    """A start with fewer pages truncates the doublewrite files before it repairs torn pages from them."""
    if is_initialization:
        return _ENCRYPTED_FLUSH_OPTIONS if needs_keyring(get_user_options(context)) else {}
    with contextlib.suppress(FileNotFoundError):
        options = read_started_options(context)
        if options.items() >= _ENCRYPTED_FLUSH_OPTIONS.items() and "innodb_doublewrite_pages" not in options:
            return _ENCRYPTED_FLUSH_OPTIONS
    return {}


def _write_server_files(context: InstanceContext, script: str, fixed_options: Mapping[str, object]) -> None:
    directory = context.runtime_directory.absolute()
    write_credential_files(context)
    is_initialization = "plugin_load" not in fixed_options
    flush_options = _get_flush_options(context, is_initialization=is_initialization)
    tuning_options = get_default_options(context) | flush_options | get_user_options(context)
    if is_initialization:
        # Initialization loads no plugin, so it must ignore their options. The start reports unknown ones.
        tuning_options = {
            f"loose_{name.removeprefix('loose_')}": value for name, value in tuning_options.items()
        }
    else:
        script += format_assignments(tuning_options)
    write_private_file(directory / INIT_FILE_NAME, script)
    options = {
        # plugin_load discards each plugin_load_add that precedes it.
        **{name: value for name, value in fixed_options.items() if name == "plugin_load"},
        "ssl_cert": directory / CERTIFICATE_NAME,
        "ssl_key": directory / KEY_NAME,
        **tuning_options,
        **({"user": "root"} if os.geteuid() == 0 else {}),
        "datadir": context.data_directory.absolute(),
        REDO_OPTION: get_log_paths(context)[REDO_OPTION],
        "log_error": directory / ERROR_LOG_NAME,
        "init_file": directory / INIT_FILE_NAME,
        # mysqld resolves this against datadir. An absolute path could exceed the limit of sun_path.
        "socket": os.path.relpath((directory / SOCKET_NAME).resolve(), context.data_directory.resolve()),
        **fixed_options,
        **get_linked_options(context),
    }
    write_option_file(directory / OPTION_FILE_NAME, "mysqld", options)


def read_earlier_uuids(context: InstanceContext) -> list[str]:
    """Return the UUIDs of the last runs, which may have logged a no-op just before their end."""
    path = context.runtime_directory / EARLIER_UUIDS_NAME
    return path.read_text().split() if path.exists() else []


def renew_server_uuid(context: InstanceContext) -> None:
    """Give the next start a new UUID. The server's own UUID would depend on the clock."""
    if (path := context.data_directory / "auto.cnf").exists():
        uuids = read_earlier_uuids(context) + re.findall(
            r"server-uuid=(\S+)", path.read_text(errors="replace")
        )
        write_private_file(
            context.runtime_directory / EARLIER_UUIDS_NAME, " ".join(uuids[-EARLIER_UUID_COUNT:])
        )
    text = f"[auto]\nserver-uuid={create_guarded_uuid()}\n"
    write_private_file(path, text, is_durable=True)


def _get_fixed_options(context: InstanceContext) -> dict[str, object]:
    """These override the user's options."""
    imported_server = load_imported_server(context.runtime_directory)
    return {
        "bind_address": context.bind_host,
        "port": context.port,
        "pid_file": context.runtime_directory.absolute() / "server.pid",
        "server_id": SERVER_ID_OFFSET + get_instance_number(context, context.instance),
        "replica_net_timeout": round(TIMEOUTS.replication),
        "relay_log_purge": "ON",
        "clone_ssl_ca": get_authority_path(context),
        **PLUGIN_OPTIONS,
        **DURABILITY_OPTIONS,
        **REPLICATION_OPTIONS,
        **get_log_paths(context),
        **FENCING_OPTIONS,
        **_RUNTIME_OPTIONS,
        **(imported_server.get_usable_options() if imported_server else {}),
    }


def link_imported_socket(context: InstanceContext, *, is_starting: bool = False) -> None:
    """Without the original socket's directory, a start puts its socket in the data directory.

    The server's former service creates that directory, and then the original socket.
    """
    server, link = load_imported_server(context.runtime_directory), context.runtime_directory / SOCKET_NAME
    if server is None or "socket" not in server.options:
        return
    original_path = context.data_directory.resolve() / server.options["socket"]
    path = original_path if original_path.parent.is_dir() else context.data_directory.resolve() / SOCKET_NAME
    if (is_starting or original_path.exists()) and link.resolve() != path.resolve():
        link.unlink(missing_ok=True)
        link.symlink_to(path)


def write_option_files(context: InstanceContext) -> None:
    """Prepare a fenced start that needs no agent, as by the former service of an imported server."""
    _write_server_files(context, _FENCING_SCRIPT, _get_fixed_options(context))


def prepare_start(context: InstanceContext, *, is_empty_recipient: bool) -> None:
    """Prepare a fenced start by the agent. No server may be running."""
    options = temporary_tablespaces.prepare_directory(context, get_server_options(context))
    options |= _EMPTY_RECIPIENT_OPTIONS if is_empty_recipient else {}
    script = format_password_resets(context) + _FENCING_SCRIPT
    _write_server_files(context, script, {**options, **_get_fixed_options(context)})


def write_unfenced_option_files(context: InstanceContext, script: str, options: Mapping[str, object]) -> None:
    """No agent writes these files again after a power loss, so they are synced."""
    _write_server_files(context, script, {**_get_fixed_options(context), **options})
    for name in (
        OPTION_FILE_NAME,
        ROOT_OPTION_FILE_NAME,
        SUPERUSER_OPTION_FILE_NAME,
        INIT_FILE_NAME,
        CERTIFICATE_NAME,
        KEY_NAME,
    ):
        with (context.runtime_directory / name).open("rb") as file:
            os.fsync(file.fileno())
    sync_directory(context.runtime_directory)


def read_started_options(context: InstanceContext) -> dict[str, str]:
    return {
        match[1]: "ON" if match[2] is None else re.sub(r"\\(.)", r"\1", match[2])
        for match in _OPTION_LINE_PATTERN.finditer((context.runtime_directory / OPTION_FILE_NAME).read_text())
    }


def find_changed_options(context: InstanceContext) -> dict[str, str | None]:
    """Return the user's options that differ from those of the last start, with None for a removed one."""
    directory = context.runtime_directory.absolute()
    started_options = read_started_options(context)
    # Only the empty recipient of a clone reads clone_max_concurrency.
    fixed_names = {"clone_max_concurrency", *_get_fixed_options(context), *get_linked_options(context)}
    fixed_names |= temporary_tablespaces.list_own_options(started_options)
    options = get_user_options(context)
    defaults = get_default_options(context) | {
        **_ENCRYPTED_FLUSH_OPTIONS,
        "ssl_cert": str(directory / CERTIFICATE_NAME),
        "ssl_key": str(directory / KEY_NAME),
    }
    return {
        name: options.get(name)
        for name in (started_options.keys() | options.keys()) - fixed_names
        if started_options.get(name) != options.get(name, defaults.get(name)) and is_option_permitted(name)
    }


def list_account_statements(context: InstanceContext) -> list[str]:
    def identify(user: str) -> str:
        return format_identification(derive_password(context, user))

    return [
        f"CREATE USER IF NOT EXISTS {ADMIN_USER}@localhost {identify(ADMIN_USER)}",
        f"GRANT ALL ON *.* TO {ADMIN_USER}@localhost WITH GRANT OPTION",
        # With an active role, privilege checks use a cache. Without one, SET offline_mode needs the ACL
        # lock, which an account statement holds for as long as it waits for acks.
        "CREATE ROLE IF NOT EXISTS ackctl_gate",
        f"GRANT ackctl_gate TO {ADMIN_USER}@localhost",
        f"SET DEFAULT ROLE ackctl_gate TO {ADMIN_USER}@localhost",
        f"CREATE USER IF NOT EXISTS {MARKER_USER}@localhost {identify(MARKER_USER)}",
        f"GRANT CONNECTION_ADMIN ON *.* TO {MARKER_USER}@localhost",
        f"GRANT SELECT, INSERT, DELETE ON ackctl.* TO {MARKER_USER}@localhost",
        # The recipient runs CLONE as the local account. The donor's relay logs in with the remote one, or
        # with the local one if it connects over loopback and the server resolves host names.
        f"CREATE USER IF NOT EXISTS {CLONE_USER}@localhost {identify(CLONE_USER)}",
        f"GRANT CLONE_ADMIN, BACKUP_ADMIN, CONNECTION_ADMIN ON *.* TO {CLONE_USER}@localhost",
        f"CREATE USER IF NOT EXISTS {CLONE_USER} {identify(CLONE_USER)} REQUIRE SSL",
        f"GRANT BACKUP_ADMIN, CONNECTION_ADMIN ON *.* TO {CLONE_USER}",
        f"ALTER USER {ADMIN_USER}@localhost, {MARKER_USER}@localhost, {CLONE_USER}@localhost, {CLONE_USER} "
        f"{UNLIMITED_CONNECTIONS} PASSWORD EXPIRE NEVER",
    ]


def write_initialization_files(context: InstanceContext, *, is_first_copy: bool) -> None:
    """Prepare `mysqld --initialize-insecure`. A clone replaces everything that the script creates."""
    statements = [
        f"ALTER USER {ROOT_USER}@localhost {format_identification(derive_password(context, ROOT_USER))}",
        f"CREATE USER {SUPERUSER}@localhost {format_identification(derive_password(context, SUPERUSER))} "
        f"{UNLIMITED_CONNECTIONS} PASSWORD EXPIRE NEVER",
        f"GRANT ALL ON *.* TO {SUPERUSER}@localhost WITH GRANT OPTION",
        f"GRANT PROXY ON ''@'' TO {SUPERUSER}@localhost WITH GRANT OPTION",
        f"REVOKE PROXY ON ''@'' FROM {ROOT_USER}@localhost",
        *list_account_statements(context),
    ]
    if is_first_copy and is_option_enabled(get_user_options(context), "default_table_encryption"):
        # An initialization ignores the option. The histograms in the tablespace mysql hold values of rows.
        statements += ["SET default_table_encryption = ON", "ALTER TABLESPACE mysql ENCRYPTION = 'Y'"]
    if is_first_copy:
        statements += [
            *MARKER_TABLE_STATEMENTS,
            f"CREATE SQL SECURITY INVOKER VIEW {FOREIGN_KEY_VERIFICATION_VIEW} AS SELECT 1",
            f"INSERT INTO mysql.gtid_executed VALUES ('{uuid.uuid4()}', 1, 1, '')",
        ]
    script = "".join(f"{statement};\n" for statement in statements)
    if is_first_copy and context.mysql_bootstrap_file:
        script += context.mysql_bootstrap_file.read_text()
    options = temporary_tablespaces.prepare_directory(context, get_server_options(context))
    options |= {} if is_first_copy else _RECIPIENT_INITIALIZATION_OPTIONS
    # No server starts on the files of an initialization that ends with innodb_fast_shutdown=2.
    _write_server_files(context, script, options | {"innodb_fast_shutdown": "1"})
