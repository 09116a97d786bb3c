"""The global variables for which mysqld has no startup option. It ignores their `loose_` option lines."""

import re
from collections.abc import Mapping

SCRIPT_VARIABLE_DEFAULTS = {
    "default_collation_for_utf8mb4": "utf8mb4_0900_ai_ci",
    "foreign_key_checks": "ON",
    "profiling": "OFF",
    "sql_auto_is_null": "OFF",
    "sql_big_selects": "ON",
    "sql_buffer_result": "OFF",
    "sql_log_off": "OFF",
    "sql_notes": "ON",
    "sql_quote_show_create": "ON",
    "sql_safe_updates": "OFF",
    "sql_select_limit": str(2**64 - 1),
    "sql_warnings": "OFF",
    "unique_checks": "ON",
}


def select_script_options(options: Mapping[str, str]) -> dict[str, str]:
    """Omits defaults: release 0.4.0 declared sql_big_selects=ON, which would disable max_join_size."""
    return {
        name: value
        for name, value in options.items()
        if SCRIPT_VARIABLE_DEFAULTS.get(name.removeprefix("loose_"), value) != value
    }


def format_assignments(options: Mapping[str, str]) -> str:
    """Return the last statements of `init_file`. An invalid value ends the script, and stays pending."""
    return "".join(
        f"SET GLOBAL {name.removeprefix('loose_')} = {value if value.isdecimal() else repr(value)};\n"
        for name, text in select_script_options(options).items()
        if re.fullmatch(r"\w+", value := {"TRUE": "1", "FALSE": "0"}.get(text.upper(), text), re.ASCII)
    )
