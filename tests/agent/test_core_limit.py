"""A catch-up beside a busy database is confined to the cores of the CPU budget, and then released."""

import math
import os
import subprocess
import sys

import psutil
import pytest

from ackctl.agent.provisioning.core_limit import MARKER_FILE, CoreLimit
from ackctl.agent.resources import meters
from ackctl.engines.disk.messages import MIN_RUNNING_SHARE
from ackctl.protocol.configuration import FENCED_ROLE, ReplicaRole
from tests.disk.test_limiter_process import wait_until
from tests.support.agent_harness import PRIMARY, REPLICA, SECOND_REPLICA, AgentHarness

OWN_CORES = os.sched_getaffinity(0)
SERVER_SCRIPT = """
import threading, time
for _ in range(4):
    threading.Thread(target=time.sleep, args=(600,)).start()
print(flush=True)
"""


@pytest.fixture
def process():
    with psutil.Popen([sys.executable, "-c", SERVER_SCRIPT], stdout=subprocess.PIPE) as server:
        server.stdout.readline()
        yield server
        server.kill()


def count_cores(process):
    """Return the distinct counts of all threads, or None if a thread has just exited."""
    try:
        return {len(os.sched_getaffinity(thread.id)) for thread in process.threads()}
    except ProcessLookupError:
        return None


def test_the_next_agent_releases_every_thread(tmp_path, process):
    CoreLimit(tmp_path, lambda: process).limit_process(1)
    assert count_cores(process) == {1}
    CoreLimit(tmp_path, lambda: process).release_process()
    assert count_cores(process) == {len(OWN_CORES)}
    assert not (tmp_path / MARKER_FILE).exists()


def test_a_server_with_an_affinity_of_its_own_keeps_it(tmp_path, process):
    os.sched_setaffinity(process.pid, cores := {max(OWN_CORES)})
    limit = CoreLimit(tmp_path, lambda: process)
    for core_count in (1, 2, None):
        limit.limit_process(core_count)
        assert os.sched_getaffinity(process.pid) == cores


async def test_catch_up_is_confined_until_it_acks_or_is_fenced(tmp_path, monkeypatch):
    monkeypatch.setattr(meters, "read_idle_seconds", lambda: (1, 0.0))
    agent = AgentHarness(tmp_path)
    await agent.start_agent()
    try:
        await agent.create_cluster(REPLICA)
        await agent.confirm_configuration(SECOND_REPLICA, provisioning=agent.create_clone_order())
        await agent.change_role(PRIMARY, allowed_replicas=frozenset({REPLICA, SECOND_REPLICA}))
        monkeypatch.setattr(agent.host.instances[PRIMARY].pacing, "get_served_write_rate", lambda: 1000)
        engine, source = agent.host.instances[SECOND_REPLICA].engine, agent.get_peer(PRIMARY)
        process, marker_path = engine.find_process(), engine.context.runtime_directory / MARKER_FILE
        min_count = math.ceil(MIN_RUNNING_SHARE * len(OWN_CORES))
        for role in (FENCED_ROLE, ReplicaRole(source, acking=True)):
            await agent.confirm_role(SECOND_REPLICA, ReplicaRole(source))
            await wait_until(lambda: marker_path.exists() and count_cores(process) == {min_count})

            await agent.confirm_role(SECOND_REPLICA, role)

            await wait_until(lambda: not marker_path.exists() and count_cores(process) == {len(OWN_CORES)})
    finally:
        await agent.close()
