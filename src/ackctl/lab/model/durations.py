"""The durations of a 2 TB cluster, in virtual time. Without `World.is_full_size`, work takes no time."""

from ackctl.lab.model.state import START_FAILS, Node, ViolationError, Work, World
from ackctl.protocol.instance.activity import Activity, ActivityKind, ActivityState
from ackctl.protocol.observation import Observation
from ackctl.protocol.record import ReplacementCause
from ackctl.protocol.steps import ScheduleReplacement, Step

DATA_SIZE = 2 * 1000**4
DURATIONS = {ActivityKind.CLONE: 3 * 3600.0, ActivityKind.START: 20 * 60.0, ActivityKind.APPLY: 3600.0}


def is_working(world: World, node: Node) -> bool:
    return node.work is not None and world.now < node.work.ends_at


def begin_work(world: World, node: Node, kind: ActivityKind, sequence: int) -> bool:
    """Return False if this work has begun already, or takes no time."""
    if not world.is_full_size or (node.work and node.work[:2] == (kind, sequence)):
        return False
    node.work = Work(kind, sequence, world.now + DURATIONS[kind])
    return True


def find_next_completion(world: World) -> float | None:
    return min(
        (node.work.ends_at for node in world.nodes.values() if node.work and is_working(world, node)),
        default=None,
    )


def get_activities(world: World, node: Node, kind: ActivityKind) -> dict[ActivityKind, Activity]:
    if (
        node.work
        and node.work.kind is kind
        and is_working(world, node)
        and START_FAILS not in node.conditions
    ):
        return {kind: Activity(ActivityState.PROGRESSING, kind.value)}
    return {}


def check_step_keeps_work(step: Step, observations: dict[str, Observation]) -> None:
    """An instance is not given up as failed while its agent reports that its clone or recovery progresses."""
    causes = (ReplacementCause.LOST, ReplacementCause.PROVISIONING_FAILED)
    if isinstance(step, ScheduleReplacement) and step.cause in causes:
        observation = observations.get(step.instance)
        if observation and observation.activities.keys() & {ActivityKind.CLONE, ActivityKind.START}:
            raise ViolationError("liveness", f"{step.describe()}, although it makes progress")
