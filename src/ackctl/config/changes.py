"""The keys in which two declarations differ, for plans and the event log."""

import functools
import json
import re
from collections.abc import Iterator, Sequence
from typing import Annotated, Any

import msgspec
from msgspec import UNSET, Meta, Struct

from ackctl.config.fleet_file import FLEET_UNITS

HIDDEN_VALUE = "(hidden)"
MAX_SUMMARY_LENGTH = 500
_SECRET_KEY_PATTERN = re.compile(
    r"(password|passwd|passphrase|pwd|secret|token|credentials?|(secret|role)[_-]id|(access|secret|api)[_-]key)$",
    re.IGNORECASE,
)
_URL_LOGIN_PATTERN = re.compile(r"(?<=://)[^/\s]*(?=@)")
_PLAIN_KEY_PATTERN = re.compile(r"[\w.-]+", re.ASCII)

_get_fields = functools.cache(msgspec.structs.fields)


class KeyChange(Struct, frozen=True):
    key: Annotated[str, Meta(description="As in the fleet file, such as `mysql.options.max_connections`.")]
    old: Annotated[Any, Meta(description=f"None if the key is new. A secret is `{HIDDEN_VALUE}`.")]
    new: Annotated[Any, Meta(description="None if the key is removed.")]

    def describe(self) -> str:
        key = self.key if _PLAIN_KEY_PATTERN.fullmatch(self.key) else json.dumps(self.key)
        old, new = self._format_value(self.old), self._format_value(self.new)
        if old == new:
            # The rounding to a unit would hide a small difference.
            old, new = json.dumps(self.old), json.dumps(self.new)
        return f"{key}: {old} -> {new}"

    def _format_value(self, value: object) -> str:
        unit = FLEET_UNITS.get(self.key.rpartition(".")[2])
        if unit and isinstance(value, int | float):
            return unit.format(value)
        return "(unset)" if value is None else json.dumps(value)


def list_changes(before: Struct | None, after: Struct | None, prefix: str = "") -> tuple[KeyChange, ...]:
    """If `before` or `after` is None, omit the keys that have their default value in the other."""
    if before == after:
        return ()
    omits_defaults = before is None or after is None
    old_values, new_values = (dict(_flatten_value(item, prefix, omits_defaults)) for item in (before, after))
    return tuple(
        KeyChange(key, _hide_secrets(key, old_values.get(key)), _hide_secrets(key, new_values.get(key)))
        for key in old_values | new_values
        if old_values.get(key) != new_values.get(key)
    )


def summarize_changes(changes: Sequence[KeyChange]) -> str:
    text = ", ".join(change.describe() for change in changes)
    return (
        text if len(text) <= MAX_SUMMARY_LENGTH else f"{text[:MAX_SUMMARY_LENGTH]}... ({len(changes)} keys)"
    )


def _flatten_value(value: object, key: str, omits_defaults: bool) -> Iterator[tuple[str, object]]:
    if isinstance(value, Struct):
        value = {
            field.encode_name: getattr(value, field.name)
            for field in _get_fields(type(value))
            if not (omits_defaults and getattr(value, field.name) == field.default)
        }
    elif isinstance(value, tuple) and any(isinstance(item, Struct) for item in value):
        value = dict(enumerate(value))
    if isinstance(value, dict):
        for name, item in value.items():
            yield from _flatten_value(item, f"{key}.{name}" if key else name, omits_defaults)
    elif value not in (None, UNSET):
        yield key, list(value) if isinstance(value, tuple) else value


def _hide_secrets(key: str, value: object) -> object:
    """A switch such as `disconnect_on_expired_password` is no secret."""
    if not isinstance(value, str) or value.lower() in ("on", "off", "true", "false"):
        return value
    return HIDDEN_VALUE if _SECRET_KEY_PATTERN.search(key) else _URL_LOGIN_PATTERN.sub(HIDDEN_VALUE, value)
