"""Events that affect writes. They can end between two scrapes, so the store keeps the last time of each."""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from ackctl.controller.state.schema import NewEvent, StoredCluster


class Incident(NamedTuple):
    description: str
    event_kinds: tuple[str, ...]


INCIDENTS = {
    "exposure": Incident(
        "writes may have had fewer copies than promised",
        ("exposure", "mark_exposed", "relay_log_discarded", "xa_commit_on_replica"),
    ),
    "data_loss": Incident(
        "committed transactions may have been given up",
        ("promote_with_data_loss", "record_lost_commits"),
    ),
    "failover": Incident("a failover started", ("start_failover", "failover")),
    "gate_closure": Incident("the primary began to refuse writes", ("gate_closed",)),
    "switchover": Incident("a switchover made the primary read-only", ("gate_writes",)),
    "scheduled_event": Incident("a scheduled event may not have run", ("scheduled_event",)),
}


def record_incidents(cluster: StoredCluster, events: Iterable[NewEvent], now: float) -> StoredCluster:
    kinds = {event.kind for event in events}
    times = {name: now for name, incident in INCIDENTS.items() if kinds.intersection(incident.event_kinds)}
    return replace(cluster, incident_times=(cluster.incident_times or {}) | times) if times else cluster
