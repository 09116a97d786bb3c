"""Commands that restart, delete and release clusters."""

import sys
from typing import Any

import click

from ackctl.api import types
from ackctl.cli import options
from ackctl.cli.changes import change_options, submit_change
from ackctl.config.validation import ValidationError

_confirmed_change_options = options.combine_decorators(
    options.cluster_argument,
    click.option("--confirm", metavar="CLUSTER", help="The cluster's name again. A terminal prompts for it."),
    change_options,
)


@click.command("restart")
@options.selection_options
@change_options
def restart_clusters(**arguments: Any) -> None:
    """Restart one instance at a time, to apply pending options or a MySQL upgrade."""
    submit_change(types.RESTART, **arguments)


@click.command("rotate-passwords")
@options.selection_options
@change_options
def rotate_passwords(**arguments: Any) -> None:
    """Replace the passwords of ackctl's MySQL accounts, and the self-signed certificates."""
    submit_change(types.ROTATE_PASSWORDS, **arguments)


@click.command("delete")
@_confirmed_change_options
def delete_cluster(**arguments: Any) -> None:
    """Stop a cluster now, and delete its data after removal_retention. Until then, cancel undoes it."""
    _submit_confirmed_change(types.DELETE, "stops every instance and later deletes its data", **arguments)


@click.command("release")
@_confirmed_change_options
def release_cluster(**arguments: Any) -> None:
    """Stop managing a cluster. It keeps running semi-synchronously, without failover."""
    _submit_confirmed_change(types.RELEASE, "permanently ends its failovers and restarts", **arguments)


def _submit_confirmed_change(
    route: types.Route[Any, types.ChangeResponse],
    effect: str,
    cluster: str,
    confirm: str | None,
    **arguments: Any,
) -> None:
    if confirm is None and not arguments["dry_run"]:
        if not sys.stdin.isatty():
            raise ValidationError(f"{cluster}: this {effect}; to proceed, add --confirm {cluster}")
        confirm = click.prompt(f"{cluster}: this {effect}. Type the cluster's name", err=True)
    submit_change(route, clusters=(cluster,), confirm=confirm or "", **arguments)
