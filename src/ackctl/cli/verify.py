"""The command that compares the rows of a cluster's copies."""

from typing import Any

import click

from ackctl.api import types
from ackctl.cli import options
from ackctl.cli.changes import change_options, submit_change


def _is_finished(status: types.ClusterStatus) -> bool:
    return status.verification is None or status.verification.finished_at is not None


@click.command("verify")
@options.selection_options
@click.option(
    "--table",
    "tables",
    multiple=True,
    metavar="NAME",
    help="Only SCHEMA.TABLE, or TABLE in any schema. Repeatable.",
)
@click.option(
    "--skip",
    is_flag=True,
    help="End the pending comparisons, and let the current change proceed without any.",
)
@change_options
def verify_clusters(**arguments: Any) -> None:
    """Compare every row of each replica with the primary's. With --wait, exit with 1 if a copy differs."""
    submit_change(types.VERIFY, is_done=_is_finished, **arguments)
