"""An optional copy of everything that one run logs, kept outside the data directory for history checkers."""

import time
from pathlib import Path
from typing import Any, BinaryIO

import msgspec

from ackctl.protocol.gtid import GtidSet
from ackctl.sim.files import abort_process
from ackctl.sim.options import Options
from ackctl.sim.records import encode_file_header

START_EVENT = "start"


class Event(msgspec.Struct, frozen=True):
    """A change of a setting, at a `time.monotonic()` value."""

    time: float
    name: str
    value: Any


class EvidenceWriter:
    """Writes are unbuffered, so they survive SIGKILL. Without `evidence_directory` it does nothing."""

    def __init__(self, options: Options, incarnation: str, initial_set: GtidSet) -> None:
        self._log_file: BinaryIO | None = None
        self._event_file: BinaryIO | None = None
        if options.evidence_directory is not None:
            directory = Path(options.evidence_directory, options.cluster, options.instance)
            directory.mkdir(parents=True, exist_ok=True)
            self._log_file = (directory / f"{incarnation}.log").open("wb", buffering=0)
            self._log_file.write(encode_file_header(str(initial_set)))
            self._event_file = (directory / f"{incarnation}.events").open("wb", buffering=0)
            self.write_event(START_EVENT, None)

    def write_records(self, records: bytes) -> None:
        if self._log_file is not None:
            _append_or_abort(self._log_file, records)

    def write_event(self, name: str, value: object) -> None:
        if self._event_file is not None:
            _append_or_abort(
                self._event_file, msgspec.json.encode(Event(time.monotonic(), name, value)) + b"\n"
            )


def _append_or_abort(file: BinaryIO, content: bytes) -> None:
    """Incomplete evidence would make a checker report false violations."""
    try:
        while (written := file.write(content)) < len(content):
            content = content[written:]
    except OSError as error:
        abort_process(f"cannot write {file.name}: {error}")
