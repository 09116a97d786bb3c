"""Text tables of measurements."""

from collections.abc import Sequence


def format_number_table(rows: Sequence[Sequence[str]]) -> str:
    """Align the first column left and the others right."""
    name_width, *widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join(
        "  ".join([name.ljust(name_width), *map(str.rjust, cells, widths)]) for name, *cells in rows
    )
