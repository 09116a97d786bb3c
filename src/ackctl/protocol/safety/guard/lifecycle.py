"""Rules 16 to 18: the checks of a step that restarts an instance, or deletes or releases a cluster."""

from msgspec.structs import replace

from ackctl.protocol.configuration import FENCED_ROLE, Disposition, Lifecycle
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.safety.evidence import ClusterEvidence
from ackctl.protocol.safety.guard.errors import require


def check_shutdown_orders(view: ClusterEvidence, after: ClusterRecord) -> None:
    before = view.record
    require(
        after.disposition is before.disposition and after.is_ended >= before.is_ended,
        f"rule 17: a step replaces decommission={before.decommission}",
    )
    for name, old in before.instances.items():
        if (new := after.instances.get(name, old).configuration) is old.configuration:
            continue
        if new.restarted_incarnation != old.configuration.restarted_incarnation:
            require(
                old is not view.primary and not before.failover and view.get_fenced_evidence(old),
                f"rule 16: {name} is not confirmed as a fenced replica outside a failover",
            )
            require(
                name not in before.durability.instance_names,
                f"rule 16: {name} restarts while it is in ack_set",
            )
        if new.disposition is Disposition.DELETION:
            require(
                before.disposition is Disposition.DELETION
                and (new.role == FENCED_ROLE or old.configuration.is_final),
                f"rule 17: {name} stops without a fence, or without an operator's deletion of the cluster",
            )


def check_ended_record(view: ClusterEvidence, after: ClusterRecord) -> None:
    """This replaces the rules that protect acknowledged writes, which the operator has given up."""
    before, is_deletion = view.record, after.disposition is Disposition.DELETION
    if is_deletion and not before.is_ended:
        names = view.get_unconfirmed_stops()
        require(not names, f"rule 17: {list(names)} have not confirmed the stop of the cluster")
    elif not before.is_ended:
        require(
            not before.failover and view.has_barrier_passed() and all(map(view.get_evidence, view.instances)),
            "rule 18: a release needs a passed barrier, and the confirmation of every instance",
        )
    lifecycle = Lifecycle.DELETED if is_deletion else Lifecycle.RELEASED
    for name in before.instances.keys() | after.instances.keys():
        old, new = before.instances.get(name), after.instances.get(name)
        if old and old.configuration.is_final:
            is_valid = new is None or new.configuration in (
                old.configuration,
                replace(
                    old.configuration, version=new.configuration.version, disposition=Disposition.DELETION
                ),
            )
        else:
            is_valid = bool(
                old and new and new.configuration.lifecycle in (old.configuration.lifecycle, lifecycle)
            )
        require(is_valid, f"rule 17: {name} can only go to lifecycle={lifecycle}, and then leave the record")
