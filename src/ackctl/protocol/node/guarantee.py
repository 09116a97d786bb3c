"""Whether a primary may have reported success without its acks, which exposes the cluster."""

from msgspec import Struct

from ackctl.protocol.node.engine_status import EngineStatus


class AckGuarantee(Struct, frozen=True):
    """The engine values on which the successes reported to clients depend."""

    ack_count: int
    fallback_count: int


def find_guarantee_violation(guarantee: AckGuarantee, status: EngineStatus) -> str | None:
    if status.ack_count is None:
        return "semi-sync was off"
    if status.fallback_count != guarantee.fallback_count:
        return "semi-sync fell back to async, or its settings were changed by hand"
    if status.ack_count < guarantee.ack_count:
        return f"ack_count={status.ack_count} was below the configured {guarantee.ack_count}"
    return None
