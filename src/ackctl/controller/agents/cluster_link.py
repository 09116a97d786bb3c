"""One cluster's share of the host streams."""

import time
from collections.abc import Mapping

from ackctl.controller.agents.host_stream import HostStream
from ackctl.protocol.configuration import INITIAL_VERSION, Version
from ackctl.protocol.log.retention import create_log_hold
from ackctl.protocol.messages import Configure, StoreSummary, Watch
from ackctl.protocol.observation import Observation
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.recovery.identity import attach_manifest, is_same_instance
from ackctl.protocol.recovery.summary import create_summary
from ackctl.protocol.view import ClusterView

RESEND_INTERVAL = 1.0


class ClusterLink:
    def __init__(self, cluster: str, streams: Mapping[str, HostStream]) -> None:
        self._cluster = cluster
        self._all_streams = streams
        self._streams: dict[str, HostStream] = {}
        self._sent_configurations: dict[str, tuple[object, float]] = {}
        self._sent_watches: dict[str, object] = {}
        self._sent_summaries: dict[str, tuple[Version, float]] = {}

    def update_subscriptions(self, record: ClusterRecord | None) -> None:
        """Subscribe at the hosts of `record`."""
        hosts = {instance.placement.host for instance in record.instances.values()} if record else set()
        for host, stream in list(self._streams.items()):
            if host not in hosts or self._all_streams.get(host) is not stream:
                self._streams.pop(host).unsubscribe_cluster(self._cluster)
            elif record:
                stream.drop_deleted_instances(self._cluster, record.instances.keys())
        for host in hosts - self._streams.keys():
            if host in self._all_streams:
                self._streams[host] = self._all_streams[host]
                self._streams[host].subscribe_cluster(self._cluster)

    def has_host(self, host: str) -> bool:
        return host in self._streams

    def get_pending_hosts(self) -> list[str]:
        return [host for host, stream in self._streams.items() if stream.is_pending(self._cluster)]

    def get_overdue_hosts(self) -> list[str]:
        """Return the hosts whose observations are still in use, although they are too old."""
        return [
            host
            for host, stream in self._streams.items()
            if stream.is_report_overdue and stream.has_reported(self._cluster)
        ]

    def get_outdated_hosts(self) -> list[str]:
        return [host for host, stream in self._streams.items() if stream.is_outdated]

    def get_observations(self, record: ClusterRecord) -> dict[str, Observation]:
        """Return, for each instance of `record`, the observation from the host on which it is placed."""
        return {
            name: observation
            for name, instance in record.instances.items()
            if (stream := self._streams.get(instance.placement.host))
            and (observation := stream.get_observations(self._cluster).get(name))
            and is_same_instance(observation.instance_id, instance.configuration.instance_id)
        }

    def send_orders(self, record: ClusterRecord, observations: Mapping[str, Observation]) -> bool:
        """Send the configurations of the stored `record`, and a watch for the primary's barrier.

        Return whether a reachable agent has yet to accept a configuration.
        """
        primary = observations.get(record.primary.instance) if record.primary else None
        watched_set = primary.barrier_set if primary else None
        if primary and record.switchover and record.switchover.gated_at is not None:
            watched_set = primary.held_set
        now = time.monotonic()
        sent_configurations: dict[str, tuple[object, float]] = {}
        sent_watches: dict[str, object] = {}
        for name, instance in record.instances.items():
            stream = self._streams.get(instance.placement.host)
            if stream is None or not stream.has_reported(self._cluster):
                continue
            observation = observations.get(name)
            version = instance.configuration.version
            if version > (observation.accepted_version if observation else INITIAL_VERSION):
                identity: object = (stream.connection_count, version)
                sent_identity, sent_at = self._sent_configurations.get(name, (None, 0.0))
                if identity != sent_identity or now - sent_at >= RESEND_INTERVAL:
                    stream.send_message(name, Configure(attach_manifest(record, name)))
                    sent_at = now
                sent_configurations[name] = (identity, sent_at)
            if watched_set and observation and observation is not primary:
                identity = (stream.connection_count, observation.incarnation, watched_set)
                if self._sent_watches.get(name) != identity and not instance.is_removed:
                    stream.send_message(name, Watch(name, watched_set))
                sent_watches[name] = identity
        self._sent_configurations, self._sent_watches = sent_configurations, sent_watches
        return bool(sent_configurations)

    def send_summaries(
        self, record: ClusterRecord, version: Version, observations: Mapping[str, Observation]
    ) -> bool:
        """Send the summary of the stored `record`. Return whether a reachable member has yet to store it."""
        now, previous, self._sent_summaries = time.monotonic(), self._sent_summaries, {}
        for name, observation in observations.items():
            instance = record.instances[name]
            is_member = not instance.is_removed and observation.accepted_version.epoch == version.epoch
            if is_member and observation.summary_version < version:
                sent_version, sent_at = previous.get(name, (None, now))
                if sent_version != version or now - sent_at >= RESEND_INTERVAL:
                    message, sent_at = StoreSummary(name, create_summary(record, version)), now
                    self._streams[instance.placement.host].send_message(name, message)
                self._sent_summaries[name] = version, sent_at
        return bool(self._sent_summaries)

    def send_log_policies(self, view: ClusterView) -> bool:
        """Answer the instances that await a log hold or have another size limit. Return whether any did."""
        has_sent = False
        for instance in view.instances:
            stream = self._streams.get(instance.placement.host)
            usage = stream.disk.instances.get(instance.name) if stream and stream.disk else None
            if stream and usage and (hold := create_log_hold(view, instance, usage)):
                stream.send_message(instance.name, hold)
                has_sent = True
        return has_sent
