"""A cluster is not ready while a member runs without the current syscall guard. Only a restart adds it."""

from ackctl.protocol.lifecycle_reasons import ServersUnguarded
from ackctl.protocol.reasons import Wait
from ackctl.protocol.view import ClusterView


def explain_unguarded_servers(view: ClusterView) -> Wait | None:
    """This delays no step, and starts no restart: its switchover fails the writes in flight."""
    observations = filter(None, map(view.get_live_observation, view.instances))
    names = tuple(item.instance for item in observations if item.lacks_syscall_guard)
    return Wait(ServersUnguarded(view.record.name, names)) if names else None
