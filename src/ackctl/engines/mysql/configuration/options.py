"""The MySQL server options that ackctl fixes, and the validation of a user's additional options."""

import re
from collections.abc import Mapping

from msgspec import Struct

from ackctl.config.spec import ENCRYPTION_OPTION_NAMES
from ackctl.engines.mysql.configuration.log_paths import DEFAULT_LOG_PATHS, validate_log_paths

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

REPLICA_USER_PREFIX = "ackctl_replica_"

IS_REPLICA_USER = f"REGEXP_LIKE(user, '^{REPLICA_USER_PREFIX}[0-9]+$', 'c')"
IS_OWN_USER = (
    f"(user IN ('ackctl_admin', 'ackctl_clone', 'ackctl_fence', 'ackctl_gate', 'ackctl_marker') "
    f"OR {IS_REPLICA_USER})"
)
"""By exact name, because a DBA's account can have the same prefix."""
MAX_CONNECTION_COUNT = 100_000
UNLIMITED_CONNECTIONS = f"WITH MAX_USER_CONNECTIONS {MAX_CONNECTION_COUNT}"
"""An account's own limit exempts it from max_user_connections."""

OPTION_CHECK_PATH = "/v1/options/check"

TLS_OPTION_NAMES = ("ssl_ca", "ssl_cert", "ssl_key")

SMALL_FOOTPRINT_OPTIONS = {
    "innodb_buffer_pool_size": "64M",
    "innodb_log_buffer_size": "8M",
    "innodb_redo_log_capacity": "32M",
    "innodb_read_io_threads": "2",
    "innodb_write_io_threads": "2",
    "innodb_purge_threads": "1",
    # innodb_log_writer_threads = OFF also ends the spinning, but at times stalls every commit for 100 ms.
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
_REASONS_BY_REQUIRED_SWITCH = {
    "innodb_native_foreign_keys": "REPLACE on a parent row would delete its child rows only on the replicas",
    "innodb_validate_tablespace_paths": "a server would not notice at its start that a table is unreadable",
}
"""These options may only be ON. A spec that an earlier release has stored can have another value."""
_NAME_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9_.-]*")
_MODIFIER_PATTERN = re.compile(r"(loose|skip|disable|enable|maximum|plugin)_")
"""Each option of a plugin, InnoDB included, has a second name with the prefix `plugin_`."""
_DURABLE_FLUSH_METHODS = ("fsync", "O_DSYNC", "O_DIRECT", "O_DIRECT_NO_FSYNC")


class OptionCheck(Struct, frozen=True):
    """The request on which an agent runs `mysqld --validate-config`."""

    options: dict[str, str]
    accepted_names: frozenset[str]
    """The names that the cluster has already. Only their values are checked."""


def normalize_option_name(name: str) -> str:
    return name.lower().replace("-", "_")


def _list_aliases(name: str) -> list[str]:
    """Return the names that mysqld can resolve `name` to, with each modifier prefix removed in turn."""
    aliases = [normalize_option_name(name).replace("slave", "replica").replace("master", "source")]
    while modifier := _MODIFIER_PATTERN.match(aliases[-1]):
        aliases.append(aliases[-1][modifier.end() :])
    # mysqld reads `component.name` as `name` for the key cache `component`.
    return [*aliases, *(_list_aliases(name.partition(".")[2]) if "." in name else ())]


def _find_disabled_switch(name: str, value: str) -> str | None:
    is_enabled = value.upper() in ("ON", "TRUE", "1") and not re.search("skip|disable", name.lower())
    switches = _REASONS_BY_REQUIRED_SWITCH.keys() & _list_aliases(name)
    return None if is_enabled else min(switches, default=None)


def remove_disabled_switches(options: Mapping[str, str]) -> dict[str, str]:
    return {name: value for name, value in options.items() if not _find_disabled_switch(name, value)}


def validate_mysql_options(options: Mapping[str, str]) -> None:
    """Raise `ValueError` for the first option that is malformed or would break a guarantee."""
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
        if switch := _find_disabled_switch(name, value):
            reason = _REASONS_BY_REQUIRED_SWITCH[switch]
            raise ValueError(f"mysql.options.{name}={value!r} cannot be set: {reason}; remove it")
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
        validate_mysql_options(remove_disabled_switches({name: ""}))
    except ValueError:
        return False
    return True
