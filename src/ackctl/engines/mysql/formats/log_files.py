"""Reads the clear bytes of binary and relay logs, whether or not the server has encrypted them.

An encrypted file begins with a header that holds its password, encrypted with a master key of the keyring.
The rest is AES-256-CTR. Log positions do not count the header.
"""

import hashlib
import io
import os
from pathlib import Path
from typing import Any, BinaryIO

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.formats.keyring_file import read_key
from ackctl.engines.page_cache import read_polled_header

READ_BUFFER_SIZE = 1024**2

_HEADER_SIZE = 512
_ENCRYPTED_MAGIC = b"\xfdbin"
_BLOCK_SIZE = 16
_VERSION, _KEY_ID_FIELD, _PASSWORD_FIELD, _VECTOR_FIELD = 1, 1, 2, 3


def _apply_cipher(password: bytes, position: int, data: bytes) -> bytes:
    """Encrypt or decrypt `data`, which is at the log position `position`."""
    digest, (block_index, block_offset) = hashlib.sha512(password).digest(), divmod(position, _BLOCK_SIZE)
    cipher = Cipher(
        algorithms.AES(digest[:32]), modes.CTR(digest[32:40] + block_index.to_bytes(8))
    ).decryptor()
    cipher.update(bytes(block_offset))
    return cipher.update(data)


class _DecryptingReader(io.RawIOBase):
    def __init__(self, file: io.FileIO, password: bytes) -> None:
        self._file, self._position, self._password = file, 0, password

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        size = os.fstat(self._file.fileno()).st_size - _HEADER_SIZE
        self._position = offset + {os.SEEK_SET: 0, os.SEEK_CUR: self._position, os.SEEK_END: size}[whence]
        return self._position

    def readinto(self, buffer: Any) -> int:
        data = os.pread(self._file.fileno(), len(buffer), _HEADER_SIZE + self._position)
        data = _apply_cipher(self._password, self._position, data)
        buffer[: len(data)] = data
        self._position += len(data)
        return len(data)

    def close(self) -> None:
        self._file.close()
        super().close()


def _decrypt_password(path: Path, header: bytes, keyring_path: Path) -> bytes:
    """The fields follow the magic number and the version. Only the key ID has a length, of one byte."""
    if len(header) == _HEADER_SIZE:
        key_id, rest = header[7 : 7 + header[6]], header[7 + header[6] :]
        if (*header[4:6], rest[0], rest[33]) == (_VERSION, _KEY_ID_FIELD, _PASSWORD_FIELD, _VECTOR_FIELD):
            master_key = read_key(keyring_path, key_id.decode(errors="replace"))
            return Cipher(algorithms.AES(master_key), modes.CBC(rest[34:50])).decryptor().update(rest[1:33])
    raise EngineError(f"the encryption header of {path} is damaged or has an unknown version")


def open_log(path: Path, keyring_path: Path) -> BinaryIO:
    """Return a buffered, seekable reader. It may have no `fileno`, and it follows a growing file."""
    file = io.FileIO(path)
    try:
        header = os.pread(file.fileno(), _HEADER_SIZE, 0)
        if not header.startswith(_ENCRYPTED_MAGIC):
            return io.BufferedReader(file, READ_BUFFER_SIZE)
        password = _decrypt_password(path, header, keyring_path)
        return io.BufferedReader(_DecryptingReader(file, password), READ_BUFFER_SIZE)
    except BaseException:
        file.close()
        raise


def append_to_log(path: Path, keyring_path: Path, data: bytes) -> None:
    """The server must have closed the file."""
    with path.open("r+b") as file:
        header, size = file.read(_HEADER_SIZE), file.seek(0, os.SEEK_END)
        if header.startswith(_ENCRYPTED_MAGIC):
            data = _apply_cipher(_decrypt_password(path, header, keyring_path), size - _HEADER_SIZE, data)
        file.write(data)


def get_header_size(path: Path) -> int:
    """Return the difference between an offset in the file and the log position."""
    return _HEADER_SIZE if read_polled_header(path, len(_ENCRYPTED_MAGIC)) == _ENCRYPTED_MAGIC else 0
