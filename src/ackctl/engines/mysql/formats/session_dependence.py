"""Finds the expressions of a table whose result depends on the session that writes a row.

MySQL's applier evaluates them again. The log has time_zone only for some transactions, and never has
div_precision_increment or default_week_format. MONTHNAME and DAYNAME can keep the lc_time_names of an
earlier transaction.
"""

import re
from collections.abc import Sequence

from ackctl.engines.mysql.formats.sql_tokens import Node, split_list, unquote_name
from ackctl.engines.mysql.formats.table_definitions import TableDefinition

TIME_ZONE, DIVISION_PRECISION = "time_zone", "div_precision_increment"
_LOCALE, _WEEK_FORMAT = "lc_time_names", "default_week_format"
SAFE_FORMS = {
    _LOCALE: "write DATE_FORMAT(d, '%M') for MONTHNAME(d), and DATE_FORMAT(d, '%W') for DAYNAME(d)",
    _WEEK_FORMAT: "write WEEK(d, mode)",
    TIME_ZONE: "compute it from a DATETIME column, or use an ordinary column with DEFAULT (expression)",
    DIVISION_PRECISION: "multiply instead, as in cents * 0.01, or write CAST(a AS DECIMAL(65, 30)) / b",
}

_FLOAT_TYPES = ("float", "double", "real", "float4", "float8")
_FLOAT_FUNCTIONS = ("pow", "power", "sqrt", "exp", "ln", "log", "log2", "log10", "pi", "sin", "cos", "tan")
_FLOAT_LITERAL_PATTERN = re.compile(r"[0-9]+e[0-9]*")
_MAX_DECIMAL_SCALE = "30"
_COMPARISON_SYMBOLS = ("<", "=", ">", "!")
_OPERAND_DELIMITERS = ("and", "or", "xor", ",", "when", "then")
_ZONE_FREE_SUFFIXES = (("is", "null"), ("is", "not"), ("at", "time"))


def _normalize_name(name: str) -> str:
    """The dictionary encodes the non-ASCII characters of an expression twice."""
    return re.sub(r"[^\0-\x7f]+", "?", name)


def _find_calendar_variable(nodes: Sequence[Node]) -> str | None:
    for function, arguments in zip(("", *nodes), nodes, strict=False):
        if isinstance(arguments, list):
            if function in ("monthname", "dayname"):
                return _LOCALE
            if function == "extract" and arguments[:1] == ["week"]:
                return _WEEK_FORMAT
            if variable := _find_calendar_variable(arguments):
                return variable
    return None


class _ExpressionReader:
    """Reads an expression as a client writes it, and as the dictionary prints it."""

    def __init__(self, table: TableDefinition) -> None:
        self._types = {_normalize_name(name): column.data_type for name, column in table.columns.items()}
        self._variables: dict[str, str] = {}
        # A generated column can refer only to earlier ones, but an ALTER TABLE can add one at any position.
        generated_columns = {name: column for name, column in table.columns.items() if column.expression}
        previous_count = -1
        while previous_count < len(self._variables):
            previous_count = len(self._variables)
            for name, column in generated_columns.items():
                is_timestamp = column.data_type == "timestamp"
                if variable := TIME_ZONE if is_timestamp else self.find_variable(column.expression):
                    self._variables[_normalize_name(name)] = variable

    def _get_type(self, node: Node) -> str | None:
        return self._types.get(_normalize_name(unquote_name(node))) if isinstance(node, str) else None

    def find_column_variable(self, nodes: Sequence[Node]) -> str | None:
        """Return a session variable on which a generated column in `nodes` depends."""
        variables = (
            self._variables.get(_normalize_name(unquote_name(node)))
            if isinstance(node, str)
            else self.find_column_variable(node)
            for node in nodes
        )
        return next(filter(None, variables), None)

    def find_variable(self, nodes: Sequence[Node]) -> str | None:
        if self._uses_time_zone(nodes):
            return TIME_ZONE
        if self._has_exact_division(nodes):
            return DIVISION_PRECISION
        return _find_calendar_variable(nodes) or self.find_column_variable(nodes)

    def _is_timestamp_comparison(self, nodes: Sequence[Node]) -> bool:
        return (
            len(nodes) > 2
            and self._get_type(nodes[0]) == self._get_type(nodes[-1]) == "timestamp"
            and all(node in _COMPARISON_SYMBOLS for node in nodes[1:-1])
        )

    def _uses_time_zone(self, nodes: Sequence[Node]) -> bool:
        if list(nodes[1::2]) == ["between", "and"] and set(map(self._get_type, nodes[::2])) == {"timestamp"}:
            return False
        for operand in split_list(nodes, _OPERAND_DELIMITERS):
            for index, node in enumerate(() if self._is_timestamp_comparison(operand) else operand):
                suffix = tuple(operand[index + 1 : index + 3])
                if isinstance(node, list):
                    is_null_test = len(node) == 1 and operand[index - 1 : index] == ["isnull"]
                    if not (is_null_test and isinstance(node[0], str)) and self._uses_time_zone(node):
                        return True
                elif suffix and isinstance(suffix[0], list):
                    if node == "from_unixtime":
                        return True
                elif self._get_type(node) == "timestamp":
                    # The type of a CAST can have the name of a column.
                    is_cast_type = operand[index - 1 : index] == ["as"]
                    if not is_cast_type and suffix not in _ZONE_FREE_SUFFIXES:
                        return True
        return False

    def _has_fixed_precision(self, nodes: Sequence[Node]) -> bool:
        """Return whether arithmetic on `nodes` is in floating point, or has the largest DECIMAL scale."""
        for previous, node in zip(("", *nodes), nodes, strict=False):
            if isinstance(node, str):
                if self._get_type(node) in _FLOAT_TYPES or _FLOAT_LITERAL_PATTERN.fullmatch(node):
                    return True
            elif previous == "cast":
                if node[-1] in _FLOAT_TYPES or (node[-2] == "decimal" and node[-1][-1] == _MAX_DECIMAL_SCALE):
                    return True
            elif previous in _FLOAT_FUNCTIONS or (
                previous in ("", *"+-*/") and self._has_fixed_precision(node)
            ):
                return True
        return False

    def _has_exact_division(self, nodes: Sequence[Node]) -> bool:
        for index, node in enumerate(nodes):
            if isinstance(node, list) and self._has_exact_division(node):
                return True
            if node == "/":
                start, end = _find_operand_start(nodes, index), _find_operand_end(nodes, index + 1)
                while nodes[start - 1 : start] in (["*"], ["/"]):
                    start = _find_operand_start(nodes, start - 1)
                if not self._has_fixed_precision(nodes[start:end]):
                    return True
        return False


def _is_word(node: Node) -> bool:
    return isinstance(node, str) and node.isidentifier()


def _find_operand_start(nodes: Sequence[Node], end: int) -> int:
    """An operand is a token, a group, a function's name and group, or a number with a decimal point."""
    if end > 2 and nodes[end - 2] == ".":
        return end - 3
    return end - 2 if end > 1 and isinstance(nodes[end - 1], list) and _is_word(nodes[end - 2]) else end - 1


def _find_operand_end(nodes: Sequence[Node], start: int) -> int:
    following = nodes[start + 1] if start + 1 < len(nodes) else ""
    return start + (3 if following == "." else 2 if isinstance(following, list) else 1)


def find_dependent_parts(table: TableDefinition) -> dict[str, str]:
    """Return the session variable for each part of `table` that stores or checks a value of the session."""
    reader = _ExpressionReader(table)
    variables = {"the partitioning": reader.find_column_variable(table.partition_expression)}
    for name, column in table.columns.items():
        if column.is_stored:
            variables[f"column {name}"] = reader.find_column_variable([name])
    for name, key in table.keys.items():
        for part in key.parts:
            if f"column {part.column_name}" not in variables:
                label = "a new index" if name.startswith("\0") else f"index {name}"
                variable = reader.find_variable(part.expression) or reader.find_column_variable(
                    [part.column_name]
                )
                variables[label] = variables.get(label) or variable
    for name, check in table.checks.items():
        label = "a new CHECK constraint" if name.startswith("\0") else f"constraint {name}"
        if check.is_enforced:
            variables[label] = variables.get(label) or reader.find_variable(check.expression)
    return {part: variable for part, variable in variables.items() if variable}
