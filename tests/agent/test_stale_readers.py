"""A replica stops serving when its rows can be arbitrarily old."""

import asyncio
from functools import partial

from ackctl.agent.replica.controller_probe import ControllerProbe
from ackctl.agent.supervision import incarnation
from ackctl.protocol import commands
from ackctl.protocol.configuration import (
    Manifest,
    Predecessor,
    Preparation,
    PreparationKind,
    Version,
    WriteMode,
)
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.node.lease import create_grant, is_staleness_bounded, track_source_lease
from ackctl.protocol.recovery.identity import attach_manifest
from ackctl.protocol.timeouts import TIMEOUTS
from tests.support.agent_harness import PRIMARY, REPLICA, SECOND_REPLICA
from tests.support.engine_cluster import wait_until
from tests.support.planned_cluster import PlannedCluster


async def wait_for_health_status(agent, expected_status):
    async def read_health_status():
        async with agent.session.get(f"{agent.base_url}/replica?instance={REPLICA}") as response:
            return response.status

    await wait_until(read_health_status, lambda status: status == expected_status)


def silence_controller(patch):
    patch.setattr("aiohttp.ClientWebSocketResponse.pong", staticmethod(lambda _: asyncio.sleep(0)))


async def test_primary_that_stays_read_only_loses_its_lease(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    silence_controller(monkeypatch)
    await wait_for_health_status(agent, 200)
    await agent.confirm_configuration(PRIMARY, preparation=Preparation(PreparationKind.DEMOTION, 0, 60))
    await agent.change_role(PRIMARY, write_mode=WriteMode.READ_ONLY)
    await agent.wait_until(REPLICA, lambda seen: seen.refuses_readers)
    await wait_for_health_status(agent, 503)
    await wait_until(agent.host.instances[PRIMARY].engine.read_status, lambda status: not status.is_gate_open)


async def test_replica_of_a_gated_primary_serves_only_while_a_controller_answers(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    await agent.change_role(PRIMARY, ack_count=2)

    async def read_refusal():
        async with agent.session.get(f"{agent.base_url}/primary?instance={PRIMARY}") as response:
            return response.headers.get("X-Ackctl-Refusal")

    assert "required acks=2, available acks=1" in await wait_until(read_refusal)
    with monkeypatch.context() as patch:
        silence_controller(patch)
        await agent.wait_until(REPLICA, lambda seen: seen.refuses_readers)
        await wait_for_health_status(agent, 503)
    await agent.wait_until(REPLICA, lambda seen: not seen.refuses_readers)
    await wait_for_health_status(agent, 200)
    assert not agent.observations[PRIMARY].is_gate_open


def test_replica_that_is_isolated_with_its_source_gets_no_additional_time():
    probe = ControllerProbe(set())
    probe.check_responsiveness(90.0)
    probe.record_answer()

    def is_bounded(grant, now):
        return is_staleness_bounded(grant, now, partial(probe.check_responsiveness, now))

    grant = track_source_lease(create_grant(100.0), 100.0, is_expired=True, is_leased=True)
    assert is_bounded(grant, 100.0) and probe.take_ping(100.0)
    grant = track_source_lease(grant, 101.5, is_expired=True, is_leased=False)
    assert not is_bounded(grant, 101.5)
    probe.record_answer()
    assert is_bounded(grant, 102.0)
    assert not is_bounded(grant, 102.0 + TIMEOUTS.controller_probe)


async def test_replica_whose_monitor_is_blocked_fails_its_health_check(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    await wait_for_health_status(agent, 200)
    monkeypatch.setattr(incarnation, "OPERATION_TIMEOUT", None)
    monkeypatch.setattr(incarnation, "abort_abandoned_clones", lambda *_: asyncio.Future())
    await agent.send_configuration(REPLICA)
    await wait_for_health_status(agent, 503)


def test_promotion_names_the_replica_that_has_no_agent():
    cluster = PlannedCluster(replicas=3)
    assert not attach_manifest(cluster.record, "db-1").manifest.detached_replicas
    cluster.unreachable.add("db-4")
    cluster.run_for(5)
    cluster.record = commands.request_switchover(cluster.record, "db-2", cluster.now)
    cluster.run_for(5)
    assert cluster.record.primary.instance == "db-2"
    (replica,) = attach_manifest(cluster.record, "db-2").manifest.detached_replicas
    assert replica.instance == "db-4"
    cluster.unreachable.clear()
    cluster.run_for(5)
    assert not attach_manifest(cluster.record, "db-2").manifest.detached_replicas


async def test_primary_closes_the_gate_of_a_detached_replica(agent):
    await agent.create_cluster(REPLICA, SECOND_REPLICA)
    seen = agent.observations[SECOND_REPLICA]
    manifest = Manifest(
        cluster_id=agent.configurations[PRIMARY].cluster_id,
        version=Version(1, 100),
        primary=(PRIMARY, agent.observations[PRIMARY].incarnation),
        checkpoint=EMPTY_GTID_SET,
        ack_count=1,
        replica_count=2,
        last_instance_number=3,
        members=(),
        detached_replicas=(Predecessor(SECOND_REPLICA, seen.incarnation, seen.peer_address),),
    )
    await agent.confirm_configuration(PRIMARY, manifest=manifest)
    assert "gate_open=False" in await agent.wait_for_notice(SECOND_REPLICA, "drift")
