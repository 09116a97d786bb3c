"""Joins the page checks of a clone's blocks, and tells the check of the files which tablespaces have passed.

The result never reports damage. A tablespace that it lacks, for whatever reason, is read again.
"""

from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from msgspec import Struct

from ackctl.engines.mysql.cloning.tablespace_check import TablespaceCheck, Verdict
from ackctl.engines.mysql.formats.pages import Tablespace
from ackctl.transport.files import write_private_file

RESULT_NAME = "stream-check.json"


class _PassedTablespace(Struct, frozen=True, array_like=True):
    tablespace: Tablespace
    first_page_lsn: int
    """An import replaces a file and keeps its space ID."""
    deferred_numbers: list[int]


class _Result(Struct, frozen=True):
    checkpoint_lsn: int
    tablespaces: list[_PassedTablespace]


@dataclass
class StreamCheck:
    """Of one block, or of all blocks so far."""

    checks: dict[int, TablespaceCheck] = field(default_factory=dict)
    """By file index."""
    incomplete_indexes: set[int] = field(default_factory=set)
    """The files of which some bytes were not checked."""
    has_unknown_file: bool = False
    checkpoint_lsn: int | None = None
    """The redo log's header has it, and follows the last page."""

    def merge_check(self, other: "StreamCheck") -> None:
        for index, check in other.checks.items():
            self.checks.setdefault(index, TablespaceCheck(check.tablespace)).merge_check(check)
            if self.checks[index].tablespace != check.tablespace:
                self.incomplete_indexes.add(index)
        self.incomplete_indexes |= other.incomplete_indexes
        self.has_unknown_file |= other.has_unknown_file

    def save_result(self, path: Path, checkpoint_lsn: int) -> None:
        passed = []
        for index, check in () if self.has_unknown_file else self.checks.items():
            damaged_numbers, deferred_numbers, is_complete = check.compute_verdict(checkpoint_lsn)
            if is_complete and not damaged_numbers and index not in self.incomplete_indexes:
                passed.append(
                    _PassedTablespace(check.tablespace, check.get_first_page_lsn(), deferred_numbers)
                )
        write_private_file(path, msgspec.json.encode(_Result(checkpoint_lsn, passed)))


def read_passed_tablespaces(path: Path, checkpoint_lsn: int) -> dict[tuple[Tablespace, int], Verdict]:
    """Return the verdicts for the clone of `checkpoint_lsn`, by tablespace and the LSN of its first page."""
    try:
        result = msgspec.json.decode(path.read_bytes(), type=_Result)
    except (OSError, msgspec.DecodeError):
        return {}
    return {
        (item.tablespace, item.first_page_lsn): Verdict([], item.deferred_numbers, is_complete=True)
        for item in result.tablespaces
        if result.checkpoint_lsn == checkpoint_lsn
    }
