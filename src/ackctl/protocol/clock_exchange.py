"""Whether an agent's machine has been restored with its memory, by what a controller has seen since.

The agent sends a *token* in a WebSocket ping. The controller sends its clock and the last token, also one
from an earlier connection, in an unsolicited pong before each batch of messages. Releases that know neither
frame ignore them. journal/decisions/restored-machines.md has the argument.
"""

import collections
import struct
from enum import Enum
from typing import NamedTuple

TOKEN_INTERVAL = 2.0
MAX_TOKEN_COUNT = 4096
MAX_CLOCK_DRIFT = 1e-3
"""Between two hardware clocks that no time service slews."""
MAX_CLOCK_LOSS = 0.5
"""Seconds that the agent's clock may lose against a controller's, beyond the drift."""
MAX_CONTROLLER_COUNT = 64

_TOKEN_FORMAT = struct.Struct("!Qd")
_READING_FORMAT = struct.Struct("!QdQd")


class Token(NamedTuple):
    agent_run_id: int = 0
    sent_at: float = 0.0

    def encode(self) -> bytes:
        return _TOKEN_FORMAT.pack(*self)


class ClockReading(NamedTuple):
    controller_run_id: int
    controller_time: float
    token: Token

    def encode(self) -> bytes:
        return _READING_FORMAT.pack(self.controller_run_id, self.controller_time, *self.token)


def decode_token(payload: bytes) -> Token | None:
    return Token(*_TOKEN_FORMAT.unpack(payload)) if len(payload) == _TOKEN_FORMAT.size else None


def decode_reading(payload: bytes) -> ClockReading | None:
    if len(payload) != _READING_FORMAT.size:
        return None
    controller_run_id, controller_time, *token = _READING_FORMAT.unpack(payload)
    return ClockReading(controller_run_id, controller_time, Token(*token))


class RestoreEvidence(Enum):
    UNKNOWN_TOKEN = "a controller has a token that this agent does not remember sending"
    """This proves a restore."""
    CLOCK_LOSS = "its clock has lost time against a controller's"
    """A machine that was only paused has the same evidence."""


class RestoreDetector:
    """A delayed frame causes no false result, because every bound follows from causality."""

    def __init__(self, agent_run_id: int) -> None:
        self._agent_run_id = agent_run_id
        self._token_times: collections.deque[float] = collections.deque(maxlen=MAX_TOKEN_COUNT)
        self._max_offsets: dict[int, tuple[float, float]] = {}
        """By controller: an upper bound of its clock minus the agent's, and the time of that bound."""

    def create_token(self, now: float) -> Token:
        self._token_times.append(now)
        return Token(self._agent_run_id, now)

    def add_reading(self, reading: ClockReading, now: float) -> RestoreEvidence | None:
        max_offset, bounded_at = self._max_offsets.pop(reading.controller_run_id, (float("inf"), now))
        max_offset += MAX_CLOCK_DRIFT * (now - bounded_at)
        evidence = None
        if reading.controller_time - now > max_offset + MAX_CLOCK_LOSS:
            evidence, max_offset = RestoreEvidence.CLOCK_LOSS, float("inf")
        run_id, sent_at = reading.token
        if run_id == self._agent_run_id and sent_at in reversed(self._token_times):
            new_offset = reading.controller_time - sent_at + MAX_CLOCK_DRIFT * (now - sent_at)
            max_offset = min(max_offset, new_offset)
        elif run_id == self._agent_run_id and sent_at > min(self._token_times, default=0.0):
            # The controller repeats this token until it has a new one, and must not report it twice.
            evidence, max_offset = RestoreEvidence.UNKNOWN_TOKEN, float("inf")
            self._agent_run_id += 1
        self._max_offsets[reading.controller_run_id] = max_offset, now
        if len(self._max_offsets) > MAX_CONTROLLER_COUNT:
            del self._max_offsets[next(iter(self._max_offsets))]
        return evidence
