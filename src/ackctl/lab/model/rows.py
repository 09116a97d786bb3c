"""Rows that differ although the GTID sets are equal, the agents' comparisons, and rule 20's properties."""

from ackctl.lab.model import database
from ackctl.lab.model.state import PAUSED, Node, ViolationError, World
from ackctl.protocol.configuration import Lifecycle, ReplicaRole
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.verification import Difference, VerificationReport, VerificationState

TABLE = "app.rows"


def change_row(world: World, name: str) -> bool:
    """A fault changes a row of one copy without a transaction. Its later clones have that row too."""
    node = world.nodes[name]
    if node.incarnation is None:
        return False
    node.row_faults |= 1 << world.row_fault_count
    world.row_fault_count += 1
    return True


def get_report(node: Node) -> VerificationReport | None:
    order, report = node.configuration and node.configuration.verification, node.verification
    if not order:
        return None
    return report if report and report.number == order.number else VerificationReport(number=order.number)


def compare_rows(world: World, node: Node) -> bool:
    """Carry out the node's order in one step, once both copies have applied the same transactions."""
    order, report = node.configuration and node.configuration.verification, get_report(node)
    if not order or report is None or report.state is not VerificationState.RUNNING:
        return False
    reference = world.nodes[order.reference.instance]
    is_running = all(item.incarnation and PAUSED not in item.conditions for item in (node, reference))
    if not (is_running and database.can_reach(node, reference)) or node.applied != reference.applied:
        return False
    is_equal = node.row_faults == reference.row_faults
    node.verification = VerificationReport(
        number=order.number,
        state=VerificationState.EQUAL if is_equal else VerificationState.DIFFERENT,
        differences=() if is_equal else (Difference(table=TABLE, reference=reference.name),),
    )
    return True


def check_stored_record(world: World, previous_record: ClusterRecord) -> None:
    record = world.record
    for name, previous in previous_record.instances.items():
        if (instance := record.instances.get(name)) is None:
            continue
        role = instance.configuration.role
        if previous.rows.difference and instance.rows.difference and not world.is_recovered:
            has_recipient = any(
                item.clone_order
                and item.clone_order.donor.instance == name
                and item.clone_started_at == world.now
                for item in record.instances.values()
            )
            if has_recipient or not isinstance(role, ReplicaRole) or role.serving:
                raise ViolationError("rule 20", f"{name} has diverged, but serves, donates or is the primary")
        if instance.is_removed and not previous.is_removed and instance.has_data:
            _check_removal(world, name)


def _check_removal(world: World, name: str) -> None:
    """With one wrong row and no other fault, only an operator gives up the last copy of the right one."""
    instances = world.record.instances
    if world.row_fault_count != 1 or world.has_faults or world.has_accepted_difference:
        return
    remaining = [
        world.nodes[other]
        for other, instance in instances.items()
        if instance.has_data and instance.configuration.lifecycle is Lifecycle.RUNNING
    ]
    if not world.nodes[name].row_faults and all(node.row_faults for node in remaining):
        raise ViolationError("promise 3", f"{name} is removed with the last copy of a right row")
