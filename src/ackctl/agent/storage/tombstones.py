"""Bounds the tombstones of a host without letting a delayed message create a deleted instance again.

A tombstone is dropped only while `RETAINED_TOMBSTONE_COUNT` of its cluster have higher versions. Those then
refuse all that it would have refused, because every configuration of its instance has a lower version.
"""

import contextlib
from collections.abc import Iterable

from ackctl.agent.instance.instance import Instance
from ackctl.agent.instance.state_file import STATE_FILE_NAME
from ackctl.protocol.configuration import Configuration, Lifecycle
from ackctl.protocol.observation import InstanceState

RETAINED_TOMBSTONE_COUNT = 8


def _get_cluster_key(configuration: Configuration) -> tuple[str, str | None]:
    """The versions of two clusters with one name are unrelated. A tombstone has no secret to compare."""
    return configuration.cluster, configuration.manifest.cluster_id if configuration.manifest else None


def _list_tombstones(instances: Iterable[Instance], configuration: Configuration) -> list[Instance]:
    """Return the deleted instances of the cluster of `configuration`, newest first."""
    tombstones = (
        instance
        for instance in instances
        if instance.observation
        and instance.observation.state is InstanceState.DELETED
        and _get_cluster_key(instance.configuration) == _get_cluster_key(configuration)
    )
    return sorted(tombstones, key=lambda instance: instance.configuration.version, reverse=True)


def is_delayed_creation(instances: Iterable[Instance], configuration: Configuration) -> bool:
    """Return whether `configuration` may belong to an instance whose tombstone was dropped."""
    tombstones = _list_tombstones(instances, configuration)
    newer_count = sum(instance.configuration.version > configuration.version for instance in tombstones)
    return configuration.lifecycle is not Lifecycle.DELETED and newer_count >= RETAINED_TOMBSTONE_COUNT


def find_excess_tombstones(instances: Iterable[Instance], configuration: Configuration) -> list[Instance]:
    return _list_tombstones(instances, configuration)[RETAINED_TOMBSTONE_COUNT:]


def delete_tombstone(instance: Instance) -> None:
    """A directory with exported transactions stays. After an error, the agent's next start tries again."""
    with contextlib.suppress(OSError):
        (instance.state_file.directory / STATE_FILE_NAME).unlink()
        instance.state_file.directory.rmdir()
