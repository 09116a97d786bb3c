"""Stores a `Checkpoint` in the data directory, so that a wipe or a rollback of the rows affects it too."""

import base64
import hmac
from pathlib import Path

import msgspec
from cryptography.fernet import Fernet, InvalidToken

from ackctl.agent.verification.checkpoint import Checkpoint
from ackctl.engines.interface import InstanceContext
from ackctl.transport.files import write_private_file


def get_checkpoint_path(context: InstanceContext) -> Path:
    return context.data_directory / ".ackctl-verification"


def _create_cipher(context: InstanceContext) -> Fernet:
    """The bounds of chunks are values of rows, which an encrypted cluster must not store as clear text."""
    key = hmac.digest(context.cluster_secret.encode(), b"verification:checkpoint", "sha256")
    return Fernet(base64.urlsafe_b64encode(key))


def read_checkpoint(context: InstanceContext) -> Checkpoint | None:
    try:
        content = _create_cipher(context).decrypt(get_checkpoint_path(context).read_bytes())
        return msgspec.json.decode(content, type=Checkpoint)
    except (OSError, InvalidToken, msgspec.DecodeError):
        return None


def write_checkpoint(context: InstanceContext, encoded_checkpoint: bytes) -> None:
    """This blocks, so the caller encodes a checkpoint that the comparison still changes."""
    content = _create_cipher(context).encrypt(encoded_checkpoint)
    write_private_file(get_checkpoint_path(context), content, is_durable=True)
