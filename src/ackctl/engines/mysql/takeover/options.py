"""Divides a server's options into those of the cluster, which clones share, and those of that one server."""

import posixpath
import re

from ackctl.engines.mysql.options import TLS_OPTION_NAMES, validate_mysql_options
from ackctl.engines.mysql.takeover.messages import ServerFacts

GENERATED_CERTIFICATE_NAME = "server-cert.pem"
_GENERATED_CERTIFICATE_PATTERN = re.compile(rf"|{re.escape(GENERATED_CERTIFICATE_NAME)}|/.*/run/cluster\.pem")
"""None, the one that MySQL generates, or the cluster's after an interrupted adoption."""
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
_IGNORED_NAMES = frozenset({"gtid_purged", "foreign_key_checks", "report_password", *TLS_OPTION_NAMES})


def has_own_certificate(facts: ServerFacts) -> bool:
    return not _GENERATED_CERTIFICATE_PATTERN.fullmatch(facts.variables["ssl_cert"])


def _is_permitted(name: str) -> bool:
    try:
        validate_mysql_options({name: ""})
    except ValueError:
        return False
    return True


def _get_configured_options(facts: ServerFacts) -> dict[str, str]:
    names = facts.configured_names.union(_PRESERVED_NAMES) - _IGNORED_NAMES
    # A deprecated alias has the same value as the variable that replaces it.
    current_names = {
        alias
        if (alias := name.replace("slave", "replica").replace("master", "source")) in facts.variables
        else name
        for name in names
    }
    return {name: facts.variables[name] for name in sorted(current_names) if name in facts.variables}


def _is_local(name: str, value: str) -> bool:
    return bool(_LOCAL_PATTERN.fullmatch(name)) or value.startswith("/")


def get_cluster_options(facts: ServerFacts) -> dict[str, str]:
    options = {
        f"loose_{name}" if name in facts.runtime_names and name not in _PRESERVED_NAMES else name: value
        for name, value in _get_configured_options(facts).items()
        if _is_permitted(name) and not _is_local(name, value)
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
        or (_is_permitted(name) and _is_local(name, value))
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
