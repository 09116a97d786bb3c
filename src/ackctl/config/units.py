"""Parsing and formatting of durations (seconds), sizes (bytes) and rates (bytes per second)."""

import re
from collections.abc import Callable
from decimal import Decimal
from typing import NamedTuple

_NUMBER = r"([0-9]{1,18}(?:\.[0-9]{1,18})?|\.[0-9]{1,18})"
_SECONDS_BY_SUFFIX = {
    suffix: Decimal(seconds)
    for seconds, suffixes in {
        "0.001": "ms msec millisecond milliseconds",
        "1": "s sec secs second seconds",
        "60": "m min mins minute minutes",
        "3600": "h hr hrs hour hours",
        "86400": "d day days",
    }.items()
    for suffix in suffixes.split()
}
_DURATION_TERM = rf"{_NUMBER}\s*([a-z]+)\s*"
_SIZE = rf"{_NUMBER}\s*(?:((?a:[kmgt]))((?a:i)?))?(b)"
_SIZE_PREFIXES = "kmgt"


def parse_duration(text: str) -> float:
    """Parse `500ms`, `1.5 s` or `1h30m`."""
    normalized = text.strip().lower()
    terms = re.findall(_DURATION_TERM, normalized)
    if not re.fullmatch(f"(?:{_DURATION_TERM})+", normalized) or any(
        suffix not in _SECONDS_BY_SUFFIX for _, suffix in terms
    ):
        raise ValueError('expected a duration with the unit ms, s, m, h or d, such as "1.5s"')
    return float(sum(Decimal(number) * _SECONDS_BY_SUFFIX[suffix] for number, suffix in terms))


def _parse_bytes(text: str, suffix_pattern: str, expectation: str) -> int:
    match = re.fullmatch(_SIZE + suffix_pattern, text.strip(), re.IGNORECASE)
    if not match:
        raise ValueError(expectation)
    number, prefix, binary_marker, byte_marker = match.groups("")
    if prefix.isupper() and byte_marker == "b":
        unit = prefix + binary_marker
        raise ValueError(f"the unit {unit}b can mean bits or bytes; write the value in bytes, with {unit}B")
    exponent = _SIZE_PREFIXES.index(prefix.lower()) + 1 if prefix else 0
    return int(Decimal(number) * (1024 if binary_marker else 1000) ** exponent)


def parse_size(text: str) -> int:
    """Parse `64MiB` or `2 TB`. MB is 1000**2 bytes and MiB is 1024**2."""
    return _parse_bytes(text, "", 'expected a size with a unit from B to TB or TiB, such as "64MiB"')


def parse_rate(text: str) -> int:
    """Parse `200MB/s` or `32 MiB/s`."""
    return _parse_bytes(text, r"\s*/\s*s(?:ec)?", 'expected a rate in bytes per second, such as "200MB/s"')


def format_duration(seconds: float) -> str:
    if 0 < seconds < 0.9995:
        return f"{seconds * 1000:.3g}ms"
    if seconds < 60:
        return f"{seconds:.3g}s"
    minutes, whole_seconds = divmod(round(seconds), 60)
    hours, minutes = divmod(minutes, 60)
    terms = ((hours, "h"), (minutes, "m")) if hours else ((minutes, "m"), (whole_seconds, "s"))
    return "".join(f"{count}{suffix}" for count, suffix in terms if count)


def format_size(size: float) -> str:
    for unit in ("B", "kB", "MB", "GB"):
        if size < 999.5:
            return f"{size:.3g}{unit}"
        size /= 1000
    return f"{size:.4g}TB"


def format_binary_size(size: int) -> str:
    """Format `size` exactly, in the largest binary unit that divides it."""
    for exponent, unit in ((4, "TiB"), (3, "GiB"), (2, "MiB"), (1, "KiB")):
        if size and size % 1024**exponent == 0:
            return f"{size // 1024**exponent}{unit}"
    return f"{size}B"


def format_rate(rate: float) -> str:
    return f"{format_size(rate)}/s"


class Unit(NamedTuple):
    parse: Callable[[str], float]
    example: str
    format: Callable[[float], str] = str


DURATION = Unit(parse_duration, "1.5s", format_duration)
SIZE = Unit(parse_size, "64MiB", format_size)
RATE = Unit(parse_rate, "200MB/s", format_rate)
