"""A slow operation fails no write, a hung one stops writes only briefly, and a deposed primary is fenced."""

import contextlib
import time

import pytest

from ackctl.lab import faults
from ackctl.lab.faults.base import repeat_in_background
from ackctl.lab.routing import is_routed_as_primary, passes_health_check
from ackctl.lab.waiting import wait_until
from tests.support.client_connection import ClientConnection
from tests.support.scenario import CLUSTER, SUCCESS, TIMEOUT, assert_throughout


def wait_for_routed_successor(scenario):
    return wait_until(
        lambda: next(
            (name for name in scenario.replicas if is_routed_as_primary(scenario.fleet, name)), None
        ),
        "a replica to answer /primary with 200",
        TIMEOUT,
        0.005,
    )


def test_isolated_idle_primary_stops_serving_before_its_successor_starts(start_scenario):
    with (
        start_scenario(rate=0.001, commit_timeout="120s") as scenario,
        ClientConnection(scenario, scenario.primary) as connection,
    ):
        assert connection.can_read() and is_routed_as_primary(scenario.fleet, scenario.primary)
        scenario.inject(faults.Partition(scenario.primary))
        successor = wait_for_routed_successor(scenario)
        assert not connection.can_read()
        assert not is_routed_as_primary(scenario.fleet, scenario.primary)
        assert scenario.write(successor) == SUCCESS
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)


def test_primary_without_its_agent_is_fenced_by_its_successor(start_scenario):
    with start_scenario() as scenario, ClientConnection(scenario, scenario.primary) as connection:
        scenario.inject(faults.Pause(f"agent:{scenario.primary}"))
        scenario.wait_for_writes()
        assert connection.can_read()
        successor = wait_for_routed_successor(scenario)
        assert not connection.can_read()
        assert scenario.write(successor) == SUCCESS
        scenario.wait_for_writes()


def test_isolated_primary_without_its_agent_is_fenced_when_the_partition_heals(start_scenario):
    with start_scenario(rate=0.001) as scenario, ClientConnection(scenario, scenario.primary) as connection:
        scenario.inject(faults.Kill(f"agent:{scenario.primary}"))
        with scenario.inject(faults.Partition(scenario.primary)):
            wait_for_routed_successor(scenario)
            assert connection.can_read()
        wait_until(lambda: not connection.can_read(), "the successor to close the gate", TIMEOUT)
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)


@pytest.mark.parametrize("engine", ["sim"])
def test_second_successor_fences_the_first_deposed_primary(start_scenario):
    with (
        start_scenario(rate=0.001, replicas=3) as scenario,
        ClientConnection(scenario, scenario.primary) as connection,
    ):
        scenario.inject(faults.Kill(f"agent:{scenario.primary}"))
        with scenario.inject(faults.Partition(scenario.primary)):
            successor = wait_for_routed_successor(scenario)
            wait_until(lambda: scenario.write(successor) == SUCCESS, "a write to the successor", TIMEOUT)
            scenario.inject(faults.Kill(f"host:{successor}"))
            scenario.wait_for_events("promote", 2)
            assert connection.can_read()
        wait_until(lambda: not connection.can_read(), "the second successor to close the gate", TIMEOUT)
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)


@pytest.mark.parametrize("has_primary_agent", [True, False])
def test_replica_that_is_isolated_with_its_primary_stops_serving(start_scenario, has_primary_agent):
    with start_scenario(rate=0.001, ack_count=2, ack_floor=2) as scenario:
        replica = scenario.replicas[0]

        def is_routed():
            return passes_health_check(scenario.fleet, replica, "/replica")

        with (
            ClientConnection(scenario, replica) as connection,
            scenario.inject(faults.Kill("controllers")),
        ):
            assert is_routed() and connection.can_read()
            with (
                contextlib.nullcontext()
                if has_primary_agent
                else scenario.inject(faults.Kill(f"agent:{scenario.primary}")),
                scenario.inject(faults.Partition((scenario.primary, replica))),
            ):
                wait_until(lambda: not is_routed() and not connection.can_read(), "the drain", TIMEOUT)
            wait_until(is_routed, "the replica to serve again", TIMEOUT)
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)


@pytest.mark.parametrize("engine", ["sim"])
def test_replica_of_a_primary_without_its_agent_needs_a_controller_with_a_store(start_scenario):
    """A controller that is isolated with both would not hear of a failover. `ack_floor` prevents one here."""
    with start_scenario(rate=0.001, ack_count=2, ack_floor=2) as scenario:

        def is_routed():
            return passes_health_check(scenario.fleet, scenario.replicas[0], "/replica")

        with scenario.inject(faults.Kill(f"agent:{scenario.primary}")):
            with scenario.inject(faults.StoreDown()):
                wait_until(lambda: not is_routed(), "the drain", TIMEOUT)
            wait_until(is_routed, "the replica to serve again", TIMEOUT)
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)


def test_primary_keeps_its_lease_without_controllers_and_replica_agents(start_scenario):
    with start_scenario(rate=0.001) as scenario, ClientConnection(scenario, scenario.primary) as connection:
        with scenario.inject(faults.Kill(("controllers", *(f"agent:{name}" for name in scenario.replicas)))):
            assert_throughout(5, connection.can_read)
            wait_until(lambda: is_routed_as_primary(scenario.fleet, scenario.primary), "a renewed lease")
            assert scenario.write(scenario.primary) == SUCCESS
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)


def test_large_transaction_delays_other_writes_and_fails_none(start_scenario, engine):
    """Its transfer takes about 4 s, which exceeds commit_timeout, the lease and the replication timeout."""
    settings = {"sim": {"link_bandwidth": "2MB/s"}} if engine == "sim" else {}
    with start_scenario(**settings) as scenario, ClientConnection(scenario, scenario.primary) as connection:
        if engine == "sim":
            commit = ("SET", "large", bytes(4_000_000))
        else:
            scenario.run_as_root(scenario.primary, "CREATE TABLE app.large (id SERIAL, content LONGBLOB)")
            scenario.inject(faults.LimitBandwidth(scenario.primary, scenario.replicas, bandwidth=10_000_000))
            connection.execute("BEGIN")
            rows = ", ".join(["(REPEAT('x', 100000))"] * 400)
            connection.execute(f"INSERT INTO app.large (content) VALUES {rows}")
            commit = ("COMMIT",)
        started_at = time.monotonic()
        connection.execute(*commit)
        assert time.monotonic() - started_at > 3
        scenario.wait_for_writes()
        assert not scenario.get_events("gate_closed")
        assert not scenario.finish()


def test_blocked_commits_fail_no_write_while_an_acker_has_no_agent(start_scenario, engine):
    # The simulator's read lock blocks only an applier.
    fault_type = faults.StallDisk if engine == "sim" else faults.HoldReadLock
    with start_scenario(ack_count=2, ack_floor=2) as scenario:
        scenario.inject(faults.Kill(f"agent:{scenario.replicas[0]}"))
        scenario.wait_for_writes()
        with scenario.inject(fault_type(scenario.primary)):
            assert_throughout(3, lambda: not scenario.get_events("gate_closed"))
            wait_until(lambda: is_routed_as_primary(scenario.fleet, scenario.primary), "a renewed lease")
        scenario.wait_for_writes()
        assert not scenario.finish()


def test_primary_with_a_hung_disk_is_failed_over(start_scenario):
    with start_scenario() as scenario, scenario.inject(faults.StallDisk(scenario.primary)):
        successor = wait_for_routed_successor(scenario)
        assert not is_routed_as_primary(scenario.fleet, scenario.primary)
        assert scenario.write(successor) == SUCCESS
        assert "cannot write its log" in scenario.get_events("start_failover")[0].message


def test_ack_count_falls_for_an_acker_that_hangs_is_slow_or_flaps(start_scenario, engine):
    # By default a MySQL receiver acks 10,000 events between two fsync calls.
    settings = {"mysql": {"options": {"sync_relay_log": "500"}}} if engine == "mysql" else {}
    with start_scenario(ack_count=2, **settings) as scenario:
        acker = scenario.replicas[0]

        def interrupt_link():
            with scenario.inject(faults.Partition(acker)):
                time.sleep(4)

        for inject_fault in (
            lambda: scenario.inject(faults.StallDisk(acker)),
            lambda: scenario.inject(faults.Delay(acker, scenario.primary, latency=0.7)),
            lambda: repeat_in_background(interrupt_link, 0.3),
        ):
            with inject_fault():
                scenario.wait_for_status(lambda status: status.ack_count == 1)
                restoration_count = len(scenario.get_events("restore_ack_count"))
                scenario.wait_for_writes(1200)
                scenario.wait_for_status(lambda status: status.ack_count == 1 and status.state == "degraded")
                assert len(scenario.get_events("restore_ack_count")) == restoration_count
            assert scenario.wait_until_ready().ack_count == 2
        assert not scenario.get_events("start_clone") and not scenario.get_events("start_failover")


def test_last_report_of_a_paused_primary_does_not_lower_ack_count(start_scenario):
    with start_scenario(ack_count=2) as scenario:
        scenario.wait_for_writes(800)
        with scenario.inject(faults.Pause(f"host:{scenario.primary}")):
            scenario.inject(faults.PowerLoss(scenario.replicas[0]))
            [promotion] = scenario.wait_for_events("promote")
            scenario.wait_for_writes()
        assert all(event.sequence > promotion.sequence for event in scenario.get_events("degrade_ack_count"))


def test_failover_counts_no_acker_that_lost_power_or_exited_without_its_agent(start_scenario):
    with start_scenario() as scenario:
        with scenario.inject(faults.Pause(f"host:{scenario.primary}")):
            scenario.inject(faults.PowerLoss(scenario.replicas))
            explanation = f"{', '.join(sorted(scenario.replicas))} restarted, and may have lost"
            scenario.wait_for_status(
                lambda status: status.state == "blocked" and explanation in status.reason
            )
        assert scenario.wait_until_ready().primary == scenario.primary

        # Acknowledged writes are then only in the relay logs, which the restart must keep.
        stall = scenario.inject(faults.StallApplier(scenario.replicas))
        scenario.wait_for_writes(100)
        with scenario.inject(faults.Kill(tuple(f"host:{name}" for name in scenario.replicas))):
            stall.heal()
            outage = scenario.inject(faults.Kill(f"host:{scenario.primary}"))
        scenario.wait_for_status(lambda status: status.state == "blocked" and explanation in status.reason)
        outage.heal()
        assert scenario.wait_until_ready().primary == scenario.primary
        scenario.wait_for_writes()


def test_failover_counts_restarted_ackers_that_hold_all_that_their_agents_have_observed(start_scenario):
    with start_scenario() as scenario:
        stall = scenario.inject(faults.StallApplier(scenario.replicas))
        scenario.wait_for_writes(100)
        with scenario.inject(faults.Pause(tuple(f"agent:{name}" for name in scenario.replicas))):
            scenario.inject(faults.Kill(scenario.replicas))
            stall.heal()
            scenario.inject(faults.Destroy(scenario.primary))
        scenario.wait_for_events("promote")
        scenario.wait_for_writes()
