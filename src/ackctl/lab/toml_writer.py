"""Writes the TOML files that the lab generates."""

import json
import re
from collections.abc import Mapping
from typing import Any


def format_toml(document: Mapping[str, Any]) -> str:
    """Format top-level mappings as tables and deeper ones inline. None values are omitted."""
    values: dict[str, Any] = {}
    tables: list[str] = []
    for key, value in document.items():
        if isinstance(value, Mapping):
            tables.append(f"\n[{_format_key(key)}]\n{_format_lines(value)}")
        elif isinstance(value, list | tuple) and value and isinstance(value[0], Mapping):
            tables += [f"\n[[{_format_key(key)}]]\n{_format_lines(item)}" for item in value]
        else:
            values[key] = value
    return _format_lines(values) + "".join(tables)


def _format_key(key: str) -> str:
    return key if re.fullmatch(r"[A-Za-z0-9_-]+", key) else _format_value(key)


def _format_assignments(table: Mapping[str, Any]) -> list[str]:
    return [
        f"{_format_key(key)} = {_format_value(value)}" for key, value in table.items() if value is not None
    ]


def _format_lines(table: Mapping[str, Any]) -> str:
    return "".join(f"{assignment}\n" for assignment in _format_assignments(table))


def _format_value(value: object) -> str:
    if isinstance(value, Mapping):
        return f"{{ {', '.join(_format_assignments(value))} }}"
    if isinstance(value, list | tuple):
        return f"[{', '.join(map(_format_value, value))}]"
    return json.dumps(value, ensure_ascii=False)
