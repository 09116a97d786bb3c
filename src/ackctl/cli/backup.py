"""The commands that take and restore backups, and that manage their key."""

import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from ackctl.api import types
from ackctl.backup import keys
from ackctl.backup.errors import KeyFileError
from ackctl.cli import options
from ackctl.cli.changes import change_options, submit_change
from ackctl.config.times import parse_time
from ackctl.config.validation import ValidationError

MAX_FAILURE_COUNT = 3


def _parse_time(text: str) -> float:
    return parse_time(text, time.time())


def _is_finished(status: types.ClusterStatus) -> bool:
    backup = status.backup
    return backup is None or not backup.is_requested or backup.failure_count >= MAX_FAILURE_COUNT


@click.command("backup")
@options.selection_options
@change_options
def back_up_clusters(**arguments: Any) -> None:
    """Take a backup now. With --wait, exit with 1 after three failed attempts."""
    submit_change(types.BACKUP, is_done=_is_finished, **arguments)


@click.command("restore")
@click.argument("cluster", metavar="NEW_CLUSTER")
@click.option(
    "--from", "source", required=True, metavar="CLUSTER_OR_URL", help="A URL is backup.url/CLUSTER."
)
@click.option("--to-time", type=_parse_time, metavar="TIME", help="Such as 2027-11-26T08:00:30Z.")
@click.option("--before-gtid", metavar="GTID", help="End just before this transaction.")
@options.dry_run_option
@options.verbose_option
@options.wait_options
@options.idempotency_option
@options.json_option
@options.config_option
def restore_cluster(**arguments: Any) -> None:
    """Create a new cluster from a backup and the log archive. The default is their newest point."""
    submit_change(types.RESTORE, **arguments)


@click.group("backup-key")
def backup_key_group() -> None:
    """Create and rotate the key file of backups."""


def _add_key_command(name: str, change_file: Callable[[Path], None], description: str) -> None:
    @backup_key_group.command(name, help=description)
    @click.argument("path", type=options.PATH, metavar="KEY_FILE")
    def change_key_file(path: Path) -> None:
        try:
            change_file(path)
        except KeyFileError as error:
            raise ValidationError(str(error)) from error
        except OSError as error:
            raise ValidationError(f"{path}: cannot write the key file: {error.strerror}") from error
        click.echo(f"copy {path} to backup.key_file of every agent and controller, and to a vault")


_add_key_command("create", keys.create_key_file, "Create a key file. Without it, no backup can be restored.")
_add_key_command("add", keys.add_key, "Begin a rotation: add a key that only decrypts.")
_add_key_command("activate", keys.activate_key, "End a rotation: encrypt new objects with the added key.")
