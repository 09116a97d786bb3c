"""Old data of a cluster on a host. A clone to that host sends only the pages that differ from it."""

from enum import IntEnum

from ackctl.protocol.record import ClusterRecord, InstanceRecord


class Lineage(IntEnum):
    """Replicas apply logically, so two copies share only the pages that neither wrote since their clone."""

    UNRELATED = 0
    COMMON_DONOR = 1
    DIRECT = 2


def list_bases(record: ClusterRecord) -> list[InstanceRecord]:
    """Return the retained and the defective copies, oldest first. No page of one is used unverified."""
    return [
        instance
        for instance in record.instances.values()
        if instance.has_data and not instance.holds_slot and not instance.configuration.is_final
    ]


def find_basis(record: ClusterRecord, host: str) -> InstanceRecord | None:
    return next((basis for basis in reversed(list_bases(record)) if basis.placement.host == host), None)


def has_basis(record: ClusterRecord, recipient: InstanceRecord) -> bool:
    return recipient.partial_copy is not None or find_basis(record, recipient.placement.host) is not None


def get_partial_copy_donor(recipient: InstanceRecord) -> str | None:
    return recipient.failed_donors[recipient.partial_copy.attempt - 1] if recipient.partial_copy else None


def get_lineage(record: ClusterRecord, recipient: InstanceRecord, donor: InstanceRecord) -> Lineage:
    """Return how the best basis of `recipient` is related to `donor`."""
    if name := get_partial_copy_donor(recipient):
        if name == donor.name:
            return Lineage.DIRECT
        return min(Lineage.COMMON_DONOR, compare_origins(name, record.instances.get(name), donor))
    basis = find_basis(record, recipient.placement.host)
    return compare_origins(basis.name, basis, donor) if basis else Lineage.UNRELATED


def compare_origins(name: str, copy: InstanceRecord | None, donor: InstanceRecord) -> Lineage:
    origin, donor_origin = _get_origin(copy) if copy else None, _get_origin(donor)
    if origin == donor.name or donor_origin == name:
        return Lineage.DIRECT
    return Lineage.COMMON_DONOR if origin and origin == donor_origin else Lineage.UNRELATED


def _get_origin(instance: InstanceRecord) -> str | None:
    """A clone that was too short to time, as at the creation of a cluster, shares hardly any page."""
    return instance.cloned_from if instance.is_timing_recorded else None
