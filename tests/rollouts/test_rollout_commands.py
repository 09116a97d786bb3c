"""Rollouts through the CLI, with real controllers, agents and simulator processes."""

import json
import signal
import time

import pytest

from ackctl.api import types as api
from ackctl.api.rollouts import MAX_IMMEDIATE_CLUSTERS
from ackctl.controller.state.backup import back_up_store, restore_store
from ackctl.lab.experiment import Traffic, run_experiment
from ackctl.lab.faults import Kill
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.verdict import find_logged_exceptions
from ackctl.lab.waiting import wait_until
from tests.support.fleet_files import format_fleet_file
from tests.support.scenario import TIMEOUT

NAMES = ("a", "b", "c")
FLEET_FILE = format_fleet_file(*NAMES, replicas=1)
QUICK = ("--canary-duration", "0", "--max-latency", "1s")


def start_rollout(fleet, *arguments):
    return json.loads(fleet.run_command(*arguments, "--json").stdout)["rollout"]["name"]


def get_rollout(fleet, name):
    return fleet.client.call(api.ROLLOUTS, api.RolloutsRequest(rollout=name)).rollouts[0]


def wait_for_state(fleet, name, *states):
    wait_until(
        lambda: get_rollout(fleet, name).state in states, lambda: str(get_rollout(fleet, name)), TIMEOUT
    )
    return get_rollout(fleet, name)


def get_replica_counts(fleet):
    return [status.spec.replicas for status in fleet.get_statuses()]


def write_fleet_file(fleet, text):
    (fleet.directory / "changed.toml").write_text(text)
    return str(fleet.directory / "changed.toml")


def run_refused_command(fleet, *arguments):
    result = fleet.run_command(*arguments, check=False)
    assert result.returncode
    return result.stderr


def test_canary_that_closes_its_gate_changes_no_other_cluster(start_fleet):
    fleet = start_fleet(FLEET_FILE, host_count=3)
    replica = fleet.find_process("b-2")
    path = write_fleet_file(fleet, format_fleet_file(*NAMES, replicas=1, replace_after="1h"))
    name = start_rollout(fleet, "apply", path, "--canary-cluster", "b", "--canary-duration", "1h")
    wait_until(lambda: get_rollout(fleet, name).cluster_counts["done"], "the canary to change")
    replica.send_signal(signal.SIGSTOP)
    rollout = wait_for_state(fleet, name, "halted")
    replica.send_signal(signal.SIGCONT)
    assert (rollout.halt_code, rollout.halt_cluster) == ("gate_closed", "b")
    fleet.wait_until_ready()
    assert f"rollout {name} is halted: b refused writes" in fleet.run_command("status").stdout
    assert "b refused writes" in run_refused_command(fleet, "rollout", "wait", name)
    assert not fleet.client.call(api.WAIT, api.WaitRequest()).is_ready
    assert "are left to it" in fleet.run_command("apply", path).stdout

    fleet.run_command("rollout", "cancel", name, "--revert")
    assert "was reverted" in run_refused_command(fleet, "rollout", "wait", name)
    assert [(item.generation, item.spec.replace_after) for item in fleet.get_statuses()] == [
        (generation, 600) for generation in (1, 3, 1)
    ]
    kinds = [event.kind for event in fleet.get_events() if event.kind.startswith("rollout")]
    assert kinds == ["rollout_created", "rollout_halted", "rollout_reverting", "rollout_completed"]
    assert find_logged_exceptions(fleet) == []


@pytest.mark.etcd
def test_scheduled_growth_and_its_revert_survive_killed_controllers(tmp_path):
    options = FleetOptions(controller_count=2, host_count=3, store="etcd", etcd_member_count=1)
    with run_experiment(tmp_path / "fleet", FLEET_FILE, options, Traffic(rate=60)) as experiment:
        fleet = experiment.fleet

        def kill_controllers():
            for controller in ("controller-1", "controller-2"):
                experiment.inject(Kill(controller)).heal()

        schedule = ("--ready-by", "+45s", "--revert-at", "+1d", "--max-concurrent", "1")
        name = start_rollout(fleet, "resize", "*", "--replicas", "+1", *schedule, *QUICK)
        kill_controllers()
        wait_for_state(fleet, name, "changing", "holding")
        kill_controllers()
        wait_for_state(fleet, name, "holding")
        assert "are left to it" in fleet.run_command("apply", write_fleet_file(fleet, FLEET_FILE)).stdout
        assert "has scheduled" in run_refused_command(
            fleet, "resize", "*", "--replicas", "1", "--canary", "1"
        )
        assert [status.connected_acker_count for status in fleet.get_statuses()] == [2, 2, 2]
        fleet.run_command("rollout", "cancel", name, "--revert")
        kill_controllers()
        wait_for_state(fleet, name, "completed")
        assert [(item.generation, item.spec.replicas) for item in fleet.get_statuses()] == [(3, 1)] * 3
        kinds = [event.kind for event in fleet.get_events() if event.kind in ("resize", "complete_resize")]
        assert kinds[len(NAMES) :] == ["resize", "complete_resize"] * 6

        name = start_rollout(fleet, "resize", "a", "--replicas", "2", "--revert-at", "+15s", *QUICK)
        fleet.wait_for_status("a", lambda status: status.spec.replicas == 2)
        kill_controllers()
        wait_for_state(fleet, name, "completed")
        assert get_replica_counts(fleet) == [1, 1, 1]


def test_deadline_is_refused_or_reported_and_a_restore_halts_the_rollout(start_fleet, tmp_path):
    settings = {"replicas": 1, "sim": {"data_size": "10MB", "compression_ratio": 1}}
    fleet = start_fleet(format_fleet_file(*NAMES, **settings), host_count=3)
    growth = ("resize", "*", "--replicas", "2")
    assert "time zone is missing" in run_refused_command(fleet, *growth, "--ready-by", "2099-01-01 08:00")
    assert "has passed" in run_refused_command(fleet, *growth, "--ready-by", "2020-01-01T08:00Z")
    assert "would block" in run_refused_command(fleet, "resize", "*", "--replicas", "8", "--ready-by", "+1h")
    assert "would start a rollout" in fleet.run_command(*growth, "--ready-by", "+1h", "--dry-run").stdout
    assert fleet.run_command("rollout", "status").stdout == "no rollouts\n"

    name = start_rollout(fleet, "resize", "a", "b", "--replicas", "2", "--ready-by", "+1h", *QUICK)
    rollout = get_rollout(fleet, name)
    assert time.time() + 1800 < rollout.start_at < rollout.estimated_finish_at < rollout.ready_by
    # The first estimate of the new controller precedes the agents' reports.
    (controller,) = fleet.layout.get_nodes("controller")
    fleet.kill_nodes([controller])
    fleet.start_process(controller.name)
    slow_file = format_fleet_file(*NAMES, max_clone_rate="1kB/s", **settings)
    fleet.run_command("apply", write_fleet_file(fleet, slow_file))
    assert "estimated finish" in run_refused_command(
        fleet, "resize", "c", "--replicas", "2", "--ready-by", "+1h"
    )
    assert "estimated finish" in wait_for_state(fleet, name, "changing").deadline_problem
    (event,) = (event for event in fleet.get_events() if event.kind == "rollout_slipping")
    assert "estimated finish" in event.message

    config_path = fleet.launcher.get_config_path(controller)
    back_up_store(config_path, tmp_path / "backup")
    fleet.run_command("rollout", "cancel", name)
    fleet.kill_nodes([controller])
    restore_store(config_path, tmp_path / "backup", overwrites=True)
    fleet.start_process(controller.name)
    assert get_rollout(fleet, name).halt_code == "store_restored"
    assert find_logged_exceptions(fleet) == []


def test_large_change_is_staged_by_default_and_later_commands_win(start_fleet):
    names = [f"c{index:02}" for index in range(MAX_IMMEDIATE_CLUSTERS + 1)]
    fleet_file = format_fleet_file(*names, replicas=1)
    fleet = start_fleet(fleet_file, host_count=3)
    assert "rollout" not in fleet.run_command("resize", "*", "--replicas", "2", "--wait").stdout
    plan = fleet.run_command("plan", write_fleet_file(fleet, fleet_file)).stdout
    assert "undoes a resize: replicas 2->1" in plan

    shrink = ("resize", "*", "--replicas", "-1", "--idempotency-key", "ticket")
    name = start_rollout(fleet, *shrink)
    wait_until(lambda: get_rollout(fleet, name).cluster_counts["done"], "the canary to change")
    assert fleet.get_status("c05").reason_code == "awaiting_rollout"
    fleet.run_command("rollout", "pause", name)
    assert start_rollout(fleet, *shrink) == name
    assert "different request" in run_refused_command(fleet, *shrink, "--canary", "2")
    assert "absolute count" in run_refused_command(fleet, "resize", "c01", "--replicas", "-1")
    assert "are left to it" in fleet.run_command("resize", "*", "--replicas", "1").stdout
    assert get_replica_counts(fleet) == [1] + [2] * 10
    fleet.run_command("cancel", "c01")
    fleet.run_command("resize", "*", "--replicas", "2")
    fleet.run_command("rollout", "resume", name)
    assert wait_for_state(fleet, name, "completed").cluster_counts["skipped"] == len(names)
    assert get_replica_counts(fleet) == [2] * 11
    assert find_logged_exceptions(fleet) == []


def test_staged_drain_switches_over_only_within_the_window(start_fleet):
    start, end = (time.strftime("%H:%M", time.gmtime(time.time() + hours * 3600)) for hours in (6, 7))
    fleet = start_fleet(
        format_fleet_file(*NAMES, replicas=1, switchover_window=f"{start}-{end} UTC"), host_count=3
    )
    host = next(item.host for item in fleet.get_status("a").instances if item.role == "primary")
    plan = json.loads(fleet.run_command("drain", host, "--dry-run", "--json").stdout)["plan"]
    assert "promote" in {step["kind"] for step in plan["clusters"][0]["steps"]}
    assert "estimated finish" in run_refused_command(fleet, "drain", host, "--ready-by", "+5h")
    assert not any(item.is_cordoned for item in fleet.client.call(api.FLEET, api.Request()).hosts)

    name = start_rollout(fleet, "drain", host, *QUICK)
    assert start_rollout(fleet, "drain", host) == name
    status = fleet.wait_for_status("a", lambda status: status.reason_code == "awaiting_switchover_window")
    assert status.primary == "a-1"
    assert [status.generation for status in fleet.get_statuses("b", "c")] == [1, 1]
    assert "is closed" in run_refused_command(fleet, "switchover", "a")
    fleet.run_command("switchover", "a", "--ignore-window", "--wait")
    fleet.run_command("apply", write_fleet_file(fleet, FLEET_FILE))
    fleet.run_command("rollout", "wait", name)
    assert "drained" in fleet.run_command("hosts").stdout
    fleet.run_command("retire", host)
    assert find_logged_exceptions(fleet) == []
