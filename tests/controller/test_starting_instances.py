"""A recovery without manifests needs the GTID set of an instance that is in its crash recovery."""

import math
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ackctl.config.spec import HostSpec
from ackctl.controller.agents import client
from ackctl.controller.state.schema import StoredHost
from ackctl.protocol.commands import CommandError
from ackctl.protocol.instance.activity import Activity, ActivityKind, ActivityState
from ackctl.protocol.observation import InstanceState
from tests.controller.test_recovery import create_acker, create_primary, recover_entries

HOSTS = {
    name: StoredHost(agent_id=name, spec=HostSpec(zone="a", address=f"{name}:7400"))
    for name in ("a1", "a2", "a3", "a4")
}
PROGRESSING = ActivityState.PROGRESSING


def create_entries(starting_host, start_state=PROGRESSING):
    entries = create_primary(1, [2, 3]) | create_acker(2, source=1) | create_acker(3, source=1) | {"a4": []}
    if starting_host:
        (entry,) = entries[starting_host]
        activities = {ActivityKind.START: Activity(start_state)}
        observation = replace(entry.observation, state=InstanceState.DOWN, activities=activities)
        entries[starting_host] = [replace(entry, observation=observation)]
    return entries


@pytest.mark.parametrize(
    ("starting_host", "start_state", "start_duration", "clusters", "expected_seconds"),
    [
        pytest.param("a1", PROGRESSING, 80, ["pay"], 80, id="crash_recovery"),
        pytest.param("a1", PROGRESSING, math.inf, ["pay"], 240, id="endless_recovery"),
        pytest.param("a1", ActivityState.FAILED, math.inf, ["pay"], 30, id="failed_start"),
        pytest.param("a1", PROGRESSING, 80, ["other", "pay"], 30, id="other_cluster"),
        pytest.param("a3", PROGRESSING, 80, ["pay"], 30, id="spare_acker"),
    ],
)
async def test_inventory_awaits_only_a_needed_start_beyond_30_seconds(
    monkeypatch, starting_host, start_state, start_duration, clusters, expected_seconds
):
    now = 0

    async def read_inventory(*_):
        nonlocal now
        now += 10
        entries = create_entries(starting_host if now < start_duration else None, start_state)
        return client.FleetInventory(
            HOSTS, {host: client.HostInventory(host, items) for host, items in entries.items()}
        )

    monkeypatch.setattr(client, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(client, "INSTANCE_START_POLL_INTERVAL", 0)
    monkeypatch.setattr(client.AgentClient, "read_inventory", read_inventory)
    await client.AgentClient(None, None, {}).wait_for_inventory(HOSTS, clusters, [])
    assert now == expected_seconds


def test_refusal_does_not_advise_to_give_up_a_start_that_progresses():
    with pytest.raises(CommandError, match="pay-1 is still starting") as error:
        recover_entries(create_entries("a1"))
    assert "--lost-host" not in str(error.value)
    with pytest.raises(CommandError, match="--lost-host a1"):
        recover_entries(create_entries("a1", ActivityState.FAILED))


async def test_inventory_awaits_a_server_that_is_briefly_unresponsive(monkeypatch):
    states = [InstanceState.UNRESPONSIVE, InstanceState.RUNNING]

    async def read_inventory(*_):
        (entry,) = create_entries(None)["a1"]
        entry = replace(entry, observation=replace(entry.observation, state=states.pop(0)))
        return client.FleetInventory(HOSTS, {"a1": client.HostInventory("a1", [entry])})

    monkeypatch.setattr(client.AgentClient, "read_inventory", read_inventory)
    inventory = await client.AgentClient(None, None, {}).wait_for_inventory(HOSTS, ["pay"], [])
    assert [item.is_running for item in inventory.get_inventory("pay").list_instances()] == [True]
