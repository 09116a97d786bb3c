"""What a primary's agent reports about the log archive."""

from msgspec import Struct

from ackctl.protocol.gtid import GtidSet


class ArchiveStatus(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Each default means that the agent has not read that value from the bucket."""

    archived_set: GtidSet | None = None
    """The archive needs none of these transactions from any log."""
    archived_until: float | None = None
    restorable_since: float | None = None
    """A restore can reach each time from this one to `archived_until`."""
    needs_backup: bool = False
    """No backup lies after the archive's last gap."""
    last_backup_id: str | None = None
    is_complete: bool | None = None
    """Whether it has every acknowledged transaction. None until a deletion or release fixes their end."""
    error: str | None = None
