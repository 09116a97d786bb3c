"""What a controller publishes about its links to the hosts, from which all derive each cluster's owner.

Controllers notice the loss or the return of a host at different times. So that this moves no cluster, a host
counts as reachable from elsewhere only if it has reported there after another controller published its loss.
"""

from collections.abc import Mapping
from typing import NamedTuple

from ackctl.controller.agents.host_stream import HostStream
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.clock import RunningClock
from ackctl.controller.state.schema import StoredController

MIN_REACHABLE_DURATION = 5.0
"""Seconds in which every controller with a working link has connected to a host that has returned."""


class Reachability(NamedTuple):
    """The fields of `StoredController` with the same names."""

    reaches_most_hosts: bool
    unreachable_hosts: frozenset[str]
    confirmed_hosts: frozenset[str]


class ReachabilityTracker:
    def __init__(
        self,
        controllers: Mapping[str, StoredController],
        streams: Mapping[str, HostStream],
        resources: FleetResources,
        clock: RunningClock,
    ) -> None:
        self._controllers = controllers
        self._streams = streams
        self._resources = resources
        self._clock = clock
        self._listed_since: dict[str, float] = {}
        """When each host was first seen in a controller's `unreachable_hosts`."""

    def update_reachability(self) -> Reachability:
        now = self._clock.now
        self._listed_since = {
            host: self._listed_since.get(host, now)
            for controller in self._controllers.values()
            for host in controller.unreachable_hosts
        }
        confirmed_hosts = frozenset(
            host
            for host, listed_since in self._listed_since.items()
            if (stream := self._streams.get(host))
            and stream.last_report_at > max(listed_since, stream.reachable_since + MIN_REACHABLE_DURATION)
        )
        unreachable_hosts = frozenset(self._resources.unreachable_since)
        return Reachability(self._resources.reaches_most_hosts(), unreachable_hosts, confirmed_hosts)
