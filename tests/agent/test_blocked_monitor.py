"""The lease and the gate depend neither on the agent's disk nor on a slow operation of its monitor."""

import asyncio
import threading
import time
from unittest import mock

import pytest

from ackctl.agent.instance.state_file import StateFile
from ackctl.agent.leases.exchange import LeaseExchange
from ackctl.agent.primary.lease_watchdog import LeaseWatchdog
from ackctl.agent.supervision import incarnation
from ackctl.protocol.configuration import PrimaryRole
from ackctl.protocol.node.lease import Lease
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.timeouts import TIMEOUTS
from tests.support.agent_harness import PRIMARY, REPLICA, WAIT_TIMEOUT


async def poll_until(predicate):
    async with asyncio.timeout(WAIT_TIMEOUT):
        while not predicate():
            await asyncio.sleep(0.02)


async def block_monitor(agent, monkeypatch):
    """The primary's next configuration is never applied."""
    is_blocked = asyncio.Event()

    async def wait_forever(*_):
        is_blocked.set()
        await asyncio.Future()

    monkeypatch.setattr(incarnation, "OPERATION_TIMEOUT", None)
    monkeypatch.setattr(incarnation, "abort_abandoned_clones", wait_forever)
    await agent.send_configuration(PRIMARY)
    await asyncio.wait_for(is_blocked.wait(), WAIT_TIMEOUT)


def drop_grants(monkeypatch):
    monkeypatch.setattr(LeaseExchange, "get_replica_progress", lambda *_: {})


@pytest.mark.parametrize("is_status_blocked", [False, True])
async def test_lease_expiry_closes_the_gate_of_a_blocked_monitor(agent, monkeypatch, is_status_blocked):
    await agent.create_cluster(REPLICA)
    await block_monitor(agent, monkeypatch)
    if is_status_blocked:
        monkeypatch.setattr(agent.host.instances[PRIMARY].engine, "read_status", asyncio.Future)
    agent.set_faults(REPLICA, lose_acks=True)
    drop_grants(monkeypatch)

    await poll_until(lambda: not agent.call_admin(PRIMARY, "read_status")["is_gate_open"])


@pytest.mark.parametrize("evidence", ["grants", "markers"])
async def test_blocked_monitor_keeps_its_lease(agent, monkeypatch, evidence):
    await agent.create_cluster(REPLICA)
    await block_monitor(agent, monkeypatch)
    instance, blocked_at = agent.host.instances[PRIMARY], time.monotonic()
    if evidence == "grants":
        monkeypatch.setattr(instance.engine, "read_status", asyncio.Future)
    else:
        drop_grants(monkeypatch)

    await poll_until(lambda: instance.lease_expires_at > blocked_at + 2.5 * TIMEOUTS.lease)
    assert await agent.write_key() == "OK"


async def test_gate_closes_and_reopens_while_the_state_file_hangs(agent, monkeypatch):
    await agent.create_cluster(REPLICA, commit_timeout=1.0)
    is_healed = threading.Event()
    monkeypatch.setattr(StateFile, "_replace_file", lambda *_: is_healed.wait())
    try:
        assert await (await agent.start_waiting_write()) == "UNKNOWN"
        agent.set_faults(REPLICA, lose_acks=False)
        await agent.wait_for_notice(PRIMARY, "gate_opened")
        assert await agent.write_key() == "OK"
    finally:
        is_healed.set()


async def test_running_primary_is_not_reported_as_exited_when_its_monitor_fails(agent, monkeypatch):
    """A promotion does not wait for the lease of a primary that is `DOWN`."""
    await agent.create_cluster(REPLICA)

    async def raise_parse_error():
        raise ValueError("unexpected status")

    monkeypatch.setattr(agent.host.instances[PRIMARY].engine, "read_status", raise_parse_error)
    observation = await agent.wait_until(PRIMARY, lambda seen: seen.error == "unexpected status")
    assert observation.state is InstanceState.UNRESPONSIVE


async def test_closure_is_reported_if_the_monitor_takes_over_before_it_ends():
    instance, is_closing, may_return = mock.Mock(), asyncio.Event(), asyncio.Event()

    async def set_gate(is_open):
        is_closing.set()
        await may_return.wait()

    instance.engine.set_gate = set_gate
    instance.host.leases.get_replica_progress.return_value = {}
    watchdog = LeaseWatchdog(
        instance, PrimaryRole(1, 1.0), Lease(overdue_seconds=10.0), mock.Mock(), "message"
    )
    await asyncio.wait_for(is_closing.wait(), WAIT_TIMEOUT)
    watchdog.cancel()
    may_return.set()

    await poll_until(lambda: instance.add_notice.call_args_list == [mock.call("gate_closed", "message")])
