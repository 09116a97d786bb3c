"""The command that changes the pacing of a running resize for a limited time."""

from typing import Any

import click

from ackctl.api import types
from ackctl.cli import options
from ackctl.cli.changes import change_options, submit_change
from ackctl.config.units import parse_duration, parse_rate
from ackctl.config.validation import ValidationError


@click.command("throttle")
@options.selection_options
@click.option("--rate", type=parse_rate, metavar="RATE", help="Use this instead of max_clone_rate.")
@click.option("--suspend", is_flag=True, help="Start no clone, and keep only a minimal rate on running ones.")
@click.option("--unpaced", is_flag=True, help="Run at max_clone_rate, whatever that costs the commits.")
@click.option("--reset", is_flag=True, help="End the throttle.")
@click.option("--for", "duration", type=parse_duration, metavar="DURATION", help="The default is 1h.")
@change_options
def throttle_clusters(rate: int | None, suspend: bool, unpaced: bool, reset: bool, **arguments: Any) -> None:
    """Change or suspend the clones and catch-ups of a resize. --wait ends once the agents have the order."""
    is_given = {"rate": rate is not None, "suspended": suspend, "unpaced": unpaced, "reset": reset}
    if sum(is_given.values()) != 1:
        raise ValidationError("throttle needs exactly one of --rate, --suspend, --unpaced and --reset")
    submit_change(
        types.THROTTLE,
        mode=max(is_given, key=is_given.__getitem__),
        rate=rate,
        is_done=lambda status: status.is_throttle_confirmed,
        **arguments,
    )
