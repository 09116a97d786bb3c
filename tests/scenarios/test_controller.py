"""Fault scenarios 4 and 13: crashed, stale and duplicate controllers. README.md lists the scenarios."""

import asyncio
import contextlib
import itertools
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import msgspec
import pytest
from msgspec.structs import replace

from ackctl.api.client import read_client_settings
from ackctl.lab import faults
from ackctl.lab.checker.scale_up import MAX_CAUGHT_UP_LAG
from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.messages import Configure, Report, Subscribe
from ackctl.transport.client import create_session
from tests.support import crashing_controller
from tests.support.scenario import CLUSTER, TIMEOUT, assert_throughout

REQUIRED_STEP_KINDS = [
    "add_instance",
    "start_clone",
    "start_acking",
    "raise_ack_count",
    "lower_ack_count",
    "pass_barrier",
    "begin_removal",
    "stop_instance",
    "delete_instance",
]


@contextlib.contextmanager
def run_crashing_controller(scenario, marker_directory):
    """Restart the controller after each crash point, and kill one replica each time."""
    launcher, node = scenario.fleet.launcher, scenario.fleet.layout.nodes["controller-1"]
    command = [sys.executable, crashing_controller.__file__, launcher.get_config_path(node), marker_directory]
    stop_requested = Event()

    def supervise_controller():
        for replica in itertools.cycle(scenario.replicas):
            with (
                launcher.get_log_path(node).open("a") as log,
                subprocess.Popen(command, stderr=log) as process,
            ):
                while process.poll() is None:
                    if stop_requested.wait(0.01):
                        process.kill()
                        return
            assert process.returncode == crashing_controller.CRASH_EXIT_CODE
            try:
                scenario.inject(faults.Kill(replica))
            except faults.targets.NoTargetError:  # A shrink has removed it.
                scenario.inject(faults.Kill("replica"))

    with scenario.inject(faults.Kill(node.name)), ThreadPoolExecutor(1) as executor:
        supervision = executor.submit(supervise_controller)
        try:
            yield
        finally:
            stop_requested.set()
            supervision.result()


def wait_until_ready_across_crashes(scenario, marker_directory):
    """Each crash restarts the timeout, which therefore does not depend on the number of crash points."""
    while True:
        markers = set(marker_directory.iterdir())
        status = scenario.wait_for_status(
            lambda status, markers=markers: (
                status.state == "ready" or set(marker_directory.iterdir()) != markers
            )
        )
        if status.state == "ready":
            return status


@pytest.mark.timeout(1200)
def test_04_resize_survives_a_controller_crash_around_every_step(start_scenario, tmp_path_factory):
    """A kill can make a step unnecessary: K is degraded, so it need not be lowered.

    The resizes therefore repeat until they run without a crash. Each crash point fires once, so the loop
    ends, and by then every step of an undisturbed resize, whatever its kind, has had both of its crashes.
    """
    marker_directory = tmp_path_factory.mktemp("crash-points")
    previous_points, crash_points = None, set()
    # A restart takes longer than the default lag bound, which is measured from the barrier's request.
    with (
        start_scenario(max_replica_lag="30s") as scenario,
        run_crashing_controller(scenario, marker_directory),
    ):
        while crash_points != previous_points:
            for replicas, ack_count in [(3, 2), (2, 1)]:
                scenario.resize(replicas=replicas, ack_count=ack_count)
                status = wait_until_ready_across_crashes(scenario, marker_directory)
                assert (len(status.instances), status.ack_count) == (replicas + 1, ack_count)
            previous_points, crash_points = crash_points, {path.name for path in marker_directory.iterdir()}
    assert crash_points >= {
        f"{position}-{kind}" for position in ("before", "after") for kind in REQUIRED_STEP_KINDS
    }


def test_stored_raise_is_withdrawn_if_its_ackers_fail_before_the_delivery(start_scenario, tmp_path_factory):
    marker_directory = tmp_path_factory.mktemp("crash-points")
    with start_scenario(max_replica_lag="30s") as scenario:
        launcher, node = scenario.fleet.launcher, scenario.fleet.layout.nodes["controller-1"]
        config_path = launcher.get_config_path(node)
        command = [sys.executable, crashing_controller.__file__, config_path, marker_directory]
        with scenario.inject(faults.Kill(node.name)):
            with subprocess.Popen([*command, "after-raise_ack_count"]) as process:
                try:
                    scenario.resize(ack_count=2)
                    assert process.wait(TIMEOUT) == crashing_controller.CRASH_EXIT_CODE
                finally:
                    process.kill()
            scenario.inject(faults.Kill(scenario.replicas[0])).heal()
            deadline = time.monotonic() + 2 * MAX_CAUGHT_UP_LAG
            while time.monotonic() < deadline:
                scenario.wait_for_writes()
        assert scenario.wait_until_ready().ack_count == 2
        assert scenario.get_events("withdraw_raise")


def deliver_configuration(scenario, configuration):
    """Send `configuration` as a controller would, and return the version that the agent then reports."""
    fleet = scenario.fleet
    address = fleet.layout.nodes[fleet.get_instance(configuration.instance).host].address

    async def exchange_messages():
        async with (
            create_session(read_client_settings(fleet.launcher.client_config_path).security) as session,
            session.ws_connect(f"http://{address}/v1/stream") as stream,
        ):
            for message in (Configure(configuration), Subscribe((CLUSTER,))):
                await stream.send_bytes(msgspec.msgpack.encode(message))
            async for frame in stream:
                for observation in msgspec.msgpack.decode(frame.data, type=Report).observations:
                    if observation.instance == configuration.instance:
                        return observation.accepted_version
        raise AssertionError(f"the agent at {address} closed the stream")

    return asyncio.run(exchange_messages())


def test_13_held_messages_of_a_stale_controller_are_rejected(start_scenario):
    with start_scenario(ack_count=2, commit_timeout="10s") as scenario:
        fleet, replica = scenario.fleet, scenario.replicas[0]
        scenario.resize(ack_count=1)
        scenario.wait_until_ready()
        stale_configurations = [
            fleet.get_instance(scenario.primary).configuration,
            replace(fleet.get_instance(replica).configuration, lifecycle=Lifecycle.DELETED),
        ]
        scenario.resize(ack_count=2)
        scenario.wait_until_ready()

        with scenario.inject(faults.Hold("controller-1", peers="agents", direction="outbound")):
            scenario.resize(ack_count=1)
            scenario.wait_for_events("lower_ack_count", 2)
            with scenario.inject(faults.Pause("controller-1")):
                fleet.add_controller()
                scenario.resize(replicas=3, ack_count=2, ack_floor=2)
                scenario.wait_until_ready()
                scenario.fleet.run_command("switchover", CLUSTER, "--to", scenario.replicas[1], "--wait")
        expected = scenario.wait_until_ready()

        for restarts_agents in (False, True):
            if restarts_agents:
                agents = scenario.inject(faults.Kill("agents"))
                agents.heal()
                fleet.start_process(*agents.targets.names)
                scenario.wait_until_ready()
            for configuration in stale_configurations:
                assert deliver_configuration(scenario, configuration) > configuration.version
            assert_throughout(1, lambda: fleet.find_process(replica))
            status = scenario.wait_until_ready()
            assert (status.primary, status.ack_count) == (expected.primary, 2)
            assert [item.name for item in status.instances] == [item.name for item in expected.instances]
