"""The declared keys that a write of a stored value changes."""

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from ackctl.config.changes import KeyChange, list_changes, summarize_changes
from ackctl.config.limits import FleetLimits
from ackctl.controller.state.schema import NewEvent, StoredCluster, StoredHost, StoredLimits, StoredValue


def list_stored_changes(
    before: StoredValue | None, after: StoredValue | None, prefix: str = ""
) -> tuple[KeyChange, ...]:
    if before is None and isinstance(after, StoredLimits):
        before = StoredLimits(limits=FleetLimits())
    return list_changes(_get_declaration(before), _get_declaration(after), prefix)


def add_changes(event: NewEvent, before: StoredValue | None, after: StoredValue | None) -> NewEvent:
    changes = list_stored_changes(before, after)
    return replace(
        event,
        message=f"{event.message}; {summarize_changes(changes)}" if changes else event.message,
        details=event.details | {"changes": msgspec.to_builtins(list(changes))},
    )


def _get_declaration(value: StoredValue | None) -> Struct | None:
    if isinstance(value, StoredCluster):
        return None if value.record.is_tombstone else value.record.spec
    if isinstance(value, StoredHost):
        return value.spec
    return value.limits if isinstance(value, StoredLimits) else None
