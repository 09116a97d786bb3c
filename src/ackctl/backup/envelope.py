"""The authenticated encryption of one object.

The header is the magic number, the format's version, the key's ID and a salt. AES-256-GCM follows, under a
key that HKDF derives from the salt. Its associated data is the header, the cluster ID and the object name.
"""

import secrets
import struct

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from ackctl.backup.errors import InvalidObjectError, UnknownKeyError
from ackctl.backup.keys import KEY_ID_SIZE, KEY_SIZE, BackupKeys

MAGIC = b"ackctlbk"
FORMAT_VERSION = 1
SALT_SIZE = 32
HEADER = struct.Struct(f">8sH{KEY_ID_SIZE}s{SALT_SIZE}s")
NONCE = bytes(12)
"""Each derived key encrypts one object."""


def seal_object(keys: BackupKeys, cluster_id: str, name: str, data: bytes | memoryview) -> bytes:
    salt = secrets.token_bytes(SALT_SIZE)
    header = HEADER.pack(MAGIC, FORMAT_VERSION, keys.active_id, salt)
    cipher = _derive_cipher(keys.keys_by_id[keys.active_id], salt)
    return header + cipher.encrypt(NONCE, data, _build_associated_data(header, cluster_id, name))


def get_object_key(keys: BackupKeys, name: str, data: bytes) -> bytes:
    """Return the key that the header of `data` names, or raise InvalidObjectError."""
    if len(data) < HEADER.size or not data.startswith(MAGIC):
        raise InvalidObjectError(f"{name} is truncated, or is not an object of an ackctl backup")
    _, version, key_id, _ = HEADER.unpack_from(data)
    if version != FORMAT_VERSION:
        raise InvalidObjectError(f"{name} has format {version}; this ackctl reads format {FORMAT_VERSION}")
    if (key := keys.keys_by_id.get(key_id)) is None:
        raise UnknownKeyError(
            f"{name} is encrypted with the key {key_id.hex()}, which is not in the key file; add that key"
        )
    return key


def open_object(keys: BackupKeys, cluster_id: str, name: str, data: bytes) -> bytes:
    """Return the plaintext of `data`, or raise InvalidObjectError."""
    key = get_object_key(keys, name, data)
    *_, salt = HEADER.unpack_from(data)
    associated_data = _build_associated_data(data[: HEADER.size], cluster_id, name)
    try:
        return _derive_cipher(key, salt).decrypt(NONCE, memoryview(data)[HEADER.size :], associated_data)
    except InvalidTag:
        raise InvalidObjectError(
            f"{name} fails authentication: it is damaged or truncated, or belongs to another name or cluster"
        ) from None


def _derive_cipher(key: bytes, salt: bytes) -> AESGCM:
    return AESGCM(HKDF(SHA256(), KEY_SIZE, salt, b"ackctl backup object").derive(key))


def _build_associated_data(header: bytes, cluster_id: str, name: str) -> bytes:
    return header + f"{cluster_id}\0{name}".encode()
