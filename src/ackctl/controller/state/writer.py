"""The only writer of cluster records. It stores a record, after the guard, with its claims and events."""

import secrets
import time
from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.event_log import create_event_batch
from ackctl.controller.state.incidents import record_incidents
from ackctl.controller.state.schema import CLUSTER_PREFIX, NewEvent, StoredCluster
from ackctl.protocol.recovery.summary import needs_new_summary
from ackctl.protocol.safety.guard import Transition, check_transition
from ackctl.store.interface import ABSENT, Delete, Put


def create_cluster_put(previous: StoredCluster | None, cluster: StoredCluster, transition: Transition) -> Put:
    """Raise `UnsafeTransitionError` unless `transition` leads from `previous` to `cluster`."""
    check_transition(previous.record if previous else None, cluster.record, transition)
    return Put(CLUSTER_PREFIX + cluster.record.name, msgspec.json.encode(cluster))


async def commit_cluster(
    cache: StoreCache,
    resources: FleetResources,
    cluster: StoredCluster,
    transition: Transition,
    actor: str,
    events: Sequence[NewEvent],
    created_keys: Mapping[str, bytes] | None = None,
    other_revisions: Mapping[str, int] | None = None,
) -> bool:
    """Replace the cached value of the cluster by `cluster`. Return False after a conflict.

    The caller derives `cluster` from the cache and `resources` without yielding to the event loop before
    this call. The transaction also creates `created_keys`, which must be absent, and compares
    `other_revisions`.
    """
    name, cluster = cluster.record.name, record_incidents(cluster, events, time.time())
    held_claims = resources.ledger.get_claims(name)
    claims = resources.choose_claims(cluster.record)
    new_values = dict.fromkeys(claims - held_claims, name.encode()) | dict(created_keys or {})
    expected_revisions = dict.fromkeys(new_values, ABSENT) | dict(other_revisions or {})
    expected_revisions[CLUSTER_PREFIX + name] = cache.clusters.get_revision(name)
    previous = cache.clusters.values.get(name)
    if previous:
        number = previous.summary_number + needs_new_summary(previous.record, cluster.record)
        cluster = replace(cluster, summary_number=number)
    writes: list[Put | Delete] = [create_cluster_put(previous, replace(cluster, claims=claims), transition)]
    writes += (Put(key, value) for key, value in new_values.items())
    writes += map(Delete, held_claims - claims)
    event_batch = create_event_batch(name, actor, events) if events else None
    reservation = f"{name}/{secrets.token_hex(8)}"
    resources.ledger.set_claims(reservation, claims - held_claims)
    try:
        return await cache.commit_transaction(expected_revisions, writes, event_batch)
    finally:
        resources.ledger.set_claims(reservation, frozenset())
