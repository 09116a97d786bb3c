"""Rule 21: whether a reader of the log can have a commit that the cluster has discarded.

A primary sends each commit to all readers before its acks, and a successor accepts GTIDs that it lacks.
"""

from ackctl.protocol.failover_marks import exclude_failover_marks
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.safety.evidence import ClusterEvidence


def has_final_log(cluster: ClusterEvidence, held_set: GtidSet) -> bool:
    """Return whether `held_set` provably has all that the primary can have sent to a reader."""
    if (member := cluster.record.primary) is None:
        return True
    evidence = cluster.get_fenced_evidence(cluster.primary)
    if evidence and member.incarnation in (evidence.incarnation, *evidence.continued_incarnations):
        return evidence.held_set <= held_set
    observation = cluster.observations.get(member.instance)
    final_set = observation and observation.final_log_set.select_uuid(member.incarnation)
    return bool(final_set and final_set <= held_set)


def find_discarded_set(cluster: ClusterEvidence, reader_set: GtidSet) -> GtidSet | None:
    """Return the part of `reader_set` that the cluster lacks, or None without a running primary.

    A reader can be ahead of the primary's last report, but no failover has discarded that primary's GTIDs.
    """
    record, primary = cluster.record, cluster.primary_observation
    if primary is None or record.primary is None or record.failover or not record.is_managed:
        return None
    known_set = primary.held_set | primary.no_op_set | record.no_op_set
    return (exclude_failover_marks(reader_set) - known_set).exclude_uuid(record.primary.incarnation)
