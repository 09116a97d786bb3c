"""The values of server options."""

import re

_NUMBER_PATTERN = re.compile(r"([0-9]{1,20}(?:\.[0-9]{1,20})?)([KMGT]?)")


def normalize_value(value: str) -> str | float:
    """Return a size or a switch as a number, and other text in upper case."""
    text = value.upper()
    if match := _NUMBER_PATTERN.fullmatch(text):
        return float(match[1]) * (1 << 10 * " KMGT".index(match[2]))
    return {"ON": 1.0, "TRUE": 1.0, "OFF": 0.0, "FALSE": 0.0}.get(text, text)
