"""The fleet file: TOML with the tables `defaults`, `limits`, `hosts` and `clusters`."""

from collections.abc import Mapping
from typing import Any

from msgspec import Struct

from ackctl.config.limits import FleetLimits
from ackctl.config.spec import ClusterSpec, HostSpec
from ackctl.config.toml_tables import convert_table, parse_toml
from ackctl.config.units import DURATION, RATE, SIZE
from ackctl.config.validation import ValidationError, validate_fleet

FLEET_UNITS = {
    "commit_timeout": DURATION,
    "removal_retention": DURATION,
    "replace_after": DURATION,
    "max_replica_lag": DURATION,
    "max_failover_lag": DURATION,
    "clone_stall_timeout": DURATION,
    "drain_timeout": DURATION,
    "warm_up_timeout": DURATION,
    "mass_failure_grace": DURATION,
    "long_transaction_duration": DURATION,
    "max_clone_rate": RATE,
    "link_bandwidth": RATE,
    "disk_bandwidth": RATE,
    "data_size": SIZE,
    "memory": SIZE,
    "start_time": DURATION,
    "recovery_time": DURATION,
    "log_retention": SIZE,
    "max_log_size": SIZE,
    "verify_interval": DURATION,
    "interval": DURATION,
    "retention": DURATION,
}
_REQUIRED_PLACEHOLDERS = {"engine": "sim", "replicas": 1, "ack_count": 1, "ack_floor": 1}


class Fleet(Struct, frozen=True, forbid_unknown_fields=True):
    hosts: dict[str, HostSpec] = {}
    clusters: dict[str, ClusterSpec] = {}
    limits: FleetLimits | None = None


class _FleetTables(Struct):
    defaults: dict[str, Any] = {}
    limits: FleetLimits | None = None
    hosts: dict[str, dict[str, Any]] = {}
    clusters: dict[str, dict[str, Any]] = {}


def parse_fleet_file(content: bytes) -> Fleet:
    """Return the validated fleet, or raise `ValidationError` with every problem."""
    return convert_fleet(parse_toml(content))


def convert_fleet(document: Mapping[str, Any]) -> Fleet:
    """Like `parse_fleet_file`, for tables that are embedded in another document."""
    tables = convert_table(dict(document), _FleetTables, "fleet file", FLEET_UNITS)
    # A problem in `defaults` is reported once, instead of once for each cluster.
    _convert_cluster(_REQUIRED_PLACEHOLDERS | tables.defaults, "defaults")
    fleet = Fleet(limits=tables.limits)
    problems: list[str] = []
    for name, table in tables.hosts.items():
        try:
            fleet.hosts[name] = convert_table(table, HostSpec, f"host {name}", FLEET_UNITS)
        except ValidationError as error:
            problems += error.problems
    for name, table in tables.clusters.items():
        try:
            fleet.clusters[name] = _convert_cluster(_merge_tables(tables.defaults, table), name)
        except ValidationError as error:
            problems += error.problems
    try:
        validate_fleet(fleet.hosts, fleet.clusters)
    except ValidationError as error:
        problems += error.problems
    if problems:
        raise ValidationError(*problems)
    return fleet


def _convert_cluster(settings: dict[str, Any], location: str) -> ClusterSpec:
    floor = settings.get("ack_floor")
    settings = {"ack_count": floor if type(floor) is int else 1} | settings
    if isinstance(mysql := _format_option_values(settings.get("mysql")), dict):
        if isinstance(overrides := mysql.get("overrides"), list):
            mysql = mysql | {"overrides": list(map(_format_option_values, overrides))}
        settings["mysql"] = mysql
    return convert_table(settings, ClusterSpec, location, FLEET_UNITS)


def _format_option_values(table: object) -> object:
    """Convert the numbers and booleans among the `options` of `table` to strings."""
    if not (isinstance(table, dict) and isinstance(options := table.get("options"), dict)):
        return table
    texts = {name: str(value).lower() for name, value in options.items() if isinstance(value, int | float)}
    return table | {"options": options | texts}


def _merge_tables(defaults: Mapping[str, Any], overrides: Mapping[str, Any]) -> dict[str, Any]:
    merged = dict(defaults)
    for key, value in overrides.items():
        default = merged.get(key)
        is_nested = isinstance(value, dict) and isinstance(default, dict)
        merged[key] = _merge_tables(merged[key], value) if is_nested else value
    return merged
