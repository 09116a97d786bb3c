"""The requests of the clone plugin's recipient, and the packets of the donor on which they depend."""

import struct

from ackctl.engines.clone_stream import CloneStreamError

INIT, REINIT, EXECUTE, ACK, EXIT = b"\1", b"\3", b"\4", b"\5", b"\6"
LOCATORS, DESCRIPTOR, DATA, COMPLETE, ERROR = b"\1", b"\2", b"\3", b"\x63", b"\x64"
DESCRIPTOR_VERSION = 100
EMPTY_LOCATOR = struct.pack(">III22x", DESCRIPTOR_VERSION, 34, 1)

_PROTOCOL_VERSION, _INNODB_TYPE = 0x102, 12
_DDL_SETTINGS = 0x80000000 | 300
"""The flag that omits the backup lock, and the seconds for which the donor waits for a running DDL."""
_STATE_DESCRIPTOR = struct.Struct(">11xII4xI")
"""InnoDB's descriptor type, the stage and its count of chunks. The last byte is 0 at the end of a stage."""
_STATE_TYPE = 3
_ACK_FLAG = b"\2"


def create_start_request(command: bytes, locator: bytes) -> bytes:
    """`command` is INIT or REINIT."""
    return (
        command + struct.pack("<IIBI", _PROTOCOL_VERSION, _DDL_SETTINGS, _INNODB_TYPE, len(locator)) + locator
    )


def create_ack_request(locator: bytes, packet: bytes) -> bytes:
    """`packet` ends a stage."""
    descriptor = packet[3:-1] + _ACK_FLAG
    header = ACK + struct.pack("<IBI", 0, _INNODB_TYPE, len(locator))
    return header + locator + struct.pack("<I", len(descriptor)) + descriptor


def check_packet(packet: bytes) -> bytes:
    if packet.startswith(ERROR):
        code, message = int.from_bytes(packet[1:5], "little"), packet[5:].decode(errors="replace")
        raise CloneStreamError(f"the donor reported error {code}: {message}")
    return packet


def parse_locator(packet: bytes) -> bytes | None:
    return packet[10:] if packet.startswith(LOCATORS) else None


def parse_state(packet: bytes) -> tuple[int, int] | None:
    """Return the stage and its count of chunks, if `packet` begins or ends a stage."""
    if not packet.startswith(DESCRIPTOR) or len(packet) < _STATE_DESCRIPTOR.size:
        return None
    kind, stage, chunk_count = _STATE_DESCRIPTOR.unpack_from(packet)
    return (stage, chunk_count) if kind == _STATE_TYPE else None


def parse_ended_stage(packet: bytes) -> int | None:
    return state[0] if (state := parse_state(packet)) and packet[-1] == 0 else None
