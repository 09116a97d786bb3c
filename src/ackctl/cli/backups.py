"""The command that lists a cluster's backups."""

from pathlib import Path

import click

from ackctl.api import types
from ackctl.api.archive import BackupsResponse
from ackctl.cli import options, render
from ackctl.config.units import format_size
from ackctl.protocol.archive import format_time


def format_backups(response: BackupsResponse) -> str:
    rows = [
        (
            backup.backup_id,
            backup.instance,
            format_size(backup.data_size),
            format_size(backup.stored_size),
            format_time(backup.finished_at),
            format_time(backup.restorable_until) if backup.restorable_until else "unusable",
        )
        for backup in response.backups
    ]
    header = ("BACKUP", "INSTANCE", "DATA", "STORED", "FINISHED", "RESTORABLE UNTIL")
    intervals = [
        f"{format_time(item.start_time)} to {format_time(item.end_time)}" for item in response.intervals
    ]
    lines = [
        f"{response.cluster}: {response.url}",
        *(f"  restorable: {text}" for text in intervals or ["nothing"]),
        f"  archived until: {format_time(response.archived_until) if response.archived_until else 'no log'}",
        *(f"  error: {error}" for error in response.errors),
    ]
    return "\n".join([*lines, render.format_table(header, rows, "  ")] if rows else lines)


@click.command("backups")
@click.argument("cluster", metavar="CLUSTER_OR_URL", shell_complete=options.complete_cluster_name)
@options.json_option
@options.config_option
def show_backups(cluster: str, as_json: bool, config: Path | None) -> None:
    """Show the backups in the bucket, and the intervals that can be restored."""
    response = options.create_client(config).call(types.BACKUPS, types.BackupsRequest(cluster=cluster))
    click.echo(render.format_json(response) if as_json else format_backups(response))
