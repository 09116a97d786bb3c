"""Decides how soon an agent's report needs a pass. Most reports show only new transactions."""

import operator

from ackctl.protocol.observation import POSITION_FIELDS, STATISTIC_FIELDS, Observation
from ackctl.protocol.safety.invariant import Member

FOREIGN_TRANSACTION_DELAY = 1.0

_ROUTINE_FIELDS = {*POSITION_FIELDS, *STATISTIC_FIELDS}
_get_significant_fields = operator.attrgetter(*set(Observation.__struct_fields__) - _ROUTINE_FIELDS)


def get_pass_delay(
    ready_primary: Member | None, previous: Observation | None, observation: Observation, max_lag: float
) -> float | None:
    """Return the seconds within which a pass must run, or None if the periodic pass suffices.

    `ready_primary` is None unless the cluster is ready. The planner then reads positions only to find errant
    transactions, which never have the primary's UUID.
    """
    if (
        ready_primary is None
        or previous is None
        or (observation.lag_seconds or 0.0) > max_lag
        or _get_significant_fields(previous) != _get_significant_fields(observation)
    ):
        return 0.0
    uuid = ready_primary.incarnation
    if previous.held_set.exclude_uuid(uuid) != observation.held_set.exclude_uuid(uuid):
        return FOREIGN_TRANSACTION_DELAY
    return None
