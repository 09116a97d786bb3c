"""The event loop of each agent blocks in a system call on a file, while the servers' volumes are healthy."""

import contextlib

from ackctl.agent.supervision.fallback import PROGRESS_TIMEOUT
from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from tests.support.open_readers import open_reader
from tests.support.scenario import SUCCESS, TIMEOUT, assert_throughout
from tests.support.syscall_guard import inject_fault


@contextlib.contextmanager
def block_agents(scenario):
    """Only their main threads block. Without a controller, no other host closes a gate."""
    with scenario.inject(faults.Pause("controllers")), contextlib.ExitStack() as stack:
        # A replica's agent would notice that the primary's does not answer.
        for name in (*scenario.replicas, scenario.primary):
            agent = scenario.fleet.find_process(scenario.fleet.get_instance(name).host)
            stack.enter_context(inject_fault(agent.pid, "%file:delay_enter=600s"))
        yield


def test_healthy_cluster_keeps_serving_and_primary_without_ackers_ends_its_sessions(start_scenario):
    with start_scenario(replicas=2, ack_count=1) as scenario:
        with (
            open_reader(scenario, scenario.primary) as read_primary,
            open_reader(scenario, scenario.replicas[0]) as read_replica,
            block_agents(scenario),
        ):
            assert_throughout(
                1.5 * PROGRESS_TIMEOUT,
                lambda: scenario.write(scenario.primary) == SUCCESS and read_primary() and read_replica(),
            )
            for name in scenario.replicas:
                scenario.fleet.find_process(name).kill()
            wait_until(lambda: not read_primary(), "the end of the primary's session", TIMEOUT)
        wait_until(
            lambda: any("was blocked" in event.message for event in scenario.wait_for_events("gate_closed")),
            "the event of the closure",
            TIMEOUT,
        )
        scenario.wait_until_ready()
        scenario.finish()


def test_replica_without_a_source_ends_its_sessions(start_scenario):
    with start_scenario(replicas=2, ack_count=1) as scenario:
        with open_reader(scenario, scenario.replicas[0]) as read_replica, block_agents(scenario):
            assert_throughout(2.0, read_replica)
            scenario.fleet.find_process(scenario.primary).kill()
            wait_until(lambda: not read_replica(), "the end of the replica's session", TIMEOUT)
        scenario.wait_for_events("readers_drained")
        scenario.wait_until_ready()
        scenario.finish()
