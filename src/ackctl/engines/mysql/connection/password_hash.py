"""Computes and compares the stored hashes of accounts. A failed test login could lock or delay an account."""

import functools
import hashlib
import re
import secrets

_HASH_PATTERN = re.compile(
    rb"\$(?:A\$(?P<rounds>[0-9A-F]{3})|5)\$(?P<salt>.{20})\$?(?P<digest>.{43})", re.DOTALL
)
"""The formats of caching_sha2_password, which has its rounds in thousands, and of sha256_password."""
_ALPHABET = b"./0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"


def format_identification(password: str) -> str:
    """Return the clause that sets `password`. It has only the hash, which no password policy can refuse."""
    return f"IDENTIFIED WITH caching_sha2_password AS '{create_hash(password)}'"


@functools.lru_cache(maxsize=1024)
def create_hash(password: str) -> str:
    """Return an authentication string of caching_sha2_password."""
    salt = secrets.token_hex(10)
    digest = _encode_digest(_compute_digest(password.encode(), salt.encode(), 5000)).decode()
    return f"$A$005${salt}{digest}"


def matches_hash(password: str, authentication_string: bytes) -> bool:
    if (match := _HASH_PATTERN.fullmatch(authentication_string)) is None:
        native_hash = hashlib.sha1(hashlib.sha1(password.encode()).digest()).hexdigest().upper()
        return authentication_string == f"*{native_hash}".encode()
    round_count = 1000 * int(match["rounds"] or b"5", 16)
    return _encode_digest(_compute_digest(password.encode(), match["salt"], round_count)) == match["digest"]


def _compute_digest(password: bytes, salt: bytes, round_count: int) -> bytes:
    """SHA-256 crypt. Libraries limit its salt to 16 bytes, and MySQL's has 20."""

    def hash_bytes(content: bytes, size: int = 32) -> bytes:
        return (hashlib.sha256(content).digest() * (size // 32 + 1))[:size]

    alternate = password + salt + password
    length_parts = (
        hash_bytes(alternate) if bit == "1" else password for bit in reversed(f"{len(password):b}")
    )
    digest = hash_bytes(password + salt + hash_bytes(alternate, len(password)) + b"".join(length_parts))
    password = hash_bytes(password * len(password), len(password))
    salt = hash_bytes(salt * (16 + digest[0]), len(salt))
    for index in range(round_count):
        middle = (salt if index % 3 else b"") + (password if index % 7 else b"")
        digest = hash_bytes(password + middle + digest if index % 2 else digest + middle + password)
    return digest


def _encode_digest(digest: bytes) -> bytes:
    indexes = [(21 * group + offset) % 30 for group in range(10) for offset in (20, 10, 0)] + [30, 31]
    value = int.from_bytes([digest[index] for index in indexes], "little")
    return bytes(_ALPHABET[value >> shift & 63] for shift in range(0, 256, 6))
