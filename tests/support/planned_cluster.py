"""The real planner and resources with modeled agents, on a simulated clock."""

from msgspec.structs import replace

from ackctl.config.spec import ClusterSpec, SimSettings
from ackctl.controller.capacity.resources import RecordingResources
from ackctl.controller.preview.agents import ModeledAgents
from ackctl.protocol import commands
from ackctl.protocol.planner import advance_record
from ackctl.protocol.reasons import Converged
from ackctl.protocol.view import ClusterView
from ackctl.protocol.zone_loss import list_critical_zones
from tests.support.controller_records import create_resources

ROUND_TRIP_SECONDS = 0.02


class PlannedCluster:
    def __init__(self, hosts="a1 b1 c1 a2 b2 c2 a3 b3 c3", *, name="db", resources=None, **settings):
        spec = ClusterSpec(
            **{"engine": "sim", "replicas": 2, "ack_count": 1, "ack_floor": 1} | settings,
            removal_retention=0,
            max_clone_rate=1000,
            sim=SimSettings(data_size=1000),
        )
        self.record = commands.create_record(name, spec, "secret")
        self.resources = resources or create_resources(hosts)
        self.agents = ModeledAgents(self.record, {})
        self.unreachable = set()
        self.now = 0.0
        self.run_for(10)
        assert isinstance(self.outcome.reason, Converged)

    def get_observations(self):
        observations = self.agents.create_observations(self.record, self.now)
        if self.record.primary and self.record.primary.instance in self.unreachable:
            observations = {
                name: replace(item, is_source_connected=False) for name, item in observations.items()
            }
        return {name: item for name, item in observations.items() if name not in self.unreachable}

    def run_for(self, duration, interval=ROUND_TRIP_SECONDS):
        """Return the reported steps of `duration` seconds, with one pass in each `interval`."""
        taken, deadline = [], self.now + duration
        while self.now < deadline:
            resources = RecordingResources(self.resources, self.now)
            progress = advance_record(self.record, self.get_observations(), self.now, resources)
            assert not progress.refusals
            self.record, self.outcome = progress.record, progress.outcome
            self.resources.put_record(self.record)
            self.resources.set_queued_clones(self.record.name, resources.get_queued_clones(self.record))
            self.resources.donor_options[self.record.name] = resources.donor_options
            taken += [step for step in progress.steps if step.is_reported]
            self.now += interval
        return taken

    def set_lost_zones(self, zones):
        """Unlike `unreachable` alone, this also ends the replication of the members in `zones`."""
        instances = self.record.instances.items()
        self.unreachable = {name for name, item in instances if item.placement.zone in zones}
        self.agents._unreachable_names = self.unreachable
        hosts = (name for name, host in self.resources.hosts.items() if host.spec.zone in zones)
        self.resources.unreachable_since = dict.fromkeys(hosts, self.now)

    def list_critical_zones(self):
        return list_critical_zones(ClusterView(self.record, self.get_observations(), self.now))

    def declare(self, **settings):
        self.record = commands.declare_spec(self.record, replace(self.record.spec, **settings))


def get_kinds(taken):
    return " ".join(step.kind for step in taken)
