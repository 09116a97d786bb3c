"""The digest by which a stored idempotency key recognizes its request."""

import functools
import hashlib

import msgspec
from msgspec import UNSET, Struct

V1_FIELD_NAMES = frozenset(
    """
    accept_data_loss ack_count ack_floor clone_stall_timeout clones_per_fleet clones_per_host clones_per_zone
    clusters commit_timeout cross_zone_acks data_size dry_run expected_generation expected_generations hosts
    labels limits link_bandwidth log_retention lost_hosts mass_failure_grace mass_failure_hosts max_clone_rate
    max_replica_lag mysql options removal_retention remove replace_after replicas sim slots sync_before_ack
    target to_host zone
    """.split()  # noqa: SIM905
)
"""The optional fields of requests and specs in format version 1, whose digests include default values."""

_get_fields = functools.cache(msgspec.structs.fields)


def compute_fingerprint(path: str, request: object) -> str:
    return hashlib.sha256(msgspec.json.encode((path, request), order="sorted")).hexdigest()[:32]


def compute_v1_fingerprint(path: str, request: Struct) -> str:
    return compute_fingerprint(path, _convert_to_v1(request))


def _convert_to_v1(value: object) -> object:
    if isinstance(value, dict):
        return {key: _convert_to_v1(item) for key, item in value.items()}
    if not isinstance(value, Struct):
        return value
    config = value.__struct_config__
    return ({config.tag_field: config.tag} if config.tag_field else {}) | {
        field.name: _convert_to_v1(getattr(value, field.name))
        for field in _get_fields(type(value))
        if (field.name in V1_FIELD_NAMES and field.default is not UNSET)
        or getattr(value, field.name) != _get_default(field)
    }


def _get_default(field: msgspec.structs.FieldInfo) -> object:
    return field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()
