"""Rule 21: GTIDs without a transaction, with which every member refuses the readers of its log.

A source refuses a reader that lacks any GTID of its purged set. Drivers report the marks apart from all
other sets, so that no decision about copies depends on them.
"""

import hashlib
import uuid

from ackctl.protocol.gtid import GtidSet

UUID_PREFIX = "acc00001"


def add_failover_mark(marks: GtidSet, cluster_id: str, epoch: int) -> GtidSet:
    """A lost store or an earlier cluster on the same data has used other UUIDs, so no reader has the mark."""
    digest = hashlib.sha256(f"{cluster_id}/{epoch}".encode()).hexdigest()
    origin = str(uuid.UUID((UUID_PREFIX + digest)[:32]))
    return marks | GtidSet.from_intervals([(origin, 1, marks.get_last_number(origin) + 1)])


def select_failover_marks(gtid_set: GtidSet) -> GtidSet:
    return gtid_set.select_prefix(UUID_PREFIX)


def exclude_failover_marks(gtid_set: GtidSet) -> GtidSet:
    return gtid_set - select_failover_marks(gtid_set)
