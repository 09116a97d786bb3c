"""The symbols that the server's program exports, at their addresses in the running process."""

import os
import struct
from typing import NamedTuple

_FILE_HEADER = struct.Struct("6s18xQ8xQ12xH2x")
"""Of ELF: the identification, e_entry, e_shoff and e_shnum."""
_SECTION_HEADER = struct.Struct("4xIQQQQI4xQ8x")
_SYMBOL = struct.Struct("IB3xQQ")
"""st_name, st_info, st_value and st_size."""
_ELF64_LITTLE_ENDIAN, _SHT_DYNSYM, _SHF_TLS, _STT_TLS, _AT_ENTRY = b"\x7fELF\x02\x01", 11, 0x400, 6, 9


class _Section(NamedTuple):
    type: int
    flags: int
    address: int
    offset: int
    size: int
    link: int
    alignment: int


class Symbol(NamedTuple):
    address: int
    """For a thread-local variable, this is relative to the thread pointer of x86-64."""
    size: int


def _compute_tls_size(sections: list[_Section]) -> int:
    tls_sections = [section for section in sections if section.flags & _SHF_TLS]
    size = tls_sections[-1].address + tls_sections[-1].size - tls_sections[0].address
    return size + -size % max(section.alignment for section in tls_sections)


def find_symbols(thread_id: int, *names: bytes) -> list[Symbol]:
    """Raise LookupError unless the program of `thread_id` exports each of `names`."""
    with open(f"/proc/{thread_id}/auxv", "rb") as vector:
        loaded_entry = dict(struct.iter_unpack("QQ", vector.read()))[_AT_ENTRY]
    with open(f"/proc/{thread_id}/exe", "rb") as program:

        def read_range(offset: int, size: int) -> bytes:
            return os.pread(program.fileno(), size, offset)

        identification, entry, offset, count = _FILE_HEADER.unpack(read_range(0, _FILE_HEADER.size))
        if identification != _ELF64_LITTLE_ENDIAN:
            raise LookupError(f"the program has identification={identification!r}")
        headers = _SECTION_HEADER.iter_unpack(read_range(offset, count * _SECTION_HEADER.size))
        sections = list(map(_Section._make, headers))
        table = {section.type: section for section in sections}[_SHT_DYNSYM]
        strings = read_range(sections[table.link].offset, sections[table.link].size)
        entries = read_range(table.offset, table.size)
    symbols, terminated_names = {}, tuple(name + b"\0" for name in names)
    for name_offset, info, value, size in _SYMBOL.iter_unpack(entries):
        if strings.startswith(terminated_names, name_offset):
            base = -_compute_tls_size(sections) if info & 0xF == _STT_TLS else loaded_entry - entry
            symbols[strings[name_offset : strings.index(0, name_offset)]] = Symbol(base + value, size)
    return [symbols[name] for name in names]
