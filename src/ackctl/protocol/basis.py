"""Old data of a cluster on a host. A clone to that host sends only the pages that differ from it."""

from ackctl.protocol.record import ClusterRecord, InstanceRecord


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
