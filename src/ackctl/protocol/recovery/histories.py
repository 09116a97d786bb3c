"""Sorts what agents and the store hold under one cluster name into histories."""

from collections.abc import Iterable
from functools import reduce
from operator import or_

from msgspec import Struct

from ackctl.protocol.configuration import INITIAL_VERSION, Manifest, Version, derive_id
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.record import ClusterRecord, HistorySummary
from ackctl.protocol.recovery.identity import create_manifest
from ackctl.protocol.recovery.inventory import FoundInstance, Inventory


class History(Struct, frozen=True):
    """One cluster ID and one sequence of promotions, up to `version`."""

    cluster_id: str
    version: Version
    manifest: Manifest | None
    """None if the newest configuration comes from an import or from format version 1."""
    instances: tuple[FoundInstance, ...] = ()

    @property
    def history_id(self) -> str:
        term = self.manifest.term if self.manifest else INITIAL_VERSION
        return derive_id(self.cluster_id, f"{self.version.epoch}/{tuple(term)}")[:8]

    def is_successor_of(self, older: "History") -> bool:
        if self.manifest and any(
            self.manifest.has_forked_from(item.configuration) for item in older.instances
        ):
            return False
        return self.cluster_id == older.cluster_id and (
            self.manifest is None
            or older.manifest is None
            or self.manifest.includes_term(older.manifest.term)
        )

    def has_abandoned(self, other: "History") -> bool:
        return self.manifest is not None and other.cluster_id in self.manifest.abandoned_cluster_ids

    def contains(self, other: "History") -> bool:
        """Return whether keeping `other` could only lose writes, although no operator has accepted a loss."""
        manifest, other_manifest = self.manifest, other.manifest
        # A copy that starts or hangs reports no current set, and may hold later writes.
        unknown_states = (InstanceState.DOWN, InstanceState.UNRESPONSIVE)
        is_unknown = any(item.observation.state in unknown_states for item in other.instances)
        if is_unknown or not (manifest and other_manifest):
            return False
        applied_set, other_applied_set = self._collect_applied_set(), other._collect_applied_set()
        return (
            not (manifest.forced_epoch or other_manifest.forced_epoch)
            and self.cluster_id == other.cluster_id
            and other_applied_set <= applied_set
            and other_applied_set != applied_set
        )

    def _collect_applied_set(self) -> GtidSet:
        return reduce(or_, (item.observation.applied_set for item in self.instances), EMPTY_GTID_SET)

    def create_summary(self) -> HistorySummary:
        primary = self.manifest.primary[0] if self.manifest and self.manifest.primary else None
        copies = [item for item in self.instances if item.has_data and item.configuration.is_supervised]
        return HistorySummary(
            history_id=self.history_id,
            primary=primary,
            hosts=tuple(sorted({instance.placement.host for instance in self.instances})),
            transaction_count=max(
                (len(instance.observation.held_set) for instance in self.instances), default=0
            ),
            is_count_known=any(item.name == primary for item in copies)
            and all(item.is_running for item in copies),
        )


def get_record_history(record: ClusterRecord) -> History:
    return History(record.cluster_id, record.version, create_manifest(record))


def get_instance_history(instance: FoundInstance) -> History | None:
    configuration, manifest = instance.configuration, instance.configuration.manifest
    if (cluster_id := configuration.cluster_id) is None:
        return None
    return History(cluster_id, (manifest or configuration).version, manifest, (instance,))


def find_histories(record: ClusterRecord, inventory: Inventory) -> list[History]:
    """Return each history that no other continues or has abandoned, with its newest manifest.

    Terms rise with versions, so that manifest has the history's highest term. The record, which may come from
    a backup, is one more source once it has issued a version.
    """
    sources = [get_record_history(record)] if record.version.number else []
    sources += filter(None, map(get_instance_history, inventory.list_instances()))
    histories = []
    while sources:
        newest = select_newest_history(sources)
        instances = (
            instance for source in filter(newest.is_successor_of, sources) for instance in source.instances
        )
        histories.append(History(newest.cluster_id, newest.version, newest.manifest, tuple(instances)))
        sources = [
            source
            for source in sources
            if not (source is newest or newest.is_successor_of(source) or newest.has_abandoned(source))
        ]
    return histories


def select_newest_history(histories: Iterable[History]) -> History:
    return max(histories, key=lambda history: history.version)


def collect_terms(cluster_id: str, histories: Iterable[History]) -> tuple[Version, ...]:
    """Return the highest term of each epoch that `histories` know of the cluster `cluster_id`."""
    terms = sorted(
        term
        for history in histories
        if history.cluster_id == cluster_id
        for manifest in (
            history.manifest,
            *(instance.configuration.manifest for instance in history.instances),
        )
        if manifest
        for term in (*manifest.earlier_terms, manifest.term)
    )
    return tuple({term.epoch: term for term in terms}.values())
