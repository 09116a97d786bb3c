"""Checks of what an operator declares. Each problem names the cluster or host, the key and the values."""

import math
import re
from collections.abc import Iterator, Mapping

import msgspec
from msgspec import UNSET, Struct

from ackctl.config.host_classes import is_host_selected, is_option_uniform, list_class_settings
from ackctl.config.mysql_options import validate_mysql_options, validate_stored_options
from ackctl.config.spec import MAX_REPLICA_COUNT, ClusterSpec, EngineName, HostSpec, MysqlSettings
from ackctl.config.times import parse_window

CLUSTER_NAME_PATTERN = r"[a-z0-9]([a-z0-9_-]{0,38}[a-z0-9])?"
"""Cluster names become directory and account names, so they are short and have one case."""
HOST_NAME_PATTERN = r"[A-Za-z0-9]([A-Za-z0-9_.-]{0,251}[A-Za-z0-9])?"
_LABEL_PATTERN = r"[A-Za-z0-9][A-Za-z0-9_./-]{0,62}"
_ADDRESS_PATTERN = r"(?:[A-Za-z0-9_.-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\]):([0-9]{1,5})"
_URL_SEGMENT_PATTERN = r"/(?!\.\.?(/|$))[A-Za-z0-9_.+=-]+"
_BACKUP_URL_PATTERN = rf"(s3://[a-z0-9][a-z0-9._-]*|file://{_URL_SEGMENT_PATTERN})({_URL_SEGMENT_PATTERN})*/?"

MAX_URL_LENGTH = 800
"""S3 limits the name of an object to 1,024 bytes."""
MAX_SLOT_COUNT = 100_000
MAX_LABEL_COUNT = 64
MAX_ZONE_COUNT = 64
MAX_OVERRIDE_COUNT = 16
MAX_SPEC_SIZE = 32 * 1024
"""A record repeats the engine settings for each instance, and must fit into one store transaction."""
_YEAR = 365 * 86400
_MAX_BYTES = 2**60


class ValidationError(ValueError):
    """Invalid input. The text has one line for each problem."""

    @property
    def problems(self) -> tuple[str, ...]:
        return self.args

    def __str__(self) -> str:
        return "\n".join(map(_shorten_problem, self.problems))


def _shorten_problem(problem: str) -> str:
    """Omit the middle of an oversized value. The key precedes it, and the expectation follows it."""
    return problem if len(problem) <= 4000 else f"{problem[:300]} ... {problem[-300:]}"


class EngineCapabilities(Struct, frozen=True):
    max_ack_count: int = MAX_REPLICA_COUNT
    max_ack_count_reason: str = ""


ENGINE_CAPABILITIES: dict[EngineName, EngineCapabilities] = {
    "sim": EngineCapabilities(),
    "mysql": EngineCapabilities(
        max_ack_count=2,
        max_ack_count_reason="above it, MySQL can report success with too few acks (Bug #109829)",
    ),
}


def validate_cluster(name: str, spec: ClusterSpec) -> None:
    """Check a change of a stored spec, which can have options that only an earlier release has accepted."""
    if problems := [f"{name}: {problem}" for problem in _find_cluster_problems(name, spec, is_stored=True)]:
        raise ValidationError(*problems)


def validate_fleet(hosts: Mapping[str, HostSpec], clusters: Mapping[str, ClusterSpec]) -> None:
    """Raise `ValidationError` with every problem of `hosts` and `clusters`."""
    problems: list[str] = []
    hosts_by_address: dict[str, str] = {}
    for name, host in hosts.items():
        problems += (f"host {name}: {problem}" for problem in _find_host_problems(name, host))
        if (first_name := hosts_by_address.setdefault(host.address.lower(), name)) != name:
            problems.append(
                f"host {name}: address={host.address!r} is also the address of host {first_name}; "
                "each host needs its own agent"
            )
    for name, spec in clusters.items():
        problems += (f"{name}: {problem}" for problem in _find_cluster_problems(name, spec))
    if problems:
        raise ValidationError(*problems)


def _find_host_problems(name: str, host: HostSpec) -> Iterator[str]:
    for key, value in (("name", name), ("zone", host.zone)):
        if not re.fullmatch(HOST_NAME_PATTERN, value):
            yield (
                f"{key}={value!r} is invalid; use 1 to 253 letters, digits, '.', '-' or '_', "
                "and start and end with a letter or digit"
            )
    match = re.fullmatch(_ADDRESS_PATTERN, host.address)
    if not match or not 1 <= int(match[1]) <= 65535:
        yield f"address={host.address!r} is invalid; expected the agent's host:port, such as 'db-01:7400'"
    yield from _check_range("slots", host.slots, 1, MAX_SLOT_COUNT)
    yield from _check_labels("labels", host.labels or {})
    if host.memory is not UNSET:
        yield from _check_range("memory", host.memory, 1024**2, _MAX_BYTES, "B")
    for key in ("disk_bandwidth", "link_bandwidth"):
        if (bandwidth := getattr(host, key)) is not UNSET:
            yield from _check_range(key, bandwidth, 1000**2, _MAX_BYTES, "B/s")
    if host.disk_iops is not UNSET:
        yield from _check_range("disk_iops", host.disk_iops, 10, 10**9)


def _find_cluster_problems(name: str, spec: ClusterSpec, *, is_stored: bool = False) -> Iterator[str]:
    if not re.fullmatch(CLUSTER_NAME_PATTERN, name):
        yield (
            f"name={name!r} is invalid; use 1 to 40 lowercase letters, digits, '-' or '_', "
            "and start and end with a letter or digit"
        )
    if (spec_size := len(msgspec.json.encode(spec))) > MAX_SPEC_SIZE:
        yield f"the settings have {spec_size} bytes; the limit is {MAX_SPEC_SIZE}"
        return
    yield from _find_count_problems(spec)
    yield from _check_range("commit_timeout", spec.commit_timeout, 0.01, 3600, "s")
    for key in ("removal_retention", "drain_timeout", "warm_up_timeout"):
        yield from _check_range(key, getattr(spec, key), 0, _YEAR, "s")
    for key in ("replace_after", "max_replica_lag", "clone_stall_timeout"):
        yield from _check_range(key, getattr(spec, key), 0.01, _YEAR, "s")
    yield from _check_range("max_clone_rate", spec.max_clone_rate, 1000, _MAX_BYTES, "B/s")
    if spec.verify_interval is not UNSET:
        yield from _check_range("verify_interval", spec.verify_interval, 1, _YEAR, "s")
    if spec.max_failover_lag is not UNSET:
        yield from _check_range("max_failover_lag", spec.max_failover_lag, 1, _YEAR, "s")
    if spec.backup is not UNSET:
        yield from check_backup_url("backup.url", spec.backup.url)
        yield from _check_range("backup.interval", spec.backup.interval, 1, _YEAR, "s")
        yield from _check_range("backup.retention", spec.backup.retention, 1, 100 * _YEAR, "s")
    if spec.max_log_size is not UNSET:
        yield from _check_range("max_log_size", spec.max_log_size, 1000, _MAX_BYTES, "B")
    if spec.switchover_window is not UNSET:
        try:
            parse_window(spec.switchover_window)
        except ValueError as error:
            yield f"switchover_window={spec.switchover_window!r} is invalid: {error}"
    yield from _find_zone_problems(spec)
    yield from _check_range("sim.data_size", spec.sim.data_size, 0, _MAX_BYTES, "B")
    yield from _check_range("sim.link_bandwidth", spec.sim.link_bandwidth, 1000, _MAX_BYTES, "B/s")
    for key in ("start_time", "recovery_time"):
        yield from _check_range(f"sim.{key}", getattr(spec.sim, key), 0, _YEAR, "s")
    if spec.sim.compression_ratio is not UNSET:
        yield from _check_range("sim.compression_ratio", spec.sim.compression_ratio, 1, 1000)
    yield from _check_range("sim.apply_rate", spec.sim.apply_rate, 0, 10**9)
    yield from _check_range(
        "sim.long_transaction_duration", spec.sim.long_transaction_duration, 0, _YEAR, "s"
    )
    yield from _check_range("sim.log_retention", spec.sim.log_retention, 0, _MAX_BYTES, "B")
    yield from _find_option_problems(spec.mysql, is_stored)
    yield from _check_labels("labels", spec.labels)
    yield from _check_labels("host_labels", spec.host_labels or {})


def _find_option_problems(settings: MysqlSettings, is_stored: bool) -> Iterator[str]:
    if len(overrides := settings.overrides or ()) > MAX_OVERRIDE_COUNT:
        yield f"mysql.overrides has {len(overrides)} entries; the maximum is {MAX_OVERRIDE_COUNT}"
        return
    for index, override in enumerate(overrides):
        key = f"mysql.overrides[{index}]"
        if not override.host_labels:
            yield f"{key}.host_labels is empty; name a label, or move its options to mysql.options"
        yield from _check_labels(f"{key}.host_labels", override.host_labels)
        for name in filter(is_option_uniform, override.options):
            yield (
                f"{key}.options.{name}={override.options[name]!r} cannot differ between the members of a "
                "cluster; move it to mysql.options"
            )
    for key, class_settings in list_class_settings(settings):
        try:
            (validate_stored_options if is_stored else validate_mysql_options)(class_settings.options)
        except ValueError as error:
            yield str(error).replace("mysql.options", key, 1)
            return


def _check_labels(field: str, labels: Mapping[str, str]) -> Iterator[str]:
    if len(labels) > MAX_LABEL_COUNT:
        yield f"{field} has {len(labels)} entries; the maximum is {MAX_LABEL_COUNT}"
    for key, value in labels.items():
        if not (re.fullmatch(_LABEL_PATTERN, key) and re.fullmatch(_LABEL_PATTERN, value)):
            yield (
                f"{field.removesuffix('s')} {key!r}={value!r} is invalid; "
                "a key or value has 1 to 63 letters, digits, "
                "'.', '/', '-' or '_', and starts with a letter or digit"
            )


def _find_zone_problems(spec: ClusterSpec) -> Iterator[str]:
    for key, zones in (("zones", spec.zones), ("primary_zones", spec.primary_zones)):
        if zones is not UNSET:
            yield from _check_range(f"the number of {key}", len(zones), 1, MAX_ZONE_COUNT)
            for zone in zones[:MAX_ZONE_COUNT]:
                if not re.fullmatch(HOST_NAME_PATTERN, zone):
                    yield f"{key} has the invalid name {zone[:64]!r}; use the zone names of the hosts"
    if spec.zones and spec.primary_zones and set(spec.zones).isdisjoint(spec.primary_zones):
        yield (
            f"primary_zones={list(spec.primary_zones)} has none of zones={list(spec.zones)}; "
            "add a zone to either key"
        )


def validate_primary_zones(name: str, spec: ClusterSpec, hosts: Mapping[str, HostSpec]) -> None:
    """Raise `ValidationError` if none of the registered `hosts` could run the primary."""
    zones = sorted({host.zone for host in hosts.values() if is_host_selected(spec, host)})
    if spec.primary_zones and not any(map(spec.is_primary_zone, zones)):
        raise ValidationError(
            f"{name}: primary_zones={list(spec.primary_zones)} has no host; "
            f"the hosts that the cluster may use are in the zones {zones}"
        )


def check_backup_url(key: str, url: str) -> Iterator[str]:
    """The problem omits a login in `url`."""
    if len(url) > MAX_URL_LENGTH or not re.fullmatch(_BACKUP_URL_PATTERN, url):
        yield (
            f"{key}={re.sub(r'//.*@', '//...@', url[:MAX_URL_LENGTH])!r} is invalid; expected "
            f"s3://BUCKET/PREFIX or file:///PATH, with at most {MAX_URL_LENGTH} letters, digits, "
            "'/', '.', '-', '_', '+' or '='"
        )


def _find_count_problems(spec: ClusterSpec) -> Iterator[str]:
    """Yield the most basic problem only, since the others follow from it."""
    replicas, ack_count, ack_floor = spec.replicas, spec.ack_count, spec.ack_floor
    capabilities = ENGINE_CAPABILITIES[spec.engine]
    if ack_floor < 1:
        yield f"ack_floor={ack_floor} is below 1; replication would be asynchronous"
    elif not 1 <= replicas <= MAX_REPLICA_COUNT:
        yield f"replicas={replicas} is outside the range 1 to {MAX_REPLICA_COUNT}; it excludes the primary"
    elif replicas < ack_floor:
        yield (
            f"replicas={replicas} is below ack_floor={ack_floor}; "
            f"lower ack_floor or keep at least {ack_floor} replicas"
        )
    elif ack_count < ack_floor:
        yield f"ack_count={ack_count} is below ack_floor={ack_floor}; raise ack_count or lower ack_floor"
    elif ack_count > replicas:
        yield f"ack_count={ack_count} is above replicas={replicas}; lower ack_count or add replicas"
    elif ack_count > capabilities.max_ack_count:
        yield (
            f"ack_count={ack_count} is above the maximum of {capabilities.max_ack_count} "
            f"for engine={spec.engine!r}; {capabilities.max_ack_count_reason}"
        )


def _check_range(key: str, value: float, minimum: float, maximum: float, unit: str = "") -> Iterator[str]:
    if isinstance(value, float) and math.isnan(value):
        yield f"{key}={value} is not a number"
    elif value < minimum:
        yield f"{key}={value}{unit} is below the minimum of {minimum}{unit}"
    elif value > maximum:
        yield f"{key}={value}{unit} is above the maximum of {maximum}{unit}"
