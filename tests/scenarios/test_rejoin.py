"""Rule 15. The checker, which ends each test, compares the table checksums of all copies."""

from base64 import b64encode
from pathlib import Path
from typing import get_args

import pytest

from ackctl.agent.instance.state_file import STATE_FILE_NAME, StateFile
from ackctl.lab import faults
from ackctl.lab.local.crash_points import CutStep
from ackctl.lab.waiting import wait_until
from tests.support.scenario import CLUSTER, SUCCESS


def wait_for_rejoin(scenario, old_primary):
    status = scenario.wait_for_status(
        lambda status: status.primary != old_primary and status.state == "ready"
    )
    assert not scenario.get_events("mark_errant") and not scenario.get_events("start_clone")
    assert old_primary in [instance.name for instance in status.instances]
    return status.primary


def test_agent_that_crashes_at_each_step_of_the_cut_exports_the_tail_and_rejoins(start_scenario, engine):
    # Without other writes, the transaction is certain to reach the log before the gate closes.
    with start_scenario(rate=0.001, commit_timeout="2s") as scenario:
        for step in get_args(CutStep):
            scenario.inject(faults.CrashDuringCut(f"agent:{scenario.primary}", step))
        crash_point_paths = list(scenario.fleet.directory.glob("nodes/*/crash-when-*"))
        with scenario.inject(faults.Partition(scenario.primary)):
            assert scenario.write(scenario.primary) != SUCCESS
            scenario.wait_for_events("promote")
        wait_for_rejoin(scenario, scenario.primary)
        assert [path.exists() for path in crash_point_paths] == [False] * len(get_args(CutStep))
        (event,) = scenario.get_events("tail_cut")
        expected = b64encode(b"single").decode() if engine == "sim" else "INSERT INTO `app`.`single_write`"
        assert Path(event.message.rpartition(" ")[2]).read_text().count(expected) == 1
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)


def test_primary_rejoins_after_a_crash_a_power_loss_and_an_ordered_failover(start_scenario):
    with start_scenario() as scenario:
        failures = (
            lambda name: scenario.inject(faults.Kill(name)),
            lambda name: scenario.inject(faults.PowerLoss(f"host:{name}")).heal(),
            lambda name: scenario.fleet.run_command("failover", CLUSTER),
        )
        primary = scenario.primary
        for count, fail_primary in enumerate(failures, 1):
            scenario.wait_for_writes()
            with scenario.inject(
                faults.Partition(tuple(scenario.addresses.keys() - {primary}), peers=primary)
            ):
                assert scenario.write(primary) != SUCCESS
                fail_primary(primary)
                scenario.wait_for_events("tail_cut", count)
            primary = wait_for_rejoin(scenario, primary)


@pytest.mark.mysql
@pytest.mark.parametrize("engine", ["mysql"])
def test_primary_with_a_compressed_tail_rejoins(start_scenario):
    options = {"binlog_transaction_compression": "ON"}
    with start_scenario(rate=0.001, commit_timeout="2s", mysql={"options": options}) as scenario:
        with scenario.inject(faults.Partition(tuple(scenario.replicas), peers=scenario.primary)):
            assert scenario.write(scenario.primary) != SUCCESS
            scenario.inject(faults.Kill(scenario.primary))
            (event,) = scenario.wait_for_events("tail_cut")
        wait_for_rejoin(scenario, scenario.primary)
        export = Path(event.message.rpartition(" ")[2]).read_text()
        assert "compression_type=ZSTD" in export and export.count("INSERT INTO `app`.`single_write`") == 1
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)


def test_replica_that_has_applied_unacknowledged_markers_is_not_errant(start_scenario):
    with start_scenario(replicas=3, ack_count=2, ack_floor=1, rate=0.001) as scenario:
        minority, majority = (scenario.primary, scenario.replicas[0]), scenario.replicas[1:]
        with scenario.inject(faults.Partition(minority, peers=(*majority, "controllers"))):
            scenario.wait_for_events("promote")
        wait_for_rejoin(scenario, scenario.primary)
        assert scenario.get_events("accept_no_ops")[0].details["instance"] == scenario.replicas[0]
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)


@pytest.mark.parametrize(("engine", "has_crashed"), [("sim", False), ("sim", True)])
def test_tail_that_was_committed_without_acks_is_not_cut(start_scenario, has_crashed):
    with start_scenario() as scenario:
        state_path = scenario.fleet.get_instance(scenario.primary).directory / STATE_FILE_NAME
        with scenario.inject(faults.Partition(scenario.primary)):
            scenario.wait_for_events("promote")
            assert scenario.write(scenario.primary) != SUCCESS
            scenario.disable_semi_sync(scenario.primary)
            wait_until(lambda: StateFile.load(state_path).current.exposure, "the agent to store the exposure")
            if has_crashed:
                scenario.inject(faults.Kill(scenario.primary))
        scenario.wait_for_events("mark_errant")
        assert "committed" in scenario.get_events("tail_not_cut")[0].message
        assert not scenario.get_events("tail_cut")
