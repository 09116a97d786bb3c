"""The planner's restarts, version order, deletions and releases."""

import pytest
from msgspec.structs import replace

from ackctl.controller.capacity.resources import RecordingResources
from ackctl.protocol import commands
from ackctl.protocol.configuration import Disposition
from ackctl.protocol.lifecycle_commands import cancel_change, request_decommission, request_restart
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.planner import advance_record
from tests.support.planned_cluster import ROUND_TRIP_SECONDS, PlannedCluster, get_kinds


class UpgradedCluster(PlannedCluster):
    """An instance runs MySQL 9 once it has restarted, or if it is in `upgraded_names`."""

    upgraded_names = failing_names = ()

    def get_observations(self):
        observations = super().get_observations()
        for name, item in observations.items():
            has_restarted = str(item.incarnation).startswith("restarted")
            item = replace(
                item, engine_version="9.6.0" if has_restarted or name in self.upgraded_names else "8.4.2"
            )
            if has_restarted and name in self.failing_names:
                item = replace(item, state=InstanceState.DOWN, incarnation=None, error="unknown variable")
            observations[name] = item
        return observations

    def run_command(self, command, *arguments, duration=10):
        self.record = command(self.record, *arguments)
        return self.run_for(duration)

    def run_until_step(self, kind):
        assert any(kind in get_kinds(self.run_for(ROUND_TRIP_SECONDS / 2)) for _ in range(500))


def list_restarted_instances(steps):
    return [step.instance for step in steps if step.kind == "restart_instance"]


def test_replicas_restart_in_sequence_and_the_primary_after_a_switchover():
    cluster = UpgradedCluster()
    steps = cluster.run_command(request_restart)
    kinds = [step.kind for step in steps if "restart" in step.kind or step.kind == "promote"]
    cycle = ["detach_for_restart", "restart_instance", "finish_restart"]
    assert kinds == [*cycle, *cycle, "promote", *cycle]
    assert list_restarted_instances(steps) == ["db-2", "db-3", "db-1"]
    assert cluster.outcome.reason.code == "converged"


def test_restart_names_the_hold_of_a_replica_whose_applier_is_stopped():
    cluster = UpgradedCluster()
    cluster.run_command(commands.hold_instance, "db-2", 60, cluster.now, duration=1)
    observations = cluster.get_observations()
    observations["db-2"] = replace(observations["db-2"], lag_seconds=30)
    record = request_restart(cluster.record)
    progress = advance_record(record, observations, cluster.now, cluster.resources)
    assert progress.outcome.reason.code == "instance_held"


@pytest.mark.parametrize("command", [cancel_change, lambda record: commands.set_paused(record, True)])
def test_cancel_and_pause_attach_a_detached_replica_again(command):
    cluster = UpgradedCluster()
    cluster.record = request_restart(cluster.record)
    cluster.run_until_step("detach_for_restart")
    assert not list_restarted_instances(cluster.run_command(command))
    assert len(cluster.record.durability.active_members) == 2


def test_restart_stays_halted_after_the_failed_instance_is_replaced():
    cluster = UpgradedCluster(replace_after=15)
    cluster.failing_names, cluster.upgraded_names = ["db-3"], ["db-4"]
    assert list_restarted_instances(cluster.run_command(request_restart)) == ["db-2", "db-3"]
    assert cluster.outcome.reason.code == "restart_failed"
    assert not list_restarted_instances(cluster.run_for(30))
    assert cluster.outcome.reason.code == "restart_halted"
    assert list_restarted_instances(cluster.run_command(request_restart)) == ["db-1"]


def test_restart_without_a_spare_host_waits_until_ack_count_is_lowered():
    cluster = UpgradedCluster("a1 b1 c1", ack_count=2)
    assert not list_restarted_instances(cluster.run_command(request_restart))
    assert (cluster.outcome.reason.code, cluster.record.ack_count) == ("no_capacity", 2)
    cluster.declare(ack_count=1)
    assert len(list_restarted_instances(cluster.run_for(10))) == 3


def test_primary_stays_until_its_host_has_the_newer_program():
    cluster = UpgradedCluster()
    host = cluster.record.primary_instance.placement.host
    cluster.resources.mysqld_versions[host] = "8.4.2"
    cluster.run_command(request_restart)
    assert (cluster.outcome.reason.code, cluster.record.primary.instance) == (
        "primary_host_not_upgraded",
        "db-1",
    )
    cluster.resources.mysqld_versions[host] = "9.6.0"
    assert list_restarted_instances(cluster.run_for(10)) == ["db-1"]


@pytest.mark.parametrize(("newer", "older"), [("db-2", "db-3"), ("db-3", "db-2")])
def test_switchover_and_failover_choose_the_older_series(newer, older):
    cluster = UpgradedCluster()
    cluster.upgraded_names = [newer]
    (step,) = cluster.run_command(commands.request_switchover, newer, cluster.now)
    assert f"{newer} runs a newer MySQL than db-1, {older}" in step.describe()
    cluster.run_command(commands.request_switchover, None, cluster.now)
    assert cluster.record.primary.instance == older

    cluster = UpgradedCluster()
    cluster.upgraded_names, cluster.unreachable = [newer], {"db-1"}
    cluster.run_until_step("promote")
    assert cluster.record.primary.instance == older


def test_data_outlasts_the_retention_and_a_pause():
    cluster = UpgradedCluster()
    cluster.declare(removal_retention=15)
    cluster.run_command(request_decommission, Disposition.DELETION)
    assert cluster.outcome.reason.code == "cluster_stopped"
    with pytest.raises(commands.CommandError, match="ordered its deletion; `ackctl cancel db`"):
        cluster.declare(replicas=3)
    assert not cluster.run_command(commands.set_paused, True)
    assert "delete_cluster" in get_kinds(cluster.run_command(commands.set_paused, False))
    assert cluster.record.is_tombstone
    with pytest.raises(commands.CommandError, match="that is final"):
        cancel_change(cluster.record)


def test_no_replica_reconnects_for_a_release_before_the_primary_has_confirmed_it():
    cluster = UpgradedCluster()
    observations = cluster.get_observations()
    record = request_decommission(cluster.record, Disposition.RELEASE)
    for now in (100, 101):
        record = advance_record(record, observations, now, RecordingResources(cluster.resources, now)).record
    assert [name for name, item in record.instances.items() if item.configuration.disposition] == ["db-1"]


def test_release_waits_for_every_instance_and_its_record_can_be_dropped():
    cluster = UpgradedCluster()
    cluster.unreachable = {"db-3"}
    cluster.run_command(request_decommission, Disposition.RELEASE)
    assert not cluster.record.is_ended
    cluster.unreachable = set()
    cluster.run_for(10)
    assert cluster.outcome.reason.code == "cluster_released"
    released, cluster.unreachable = cluster.record.instances["db-1"].configuration, {"db-1"}
    cluster.run_command(request_decommission, Disposition.DELETION)
    freed = cluster.record.instances["db-1"].configuration
    assert freed == replace(released, version=freed.version, disposition=Disposition.DELETION)
    version = cluster.record.version
    cluster.run_for(10)
    assert not cluster.record.is_tombstone
    cluster.unreachable = set()
    cluster.run_for(10)
    assert cluster.record.is_tombstone and cluster.record.version == version


@pytest.mark.parametrize(("unreachable", "is_ended"), [({"db-1"}, True), ({"db-1", "db-2"}, False)])
def test_data_stays_while_unreachable_members_may_commit(unreachable, is_ended):
    cluster = UpgradedCluster()
    cluster.unreachable = unreachable
    cluster.run_command(request_decommission, Disposition.DELETION)
    assert cluster.record.is_ended == is_ended
