"""A serving replica logs in at a new source when that source admits it."""

import asyncio

import pytest

from ackctl.agent.instance import admission
from ackctl.agent.supervision import incarnation
from ackctl.protocol.configuration import PrimaryRole, ReplicaRole, WriteMode
from tests.support.agent_harness import PRIMARY, REPLICA, SECOND_REPLICA, WAIT_TIMEOUT

PROMOTED_ROLE = PrimaryRole(1, WAIT_TIMEOUT, allowed_replicas=frozenset({SECOND_REPLICA}))


async def order_early_attachment(agent):
    await agent.create_cluster(REPLICA, SECOND_REPLICA)
    final_set = (await agent.change_role(PRIMARY, write_mode=WriteMode.READ_ONLY)).held_set
    await agent.wait_until(REPLICA, lambda seen: final_set <= seen.applied_set)
    role = ReplicaRole(agent.get_peer(REPLICA), acking=True, serving=True)
    return (await agent.send_configuration(SECOND_REPLICA, role=role)).version


async def test_receiver_stays_stopped_until_the_promotion(agent, monkeypatch):
    monkeypatch.setattr(admission, "ADMISSION_TIMEOUT", WAIT_TIMEOUT)
    version = await order_early_attachment(agent)
    await agent.wait_until(SECOND_REPLICA, lambda seen: seen.accepted_version == version)
    await agent.wait_until(PRIMARY, lambda seen: SECOND_REPLICA not in seen.connected_replicas)
    assert agent.call_admin(SECOND_REPLICA, "read_status")["source_address"] is None

    await agent.confirm_role(REPLICA, PROMOTED_ROLE)
    await agent.wait_until(REPLICA, lambda seen: seen.is_gate_open)
    assert await agent.write_key(REPLICA) == "OK"


async def test_replica_confirms_its_source_after_the_timeout(agent, monkeypatch):
    monkeypatch.setattr(admission, "ADMISSION_TIMEOUT", 0.05)
    version = await order_early_attachment(agent)
    observation = await agent.wait_until(SECOND_REPLICA, lambda seen: seen.confirmed_version == version)
    assert not observation.is_source_connected

    await agent.confirm_role(REPLICA, PROMOTED_ROLE)
    await agent.wait_until(REPLICA, lambda seen: seen.is_gate_open)


@pytest.mark.parametrize(("replicas", "is_admitted"), [({REPLICA}, True), ({SECOND_REPLICA}, False)])
async def test_wait_is_answered_only_by_the_awaited_replica(monkeypatch, replicas, is_admitted):
    monkeypatch.setattr(admission, "ADMISSION_TIMEOUT", 0.05)
    admissions = admission.AdmissionList()
    asyncio.get_running_loop().call_soon(admissions.set_replicas, frozenset(replicas))
    assert await admissions.wait_for_replica(REPLICA) is is_admitted


async def test_promotion_from_a_reused_status_is_verified_by_a_later_one(agent, monkeypatch):
    monkeypatch.setattr(incarnation, "MAX_REUSED_STATUS_AGE", WAIT_TIMEOUT)
    await order_early_attachment(agent)
    await agent.confirm_role(REPLICA, PROMOTED_ROLE)
    await agent.wait_until(REPLICA, lambda seen: seen.is_gate_open)
    assert await agent.write_key(REPLICA) == "OK"
    assert agent.call_admin(REPLICA, "read_status")["source_address"] is None
