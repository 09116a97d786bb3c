"""Stored provisioning phases, slow starts, and state files of format version 1."""

import itertools
import json
import signal
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from ackctl.agent.instance.activities import STALL_TIMEOUTS
from ackctl.agent.instance.state_file import StateFile
from ackctl.engines.sim.engine import SimEngine
from ackctl.protocol.configuration import Bootstrap
from ackctl.protocol.instance.activity import ActivityKind, ActivityState
from ackctl.protocol.instance.provisioning import (
    AttemptFailed,
    AttemptOrdered,
    ProvisioningEvent,
    ProvisioningPhase,
    ProvisioningState,
    advance_provisioning,
)
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import PRIMARY, REPLICA
from tests.support.engine_cluster import get_result


def rewrite_as_format_version_1(path, attempt, has_had_data):
    document = json.loads(path.read_text())
    del document["provisioning"]
    path.write_text(
        json.dumps(document | {"format_version": 1, "attempt": attempt, "has_had_data": has_had_data})
    )


def read_pid(agent, name):
    return (agent.get_directory(name) / "run" / "sim.pid").read_text()


async def start_recovery(agent, recovery_time):
    await agent.bootstrap_primary()
    agent.engine_settings = replace(agent.engine_settings, recovery_time=recovery_time)
    await agent.send_configuration(REPLICA, provisioning=agent.create_clone_order(stall_timeout=0.5))
    return await agent.wait_for_activity(REPLICA, ActivityKind.START, ActivityState.PROGRESSING)


def test_only_a_completed_copy_gives_data_and_no_event_takes_it_away():
    events = [*ProvisioningEvent, AttemptOrdered(2), AttemptFailed("error")]
    for phase, event in itertools.product(ProvisioningPhase, events):
        state = ProvisioningState(phase, 1)
        if advance_provisioning(state, event).has_had_data != state.has_had_data:
            assert event is ProvisioningEvent.COPY_COMPLETED and not state.has_had_data


async def test_clone_passes_through_every_phase_without_an_error(agent):
    await agent.create_cluster(REPLICA)

    history = [seen for seen in agent.history if seen.instance == REPLICA]
    phases = [phase for phase, _ in itertools.groupby(seen.provisioning_phase for seen in history)]
    assert phases == ["initializing", "copying", "recovering", "catching_up", "ready"]
    assert not any(seen.error for seen in history)


async def test_slow_recovery_is_no_error_and_survives_an_agent_restart(agent):
    await start_recovery(agent, recovery_time=5.0)
    pid = read_pid(agent, REPLICA)

    await agent.restart_agent()

    await agent.wait_for_state(REPLICA, InstanceState.RUNNING)
    assert read_pid(agent, REPLICA) == pid
    assert not any(seen.error for seen in agent.history)


async def test_recovery_is_stalled_only_without_progress_and_failed_only_after_repeated_exits(
    agent, monkeypatch
):
    monkeypatch.setitem(STALL_TIMEOUTS, ActivityKind.START, 1.0)
    await start_recovery(agent, recovery_time=3600.0)

    agent.signal_process(REPLICA, signal.SIGSTOP)
    await agent.wait_for_activity(REPLICA, ActivityKind.START, ActivityState.STALLED)
    agent.signal_process(REPLICA, signal.SIGCONT)
    for _ in range(3):
        before = await agent.wait_for_activity(REPLICA, ActivityKind.START, ActivityState.PROGRESSING)
        agent.signal_process(REPLICA, signal.SIGKILL)
        await agent.wait_until(REPLICA, lambda seen, before=before: seen is not before)

    failed = await agent.wait_for_activity(REPLICA, ActivityKind.START, ActivityState.FAILED)
    assert failed.provisioning_phase is ProvisioningPhase.RECOVERING


@pytest.mark.parametrize("stage", ["copying", "copied", "recovering"])
async def test_clone_of_format_version_1_continues(agent, stage, monkeypatch):
    await agent.bootstrap_primary()
    agent.engine_settings = replace(agent.engine_settings, recovery_time=2.0)
    order = agent.create_clone_order(max_rate=8 * 1024, stall_timeout=0.5)
    with monkeypatch.context() as patch:
        # That release cloned without a relay.
        patch.setattr(SimEngine, "get_clone_endpoint", lambda engine: None)
        patch.setattr("ackctl.agent.provisioning.provisioner.UNLIMITED_RATE", order.max_rate)
        await agent.send_configuration(REPLICA, provisioning=order)
        await agent.wait_until(REPLICA, lambda seen: seen.clone and seen.clone.copied_bytes)
    await agent.stop_agent()
    directory, engine = agent.get_directory(REPLICA), agent.host.instances[REPLICA].engine
    attempt = {"number": 1, "is_initialized": True, "error": None}
    rewrite_as_format_version_1(directory / "state.json", attempt, has_had_data=False)
    (directory / "data" / "marker").touch()
    if stage != "copying":
        agent.call_admin(REPLICA, "set_clone_rate", rate_limit=256 * 1024)
        await get_result(engine.wait_for_exit())
    if stage == "recovering":
        await engine.start()
    pid = read_pid(agent, REPLICA)

    await agent.start_agent()
    await agent.confirm_configuration(REPLICA, provisioning=replace(order, max_rate=1024**3))

    assert agent.observations[REPLICA].applied_set == agent.observations[PRIMARY].applied_set
    assert (directory / "data" / "marker").exists()
    assert (read_pid(agent, REPLICA) == pid) == (stage == "recovering")


async def test_every_state_of_format_version_1_has_a_phase(agent, tmp_path):
    await agent.confirm_configuration(PRIMARY, provisioning=Bootstrap())
    await agent.stop_agent()
    document = json.loads((agent.get_directory(PRIMARY) / "state.json").read_text())
    path = tmp_path / "state.json"
    for attempt, has_had_data, incarnation, expected in [
        (None, False, None, ("empty", None, None)),
        ({"number": 2, "is_initialized": False, "error": None}, False, None, ("empty", 2, None)),
        ({"number": 2, "is_initialized": False, "error": "cause"}, False, None, ("failed", 2, "cause")),
        ({"number": 2, "is_initialized": True, "error": None}, True, None, ("recovering", 2, None)),
        (None, True, "uuid", ("catching_up", None, None)),
    ]:
        path.write_text(json.dumps(document | {"incarnation": incarnation}))
        rewrite_as_format_version_1(path, attempt, has_had_data)
        assert StateFile.load(path).current.provisioning == ProvisioningState(*expected)


async def test_slow_shutdown_is_reported_as_progress(agent):
    await agent.bootstrap_primary()
    agent.signal_process(PRIMARY, signal.SIGSTOP)
    (agent.get_directory(PRIMARY) / "run" / "sim.shutdown").touch()

    seen = await agent.wait_for_activity(PRIMARY, ActivityKind.START, ActivityState.PROGRESSING)

    assert (seen.state, seen.activities[ActivityKind.START].detail) == (
        InstanceState.UNRESPONSIVE,
        "shutdown",
    )


async def test_donor_aborts_its_clones_once_for_each_abandonment(agent, monkeypatch):
    monkeypatch.setattr(SimEngine, "abort_donor_sessions", abort := AsyncMock())
    version = (await agent.bootstrap_primary()).confirmed_version
    assert abort.await_count == 0

    await agent.confirm_configuration(PRIMARY, clones_abandoned_at=version)
    await agent.restart_agent()
    await agent.confirm_configuration(PRIMARY)

    assert abort.await_count == 1
