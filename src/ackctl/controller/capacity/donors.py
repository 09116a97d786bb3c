"""Which hosts' clone budgets a donor may use."""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from ackctl.protocol.record import Placement

BACKLOG_TOLERANCE = 1
"""In clone durations. journal/fleet-growth.md compares it with other values."""


class DonorOptions(NamedTuple):
    """Any of `donors` can start a queued clone. The stored queue entry names only the pools of the first."""

    recipient: Placement
    donors: tuple[Placement, ...]


def omit_backlogged_hosts(
    donors: Sequence[Placement], recipient_counts: Counter[str], clones_per_host: int
) -> list[Placement]:
    """Recipients cannot choose their host, so a donor leaves them the budget of a host where many wait."""
    backlogs = [recipient_counts[donor.host] // clones_per_host for donor in donors]
    max_backlog = min(backlogs, default=0) + BACKLOG_TOLERANCE
    return [donor for donor, backlog in zip(donors, backlogs, strict=True) if backlog <= max_backlog]
