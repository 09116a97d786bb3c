"""Depth-first search of every schedule of a small cluster, within bounds on faults, writes and delays.

The base order runs the system's actions round-robin. A delay skips one enabled action until the next round.
Without a bound on delays, the search covers every interleaving.
"""

import hashlib
import itertools
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from ackctl.lab.model import commands, controller, database, faults, liveness
from ackctl.lab.model.execution import Execution, TracedExecution, list_system_actions
from ackctl.lab.model.state import CONDITIONS, Action, ViolationError, World, copy_world

MAX_TIMER_COUNT = 6
"""Faults end after this many timers at the latest, since a cluster can retry for as long as they last."""
MAX_DEPTH = 3000


class Operation(NamedTuple):
    initial_counts: tuple[int, int, int]
    """replicas, ack_count and ack_floor."""
    command: Action


OPERATIONS = {
    "grow": Operation((1, 1, 1), (commands.resize_cluster, (2, 2, 1))),
    "shrink": Operation((2, 1, 1), (commands.resize_cluster, (1, 1, 1))),
    "shrink-and-lower": Operation((2, 2, 1), (commands.resize_cluster, (1, 1, 1))),
    "raise": Operation((2, 1, 1), (commands.resize_cluster, (2, 2, 2))),
    "lower": Operation((2, 2, 2), (commands.resize_cluster, (2, 1, 1))),
    "replace-replica": Operation((1, 1, 1), (commands.replace_instance, ("db-2",))),
    "replace-primary": Operation((1, 1, 1), (commands.replace_instance, ("db-1",))),
    "restart": Operation((2, 1, 1), (commands.request_restart, ())),
    "switchover": Operation((2, 1, 1), (commands.request_switchover, (None,))),
    "switchover-pair": Operation((1, 1, 1), (commands.request_switchover, (None,))),
}


class Bounds(NamedTuple):
    fault_count: int
    write_count: int
    delay_count: int | None
    timer_count: int = MAX_TIMER_COUNT


class Path(NamedTuple):
    action: Action
    parent: "Path | None"
    depth: int


class SearchState(NamedTuple):
    world: World
    remaining: Bounds
    next_action_index: int
    path: Path


def list_faults(names: tuple[str, ...] = ("db-1", "db-2", "db-3")) -> list[Action]:
    """A change of the spec midway counts as a fault here."""
    sides = [
        (names[0], *side) for size in range(len(names)) for side in itertools.combinations(names[1:], size)
    ]
    return [
        *((function, (name,)) for function in faults.NODE_FAULTS for name in names),
        *((faults.add_condition, (name, condition)) for condition in CONDITIONS for name in names),
        *((faults.restore_old_disk, (name, 2)) for name in names),
        *((faults.heal_node, (name,)) for name in names),
        *((faults.split_cluster, (side, side)) for side in sides[1:]),
        (faults.cut_all_power, ()),
        (faults.skip_time, (4.0,)),
        (faults.restart_controller, (0,)),
        (faults.wake_controller, (1,)),
        (commands.cancel_resize, ()),
        (commands.order_failover, (False,)),
    ]


class ExhaustiveSearch:
    """With `first_fault_index`, it covers the schedules whose first fault is that one of `list_faults`."""

    def __init__(self, operation_name: str, bounds: Bounds, first_fault_index: int | None = None) -> None:
        self._operation, self._bounds = OPERATIONS[operation_name], bounds
        self._faults = list_faults()
        self._first_faults = self._faults if first_fault_index is None else [self._faults[first_fault_index]]
        self._path = Path(self._operation.command, None, 0)
        self._encoder = msgspec.json.Encoder(order="deterministic")
        self.fingerprints: set[bytes] = set()
        self.endings: Counter[str] = Counter()

    def run_search(self) -> None:
        """Raise `ViolationError` at the first violation. `get_trace` then gives its schedule."""
        execution = Execution(liveness.create_ready_world(*self._operation.initial_counts))
        execution.run_action(self._operation.command)
        stack = [SearchState(execution.world, self._bounds, 0, self._path)]
        while stack:
            state = stack.pop()
            if state.path.depth > MAX_DEPTH:
                raise ViolationError("liveness", f"the cluster is still changing after {MAX_DEPTH} actions")
            for successor in itertools.chain(self._run_system_actions(state), self._run_events(state)):
                fingerprint = hashlib.blake2b(self._encoder.encode(successor[:3]), digest_size=16).digest()
                if fingerprint not in self.fingerprints:
                    self.fingerprints.add(fingerprint)
                    stack.append(successor)

    def get_trace(self) -> list[str]:
        actions = []
        path: Path | None = self._path
        while path:
            actions.append(path.action)
            path = path.parent
        execution = TracedExecution(liveness.create_ready_world(*self._operation.initial_counts))
        try:
            execution.run_actions(actions[::-1])
            liveness.check_completion(execution)
        except ViolationError as error:
            execution.lines.append(str(error))
        return execution.lines

    def _run_enabled_actions(
        self, state: SearchState, actions: tuple[Action, ...] | list[Action]
    ) -> Iterator[tuple[int, World]]:
        """Yield the index and the result of each enabled action. `self._path` then ends with it."""
        world = None
        for index, action in enumerate(actions):
            world = world or copy_world(state.world)
            is_enabled: object = True
            try:
                is_enabled = action[0](world, *action[1])
            finally:
                if is_enabled:
                    self._path = Path(action, state.path, state.path.depth + 1)
            if is_enabled:
                yield index, world
                world = None

    def _run_system_actions(self, state: SearchState) -> Iterator[SearchState]:
        remaining, start_index = state.remaining, state.next_action_index
        actions = list_system_actions(state.world)
        is_idle = True
        for index, world in self._run_enabled_actions(state, actions[start_index:] + actions[:start_index]):
            is_idle = False
            if remaining.delay_count is None:
                yield SearchState(world, remaining, 0, self._path)
                continue
            yield SearchState(world, remaining, (start_index + index + 1) % len(actions), self._path)
            if remaining.delay_count == 0:
                return
            remaining = remaining._replace(delay_count=remaining.delay_count - 1)
        if is_idle:
            yield from self._handle_idle_state(state)

    def _handle_idle_state(self, state: SearchState) -> Iterator[SearchState]:
        """The faults can end whenever the cluster is idle, or can last until the next timer."""
        self._path = state.path
        self.endings[liveness.check_completion(Execution(copy_world(state.world)))] += 1
        if state.remaining.timer_count:
            remaining = state.remaining._replace(timer_count=state.remaining.timer_count - 1)
            for _, world in self._run_enabled_actions(state, [(controller.wait_for_timer, ())]):
                yield SearchState(world, remaining, 0, self._path)

    def _run_events(self, state: SearchState) -> Iterator[SearchState]:
        remaining, nodes = state.remaining, state.world.nodes
        if remaining.write_count:
            writes: list[Action] = [
                (database.submit_write, (name,)) for name in nodes if nodes[name].is_gate_open
            ]
            for _, world in self._run_enabled_actions(state, writes):
                bounds = remaining._replace(write_count=remaining.write_count - 1)
                yield SearchState(world, bounds, state.next_action_index, self._path)
        if remaining.fault_count:
            candidates = (
                self._first_faults if remaining.fault_count == self._bounds.fault_count else self._faults
            )
            actions = [action for action in candidates if _has_targets(action, state.world)]
            for _, world in self._run_enabled_actions(state, actions):
                bounds = remaining._replace(fault_count=remaining.fault_count - 1)
                yield SearchState(world, bounds, state.next_action_index, self._path)


def _has_targets(action: Action, world: World) -> bool:
    target = action[1][0] if action[1] else None
    names = target if isinstance(target, tuple) else (target,) if isinstance(target, str) else ()
    return all(name in world.nodes for name in names)
