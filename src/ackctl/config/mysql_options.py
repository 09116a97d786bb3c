"""The MySQL server options that ackctl fixes, and the validation of a user's additional options."""

import fnmatch
import functools
import posixpath
import re
from collections.abc import Mapping

from msgspec import Struct

from ackctl.config.mysql_log_paths import DEFAULT_LOG_PATHS, validate_log_paths
from ackctl.config.spec import ENCRYPTION_OPTION_NAMES

DURABILITY_OPTIONS = {
    "rpl_semi_sync_source_timeout": str(2**64 - 1),
    "rpl_semi_sync_source_wait_no_replica": "ON",
    "rpl_semi_sync_source_wait_point": "AFTER_SYNC",
    "sync_binlog": "1",
    "innodb_flush_log_at_trx_commit": "1",
    "binlog_error_action": "ABORT_SERVER",
    "binlog_order_commits": "ON",
    "binlog_format": "ROW",
}
"""`SET GLOBAL` can change these, so the driver checks them in every status read."""

REPLICATION_OPTIONS = {
    "gtid_mode": "ON",
    "enforce_gtid_consistency": "ON",
    "log_bin": DEFAULT_LOG_PATHS["log_bin"],
    "log_replica_updates": "ON",
    "relay_log": DEFAULT_LOG_PATHS["relay_log"],
    # ON abandons acknowledged transactions that are not applied yet.
    "relay_log_recovery": "OFF",
    "replica_preserve_commit_order": "ON",
    # A former primary that returns with an old disk must receive its own transactions.
    "replicate_same_server_id": "ON",
}

FENCING_OPTIONS = {
    "offline_mode": "ON",
    "read_only": "ON",
    "super_read_only": "ON",
    "skip_replica_start": "ON",
    "rpl_semi_sync_source_enabled": "OFF",
    "rpl_semi_sync_replica_enabled": "OFF",
    "binlog_expire_logs_auto_purge": "OFF",
    "persisted_globals_load": "OFF",
    "loose_mysqlx": "OFF",
}

SERVER_ID_OFFSET = 2**31
"""The ID is the same in every run, so the source never counts two runs of one instance as two acks."""


MAX_CONNECTION_COUNT = 100_000
UNLIMITED_CONNECTIONS = f"WITH MAX_USER_CONNECTIONS {MAX_CONNECTION_COUNT}"
"""An account's own limit exempts it from max_user_connections."""

OPTION_CHECK_PATH = "/v1/options/check"

TLS_OPTION_NAMES = ("ssl_ca", "ssl_cert", "ssl_key")
INVALID_TLS_FILES_PREFIX = "the present TLS files are invalid, so no restarted member could rejoin: "

SMALL_FOOTPRINT_OPTIONS = {
    "innodb_buffer_pool_size": "64M",
    "innodb_log_buffer_size": "8M",
    "innodb_redo_log_capacity": "32M",
    "innodb_read_io_threads": "2",
    "innodb_write_io_threads": "2",
    "innodb_purge_threads": "1",
    # innodb_log_writer_threads = OFF also ends the spinning, but can deadlock the redo log.
    "innodb_log_spin_cpu_pct_hwm": "0",
    "replica_parallel_workers": "32",
    "table_open_cache": "400",
    "performance_schema_digests_size": "500",
    "performance_schema_error_size": "0",
    "performance_schema_accounts_size": "0",
    "performance_schema_hosts_size": "0",
    "performance_schema_users_size": "0",
    "performance_schema_events_stages_history_long_size": "0",
    "performance_schema_events_statements_history_long_size": "0",
    "performance_schema_events_statements_history_size": "4",
    "performance_schema_events_transactions_history_long_size": "0",
    "performance_schema_events_waits_history_long_size": "0",
    "performance_schema_max_statement_stack": "1",
}
"""For many servers on one development machine."""

_REASONS_BY_PATTERN = {
    "|".join([*DURABILITY_OPTIONS, "rpl_semi_sync_.*"]): (
        "a commit could report success without being durable on the primary and ack_count replicas"
    ),
    "mysqlx": "the write gate cannot disconnect X Protocol clients, whose commits could lack acks",
    "|".join([*FENCING_OPTIONS, "init_file", "init_replica", "grant_tables", "group_replication.*"]): (
        "a server must start fenced, and only the agent may lift the fence"
    ),
    "|".join(DEFAULT_LOG_PATHS): "a log's option takes a path, and its name no prefix",
    "innodb_undo_directory": "the agent measures and reuses tablespaces only in the data directory",
    "|".join(
        [
            *REPLICATION_OPTIONS,
            "replicate_.*|binlog_do_db|binlog_ignore_db|replica_skip_errors|sql_replica_skip_counter",
            "replica_exec_mode|server_id|server_id_bits|innodb_force_recovery|innodb_read_only",
        ]
    ): "each copy must hold exactly the transactions that its GTID set names",
    "relay_log_space_limit": "a replica that reaches the limit stops acking while it appears connected",
    (
        "basedir|datadir|port|bind_address|networking|socket|pid_file|log_error|log_error_services|user"
        "|log_error_suppression_list|log_bin_index|relay_log_index|innodb_data_home_dir|innodb_directories"
        "|innodb_doublewrite_dir|daemonize|initialize.*|chroot"
        "|defaults_.*|plugin_load|clone|clone_valid_donor_list|clone_max_data_bandwidth|clone_ssl_.*"
        "|performance_schema|performance_schema_max_thread_(classes|instances)|replica_net_timeout"
    ): "the agent depends on its own value",
}
_INSTRUMENTATION_REASON = "the agent reads locks, statements and transactions from performance_schema"
_REQUIRED_INSTRUMENTS = (
    "error",
    "wait/lock/metadata/sql/mdl",
    "transaction",
    "statement/abstract/query",
    "statement/sql/xa_commit",
)
_REQUIRED_CONSUMERS = (
    "global_instrumentation",
    "thread_instrumentation",
    "statements_digest",
    "events_statements_current",
    "events_statements_history",
    "events_transactions_current",
)
_REASONS_BY_REQUIRED_SWITCH = {
    "innodb_log_writer_threads": "a full redo log could deadlock the server's checkpointer",
    "innodb_native_foreign_keys": "REPLACE on a parent row would delete its child rows only on the replicas",
    "innodb_validate_tablespace_paths": "a server would not notice at its start that a table is unreadable",
    **{f"performance_schema_consumer_{name}": _INSTRUMENTATION_REASON for name in _REQUIRED_CONSUMERS},
}
"""These options may only be ON."""
OPTIONS_BY_RUNTIME_VARIABLE = {
    **dict.fromkeys(
        (f"character_set_{name}" for name in ("client", "connection", "database", "results")),
        "character_set_server",
    ),
    **dict.fromkeys(("collation_connection", "collation_database"), "collation_server"),
    "max_insert_delayed_threads": "max_delayed_threads",
    "time_zone": "default_time_zone",
}
"""Global variables without a startup option, and the option that serves their purpose."""
_REASONS_BY_ASSIGNMENT_PATTERN = {
    **{
        f"{name}=.*": f"mysqld has no such startup option, and {option} sets that default"
        for name, option in OPTIONS_BY_RUNTIME_VARIABLE.items()
    },
    "(gtid_purged|keyring_operations|rbr_exec_mode)=.*": "mysqld has no such startup option",
    "caching_sha2_password_enforce_storage_format=(?!(off|false|0)$).*": (
        "ackctl stores its passwords in the format CRYPT5, so they could count as expired"
    ),
    (
        "performance_schema_(max_metadata_locks=(?!-1$).*|max_(stage|statement)_classes=.*"
        "|(digests|events_statements_history|setup_actors)_size=0+)"
    ): _INSTRUMENTATION_REASON,
    "max_prepared_stmt_count=0+": "the agent changes the accounts of a replica with prepared statements",
    "protocol_compression_algorithms=(?!.*uncompressed).*|thread_handling=(no.*|1)": (
        "the agent could not open its sessions"
    ),
    "(help|version|validate_config|tc_heuristic_recover|keyring_migration_.*)=(?!(off|false|0)$).*": (
        "the server would exit at each start"
    ),
}
_NAME_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9_.-]*")
_MODIFIER_PATTERN = re.compile(r"(loose|skip|disable|enable|maximum|plugin)_")
"""Each option of a plugin, InnoDB included, has a second name with the prefix `plugin_`."""
_DURABLE_FLUSH_METHODS = ("fsync", "O_DSYNC", "O_DIRECT", "O_DIRECT_NO_FSYNC")


class OptionCheck(Struct, frozen=True):
    """The request on which an agent runs `mysqld --validate-config`."""

    options: dict[str, str]
    accepted_names: frozenset[str]
    """The names that the cluster has already. Only their values are checked."""
    tls_cluster: str = ""
    """The cluster whose TLS files these options change."""


def normalize_option_name(name: str) -> str:
    return name.lower().replace("-", "_")


def remove_loose_prefixes(options: Mapping[str, str]) -> dict[str, str]:
    return {name.removeprefix("loose_"): value for name, value in options.items()}


def _list_aliases(name: str) -> list[str]:
    """Return the names that mysqld can resolve `name` to, with each modifier prefix removed in turn."""
    aliases = [normalize_option_name(name).replace("slave", "replica").replace("master", "source")]
    while modifier := _MODIFIER_PATTERN.match(aliases[-1]):
        aliases.append(aliases[-1][modifier.end() :])
    # mysqld reads `component.name` as `name` for the key cache `component`.
    return [*aliases, *(_list_aliases(name.partition(".")[2]) if "." in name else ())]


@functools.lru_cache(maxsize=4096)
def resolve_option_name(name: str) -> str:
    """Return `name` without its modifier prefixes, in one spelling."""
    return _list_aliases(name)[-1]


def _disables_required_instrument(assignment: str) -> bool:
    pattern, _, state = (part.strip(" /") for part in assignment.lower().partition("="))
    return state not in ("on", "true", "1", "yes") and (
        pattern.startswith("statement/")
        or bool(fnmatch.filter(_REQUIRED_INSTRUMENTS, pattern.replace("%", "*")))
    )


def _is_outside_instance(path: str) -> bool:
    return posixpath.normpath(path).startswith(("/", "../.."))


def _explain_refused_value(name: str, value: str) -> str | None:
    """A spec that an earlier release has stored can have such a value. Its servers start without it."""
    aliases = _list_aliases(name)
    match aliases[-1]:
        case switch if switch in _REASONS_BY_REQUIRED_SWITCH:
            if value.upper() not in ("ON", "TRUE", "1") or re.search("skip|disable", name.lower()):
                return _REASONS_BY_REQUIRED_SWITCH[switch]
        case "ssl_ca" | "ssl_cert" | "ssl_key" if len(aliases) > 1:
            return "the members verify each other only against the TLS options that have no prefix"
        case "performance_schema_instrument" if _disables_required_instrument(value):
            return _INSTRUMENTATION_REASON
        case "innodb_temp_tablespaces_dir" | "innodb_temp_data_file_path":
            if any(map(_is_outside_instance, value.split(";"))):
                return "servers that share a host would delete each other's temporary tablespaces"
    for pattern, reason in _REASONS_BY_ASSIGNMENT_PATTERN.items():
        if re.fullmatch(pattern, f"{aliases[-1]}={value.lower()}"):
            return reason
    return None


def remove_refused_values(options: Mapping[str, str]) -> dict[str, str]:
    return {name: value for name, value in options.items() if not _explain_refused_value(name, value)}


def _validate_tls_options(options: Mapping[str, str]) -> None:
    values = {_list_aliases(name)[-1]: value for name, value in options.items()}
    for name in TLS_OPTION_NAMES:
        if not values.get(name, "/").startswith("/"):
            raise ValueError(
                f"mysql.options.{name}={values[name]!r} is relative to the data directory, "
                "and a clone does not copy that file; use an absolute path"
            )
    versions = values.get("tls_version", "TLSv1.3")
    if "1.3" in versions:
        name, pattern, expected = "tls_ciphersuites", "GCM|CHACHA20", "a GCM or ChaCha20 suite"
    elif "1.2" in versions and "ssl_cert" not in values:
        name, pattern, expected = "ssl_cipher", "ECDSA", "an ECDSA cipher for the cluster's certificate"
    else:
        name, pattern, expected = "tls_version", r"1\.2", "TLSv1.2 or TLSv1.3"
    if name in values and not re.search(pattern, values[name]):
        raise ValueError(f"mysql.options.{name}={values[name]!r} would prevent replication; add {expected}")


def validate_mysql_options(options: Mapping[str, str]) -> None:
    """Raise `ValueError` for the first option that is malformed or would break a guarantee."""
    for name, value in options.items():
        if reason := _explain_refused_value(name, value):
            raise ValueError(f"mysql.options.{name}={value!r} cannot be set: {reason}; remove it")
    validate_stored_options(options)
    _validate_tls_options(options)


def validate_stored_options(options: Mapping[str, str]) -> None:
    """Apply only the rules that every release has applied before it stored a spec."""
    options = remove_refused_values(options)
    for name, value in options.items():
        if not _NAME_PATTERN.fullmatch(name):
            raise ValueError(f"mysql.options has the name {name!r}; expected {_NAME_PATTERN.pattern}")
        if not value.isprintable():
            raise ValueError(f"mysql.options.{name}={value!r} contains a control character")
        if normalize_option_name(name) in DEFAULT_LOG_PATHS:
            continue
        aliases = _list_aliases(name)
        for pattern, reason in _REASONS_BY_PATTERN.items():
            if any(re.fullmatch(pattern, alias) for alias in aliases):
                raise ValueError(f"mysql.options.{name} cannot be set: {reason}; remove it")
        is_durable_method = value.lower() in map(str.lower, _DURABLE_FLUSH_METHODS)
        if "innodb_flush_method" in aliases and value and not is_durable_method:
            raise ValueError(
                f"mysql.options.{name}={value!r} could lose commits in a power loss; "
                f"expected one of {', '.join(_DURABLE_FLUSH_METHODS)}"
            )
    validate_log_paths({normalize_option_name(name): value for name, value in options.items()})
    names = set(map(normalize_option_name, options))
    if 0 < len(missing_names := [name for name in TLS_OPTION_NAMES if name not in names]) < 3:
        raise ValueError(f"mysql.options lacks {', '.join(missing_names)}; set all three TLS options or none")


def is_option_enabled(options: Mapping[str, str], name: str) -> bool:
    return options.get(name, options.get(f"loose_{name}", "OFF")).upper() in ("ON", "TRUE", "1", "")


def needs_keyring(options: Mapping[str, str]) -> bool:
    return any(is_option_enabled(options, name) for name in ENCRYPTION_OPTION_NAMES)


def is_option_permitted(name: str) -> bool:
    """Return whether a server takes the option as the spec has it, which excludes the paths of the logs."""
    if name in DEFAULT_LOG_PATHS:
        return False
    try:
        validate_stored_options({name: ""})
    except ValueError:
        return False
    return True
