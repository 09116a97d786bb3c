"""What follows from the `labels` and `memory` of a host: eligibility, server options and reserved memory."""

import re
from collections.abc import Iterator, Mapping

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from ackctl.config.mysql_log_paths import DEFAULT_LOG_PATHS
from ackctl.config.mysql_options import TLS_OPTION_NAMES, resolve_option_name
from ackctl.config.mysql_visible_settings import BASELINE_VALUES, VARIABLES_BY_OPTION
from ackctl.config.spec import ENCRYPTION_OPTION_NAMES, ClusterSpec, EngineSettings, HostSpec, MysqlSettings

Labels = Mapping[str, str] | UnsetType

BUFFER_POOL_OPTION = "innodb_buffer_pool_size"
DEFAULT_BUFFER_POOL_SIZE = 128 * 1024**2
_SIZE_SUFFIXES = "kmgtpe"
_UNIFORM_OPTION_NAMES = frozenset(
    (
        *BASELINE_VALUES,
        *VARIABLES_BY_OPTION,
        *TLS_OPTION_NAMES,
        *ENCRYPTION_OPTION_NAMES,
        *DEFAULT_LOG_PATHS,
        "character_set_filesystem",
        "innodb_data_file_path",
        "innodb_page_size",
    )
)
"""The members of a cluster compare these, or need equal values to clone and replicate each other."""


def matches_labels(selector: Labels, labels: Labels) -> bool:
    return not selector or selector.items() <= (labels or {}).items()


def is_host_selected(spec: ClusterSpec, host: HostSpec) -> bool:
    """Return whether the `zones` and `host_labels` of `spec` admit a new instance on `host`."""
    return (not spec.zones or host.zone in spec.zones) and matches_labels(spec.host_labels, host.labels)


def format_labels(labels: Labels) -> str:
    return "{" + ", ".join(f'{key}="{value}"' for key, value in (labels or {}).items()) + "}"


def merge_options(options: Mapping[str, str], overriding: Mapping[str, str]) -> dict[str, str]:
    """An option in `overriding` replaces every spelling of its name in `options`."""
    names = set(map(resolve_option_name, overriding))
    kept = {name: value for name, value in options.items() if resolve_option_name(name) not in names}
    return kept | dict(overriding)


def resolve_mysql_settings(settings: MysqlSettings, labels: Labels) -> MysqlSettings:
    """Return the settings on a host with `labels`. The last matching override wins."""
    if settings.overrides is UNSET:
        return settings
    options = settings.options
    for override in settings.overrides:
        if matches_labels(override.host_labels, labels):
            options = merge_options(options, override.options)
    return replace(settings, options=options, overrides=UNSET)


def resolve_engine_settings(spec: ClusterSpec, labels: Labels) -> EngineSettings:
    return spec.sim if spec.engine == "sim" else resolve_mysql_settings(spec.mysql, labels)


def list_class_settings(settings: MysqlSettings) -> Iterator[tuple[str, MysqlSettings]]:
    """Yield the key of `settings.options` and of each override, with the settings that it gives."""
    yield "mysql.options", resolve_mysql_settings(settings, UNSET)
    for index, override in enumerate(settings.overrides or ()):
        options = merge_options(
            resolve_mysql_settings(settings, override.host_labels).options, override.options
        )
        yield f"mysql.overrides[{index}].options", replace(settings, options=options, overrides=UNSET)


def is_option_uniform(name: str) -> bool:
    """Return whether the option `name` must have one value on all members of a cluster."""
    return resolve_option_name(name) in _UNIFORM_OPTION_NAMES


def compute_reserved_memory(spec: ClusterSpec, host: HostSpec) -> int:
    """Return the buffer pool of an instance on `host`. A simulated one has only a declared buffer pool."""
    options = resolve_mysql_settings(spec.mysql, host.labels).options
    values = {resolve_option_name(name): value.strip().lower() for name, value in options.items()}
    if size := re.fullmatch(
        rf"\+?([0-9]{{1,20}})([{_SIZE_SUFFIXES}])?b?", values.get(BUFFER_POOL_OPTION, "")
    ):
        return int(size[1]) << (10 * (_SIZE_SUFFIXES.index(size[2]) + 1) if size[2] else 0)
    if values.get("innodb_dedicated_server") in ("on", "true", "1", ""):
        return (host.memory or 0) * 3 // 4
    return DEFAULT_BUFFER_POOL_SIZE if spec.engine == "mysql" else 0
