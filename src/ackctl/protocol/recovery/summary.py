"""Rule R5: what every member keeps of a record's changes that give it no new configuration."""

from msgspec import Struct

from ackctl.config.spec import ClusterSpec
from ackctl.protocol.configuration import Configuration, Version
from ackctl.protocol.record import ClusterRecord


class RecordSummary(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    cluster_id: str
    version: Version
    """The record's epoch, and a number that rises with each change that `needs_new_summary`."""
    generation: int
    spec: ClusterSpec
    is_paused: bool
    holds: dict[str, float]

    def supersedes(self, stored: "RecordSummary | None", configuration: Configuration) -> bool:
        """Return whether an agent that holds `stored` and `configuration` accepts this summary."""
        return (
            (self.cluster_id, self.version.epoch) == (configuration.cluster_id, configuration.version.epoch)
            and not configuration.is_final
            and (stored is None or self.version > stored.version)
        )


def create_summary(record: ClusterRecord, version: Version) -> RecordSummary:
    return RecordSummary(
        cluster_id=record.cluster_id,
        version=version,
        generation=record.generation,
        spec=record.spec,
        is_paused=record.is_paused,
        holds=record.holds,
    )


def needs_new_summary(before: ClusterRecord, after: ClusterRecord) -> bool:
    """Return whether a rollback from `after` to `before` could break a promise or undo a command."""
    return _get_protected_values(before) != _get_protected_values(after)


def _get_protected_values(record: ClusterRecord) -> object:
    durability = record.durability
    intent = record.generation, record.is_paused, record.holds
    return intent, durability.ack_set, durability.min_ack_count, durability.is_exposed
