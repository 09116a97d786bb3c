"""Paces a transfer by the feedback of the primaries that it can slow, read from their agents directly."""

import asyncio
import heapq
import time
from collections.abc import Callable

from ackctl.agent.instance.instance import Instance
from ackctl.agent.peers import PeerError
from ackctl.agent.resources.latency import LatencyFeedback, LatencyState
from ackctl.agent.resources.rate_control import MIN_SHARE, LatencyController
from ackctl.agent.timing import align_poll_interval
from ackctl.protocol.configuration import CloneOrder, Peer, PrimaryRole, ReplicaRole
from ackctl.protocol.recovery.rows import get_own_rows

FEEDBACK_PATH = "/v1/instances/{instance}/latency-verdict"
REQUEST_TIMEOUT = 1.0
POLL_INTERVAL = 0.1
IDLE_POLL_INTERVAL = 0.5
CLONE_START_SHARE = 1 / 2
MAX_COLOCATED_CLUSTER_COUNT = 2
"""The instances of a host share its disk, CPUs and link, so its busiest clusters stand for the others."""
MIN_COLOCATED_COMMIT_RATE = 50.0


def get_local_feedback(instance: Instance) -> LatencyFeedback:
    configuration, observation = instance.state_file.current.configuration, instance.observation
    if not isinstance(role := configuration.role, PrimaryRole) or observation is None:
        return LatencyFeedback()
    if observation.is_gate_open:
        return instance.ack_waits.request_feedback(time.monotonic())
    # No client waits for a cluster that is being created.
    is_established = instance.ack_waits.has_acknowledged_commits or bool(
        configuration.manifest and configuration.manifest.checkpoint
    )
    lacks_ackers = observation.connected_acker_count - len(observation.late_replicas) < role.ack_count
    is_unproved = get_own_rows(configuration).is_unproved
    return LatencyFeedback(has_write_outage=is_unproved or (is_established and lacks_ackers))


class Throttle:
    """Protects the cluster of `instance` if that replicates, and those whose commits depend on its host."""

    def __init__(self, instance: Instance, start_share: float, *, can_pause_for_tail: bool = True) -> None:
        self._instance = instance
        self._controller = LatencyController(start_share, can_pause_for_tail=can_pause_for_tail)
        self._is_enabled = instance.host.settings.paces_clones
        self._has_logged_failure = False
        self._has_write_outage = False
        """The writes of the own cluster wait for this transfer, so no other cluster slows it."""

    def get_share(self) -> float:
        if not self._is_enabled or self._has_write_outage:
            return 1.0
        return MIN_SHARE if self._controller.is_paused else self._controller.law.rate

    async def run(self, notify_share_change: Callable[[], None] = lambda: None) -> None:
        while True:
            share = self.get_share()
            feedback_by_cluster = await self._fetch_feedback_by_cluster() if self._is_enabled else {}
            self._apply_feedback(feedback_by_cluster)
            if self.get_share() != share:
                notify_share_change()
            is_idle = all(feedback.state is LatencyState.IDLE for feedback in feedback_by_cluster.values())
            await asyncio.sleep(align_poll_interval(IDLE_POLL_INTERVAL if is_idle else POLL_INTERVAL))

    def _apply_feedback(self, feedback_by_cluster: dict[str, LatencyFeedback]) -> None:
        own_feedback = feedback_by_cluster.get(self._instance.cluster, LatencyFeedback())
        self._has_write_outage = own_feedback.has_write_outage
        self._controller.update_share(feedback_by_cluster)

    async def _fetch_feedback_by_cluster(self) -> dict[str, LatencyFeedback]:
        """Return them by cluster."""
        own, feedback_by_cluster, primaries = self._instance, {}, {}
        colocated = (item for item in own.host.list_instances() if item.cluster != own.cluster)
        busiest = heapq.nlargest(MAX_COLOCATED_CLUSTER_COUNT, colocated, key=_get_dependent_commit_rate)
        others = list(filter(_get_dependent_commit_rate, busiest))
        is_recipient = False
        for instance in (own, *others):
            role, order = instance.configuration.role, instance.configuration.provisioning
            if isinstance(role, ReplicaRole) and role.source:
                primaries[instance.cluster] = role.source
            elif (
                instance is own and others and isinstance(role, ReplicaRole) and isinstance(order, CloneOrder)
            ):
                primaries[own.cluster], is_recipient = order.primary, True
            else:
                feedback_by_cluster[instance.cluster] = get_local_feedback(instance)
        fetched = await asyncio.gather(*map(self._fetch_feedback, primaries.values()))
        feedback_by_cluster |= {
            name: feedback for name, feedback in zip(primaries, fetched, strict=True) if feedback
        }
        if is_recipient:
            # The donor's throttle follows the latency of this cluster.
            has_write_outage = feedback_by_cluster.get(own.cluster, LatencyFeedback()).has_write_outage
            feedback_by_cluster[own.cluster] = LatencyFeedback(has_write_outage=has_write_outage)
        return feedback_by_cluster

    async def _fetch_feedback(self, primary: Peer) -> LatencyFeedback | None:
        path = FEEDBACK_PATH.format(instance=primary.instance)
        try:
            return await self._instance.host.peers.call_route(
                primary.agent_address, path, LatencyFeedback, timeout=REQUEST_TIMEOUT
            )
        except PeerError as error:
            if not self._has_logged_failure:
                self._has_logged_failure = True
                self._instance.log.warning("no_clone_feedback", primary=primary.instance, error=str(error))
            return None


def _get_dependent_commit_rate(instance: Instance) -> float:
    """Return the commits per second that wait for `instance`, or 0 if they are too few to measure."""
    role = instance.state_file.current.configuration.role
    rate = instance.observation.apply_rate if instance.observation else 0.0
    is_needed = isinstance(role, PrimaryRole) or role.acking
    return rate if is_needed and rate >= MIN_COLOCATED_COMMIT_RATE else 0.0
