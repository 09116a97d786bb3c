"""Limits that all clusters share."""

from typing import Annotated

from msgspec import Meta, Struct

PositiveInt = Annotated[int, Meta(ge=1, le=1_000_000)]


class FleetLimits(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The `[limits]` table of the fleet file. Each hop of a clone counts at its sender and its receiver."""

    clones_per_host: PositiveInt = 2
    clones_per_zone: PositiveInt = 64
    clones_per_fleet: PositiveInt = 128
    mass_failure_hosts: Annotated[
        PositiveInt,
        Meta(description="The number of unreachable hosts from which an outage is a mass failure."),
    ] = 3
    mass_failure_grace: Annotated[
        Annotated[float, Meta(ge=0)], Meta(description="A mass failure causes no rebuild for this duration.")
    ] = 1800.0
