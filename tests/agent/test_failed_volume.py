"""An agent reports the truth, and refuses readers, without the volume of its state directory."""

import errno
import signal

import pytest
from msgspec.structs import replace

from ackctl.protocol.configuration import FENCED_ROLE
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import REPLICA


def raise_io_error(*_):
    raise OSError(errno.EIO, "Input/output error")


async def test_instance_whose_files_are_unreadable_is_not_reported_as_running(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    incarnation = agent.observations[REPLICA].incarnation
    with monkeypatch.context() as patch:
        patch.setattr(agent.host.instances[REPLICA].engine, "get_process_state", raise_io_error)
        agent.signal_process(REPLICA, signal.SIGKILL)

        observation = await agent.wait_for_state(REPLICA, InstanceState.UNRESPONSIVE)

        assert observation.incarnation == incarnation and "Input/output error" in observation.error
        async with agent.session.get(f"{agent.base_url}/replica?instance={REPLICA}") as response:
            assert response.status == 503
    await agent.wait_until(REPLICA, lambda seen: seen.incarnation not in (None, incarnation))


@pytest.mark.parametrize("is_fenced", [False, True])
async def test_readers_are_refused_although_the_order_cannot_be_stored(agent, monkeypatch, is_fenced):
    await agent.create_cluster(REPLICA)
    role = agent.configurations[REPLICA].role
    with monkeypatch.context() as patch:
        patch.setattr(agent.host.instances[REPLICA].state_file, "_replace_file", raise_io_error)
        await agent.send_configuration(
            REPLICA, role=FENCED_ROLE if is_fenced else replace(role, draining=True)
        )

        await agent.wait_until(REPLICA, lambda seen: seen.refuses_readers)

        async with agent.session.get(f"{agent.base_url}/replica?instance={REPLICA}") as response:
            assert response.status == 503
    await agent.confirm_role(REPLICA, role)
    await agent.wait_until(REPLICA, lambda seen: not seen.refuses_readers)
