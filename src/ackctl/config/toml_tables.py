"""Conversion of operator-written TOML to structs, with units and errors that name the key and value."""

import difflib
import json
import re
import tomllib
import unicodedata
from collections.abc import Callable, Collection, Iterator, Mapping
from functools import cache
from typing import Any, TypeVar, cast

import msgspec
from msgspec import inspect

from ackctl.config.units import Unit
from ackctl.config.validation import ValidationError

T = TypeVar("T")

MAX_FILE_SIZE = 4 * 1024**2

_get_type_info: Callable[[type], inspect.Type] = cache(inspect.type_info)


def parse_toml(content: bytes) -> dict[str, Any]:
    """Parse UTF-8 TOML, with or without a byte order mark."""
    if len(content) > MAX_FILE_SIZE:
        raise ValidationError(f"the file has {len(content)} bytes; the limit is {MAX_FILE_SIZE}")
    try:
        document = tomllib.loads(content.decode("utf-8-sig"))
        _check_integers(document)
    except UnicodeDecodeError as error:
        line_number = error.object.count(b"\n", 0, error.start) + 1
        raise ValidationError(
            f"line {line_number} is not valid UTF-8; save the file with the encoding UTF-8"
        ) from error
    except (tomllib.TOMLDecodeError, RecursionError) as error:
        raise ValidationError(f"invalid TOML: {error}{_explain_character(content, str(error))}") from error
    except ValueError as error:
        raise ValidationError("invalid TOML: an integer exceeds 64 bits") from error
    return document


def _check_integers(value: object) -> None:
    """tomllib accepts larger integers than TOML defines, including ones that Python refuses to format."""
    if isinstance(value, int) and value.bit_length() > 63:
        raise ValueError
    if isinstance(value, dict | list):
        for item in value.values() if isinstance(value, dict) else value:
            _check_integers(item)


def _explain_character(content: bytes, message: str) -> str:
    """Name a non-ASCII character at the position in `message`, such as a no-break space or a curly quote."""
    if not (position := re.search(r"line (\d+), column (\d+)", message)):
        return ""
    line = content.decode("utf-8-sig").split("\n")[int(position[1]) - 1]
    character = line[int(position[2]) - 1 :][:1]
    if character.isascii():
        return ""
    return f"; the character there is U+{ord(character):04X} {unicodedata.name(character, '')}"


def suggest_name(name: str, known_names: Collection[str]) -> str:
    """Return a clause that names the closest of `known_names`, or all of them."""
    if matches := difflib.get_close_matches(name[:256].lower(), known_names, n=1):
        return f"did you mean {matches[0]!r}?"
    return f"expected one of {', '.join(sorted(known_names))}"


def convert_table(
    table: object, struct_type: type[T], location: str, units: Mapping[str, Unit] | None = None
) -> T:
    """Convert `table` to `struct_type`, or raise `ValidationError` with every problem after `location`.

    `units` maps a field name, at any depth, to the unit of its value. Unknown keys are rejected.
    """
    converter = _Converter(units or {})
    normalized = converter.normalize(table, _get_type_info(struct_type), "")
    if not converter.problems:
        try:
            return msgspec.convert(normalized, struct_type)
        except msgspec.ValidationError as error:
            converter.problems.append(str(error))
    raise ValidationError(*(f"{location}: {problem}" for problem in converter.problems))


def _format_assignment(path: str, value: object) -> str:
    text = json.dumps(value, default=str, ensure_ascii=False)
    return f"{path}={text}" if path else text


def _explain_unknown_key(key: str, value: object, known_keys: Collection[str]) -> str:
    if isinstance(value, dict) and not difflib.get_close_matches(key[:256].lower(), known_keys):
        return f'a name with dots needs quotes, as in [table."a.b"]; {suggest_name(key, known_keys)}'
    return suggest_name(key, known_keys)


_SCALAR_TYPES: dict[type[inspect.Type], tuple[tuple[type, ...], str]] = {
    inspect.BoolType: ((bool,), "true or false, without quotes"),
    inspect.IntType: ((int,), "an integer, without quotes"),
    inspect.FloatType: ((int, float), "a number, without quotes"),
    inspect.StrType: ((str,), "a string in quotes"),
}


class _Converter:
    """Walks a value beside its type. It resolves units and collects problems; msgspec builds the result."""

    def __init__(self, units: Mapping[str, Unit]) -> None:
        self._units = units
        self.problems: list[str] = []

    def normalize(self, value: object, expected: inspect.Type, path: str) -> object:
        match expected:
            case inspect.Metadata(type=annotated_type):
                return self.normalize(value, annotated_type, path)
            case inspect.StructType() | inspect.DictType() if not isinstance(value, dict):
                self._reject(path, value, "expected a table")
            case inspect.StructType():
                return dict(self._normalize_fields(cast(dict[str, object], value), expected, path))
            case inspect.DictType(value_type=value_type):
                entries = cast(dict[str, object], value).items()
                return {key: self.normalize(item, value_type, f"{path}.{key}") for key, item in entries}
            case inspect.CollectionType(item_type=item_type) if isinstance(value, list):
                return [self.normalize(item, item_type, f"{path}[{i}]") for i, item in enumerate(value)]
            case inspect.UnionType(types=types):
                if member := self._select_union_member(value, types, path):
                    return self.normalize(value, member, path)
            case inspect.LiteralType(values=choices) if value not in choices:
                self._reject(path, value, suggest_name(str(value), [str(choice) for choice in choices]))
            case inspect.EnumType(cls=enum) if value not in [member.value for member in enum]:
                self._reject(path, value, suggest_name(str(value), [str(member.value) for member in enum]))
            case inspect.IntType(ge=int(minimum)) if isinstance(value, int) and value < minimum:
                self._reject(path, value, f"the minimum is {minimum}")
            case inspect.IntType(le=int(maximum)) if isinstance(value, int) and value > maximum:
                self._reject(path, value, f"the maximum is {maximum}")
            case _ if scalar := _SCALAR_TYPES.get(type(expected)):
                if type(value) not in scalar[0]:
                    self._reject(path, value, f"expected {scalar[1]}")
        return value

    def _normalize_fields(
        self, table: dict[str, object], expected: inspect.StructType, path: str
    ) -> Iterator[tuple[str, object]]:
        fields = {field.encode_name: field for field in expected.fields}
        prefix = f"{path}." if path else ""
        for key, value in table.items():
            if key == expected.tag_field:
                yield key, value
            elif key not in fields:
                self.problems.append(
                    f"unknown key {prefix + key!r}; {_explain_unknown_key(key, value, fields)}"
                )
            elif unit := self._units.get(key):
                yield key, self._parse_quantity(value, unit, prefix + key)
            else:
                yield key, self.normalize(value, fields[key].type, prefix + key)
        if table.keys() <= {
            *fields,
            expected.tag_field,
        }:  # An unknown key may be the misspelled required one.
            self.problems += [
                f"the required key {prefix + key!r} is missing"
                for key, field in fields.items()
                if field.required and key not in table
            ]

    def _select_union_member(
        self, value: object, types: tuple[inspect.Type, ...], path: str
    ) -> inspect.Type | None:
        """Return the member that `value` must match, or None to leave the decision to msgspec."""
        members = [member for member in types if not isinstance(member, inspect.NoneType)]
        if len(members) == 1:
            return members[0]
        by_tag = {str(m.tag): m for m in members if isinstance(m, inspect.StructType) and m.tag_field}
        if not by_tag or not isinstance(value, dict):
            return None
        tag_field = next(iter(by_tag.values())).tag_field
        tag = str(value.get(tag_field, ""))
        if tag not in by_tag:
            self._reject(f"{path}.{tag_field}", tag, suggest_name(tag, by_tag))
        return by_tag.get(tag)

    def _parse_quantity(self, value: object, unit: Unit, path: str) -> float:
        if isinstance(value, str):
            try:
                return unit.parse(value)
            except ValueError as error:
                self._reject(path, value, str(error))
        elif value != 0 or isinstance(value, bool):
            self._reject(path, value, f'expected a string with a unit, such as "{unit.example}"')
        return 0

    def _reject(self, path: str, value: object, expectation: str) -> None:
        self.problems.append(f"{_format_assignment(path, value)} is invalid; {expectation}")
