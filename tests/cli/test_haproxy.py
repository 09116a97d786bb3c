"""The assignment of instances to HAProxy's server slots."""

import pytest

from ackctl.cli.errors import CommandFailedError
from ackctl.cli.haproxy import Endpoint, plan_slot_changes

FIRST, SECOND, THIRD = (Endpoint("127.0.0.1", port, "127.0.0.1", 7400) for port in (1, 2, 3))


@pytest.mark.parametrize(
    ("endpoints", "expected_changes"),
    [
        ({"a": FIRST, "b": SECOND}, []),
        ({"a": FIRST, "b": None}, []),
        ({"a": FIRST, "c": THIRD}, [("slot2", None), ("slot2", THIRD)]),
    ],
)
def test_only_the_slot_of_a_removed_instance_changes(endpoints, expected_changes):
    assert list(plan_slot_changes({"slot1": FIRST, "slot2": SECOND}, endpoints)) == expected_changes


def test_full_template_is_reported():
    with pytest.raises(CommandFailedError, match="none of 1 slots is free for b"):
        list(plan_slot_changes({"slot1": FIRST}, {"a": FIRST, "b": SECOND}))
