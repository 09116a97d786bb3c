"""Regrowth from retained copies, also from those that must not return."""

import json
import re

import msgspec
import pytest

from ackctl.agent.instance.fingerprint import create_fingerprint
from ackctl.agent.instance.state_file import STATE_FILE_NAME, StateFile
from ackctl.lab import faults
from tests.support.scenario import CLUSTER

SLOW_CLONES, FAST_CLONES = "10kB/s", "200MB/s"


def shrink_cluster(scenario, replicas):
    """Return the names of the retained copies, once only the order of zones can delay their reuse."""
    count = len(scenario.replicas) - replicas
    scenario.declare(replicas=replicas, max_clone_rate=SLOW_CLONES)
    status = scenario.wait_for_status(
        lambda status: (
            status.state == "ready"
            and sum(
                copy.reason_code in ("reuse_is_faster", "host_unsuitable") and bool(copy.size)
                for copy in status.retained_copies
            )
            == count
        )
    )
    return [copy.instance for copy in status.retained_copies]


def get_names(status):
    return {instance.name for instance in status.instances}


def test_regrown_cluster_needs_no_clone_and_promotes_a_reused_copy(start_scenario):
    with start_scenario(replicas=3, removal_retention="8d", commit_timeout="10s") as scenario:
        run_command, names = scenario.fleet.run_command, shrink_cluster(scenario, 1)
        scenario.inject(faults.Kill(f"agent:{names[0]}")).heal()
        scenario.wait_for_writes(200)
        shrink_cluster(scenario, 1)
        assert f"{names[0]} (retained)" in run_command("hosts").stdout
        assert "holds the log; reusable: applying its backlog" in run_command("status", CLUSTER).stdout
        dry_run = run_command("resize", CLUSTER, "--replicas", "3", "--dry-run", "--json")
        [plan] = json.loads(dry_run.stdout)["plan"]["clusters"]
        kinds = [step["kind"] for step in plan["steps"]]
        assert (kinds.count("reuse_instance"), plan["clone_count"], plan["blocked_reason"]) == (2, 0, None)

        scenario.resize(replicas=3, ack_count=2)
        assert get_names(scenario.wait_until_ready()) == {scenario.primary, *scenario.replicas}
        assert len(scenario.get_events("register_incarnation")) == 2
        assert not scenario.get_events("add_instance")
        run_command("switchover", CLUSTER, "--to", names[0])
        scenario.wait_for_status(lambda status: status.primary == names[0])


def test_cluster_whose_backlog_would_outlast_a_clone_is_cloned(start_scenario):
    settings = {"data_size": "4MiB", "apply_rate": 6000}
    with start_scenario(rate=1000, removal_retention="8d", sim=settings) as scenario:
        [name] = shrink_cluster(scenario, 1)
        scenario.declare(max_clone_rate=FAST_CLONES)
        # The copy stops holding the log when it would lose even without further writes.
        scenario.wait_for_status(lambda status: not status.retained_copies[0].holds_log)
        output = scenario.fleet.run_command("resize", CLUSTER, "--replicas", "2", "--dry-run").stdout
        assert re.search(rf"{name} .* not reusable: a clone takes about .*, applying its backlog of", output)

        scenario.resize(replicas=2)
        assert name not in get_names(scenario.wait_until_ready())
        assert len(scenario.get_events("add_instance")) == 1
        assert not scenario.get_events("reuse_instance")


def test_changed_copies_never_start(start_scenario):
    with start_scenario(replicas=5, host_count=6, removal_retention="8d") as scenario:
        scenario.inject(faults.SnapshotDisk(scenario.replicas[-1]))
        scenario.wait_for_writes(100)
        wiped, corrupted, foreign, old = names = shrink_cluster(scenario, 1)
        scenario.inject(faults.ForeignDisk(foreign))
        scenario.inject(faults.RestoreDisk(old))
        scenario.inject(faults.Wipe(wiped))
        scenario.inject(faults.CorruptDisk(corrupted))
        scenario.inject(faults.Kill(f"agent:{wiped}")).heal()
        scenario.wait_for_status(lambda status: "have changed" in status.retained_copies[0].reason)

        scenario.declare(replicas=5)
        scenario.wait_for_events("add_instance", 4)
        scenario.declare(max_clone_rate=FAST_CLONES)
        assert get_names(scenario.wait_until_ready()).isdisjoint(names)
        assert not scenario.get_events("register_incarnation")


@pytest.mark.parametrize(
    ("engine", "fault_type"),
    [
        ("sim", faults.CorruptDisk),
        pytest.param("mysql", faults.CorruptDisk, marks=pytest.mark.mysql),
        pytest.param("mysql", faults.ForeignDisk, marks=pytest.mark.mysql),
    ],
)
def test_copy_with_damage_that_its_seal_misses_is_replaced(start_scenario, fault_type):
    with start_scenario(removal_retention="8d") as scenario:
        [name] = shrink_cluster(scenario, 1)
        instance = scenario.fleet.get_instance(name)
        with scenario.inject(faults.Kill(f"agent:{name}")):
            scenario.inject(fault_type(name))
            state = StateFile.load(path := instance.directory / STATE_FILE_NAME).current
            fingerprint = create_fingerprint(instance.data_directory, state.fingerprint.applied_set)
            path.write_bytes(msgspec.json.encode(msgspec.structs.replace(state, fingerprint=fingerprint)))
            scenario.wait_for_status(lambda status: not status.retained_copies[0].is_reusable)
        shrink_cluster(scenario, 1)
        scenario.declare(replicas=2)
        [replacement] = scenario.wait_for_events("schedule_replacement")
        assert (replacement.details["instance"], replacement.details["cause"]) == (name, "reuse_failed")
        scenario.declare(max_clone_rate=FAST_CLONES)
        assert name not in get_names(scenario.wait_until_ready())
        assert all(name not in event.message for event in scenario.get_events("start_acking"))


@pytest.mark.parametrize("engine", ["sim"])
def test_log_is_held_beyond_its_limit_only_while_reuse_would_win(start_scenario):
    settings = {"data_size": "4MiB", "log_retention": "64KiB"}
    with start_scenario(rate=1000, removal_retention="8d", sim=settings) as scenario:
        shrink_cluster(scenario, 1)
        status = scenario.wait_for_status(
            lambda status: all(item.disk and item.disk.log_size > 500_000 for item in status.instances)
        )
        assert status.retained_copies[0].is_reusable
        scenario.declare(max_clone_rate=FAST_CLONES)
        scenario.wait_for_status(lambda status: status.retained_copies[0].reason_code == "backlog_purged")
