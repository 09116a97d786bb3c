"""RESP requests and replies. The parser enforces size limits before it allocates."""

import re
from collections.abc import Sequence

MAX_REQUEST_SIZE = 4 * 1024**2
MAX_ARGUMENT_COUNT = 65536
MAX_LINE_LENGTH = 4096

OK_REPLY = b"+OK\r\n"

_match_short_write = re.compile(
    rb"\*3\r\n\$(?:3\r\n(SET)|6\r\n(COMMIT))\r\n\$(\d{1,4})\r\n([^\r]*)\r\n\$(\d{1,6})\r\n"
).match


class ProtocolError(ValueError):
    """The peer sent bytes that violate the protocol."""


def encode_bulk(value: bytes | None, null_reply: bytes = b"$-1\r\n") -> bytes:
    return null_reply if value is None else b"$%d\r\n%b\r\n" % (len(value), value)


def encode_array(values: Sequence[bytes | None], null_reply: bytes = b"$-1\r\n") -> bytes:
    return b"*%d\r\n" % len(values) + b"".join([encode_bulk(value, null_reply) for value in values])


def encode_error(message: str) -> bytes:
    return b"-%b\r\n" % " ".join(message.split()).encode(errors="replace")


def _find_line_end(buffer: bytes, offset: int) -> int:
    end = buffer.find(b"\n", offset, offset + MAX_LINE_LENGTH)
    if end < 0 and len(buffer) - offset >= MAX_LINE_LENGTH:
        raise ProtocolError(f"line exceeds {MAX_LINE_LENGTH} bytes")
    return end


def _parse_length(line: bytes, prefix: bytes, limit: int) -> int:
    digits = line[1:-1]
    if line[:1] != prefix or line[-1:] != b"\r" or not digits.isdigit() or int(digits) > limit:
        raise ProtocolError(f"expected {prefix.decode()} and a length of at most {limit}, got {line[:20]!r}")
    return int(digits)


def parse_request(buffer: bytes, offset: int) -> tuple[list[bytes], int] | None:
    """Return the arguments of the request at `offset` and its end, or None if it is incomplete."""
    if match := _match_short_write(buffer, offset):
        set_name, commit_name, key_length, key, value_length = match.groups()
        start = match.end()
        end = start + int(value_length)
        if len(key) == int(key_length) and buffer[end : end + 2] == b"\r\n":
            return [set_name or commit_name, key, buffer[start:end]], end + 2

    if (end := _find_line_end(buffer, offset)) < 0:
        return None
    line = buffer[offset:end]
    if not line.startswith(b"*"):
        return line.split(), end + 1
    arguments = []
    for _ in range(_parse_length(line, b"*", MAX_ARGUMENT_COUNT)):
        start = end + 1
        if (end := _find_line_end(buffer, start)) < 0:
            return None
        length = _parse_length(buffer[start:end], b"$", MAX_REQUEST_SIZE)
        start, end = end + 1, end + length + 2
        if end - offset > MAX_REQUEST_SIZE:
            raise ProtocolError(f"request exceeds {MAX_REQUEST_SIZE} bytes")
        if end >= len(buffer):
            return None
        if buffer[end - 1 : end + 1] != b"\r\n":
            raise ProtocolError(f"bulk string of length {length} does not end with CRLF")
        arguments.append(buffer[start : end - 1])
    return arguments, end + 1
