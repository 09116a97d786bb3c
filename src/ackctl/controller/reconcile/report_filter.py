"""Decides how soon an agent's report needs a pass. Most reports show only new transactions."""

import operator

from ackctl.protocol.observation import POSITION_FIELDS, STATISTIC_FIELDS, Observation
from ackctl.protocol.reasons import CloneQueued, CloneSuspended, Cloning, Converged, Reason
from ackctl.protocol.safety.invariant import Member
from ackctl.protocol.verification_reasons import AwaitingVerification
from ackctl.protocol.view import ClusterView

FOREIGN_TRANSACTION_DELAY = 1.0

_ROUTINE_FIELDS = {*POSITION_FIELDS, *STATISTIC_FIELDS}
_get_significant_fields = operator.attrgetter(*set(Observation.__struct_fields__) - _ROUTINE_FIELDS)


def is_steady(view: ClusterView, reason: Reason) -> bool:
    """Return whether no step waits for a position, as during a clone or a comparison of rows."""
    if not isinstance(reason, AwaitingVerification | CloneQueued | CloneSuspended | Cloning):
        return isinstance(reason, Converged)
    barrier_set = view.primary_observation.barrier_set if view.primary_observation else None
    return barrier_set is not None and all(
        replica.is_caught_up
        and (observation := view.get_live_observation(replica)) is not None
        and barrier_set <= observation.applied_set
        for replica in view.replicas
        if replica.has_data
    )


def get_pass_delay(
    steady_primary: Member | None, previous: Observation | None, observation: Observation, max_lag: float
) -> float | None:
    """Return the seconds within which a pass must run, or None if the periodic pass suffices.

    `steady_primary` is None unless the cluster is steady. The planner then reads positions only to find
    GTIDs of other UUIDs than the primary's, and gaps.
    """
    if (
        steady_primary is None
        or previous is None
        or max(previous.lag_seconds or 0.0, observation.lag_seconds or 0.0) > max_lag
        or _get_significant_fields(previous) != _get_significant_fields(observation)
    ):
        return 0.0
    uuid = steady_primary.incarnation
    if previous.held_set.exclude_uuid(uuid) != observation.held_set.exclude_uuid(uuid):
        return FOREIGN_TRANSACTION_DELAY if observation.purged_set <= previous.held_set else 0.0
    previous_gaps, gaps = (
        list(item.held_set.select_uuid(uuid).iterate_gaps()) for item in (previous, observation)
    )
    return None if previous_gaps == gaps else 0.0
