"""The secrets of an instance whose cluster has rotated its passwords, in its runtime directory."""

import msgspec
from msgspec import Struct

from ackctl.engines.interface import InstanceContext
from ackctl.transport.files import write_private_file

FILE_NAME = "secrets.json"
MAX_EARLIER_COUNT = 8


class SecretFile(Struct, frozen=True):
    accepted: tuple[str, ...]
    """The first is the one in use."""
    earlier: tuple[str, ...] = ()
    """Newest first. Accounts that are not updated yet have one of these, as do restored files."""
    connected_with: str | None = None
    """The secret in use when the accounts were last updated."""

    def list_candidates(self) -> tuple[str, ...]:
        return self.accepted + self.earlier


def read_secrets(context: InstanceContext) -> SecretFile:
    try:
        return msgspec.json.decode((context.runtime_directory / FILE_NAME).read_bytes(), type=SecretFile)
    except FileNotFoundError:
        return SecretFile((context.cluster_secret,), connected_with=context.cluster_secret)


def write_secrets(context: InstanceContext, secrets: SecretFile) -> None:
    write_private_file(context.runtime_directory / FILE_NAME, msgspec.json.encode(secrets), is_durable=True)


def declare_secrets(context: InstanceContext, accepted: tuple[str, ...]) -> None:
    if (previous := read_secrets(context)).accepted != accepted:
        earlier = tuple(secret for secret in previous.list_candidates() if secret not in accepted)
        write_secrets(context, SecretFile(accepted, earlier[:MAX_EARLIER_COUNT], previous.connected_with))
