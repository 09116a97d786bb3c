"""Whether the log of one instance has all the transactions that another instance lacks.

A source refuses a replica that lacks any GTID of its `purged_set`, also a no-op. That set is not always a
prefix of the history: it has everything that the source has applied without a log entry, whether a purge, a
clone or a batched catch-up left it so.
"""

from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.observation import Observation


def can_replicate_from(replica: GtidSet, source: Observation) -> bool:
    """`replica` is the position with which the replica connects, no-ops included.

    The result says nothing about a replica that is ahead of `source`. `get_errant_set` finds those.
    """
    return source.purged_set <= replica


def get_received_position(observation: Observation) -> GtidSet:
    """Return the position with which the observed incarnation connects."""
    return observation.held_set | observation.no_op_set


def get_applied_position(observation: Observation) -> GtidSet:
    """Return the position of a clone of the instance, and its own after a restart loses its relay log."""
    return observation.applied_set | (observation.no_op_set - observation.unapplied_no_op_set)
