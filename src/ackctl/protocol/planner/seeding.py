"""Decide whether a clone's recipients take the unchanged pages from the last backup."""

from msgspec import UNSET, UnsetType

from ackctl.protocol.backup import CloneSeed, CompletedBackup
from ackctl.protocol.basis import Lineage, compare_origins
from ackctl.protocol.durations import DEFAULT_CHANGED_SHARE
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.view import ClusterView

MIN_SAVED_SECONDS = 30.0
MAX_DELAY_SHARE = 0.02
"""Of the time of a plain clone. A storage that hangs costs this much before the donor sends every page."""


def _get_seed_backup(view: ClusterView) -> CompletedBackup | None:
    spec, last = view.record.spec.backup, view.record.backup_schedule.last
    return last if spec and spec.seed_clones and last and last.url == spec.url else None


def get_backup_lineage(view: ClusterView, donor: InstanceRecord) -> Lineage:
    """Return how the pages of the last backup are related to those of `donor`."""
    if (last := _get_seed_backup(view)) is None:
        return Lineage.UNRELATED
    if last.instance == donor.name:
        return Lineage.DIRECT
    origin = view.record.instances.get(last.instance)
    return min(Lineage.COMMON_DONOR, compare_origins(last.instance, origin, donor))


def choose_seed(view: ClusterView, donor: InstanceRecord) -> CloneSeed | UnsetType:
    last, observation, spec = _get_seed_backup(view), view.observations.get(donor.name), view.record.spec
    if last is None or observation is None or get_backup_lineage(view, donor) is Lineage.UNRELATED:
        return UNSET
    link_seconds = observation.data_size * observation.compressed_share / spec.max_clone_rate
    if link_seconds * (1 - DEFAULT_CHANGED_SHARE) < MIN_SAVED_SECONDS:
        return UNSET
    return CloneSeed(
        url=last.url,
        backup_id=last.backup_id,
        link_share=observation.compressed_share,
        max_delay=round(min(MAX_DELAY_SHARE * link_seconds, spec.clone_stall_timeout / 2), 3),
    )
