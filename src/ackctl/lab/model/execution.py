"""Runs actions on a world, and describes them when a trace is requested."""

import functools

from ackctl.lab.model import agent, controller, database, disk
from ackctl.lab.model.state import Action, World, convert_to_gtid_set, copy_world
from ackctl.protocol.configuration import Configuration, PrimaryRole, ReplicaRole, Version
from ackctl.protocol.observation import Observation
from ackctl.protocol.planner import Progress
from ackctl.protocol.record import ClusterRecord

_NODE_FUNCTIONS = (
    controller.send_configuration,
    agent.supervise_instance,
    agent.enforce_write_policy,
    database.receive_transactions,
    database.count_acks,
    database.apply_transactions,
)
_TRANSACTION_SET_FIELDS = ("held", "applied", "purged", "barrier")
_TRACED_FIELDS = (
    *_TRANSACTION_SET_FIELDS,
    *("incarnation", "configuration", "role", "confirmed_version", "is_gate_open", "released_at"),
)


def list_system_actions(world: World, controller_index: int = 0) -> tuple[Action, ...]:
    """Return the actions of the databases, the agents and one controller, in the order of a fair round."""
    return _create_system_actions(
        tuple(world.nodes), controller_index, world.log_file_size > 0, world.summary_number is not None
    )


@functools.cache
def _create_system_actions(
    names: tuple[str, ...], controller_index: int, purges_logs: bool, sends_summaries: bool
) -> tuple[Action, ...]:
    return (
        *((function, (name,)) for function in _NODE_FUNCTIONS for name in names),
        *((controller.send_report, (name, controller_index)) for name in names),
        (controller.run_planner, (controller_index,)),
        *((controller.send_summary, (name,)) for name in names if sends_summaries),
        *((disk.send_log_hold, (name, controller_index)) for name in names if purges_logs),
        *((disk.purge_log_files, (name,)) for name in names if purges_logs),
    )


class Execution:
    def __init__(self, world: World) -> None:
        self.world = world
        self.lines: list[str] = []

    def run_action(self, action: Action) -> object:
        return action[0](self.world, *action[1])

    def run_actions(self, actions: tuple[Action, ...] | list[Action]) -> bool:
        """Return whether any action was enabled."""
        world, is_changed = self.world, False
        for function, arguments in actions:
            if function(world, *arguments):
                is_changed = True
        return is_changed


class TracedExecution(Execution):
    def __init__(self, world: World) -> None:
        super().__init__(world)
        self.lines = [f"initial spec: {world.record.spec}"]

    def run_action(self, action: Action) -> object:
        previous_world = copy_world(self.world)
        arguments = ", ".join(map(_describe_value, action[1]))
        self.lines.append(f"{self.world.now:9.3f} {action[0].__name__}({arguments})")
        result = super().run_action(action)
        if not result:
            self.lines.pop()
        elif isinstance(result, Progress):
            self.lines += [f"{'':12}step: {step.describe()}" for step in result.steps]
            self.lines.append(f"{'':12}{type(result.outcome).__name__}: {result.outcome.reason.describe()}")
        else:
            self.lines[-1] += self._describe_changes(previous_world)
        return result

    def run_actions(self, actions: tuple[Action, ...] | list[Action]) -> bool:
        return sum(bool(self.run_action(action)) for action in actions) > 0

    def _describe_changes(self, previous_world: World) -> str:
        changes = []
        for name, previous_node in previous_world.nodes.items():
            for field in _TRACED_FIELDS:
                if (value := getattr(self.world.nodes[name], field)) != getattr(previous_node, field):
                    if field in _TRANSACTION_SET_FIELDS:
                        value = convert_to_gtid_set(self.world.origins, value)
                    changes.append(f" {field}={_describe_value(value)}")
        if success_count := len(self.world.acknowledged_writes) - len(previous_world.acknowledged_writes):
            changes.append(f" successes={success_count}")
        return "".join(changes)


def _describe_value(value: object) -> str:
    match value:
        case Version():
            return f"v{value.epoch}.{value.number}"
        case Configuration():
            return f"{value.instance}@{_describe_value(value.version)}"
        case ClusterRecord():
            return f"record@{_describe_value(value.version)}"
        case Observation():
            return f"{value.state}@{_describe_value(value.confirmed_version)}[{value.held_set}]"
        case PrimaryRole():
            return f"primary(K={value.ack_count}, {value.write_mode}, {sorted(value.allowed_replicas)})"
        case ReplicaRole():
            return f"replica({value.source.instance}, acking={value.acking})" if value.source else "fenced"
    return str(value)
