"""The table `[backup]` of an agent's or a controller's settings. The store holds none of these secrets."""

import os

from msgspec import Struct

from ackctl.backup.errors import BackupError
from ackctl.backup.keys import load_key_file
from ackctl.backup.object_store import ObjectStore, S3Settings
from ackctl.backup.repository import Repository
from ackctl.transport.settings import SettingsError, load_settings


class BackupAccess(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Each call reads the files again, so a rotation needs no restart."""

    key_file: str | None = None
    s3_file: str | None = None
    """TOML with the fields of `S3Settings`."""

    def resolve_paths(self) -> "BackupAccess":
        """Return the same access for a process with another working directory."""
        key_file, s3_file = (path and os.path.abspath(path) for path in (self.key_file, self.s3_file))
        return BackupAccess(key_file=key_file, s3_file=s3_file)

    def open_store(self, url: str) -> ObjectStore:
        if not (url.startswith("s3:") and self.s3_file):
            return ObjectStore(url)
        try:
            return ObjectStore(url, load_settings(self.s3_file, S3Settings))
        except SettingsError:
            # The error can quote a secret.
            raise BackupError(
                f"backup.s3_file={self.s3_file} is unreadable or invalid; expected TOML with the strings "
                "access_key_id and secret_access_key, and optionally session_token, region "
                "and an endpoint that starts with https:// or http://"
            ) from None

    def open_repository(self, url: str, cluster_name: str, cluster_id: str) -> Repository:
        if self.key_file is None:
            raise BackupError("the settings file lacks backup.key_file; see `ackctl backup-key --help`")
        return Repository(self.open_store(url), load_key_file(self.key_file), cluster_name, cluster_id)
