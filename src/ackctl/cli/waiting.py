"""The `--wait` option: follow clusters until they are ready, across controller outages."""

import math
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

import click

from ackctl.api import types
from ackctl.api.client import ApiError, Client
from ackctl.api.types import ClusterStatus
from ackctl.cli import render
from ackctl.cli.display import open_display
from ackctl.cli.errors import CommandFailedError
from ackctl.cli.render_backups import format_backup
from ackctl.config.units import format_duration

POLL_TIMEOUT = 1.0
MIN_POLL_INTERVAL = 0.2
BLOCKED_TIMEOUT = 10.0
"""A cluster can be blocked briefly while processes restart. Only a longer block ends the wait."""
MAX_QUERY_NAMES = 50
"""More names could exceed the server's limit on the length of a request line."""


@dataclass(frozen=True, kw_only=True)
class WaitTarget:
    selection: types.Selection = field(default_factory=types.Selection)
    generations: Mapping[str, int] = field(default_factory=dict)
    """If not empty, only these clusters count, and only at these generations or later ones."""
    is_done: Callable[[ClusterStatus], bool] | None = None
    """Replaces readiness, for a command whose effect does not depend on the cluster's other work."""
    resized_names: frozenset[str] = frozenset()
    """Their wait ends with their resize, also if an older instance awaits its repair."""
    is_complete: Callable[[], bool] = lambda: True
    """A further condition, checked once the clusters are ready."""


def wait_until_ready(client: Client, target: WaitTarget, timeout: float | None) -> list[ClusterStatus]:
    """Return the ready clusters. Raise `CommandFailedError` on a timeout, or if none can make progress."""
    deadline = math.inf if timeout is None else time.monotonic() + timeout
    progressed_at = time.monotonic()
    problem = ""
    with open_display(is_progress=True) as display:
        while True:
            started_at = time.monotonic()
            try:
                clusters = _poll_clusters(
                    client, target, min(POLL_TIMEOUT, max(0.0, deadline - started_at)), deadline
                )
                pending = [cluster for cluster in clusters if not _is_ready(cluster, target)]
                if not pending and len(clusters) >= len(target.generations) and target.is_complete():
                    return clusters
            except ApiError as error:
                # Without a timeout, a fleet that never answered probably has a wrong address.
                if error.code != "unavailable" or not (problem or target.generations or timeout is not None):
                    raise
                problem, progressed_at = str(error), time.monotonic()
                display(f"waiting: {problem}", None)
            else:
                problem = _describe_pending(clusters, pending)
                display(_format_progress(clusters, pending), _get_progress_key(pending))
                if not pending or any(map(_can_progress, pending)):
                    progressed_at = time.monotonic()
            now = time.monotonic()
            if now - progressed_at >= BLOCKED_TIMEOUT:
                raise CommandFailedError(problem)
            if timeout is not None and now >= deadline:
                raise CommandFailedError(
                    f"timed out after {format_duration(timeout)}; nothing is cancelled\n{problem}"
                )
            time.sleep(max(0.0, min(started_at + MIN_POLL_INTERVAL, deadline) - now))


def _poll_clusters(
    client: Client, target: WaitTarget, timeout: float, deadline: float
) -> list[ClusterStatus]:
    selection = target.selection
    names = tuple(target.generations) if len(target.generations) <= MAX_QUERY_NAMES else ()
    request = types.WaitRequest(
        clusters=names or selection.clusters,
        labels=selection.labels,
        timeout=0.0 if target.is_done else round(timeout, 3),
    )
    clusters = client.call(types.WAIT, request, deadline=deadline).clusters
    return [cluster for cluster in clusters if not target.generations or cluster.name in target.generations]


def _is_ready(cluster: ClusterStatus, target: WaitTarget) -> bool:
    """The planner reports the three reasons below last, so they prolong no wait for a change."""
    if target.is_done:
        return target.is_done(cluster)
    is_done = cluster.state in types.CONVERGED_STATES or (
        bool(target.generations)
        and cluster.reason_code in ("replica_lagging", "xa_transactions_unresolved", "servers_unguarded")
    )
    if cluster.name in target.resized_names and cluster.state == "degraded":
        is_done |= cluster.completed_generation == cluster.generation
    return is_done and cluster.generation >= target.generations.get(cluster.name, 0)


def _can_progress(cluster: ClusterStatus) -> bool:
    """A requested verification or backup also runs in a paused or blocked cluster."""
    is_verifying = cluster.verification is not None and cluster.verification.finished_at is None
    if is_verifying and any(instance.comparison for instance in cluster.instances):
        return True
    if cluster.backup and cluster.backup.is_requested and (cluster.backup.instance or cluster.backup.error):
        return True
    is_stopped = cluster.is_paused or cluster.state in ("blocked", "paused")
    return not is_stopped and cluster.reason_code != "servers_unguarded"


def _get_progress_key(pending: Sequence[ClusterStatus]) -> object:
    if len(pending) > render.MAX_DETAILED_CLUSTERS:
        return "summary"
    return [
        (
            cluster.name,
            cluster.state,
            cluster.reason_code,
            [(item.state, bool(item.comparison)) for item in cluster.instances],
        )
        for cluster in pending
    ]


def _describe_pending(clusters: Sequence[ClusterStatus], pending: Sequence[ClusterStatus]) -> str:
    lines = [render.format_headline(cluster) for cluster in render.sort_by_urgency(pending)]
    return click.unstyle("\n".join(lines) or render.format_state_counts(clusters))


def _format_progress(clusters: Sequence[ClusterStatus], pending: Sequence[ClusterStatus]) -> str:
    lines = [render.format_state_counts(clusters)] if len(clusters) > 1 else []
    for cluster in render.sort_by_urgency(pending)[: render.MAX_DETAILED_CLUSTERS]:
        lines.append(render.format_headline(cluster))
        if cluster.backup and cluster.backup.is_requested:
            lines.append(f"  {format_backup(cluster.backup)}")
        lines += (
            f"  {instance.name}: {render.format_clone(instance.name, instance.clone)}"
            for instance in cluster.instances
            if instance.clone
        )
        lines += (
            f"  {instance.name}: {render.format_comparison(instance.comparison)}"
            for instance in cluster.instances
            if instance.comparison
        )
    return "\n".join(lines)


def format_completion(clusters: Sequence[ClusterStatus], generations: Mapping[str, int]) -> str:
    if len(clusters) > render.MAX_DETAILED_CLUSTERS or not clusters:
        lines = [f"{render.format_count(len(clusters), 'cluster')} ready"]
    else:
        lines = [
            f"{render.format_headline(cluster)}: primary={cluster.primary} "
            f"replicas={cluster.spec.replicas} ack_count={cluster.ack_count}"
            if cluster.state not in ("deleted", "released")
            else render.format_headline(cluster)
            for cluster in clusters
        ]
    lines += (
        f"{cluster.name}: generation {cluster.generation} "
        f"superseded generation {generations[cluster.name]} during the wait"
        for cluster in clusters
        if cluster.generation > generations.get(cluster.name, cluster.generation)
    )
    return "\n".join(lines)
