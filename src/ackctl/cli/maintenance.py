"""Commands that hold a replica for maintenance, and that end a wait for clients."""

from typing import Any

import click

from ackctl.api import types
from ackctl.cli import options
from ackctl.cli.changes import submit_change
from ackctl.config.units import parse_duration

_request_options = options.combine_decorators(
    options.idempotency_option, options.json_option, options.config_option
)


def _submit_hold(cluster: str, instance: str, duration: float, **arguments: Any) -> None:
    """A hold delays removals and switchovers, so the cluster need not become ready while it lasts."""

    def is_confirmed(status: types.ClusterStatus) -> bool:
        return all(item.is_held is (duration > 0) for item in status.instances if item.name == instance)

    submit_change(
        types.HOLD,
        clusters=(cluster,),
        instance=instance,
        duration=duration,
        is_done=is_confirmed,
        **arguments,
    )


@click.command("hold")
@options.cluster_argument
@click.argument("instance")
@click.option(
    "--for", "duration", type=parse_duration, default="4h", metavar="DURATION", help="The default is 4h."
)
@options.wait_options
@_request_options
def hold_instance(**arguments: Any) -> None:
    """Let a backup tool stop a replica's applier. The replica keeps acking, and is not replaced."""
    _submit_hold(**arguments)


@click.command("unhold")
@options.cluster_argument
@click.argument("instance")
@options.wait_options
@_request_options
def end_hold(**arguments: Any) -> None:
    """End the hold of a replica, and start its applier."""
    _submit_hold(duration=0.0, **arguments)


@click.command("skip-wait")
@options.selection_options
@options.wait_options
@_request_options
def skip_waits(**arguments: Any) -> None:
    """End the current waits for queries, backups and cache loads. The sessions in the way are ended."""
    submit_change(types.SKIP_WAIT, **arguments)
