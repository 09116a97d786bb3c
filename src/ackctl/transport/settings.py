"""Security settings and the TOML settings loader."""

from pathlib import Path
from typing import TypeVar

from msgspec import Struct

from ackctl.config.toml_tables import convert_table, parse_toml
from ackctl.config.validation import ValidationError

SettingsT = TypeVar("SettingsT")


class SettingsError(Exception):
    """A settings file, or a file or address that it names, is unusable."""


class TlsSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """PEM files for mutual TLS. Each side verifies the other against ca_file, and its revocation lists."""

    ca_file: str
    certificate_file: str
    key_file: str


class SecuritySettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """The credentials of one server or one client."""

    token_file: str
    """A server grants the operator role for each token in it. A client sends the first."""
    read_only_token_file: str | None = None
    """Servers only: these tokens permit GET and HEAD requests."""
    tls: TlsSettings | None = None
    """Required for every address other than loopback."""


def load_settings(path: Path | str, settings_type: type[SettingsT]) -> SettingsT:
    """Read a TOML file into settings_type, or raise SettingsError naming the file and the key."""
    try:
        return convert_table(parse_toml(Path(path).read_bytes()), settings_type, "settings")
    except OSError as error:
        raise SettingsError(f"{path}: cannot read settings: {error.strerror}") from error
    except ValidationError as error:
        raise SettingsError(f"{path}: {error}") from error
