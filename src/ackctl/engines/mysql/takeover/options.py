"""Divides a server's options into those of the cluster, which clones share, and those of that one server."""

import posixpath
import re

from ackctl.config.mysql_options import (
    DURABILITY_OPTIONS,
    FENCING_OPTIONS,
    OPTIONS_BY_RUNTIME_VARIABLE,
    REPLICATION_OPTIONS,
    TLS_OPTION_NAMES,
    is_option_permitted,
)
from ackctl.engines.mysql.configuration.files import NATIVE_FOREIGN_KEYS, TRUSTED_CREATORS_OPTION
from ackctl.engines.mysql.configuration.script_variables import SCRIPT_VARIABLE_DEFAULTS
from ackctl.engines.mysql.configuration.temporary_tablespaces import list_own_options
from ackctl.engines.mysql.takeover.messages import ServerFacts

GENERATED_CERTIFICATE_NAME = "server-cert.pem"
_GENERATED_CERTIFICATE_PATTERN = re.compile(rf"|{re.escape(GENERATED_CERTIFICATE_NAME)}|/.*/run/cluster\.pem")
"""None, the one that MySQL generates, or the cluster's after an interrupted import."""
_LOCAL_PATTERN = re.compile(
    r"basedir|bind_address|report_.*|admin_(address|port)|mysqlx_(port|socket|bind_address)|.*_log_file"
    r"|innodb_(data_home_dir|directories|log_group_home_dir|undo_directory|doublewrite_dir)"
)
_FORMAT_NAMES = ("lower_case_table_names", "innodb_page_size", "innodb_data_file_path")
"""The data directory fixes these, so the server keeps them even if a later spec omits them."""
_PRESERVED_NAMES = (
    "character_set_server",
    "collation_server",
    "skip_name_resolve",
    "disabled_storage_engines",
)
"""ackctl's defaults for these would change what applications see, or prevent a clone."""
_IGNORED_NAMES = frozenset(
    {
        "gtid_purged",
        "keyring_operations",
        "rbr_exec_mode",
        *OPTIONS_BY_RUNTIME_VARIABLE,
        "report_password",
        "plugin_load_add",
        *TLS_OPTION_NAMES,
    }
)
"""The first have no startup option. ackctl loads its plugins, and any other in an option is a blocker."""
_LOCAL_NAMES = (
    "datadir",
    "port",
    "socket",
    "pid_file",
    "server_id",
    "user",
    "log_bin",
    "log_bin_index",
    "relay_log",
    "relay_log_index",
)
_UNTRACKED_DEFAULTS = {
    "autocommit": "ON",
    "time_zone": "SYSTEM",
    "transaction_isolation": "REPEATABLE-READ",
    "transaction_read_only": "OFF",
}
_UNSUPPORTED_PATTERN = re.compile(
    r"init_(file|replica|slave)|grant_tables|group_replication.*|chroot|server_id_bits"
    r"|replicate_(do|ignore|wild|rewrite)_.*|binlog_(do|ignore)_db"
)
_OWN_SCRIPT_PATTERN = re.compile(r"/.*/run/init\.sql")
"""An interrupted import has appended ackctl's init_file."""
_CUMULATIVE_NAMES = ("performance_schema_instrument", "performance_schema_meter")
"""Each line of these adds to the previous ones, but a spec holds one value for a name."""
_PREFIX_PATTERN = re.compile(r"^(loose_)?((skip|disable|enable)_)?")
_FIXED_VALUES = DURABILITY_OPTIONS | REPLICATION_OPTIONS | FENCING_OPTIONS
_BOOLEAN_VALUES = {"1": "ON", "TRUE": "ON", "0": "OFF", "FALSE": "OFF"}


def has_own_certificate(facts: ServerFacts) -> bool:
    return not _GENERATED_CERTIFICATE_PATTERN.fullmatch(facts.variables["ssl_cert"])


def _resolve_name(name: str, facts: ServerFacts) -> str:
    """Return the variable that the option `name` sets, or `name` if there is none."""
    unprefixed_name = _PREFIX_PATTERN.sub("", name)
    # A deprecated alias has the same value as the variable that replaces it.
    for candidate in (name.removeprefix("loose_"), unprefixed_name):
        for alias in (candidate.replace("slave", "replica").replace("master", "source"), candidate):
            if alias in facts.variables:
                return alias
    return "time_zone" if unprefixed_name == "default_time_zone" else name


def _get_configured_options(facts: ServerFacts) -> dict[str, str]:
    """The effective value wins over the written one."""
    options = {_resolve_name(name, facts): value for name, value in facts.option_lines}
    names = {*options, *_PRESERVED_NAMES, *(_resolve_name(name, facts) for name in facts.configured_names)}
    # variables_info misses these if an option line that has since been removed set them.
    names |= {name for name, default in _UNTRACKED_DEFAULTS.items() if facts.variables.get(name) != default}
    # variables_info also lists a variable that only a session has set.
    names -= {
        name for name, default in SCRIPT_VARIABLE_DEFAULTS.items() if facts.variables.get(name) == default
    }
    for name in (NATIVE_FOREIGN_KEYS, TRUSTED_CREATORS_OPTION):
        if _normalize_value(options.get(name, "")) == "ON" and facts.variables.get(name) == "OFF":
            # An earlier import has appended this default, which is not in effect yet.
            del options[name]
            names.remove(name)
    options |= {name: facts.variables[name] for name in names & facts.variables.keys()}
    if "time_zone" in options:
        options["default_time_zone"] = options.pop("time_zone")
    # A released server keeps the temporary directory of its last start by an agent.
    return {
        name: options[name] for name in sorted(options.keys() - _IGNORED_NAMES - list_own_options(options))
    }


def _normalize_value(value: str) -> str:
    return _BOOLEAN_VALUES.get(value.upper(), value.upper())


def _has_fixed_value(name: str, value: str) -> bool:
    """A name with a prefix that negates its value, such as `skip_`, matches no fixed option."""
    name = name.removeprefix("loose_").replace("slave", "replica").replace("master", "source")
    fixed_value = _FIXED_VALUES.get(name, _FIXED_VALUES.get(f"loose_{name}"))
    return fixed_value is not None and _normalize_value(value) == _normalize_value(fixed_value)


def list_replaced_options(facts: ServerFacts) -> list[str]:
    """Return the written options for which the server gets another value from ackctl."""
    names = {
        _resolve_name(name, facts) for name, value in facts.option_lines if not _has_fixed_value(name, value)
    }
    return sorted(
        name
        for name in names - {*_LOCAL_NAMES, *list_unsupported_options(facts)}
        if not is_option_permitted(name) and not _LOCAL_PATTERN.fullmatch(name)
    )


def list_unsupported_options(facts: ServerFacts) -> list[str]:
    """Return the written options that can be neither kept nor replaced."""
    names = [
        _PREFIX_PATTERN.sub("", name)
        for name, value in set(facts.option_lines)
        if not _OWN_SCRIPT_PATTERN.fullmatch(value)
    ]
    return sorted(
        {
            name
            for name in names
            if _UNSUPPORTED_PATTERN.fullmatch(name) or (name in _CUMULATIVE_NAMES and names.count(name) > 1)
        }
    )


def list_local_paths(facts: ServerFacts) -> list[str]:
    """Return the options that a spec could have, but that stay with the server because they name a path."""
    return [
        f"{name}={value}"
        for name, value in _get_configured_options(facts).items()
        if value.startswith("/") and is_option_permitted(name) and not _LOCAL_PATTERN.fullmatch(name)
    ]


def _is_local(name: str, value: str) -> bool:
    return bool(_LOCAL_PATTERN.fullmatch(name)) or value.startswith("/")


def get_cluster_options(facts: ServerFacts) -> dict[str, str]:
    loose_names = facts.runtime_names.union(SCRIPT_VARIABLE_DEFAULTS).difference(_PRESERVED_NAMES)
    options = {
        f"loose_{name}" if name in loose_names else name: value
        for name, value in _get_configured_options(facts).items()
        if is_option_permitted(name) and not _is_local(name, value)
    }
    if has_own_certificate(facts):
        options |= {name: facts.variables[name] for name in TLS_OPTION_NAMES}
    return options


def get_local_options(facts: ServerFacts, server_id: int) -> dict[str, str]:
    variables = facts.variables
    data_directory = posixpath.normpath(variables["datadir"])

    def get_log_path(name: str) -> str:
        """Index files and the applier's metadata name a log in datadir by its relative path."""
        return variables[name].removeprefix(f"{data_directory}/")

    options = {
        name: value
        for name, value in _get_configured_options(facts).items()
        if name in _FORMAT_NAMES
        or _LOCAL_PATTERN.fullmatch(name)
        or (is_option_permitted(name) and _is_local(name, value))
    }
    return options | {
        "datadir": data_directory,
        "bind_address": variables["bind_address"],
        "socket": variables["socket"],
        "pid_file": variables["pid_file"],
        "server_id": str(server_id),
        "log_bin": get_log_path("log_bin_basename"),
        "log_bin_index": get_log_path("log_bin_index"),
        "relay_log": get_log_path("relay_log_basename"),
        "relay_log_index": get_log_path("relay_log_index"),
    }
