"""Which hosts' clone budgets a donor may use."""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from ackctl.protocol.record import Placement

BUDGET_USES_PER_CLONE = 2
"""One at its sender's host and one at its receiver's."""


class DonorOptions(NamedTuple):
    """Any of `donors` can start a queued clone. The stored queue entry names only the pools of the first."""

    recipient: Placement
    donors: tuple[Placement, ...]


def omit_backlogged_hosts(
    donors: Sequence[Placement], recipient_counts: Counter[str], host_count: int, clones_per_host: int
) -> list[Placement]:
    """Recipients cannot choose their host, so they keep its budget if they alone outlast the fleet's clones.

    Any stricter rule leaves budgets unused (journal/decisions/fleet-growth.md).
    At least one of `donors` remains.
    """
    mean_use_count = BUDGET_USES_PER_CLONE * recipient_counts.total() / max(1, host_count)
    min_count = min((recipient_counts[donor.host] for donor in donors), default=0)
    max_count = max(mean_use_count, min_count + clones_per_host)
    return [donor for donor in donors if recipient_counts[donor.host] <= max_count]
