"""Compares the settings that applications see on two members."""

from collections.abc import Mapping, Set

from ackctl.protocol.observation import Observation


def describe_differences(replica: Observation | None, primary: Observation | None) -> tuple[str, ...]:
    """A replica may already have a declared value that is pending on the primary, which restarts last."""
    if not (replica and replica.settings and primary and primary.settings):
        return ()
    undeclared_names = replica.settings.pending_names | replica.settings.overridden_names
    return describe_value_differences(
        replica.settings.values, primary.settings.values, primary.settings.pending_names - undeclared_names
    )


def describe_value_differences(
    values: Mapping[str, str], primary_values: Mapping[str, str], exempt_names: Set[str] = frozenset()
) -> tuple[str, ...]:
    return tuple(
        f"{name}={values.get(name, 'DEFAULT')} (primary: {primary_values.get(name, 'DEFAULT')})"
        for name in sorted((values.keys() | primary_values.keys()) - exempt_names)
        if values.get(name) != primary_values.get(name)
    )
