"""The page check of a clone follows its grant."""

import asyncio
import signal
import subprocess
import sys
from unittest import mock

import psutil
import pytest

from ackctl.agent.provisioning import start_pacer
from ackctl.agent.provisioning.clone_check import find_clone_damage
from ackctl.protocol.grant import Grant
from tests.support.agent_harness import WAIT_TIMEOUT

CHECK_SCRIPT = """
import signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT])
sys.exit(None if signal.sigtimedwait([signal.SIGCONT], 10) else "it was never suspended")
"""


@pytest.fixture
def instance(tmp_path):
    instance = mock.MagicMock(observation=None, **{"configuration.is_final": False})
    instance.engine.context.runtime_directory = tmp_path
    instance.engine.get_clone_check_command.return_value = [sys.executable, "-c", CHECK_SCRIPT]
    return instance


async def test_check_is_suspended_in_part_and_finishes(instance):
    instance.pacing.is_paced.return_value = False
    instance.pacing.open_job().__enter__().grant = Grant(core_count=0.01)
    assert await find_clone_damage(instance) is None


async def test_check_that_is_killed_counts_as_damage(instance):
    instance.pacing.is_paced.return_value = False
    instance.pacing.open_job().__enter__().grant = Grant(core_count=1)
    instance.engine.get_clone_check_command.return_value = ["sh", "-c", "kill -KILL $$"]
    assert await find_clone_damage(instance) == "its check ended with exit_code=-9"


@pytest.mark.parametrize("is_check", [True, False])
async def test_next_agent_kills_a_suspended_check_and_no_other_process(instance, tmp_path, is_check):
    command = ["sleep", "600"]
    if is_check:
        instance.engine.get_clone_check_command.return_value = command
    with subprocess.Popen(command) as child:
        async with asyncio.timeout(WAIT_TIMEOUT):
            while psutil.Process(child.pid).cmdline() != command:
                await asyncio.sleep(0.002)
        child.send_signal(signal.SIGSTOP)
        try:
            (tmp_path / start_pacer.CHECK_MARKER_FILE).write_text(str(child.pid))
            await start_pacer.pace_first_start(instance)
        finally:
            child.terminate()
            child.send_signal(signal.SIGCONT)
    assert child.returncode == -(signal.SIGKILL if is_check else signal.SIGTERM)
