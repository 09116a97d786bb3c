"""Steps of rule 15."""

from ackctl.protocol import record_updates
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.steps.base import Step


class RecordLostCommits(Step, frozen=True):
    instance: str
    lost_set: GtidSet

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        lost_set = record.instances[self.instance].lost_set | self.lost_set
        return record_updates.update_instance(record, self.instance, lost_set=lost_set)

    def describe(self) -> str:
        return f"{self.instance} had committed {self.lost_set}, which the primary lacks, so the copy is kept"


class MarkLogUnread(Step, frozen=True):
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.update_instance(record, self.instance, has_unread_log=True)

    def describe(self) -> str:
        return f"the last transactions of {self.instance} are unknown, so the copy is kept"
