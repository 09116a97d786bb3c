"""The guard of a server dies or hangs under load, while that server needs it for log rotations."""

import signal

import pytest

from ackctl.lab.waiting import wait_until
from tests.support.scenario import TIMEOUT
from tests.support.syscall_guard import find_guard_of_process

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]


@pytest.mark.parametrize(
    ("signal_number", "event_kind"), [(signal.SIGKILL, "guard_lost"), (signal.SIGSTOP, "server_killed")]
)
def test_server_is_replaced_or_restarted_without_a_lost_write(start_scenario, signal_number, event_kind):
    mysql = {"options": {"max_binlog_size": "64K"}}
    with start_scenario(replicas=2, ack_floor=1, host_count=3, mysql=mysql) as scenario:
        for fault_count, name in enumerate((scenario.replicas[0], scenario.primary), start=1):
            scenario.wait_for_writes(200)
            server = scenario.fleet.find_process(name)
            find_guard_of_process(server).send_signal(signal_number)
            wait_until(lambda server=server: not server.is_running(), f"the exit of {name}", TIMEOUT)
            scenario.wait_for_events(event_kind, fault_count)
            scenario.wait_until_ready()
        scenario.wait_for_writes(200)
        scenario.finish()
