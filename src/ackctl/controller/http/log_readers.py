"""Gives the marks of rule 21 to a reader of the log that has no discarded commit."""

from collections.abc import Mapping

from msgspec.structs import replace

from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.idempotency import Edit, IdempotentRequest
from ackctl.controller.state.schema import NewEvent, StoredCluster
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.log.readers import find_discarded_set
from ackctl.protocol.observation import Observation
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.safety.evidence import ClusterEvidence


def parse_reader_set(text: str) -> GtidSet:
    """The mysql client prints each line break of a GTID set as an escape sequence."""
    try:
        reader_set = GtidSet.parse(text.replace("\\n", ""))
    except ValueError as error:
        raise RequestError("invalid", f"gtid_set is invalid: {error}") from error
    if not reader_set:
        raise RequestError("invalid", "gtid_set is empty; expected all that the reader has received")
    return reader_set


def find_missing_marks(
    record: ClusterRecord, observations: Mapping[str, Observation], reader_set: GtidSet
) -> GtidSet:
    """The primary also has the marks from before an adoption."""
    cluster = ClusterEvidence(record, observations)
    discarded_set = find_discarded_set(cluster, reader_set)
    if discarded_set is None or cluster.primary_observation is None:
        raise RequestError("unavailable", f"{record.name} has no running primary to compare the reader with")
    if discarded_set:
        raise RequestError(
            "conflict",
            f"{record.name}: the reader has {discarded_set}, which the cluster lacks; restore it from "
            "a new snapshot, or omit these GTIDs if they are its own or those of another source",
        )
    return (record.failover_marks | cluster.primary_observation.failover_marks) - reader_set


async def record_resumption(
    transaction: IdempotentRequest, clusters: Mapping[str, StoredCluster], name: str, marks: GtidSet
) -> None:
    def count_reader() -> tuple[StoredCluster, NewEvent]:
        cluster = clusters[name]
        record = replace(cluster.record, resumed_reader_count=cluster.record.resumed_reader_count + 1)
        message = f"a reader of the log has no discarded commit, and resumes with {marks}"
        return replace(cluster, record=record), NewEvent(
            "resume_reader", message, {"missing_set": str(marks)}
        )

    edits = [Edit("cluster", name, count_reader)]
    await transaction.validate_edits(edits)
    await transaction.commit_edits(edits)
