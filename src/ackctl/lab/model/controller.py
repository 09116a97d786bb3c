"""The modelled controllers and their streams. Every decision comes from the real planner and guard."""

import math

from ackctl.controller.capacity.zones import count_members, needs_candidate
from ackctl.lab.model import agent, disk, durations, relay_log, rows, safety
from ackctl.lab.model.state import (
    AGENT_UNREACHABLE,
    CONFIGURATIONS_HELD,
    REPORTS_HELD,
    STATE_UNMOUNTED,
    Node,
    ViolationError,
    World,
)
from ackctl.protocol import planner
from ackctl.protocol.configuration import Version
from ackctl.protocol.log import eviction
from ackctl.protocol.observation import Observation
from ackctl.protocol.planner.primary_zones import adds_candidate
from ackctl.protocol.record import ClusterRecord, InstanceRecord, Placement
from ackctl.protocol.recovery import identity
from ackctl.protocol.recovery.summary import create_summary, needs_new_summary
from ackctl.protocol.safety.guard import UnsafeTransitionError

ZONES = ("a", "b", "c")


class ModelResources:
    """Implements `core.resources.Resources`. Each instance gets a new host that has the instance's name."""

    def __init__(self, world: World) -> None:
        self._world = world

    def choose_host(
        self, record: ClusterRecord, requested_host: str | None, engine_version: str = ""
    ) -> Placement | None:
        if not self._world.has_capacity or (
            self._world.has_single_spare_host and self._is_spare_host_used(record)
        ):
            return None
        zone_sizes = count_members(record)
        host = f"{record.name}-{record.last_instance_number + 1}"
        zones = [zone for zone in ZONES if adds_candidate(record.spec, zone_sizes, zone)]
        if not (zones and needs_candidate(record, zone_sizes)):
            zones = list(ZONES)
        return Placement(host, min(zones, key=zone_sizes.__getitem__), host)

    def _is_spare_host_used(self, record: ClusterRecord) -> bool:
        """The operator provides a new host for each one that is broken or drained."""
        nodes = (
            self._world.nodes.get(name) for name, instance in record.instances.items() if instance.holds_slot
        )
        used_count = sum(
            not (node and (node.is_destroyed or node.is_draining or node.permanent_conditions))
            for node in nodes
        )
        return used_count >= record.spec.replicas + 2

    def find_disk_shortage(self, record: ClusterRecord, requested_host: str | None) -> None:
        return None

    def describe_class_obstacle(self, record: ClusterRecord, requested_host: str | None) -> str:
        return ""

    def get_host_labels(self, host: str) -> dict[str, str]:
        return {}

    def find_reuse_obstacle(
        self, record: ClusterRecord, copy: InstanceRecord, engine_version: str
    ) -> str | None:
        best, zone_sizes = self.choose_host(record, None), count_members(record)
        if best is None or self.is_draining(copy.placement.host):
            return "is unavailable"
        return "is in a full zone" if zone_sizes[copy.placement.zone] > zone_sizes[best.zone] else None

    def should_evict(self, instance: InstanceRecord) -> bool:
        node = self._world.nodes[instance.name]
        return eviction.should_evict(disk.get_host_disk(self._world, node), instance.name)

    def get_stop_duration(self, cluster: str, stopped_at: float) -> float:
        return math.inf

    def get_mysqld_version(self, host: str) -> str:
        return ""

    def is_draining(self, host: str) -> bool:
        return host in self._world.nodes and self._world.nodes[host].is_draining

    def is_cordoned(self, host: str) -> bool:
        return self.is_draining(host)

    def get_unchecked_hosts(self) -> set[str]:
        return set()

    def is_host_registered(self, host: str) -> bool:
        return not (host in self._world.nodes and self._world.nodes[host].is_retired)

    def get_rebuild_hold(self, host: str, replace_after: float) -> float:
        return 0.0

    def count_commit_neighbors(self, record: ClusterRecord, host: str) -> int:
        return 0

    def find_throttle_obstacle(self, record: ClusterRecord) -> None:
        return None

    def select_donors(
        self, record: ClusterRecord, recipient: InstanceRecord, donors: list[InstanceRecord], is_urgent: bool
    ) -> list[InstanceRecord]:
        return donors

    def get_clone_queue_position(
        self, record: ClusterRecord, recipient: InstanceRecord, donor: InstanceRecord, is_urgent: bool = False
    ) -> int:
        return 0 if self._world.has_capacity else 1


def invalidate_outcomes(world: World) -> None:
    for controller in world.controllers:
        controller.outcome = None


def store_record(world: World, record: ClusterRecord) -> None:
    previous_record, world.record = world.record, record
    if world.summary_number is not None:
        world.summary_number += needs_new_summary(previous_record, record)
    for name, instance in record.instances.items():
        if name not in world.nodes:
            world.nodes[name] = Node(name, instance.placement.zone)
    invalidate_outcomes(world)
    safety.check_stored_record(world, previous_record)
    rows.check_stored_record(world, previous_record)


def run_planner(world: World, controller_index: int) -> planner.Progress | None:
    controller = world.controllers[controller_index]
    now, outcome = world.now + controller.clock_offset, controller.outcome
    if world.store or (outcome is not None and (outcome.until is None or now < outcome.until)):
        return None
    try:
        progress = planner.advance_record(world.record, controller.observations, now, ModelResources(world))
    except UnsafeTransitionError as error:
        raise ViolationError("guard", str(error)) from error
    if progress.refusals:
        raise ViolationError("guard", progress.refusals[0].reason.describe())
    if progress.outcome.until is not None and progress.outcome.until <= now:
        raise ViolationError("liveness", f"the planner waits until {progress.outcome.until}, at now={now}")
    safety.record_reported_exposure(world, controller.observations)
    record = world.record
    for step in progress.steps:
        disk.check_step(world, step, record, controller.observations, now)
        if step is not progress.steps[-1]:
            record = step.apply(record, now)
        if world.is_full_size:
            durations.check_step_keeps_work(step, controller.observations)
    if progress.steps:
        store_record(world, progress.record)
    controller.outcome = progress.outcome
    return progress


def is_reachable(node: Node) -> bool:
    return agent.is_agent_up(node) and AGENT_UNREACHABLE not in node.conditions


def send_configuration(world: World, name: str) -> bool:
    """Deliver the recorded configuration. Controllers repeat it until the agent has accepted it."""
    node, instance = world.nodes[name], world.record.instances.get(name)
    if instance is None or (
        node.configuration and node.configuration.version == instance.configuration.version
    ):
        return False
    if world.store and not world.store.has_stale_sender:
        return False
    return CONFIGURATIONS_HELD not in node.conditions and deliver_configurations(world, world.record, (name,))


def deliver_configurations(world: World, record: ClusterRecord, names: tuple[str, ...]) -> bool:
    """`record` is any that was ever stored."""
    changes = [
        agent.accept_configuration(world.nodes[name], identity.attach_manifest(record, name))
        for name in names
        if name in record.instances and is_reachable(world.nodes[name])
    ]
    return any(changes)


def send_summary(world: World, name: str) -> bool:
    node, instance = world.nodes[name], world.record.instances.get(name)
    if world.store or world.summary_number is None or instance is None or instance.is_removed:
        return False
    if node.configuration is None or CONFIGURATIONS_HELD in node.conditions or not is_reachable(node):
        return False
    summary = create_summary(world.record, Version(world.record.version.epoch, world.summary_number))
    if not summary.supersedes(node.summary, node.configuration):
        return False
    node.summary = summary
    return True


def send_report(world: World, name: str, controller_index: int) -> bool:
    node = world.nodes[name]
    if REPORTS_HELD in node.conditions or (is_reachable(node) and relay_log.awaits_status(node)):
        return False
    observation = agent.observe_instance(world, node) if is_reachable(node) else None
    if STATE_UNMOUNTED in node.conditions and (instance := world.record.instances.get(name)):
        observation = agent.observe_unknown_instance(instance.configuration)
        return deliver_report(world, name, controller_index, observation)
    is_changed = deliver_report(world, name, controller_index, observation)
    if is_changed and observation:
        relay_log.store_position(world, node)
    return is_changed


def deliver_report(world: World, name: str, controller_index: int, observation: Observation | None) -> bool:
    controller = world.controllers[controller_index]
    instance = world.record.instances.get(name)
    if observation and instance and observation.instance_id != instance.configuration.instance_id:
        observation = None
    if controller.observations.get(name) == observation:
        return False
    if observation is None:
        del controller.observations[name]
    else:
        controller.observations[name] = observation
    controller.outcome = None
    return True


def wait_for_work(world: World) -> bool:
    """Advance the clock to the end of a clone, recovery or statement, unless a deadline is earlier."""
    controller, ends_at = world.controllers[0], durations.find_next_completion(world)
    deadline = controller.outcome.until if controller.outcome and not world.store else None
    if ends_at is None or (deadline is not None and deadline - controller.clock_offset < ends_at):
        return False
    world.now = ends_at
    return True


def wait_for_timer(world: World) -> bool:
    """Advance the clock to the first controller's next deadline."""
    controller = world.controllers[0]
    if world.store or controller.outcome is None or controller.outcome.until is None:
        return False
    # The millisecond is the timer's own delay.
    world.now = max(world.now, controller.outcome.until - controller.clock_offset + 0.001)
    return True
