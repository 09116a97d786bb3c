"""The assignment of instances to HAProxy's server slots."""

from types import SimpleNamespace

import pytest

from ackctl.cli import haproxy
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


@pytest.mark.parametrize(
    ("writes", "reason_code", "listed_ports", "expected_slots"),
    [
        ("accepted", "converged", [1], [FIRST, None, None]),
        ("unknown", "adoption_required", [], [FIRST, SECOND, None]),
        ("accepted", "adoption_required", [1, 3], [FIRST, SECOND, THIRD]),
        ("unknown", "unobserved", [3], [FIRST, SECOND, THIRD]),
    ],
)
def test_record_that_may_be_outdated_frees_no_slot(
    monkeypatch, writes, reason_code, listed_ports, expected_slots
):
    slots = {"ackctl1": FIRST, "ackctl2": SECOND, "ackctl3": None}
    monkeypatch.setattr(haproxy, "read_backends", lambda path: {"pay-primary": dict(slots)})
    monkeypatch.setattr(
        haproxy, "_assign_slot", lambda path, _, name, endpoint: slots.update({name: endpoint})
    )
    instances = [
        SimpleNamespace(name=f"pay-{port}", address=f"127.0.0.1:{port}", agent_address="127.0.0.1:7400")
        for port in listed_ports
    ]
    status = SimpleNamespace(writes=writes, reason_code=reason_code, instances=instances)
    client = SimpleNamespace(call=lambda route, request: SimpleNamespace(clusters=[status]))
    assert haproxy.BackendSynchronizer(client, None).synchronize_backends() == []
    assert list(slots.values()) == expected_slots
