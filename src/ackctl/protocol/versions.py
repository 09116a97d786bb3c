"""Orders instances by engine release. MySQL supports replication only to the same series or a newer one."""

from ackctl.protocol.record import InstanceRecord, RestartPhase
from ackctl.protocol.safety.evidence import ClusterEvidence


def parse_series(engine_version: str) -> tuple[int, ...]:
    """Return the major and minor numbers, or an empty tuple for an unknown version."""
    return tuple(int(part) for part in engine_version.split(".")[:2] if part.isdecimal())


def get_series(view: ClusterEvidence, instance: InstanceRecord | None) -> tuple[int, ...]:
    observation = view.get_live_observation(instance)
    return parse_series(observation.engine_version) if observation else ()


def is_older(view: ClusterEvidence, instance: InstanceRecord | None, other: InstanceRecord | None) -> bool:
    return () < get_series(view, instance) < get_series(view, other)


def find_older_followers(view: ClusterEvidence, target: InstanceRecord) -> tuple[str, ...]:
    """Return the instances that a switchover to `target` would leave permanently behind a newer primary."""
    if not is_older(view, view.primary, target):
        return ()
    restart = view.record.restart

    def is_temporary(instance: InstanceRecord) -> bool:
        if restart is None or restart.failure:
            return False
        if instance is view.primary and restart.awaits(instance.name):
            # Only the restart's own switchover follows a check of the primary's next version.
            return not view.record.switchover or restart.phases[instance.name] is RestartPhase.DEMOTING
        return restart.is_spare(instance.name)

    return tuple(
        instance.name
        for instance in view.instances
        if is_older(view, instance, target)
        and not (instance.is_leaving or instance.replacement_cause or is_temporary(instance))
    )
