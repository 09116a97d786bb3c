"""The proof that a primary has no successor, which needs no answer from the other hosts."""

from collections.abc import Iterable

from ackctl.protocol.configuration import PrimaryRole, ReplicaRole, WriteMode
from ackctl.protocol.recovery.inventory import FoundInstance


def select_ackers(primary: FoundInstance, instances: Iterable[FoundInstance]) -> list[FoundInstance]:
    """Return the running replicas that `primary` admits and that are configured to ack it."""
    role = primary.configuration.role
    if not isinstance(role, PrimaryRole) or not primary.is_role_in_effect:
        return []
    return [
        instance
        for instance in instances
        if instance.name in role.allowed_replicas
        and instance.source_name == primary.name
        and isinstance(instance.configuration.role, ReplicaRole)
        and instance.configuration.role.acking
        and instance.is_role_in_effect
    ]


def has_ack_quorum(primary: FoundInstance, instances: Iterable[FoundInstance]) -> bool:
    """A failover leaves fewer than K ackers unfenced, and a switchover a read-only primary."""
    role = primary.configuration.role
    return (
        isinstance(role, PrimaryRole)
        and role.write_mode is WriteMode.WRITABLE
        and len(select_ackers(primary, instances)) >= role.ack_count
    )
