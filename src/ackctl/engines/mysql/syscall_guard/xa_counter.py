"""Tells without a query whether the server runs an XA PREPARE, XA COMMIT or XA ROLLBACK.

MySQL counts those statements for its clone plugin, from before they are logged until they have committed.
The program exports that variable, and the guard only reads it.
"""

import contextlib
import os
import struct
import threading

_SYMBOL_NAME = b"_ZN13Clone_handler12s_xa_counterE"
_ZERO_COUNT = bytes(4)
_FILE_HEADER = struct.Struct("6s18xQ8xQ12xH2x")
"""Of ELF: the identification, e_entry, e_shoff and e_shnum."""
_SECTION_HEADER = struct.Struct("4xI16xQQI20x")
"""sh_type, sh_offset, sh_size and sh_link."""
_SYMBOL = struct.Struct("I4xQQ")
"""st_name, st_value and st_size."""
_ELF64_LITTLE_ENDIAN, _SHT_DYNSYM, _AT_ENTRY = b"\x7fELF\x02\x01", 11, 9


def find_counter_offset(program_path: str) -> int:
    """Return the counter's address relative to the entry point, or raise LookupError."""
    with open(program_path, "rb") as program:

        def read_range(offset: int, size: int) -> bytes:
            return os.pread(program.fileno(), size, offset)

        identification, entry, offset, count = _FILE_HEADER.unpack(read_range(0, _FILE_HEADER.size))
        if identification != _ELF64_LITTLE_ENDIAN:
            raise LookupError(f"{program_path} has identification={identification!r}")
        sections = list(_SECTION_HEADER.iter_unpack(read_range(offset, count * _SECTION_HEADER.size)))
        for section_type, offset, size, names_index in sections:
            if section_type == _SHT_DYNSYM:
                names, expected_name = read_range(*sections[names_index][1:3]), _SYMBOL_NAME + b"\0"
                for name_offset, address, symbol_size in _SYMBOL.iter_unpack(read_range(offset, size)):
                    if names.startswith(expected_name, name_offset) and symbol_size == len(_ZERO_COUNT):
                        return int(address - entry)
    raise LookupError(f"{program_path} does not export {_SYMBOL_NAME.decode()}")


class XaCounter:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._is_resolved = False
        self._memory = self._address = -1

    def may_run_statement(self, thread_id: int) -> bool:
        """Return True also if the counter is unreadable. `thread_id` is any thread of the server."""
        if not self._is_resolved:
            self._resolve_address(thread_id)
        try:
            return os.pread(self._memory, len(_ZERO_COUNT), self._address) != _ZERO_COUNT
        except OSError:
            return True

    def _resolve_address(self, thread_id: int) -> None:
        with self._lock, contextlib.suppress(OSError):
            if self._is_resolved:
                return
            with contextlib.suppress(LookupError), open(f"/proc/{thread_id}/auxv", "rb") as vector:
                entry = dict(struct.iter_unpack("QQ", vector.read()))[_AT_ENTRY]
                self._address = entry + find_counter_offset(f"/proc/{thread_id}/exe")
                self._memory = os.open(f"/proc/{thread_id}/mem", os.O_RDONLY)
            self._is_resolved = True
