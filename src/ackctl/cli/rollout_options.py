"""The options that make `resize`, `apply`, `drain` or `rebalance` a rollout."""

import functools
from collections.abc import Callable
from typing import Any, NamedTuple

import click

from ackctl.api.rollouts import MAX_IMMEDIATE_CLUSTERS, RolloutOptions
from ackctl.cli import options
from ackctl.config.times import parse_time
from ackctl.config.units import parse_duration
from ackctl.config.validation import ValidationError

_DURATION_FIELDS = {"ready_by": "ready_after", "revert_at": "revert_after"}


class _RelativeTime(NamedTuple):
    seconds: float


def _parse_time(text: str) -> float | _RelativeTime:
    """The controller resolves a relative time, so that a repeated command sends an equal request."""
    seconds = parse_time(text, now=0.0)
    return _RelativeTime(seconds) if text.strip().startswith("+") else seconds


_add_options = options.combine_decorators(
    click.option(
        "--canary",
        "canary_count",
        type=click.IntRange(0),
        metavar="N",
        help="Change this many clusters first. A rollout has 1 by default.",
    ),
    click.option(
        "--canary-cluster",
        "canary_clusters",
        multiple=True,
        metavar="CLUSTER",
        shell_complete=options.complete_cluster_name,
        help="Make this cluster a canary. Repeatable.",
    ),
    click.option(
        "--canary-duration",
        type=options.parse_timeout,
        metavar="DURATION",
        help="Observe the changed canaries this long. The default is 30s.",
    ),
    click.option(
        "--max-concurrent", type=click.IntRange(1), metavar="N", help="The most clusters that change at once."
    ),
    click.option(
        "--max-latency",
        type=parse_duration,
        metavar="DURATION",
        help="Halt if a changed cluster's mean wait for acks stays above this, such as 5ms.",
    ),
    click.option(
        "--ready-by",
        type=_parse_time,
        metavar="TIME",
        help="Start in time for 2027-11-26T08:00Z, '2027-11-26 09:00 Europe/Berlin' or +6h.",
    ),
    click.option(
        "--all-at-once",
        is_flag=True,
        help=f"Use no rollout, even for more than {MAX_IMMEDIATE_CLUSTERS} clusters.",
    ),
)
revert_option = click.option(
    "--revert-at", type=_parse_time, metavar="TIME", help="Declare the previous values again from this time."
)


def add_rollout_options(command: Callable[..., None]) -> Callable[..., None]:
    """Pass the options to `command` as the argument `rollout`, which is None for `--all-at-once`."""

    @functools.wraps(command)
    def run_command(all_at_once: bool, **arguments: Any) -> None:
        for time_field, duration_field in _DURATION_FIELDS.items():
            if isinstance(arguments.get(time_field), _RelativeTime):
                arguments[duration_field] = arguments.pop(time_field).seconds
        names = arguments.keys() & RolloutOptions.__struct_fields__
        rollout = RolloutOptions(**{name: arguments.pop(name) for name in names})
        if all_at_once and rollout != RolloutOptions():
            raise ValidationError("--all-at-once cannot be combined with the options of a rollout")
        command(rollout=None if all_at_once else rollout, **arguments)

    return _add_options(run_command)


def omit_unused_default(rollout: RolloutOptions | None, cluster_count: int) -> RolloutOptions | None:
    return None if rollout == RolloutOptions() and cluster_count <= MAX_IMMEDIATE_CLUSTERS else rollout
