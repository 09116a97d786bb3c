"""The checks of an operator's command, which declares intent and changes no configuration."""

from ackctl.protocol.configuration import Disposition
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.safety.guard.errors import require
from ackctl.protocol.safety.guard.fields import COMMAND, check_changed_fields
from ackctl.protocol.safety.invariant import Durability


def check_new_record(record: ClusterRecord) -> None:
    _check_spec(record)
    require(
        not (record.instances or record.primary or record.failover or record.established_ack_count)
        and record.ack_count == record.spec.ack_count
        and record.durability == Durability(min_ack_count=record.ack_count),
        f"the new record of {record.name} claims more than its spec",
    )


class Command:
    def check_change(self, before: ClusterRecord, after: ClusterRecord) -> None:
        if before.is_tombstone and before.cluster_id in after.abandoned_cluster_ids:
            check_new_record(after)
            return
        check_changed_fields(before, after, COMMAND)
        _check_spec(after)
        changed_names = sorted(before.instances.keys() ^ after.instances.keys())
        require(not changed_names, f"a command adds or drops the instances {changed_names}")
        require(
            before.is_managed
            or (after.instances, after.failover, after.switchover)
            == (before.instances, before.failover, before.switchover),
            f"rule R3: a recovery would drop a command in mode={before.mode}",
        )
        require(
            after.spec.engine == before.spec.engine or not before.instances,
            f"engine={after.spec.engine} is not that of the instances",
        )
        is_declaration = after.spec != before.spec or after.instances != before.instances
        require(
            after.generation >= before.generation + is_declaration,
            f"generation={after.generation} does not follow generation={before.generation}",
        )
        require(
            after.established_ack_count <= before.established_ack_count,
            f"rule 6: a command raises established_ack_count to {after.established_ack_count}",
        )
        require(type(after.mode) is type(before.mode), f"rule R3: a command sets mode={after.mode}")
        is_forgetting_release = (
            after.disposition is Disposition.DELETION and before.completed_generation == before.generation
        )
        require(
            after.is_ended == before.is_ended
            and (not after.is_ended or after.disposition is before.disposition or is_forgetting_release),
            f"rule 17: a command sets decommission={after.decommission}",
        )
        require(after.failover or not before.failover, "rule 9: a command ends a failover")
        require(
            after.switchover == before.switchover or not (_is_gated(before) or _is_gated(after)),
            "rule 11: a command changes a switchover whose gate is closed",
        )


def _check_spec(record: ClusterRecord) -> None:
    spec = record.spec
    require(
        1 <= spec.ack_floor <= spec.ack_count <= spec.replicas,
        f"expected 1 <= ack_floor={spec.ack_floor} <= ack_count={spec.ack_count} <= replicas={spec.replicas}",
    )


def _is_gated(record: ClusterRecord) -> bool:
    return record.switchover is not None and record.switchover.gated_at is not None
