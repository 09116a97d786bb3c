"""Which transactions the members of a cluster may still need from each other's logs.

Any member can become the source of any other, so the answer holds for the log of each of them. No safety
rule depends on it: a purge can cost a clone, but never a transaction.
"""

import functools
import operator

from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.view import ClusterView


def needs_log(view: ClusterView, instance: InstanceRecord) -> bool:
    """The hold of an unhealthy instance ends after `replace_after`, also if no host can replace it."""
    if instance.is_leaving or instance.is_defective or not (instance.has_data or instance.clone_order):
        return False
    if view.primary_observation and instance.name in view.primary_observation.connected_replicas:
        return True
    since = instance.unhealthy_since
    return since is None or view.now < since + view.record.spec.replace_after


def get_released_set(view: ClusterView) -> GtidSet | None:
    """Return what every instance that needs the log has applied, or None while a position is unknown.

    A restart can lose received transactions, so only applied ones count.
    """
    positions = []
    for instance in view.instances:
        if needs_log(view, instance):
            if (observation := view.get_live_observation(instance)) is None:
                return None
            positions.append(observation.applied_set)
    return functools.reduce(operator.and_, positions) if positions else None
