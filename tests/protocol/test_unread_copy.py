"""Rule 15 for a stopped copy whose agent cannot read its GTID set."""

import pytest
from msgspec.structs import replace

from ackctl.protocol import commands
from ackctl.protocol.instance.provisioning import ProvisioningPhase
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.steps.tail import MarkLogUnread
from tests.support.planned_cluster import PlannedCluster, get_kinds


class UnreadCluster(PlannedCluster):
    is_unread = True

    def get_observations(self):
        observations = super().get_observations()
        if (copy := observations.get("db-2")) and copy.state is InstanceState.STOPPED:
            held_set = self.record.durability.checkpoint
            observations["db-2"] = replace(copy, is_unread=self.is_unread, held_set=held_set)
        return observations


@pytest.mark.parametrize("is_permitted", [False, True])
def test_unread_copy_is_kept_until_it_is_read_or_an_operator_permits_its_deletion(is_permitted):
    cluster = UnreadCluster()
    cluster.record = commands.request_replacement(cluster.record, "db-2")
    kinds = get_kinds(cluster.run_for(20, 0.1))
    assert "stop_instance" in kinds and "delete_instance" not in kinds
    assert cluster.outcome.reason.code == "copy_unexamined"

    if is_permitted:
        cluster.record = commands.request_replacement(cluster.record, "db-2")
    else:
        cluster.is_unread = False
    assert "delete_instance" in get_kinds(cluster.run_for(20, 0.1))


class WipedCluster(PlannedCluster):
    """The agent of db-2 accepts each configuration, and has not confirmed its stop."""

    has_unreadable_data = None

    def get_observations(self):
        observations = super().get_observations()
        if self.has_unreadable_data is not None and (copy := observations.get("db-2")):
            observations["db-2"] = Observation(
                cluster=copy.cluster,
                instance=copy.instance,
                instance_id=copy.instance_id,
                state=InstanceState.WIPED,
                accepted_version=copy.accepted_version,
                has_unreadable_data=self.has_unreadable_data,
            )
        return observations


@pytest.mark.parametrize("has_unreadable_data", [False, True])
def test_wiped_copy_with_files_is_deleted_only_after_its_confirmed_stop(has_unreadable_data):
    cluster = WipedCluster()
    cluster.has_unreadable_data = has_unreadable_data
    kinds = get_kinds(cluster.run_for(20, 0.1))
    assert "stop_instance" in kinds and ("delete_instance" not in kinds) is has_unreadable_data
    cluster.has_unreadable_data = None
    cluster.run_for(20, 0.1)
    assert "db-2" not in cluster.record.instances


@pytest.mark.parametrize("has_unreadable_data", [False, True])
def test_wiped_copy_that_missed_an_accepted_loss_needs_a_permit_if_it_has_files(has_unreadable_data):
    cluster = WipedCluster()
    cluster.has_unreadable_data = has_unreadable_data
    cluster.record = MarkLogUnread("db-2").apply(cluster.record, cluster.now)
    cluster.run_for(20, 0.1)
    assert cluster.record.instances["db-2"].needs_deletion_permit is has_unreadable_data


class StatelessCluster(PlannedCluster):
    """The agent of db-2 lacks its state until its volume is mounted, and then has no set of the copy."""

    phase = None

    def get_observations(self):
        observations = super().get_observations()
        if self.phase and (copy := observations.get("db-2")):
            is_stopped = copy.state in (InstanceState.STOPPED, InstanceState.DELETED)
            observations["db-2"] = Observation(
                cluster=copy.cluster,
                instance=copy.instance,
                instance_id=copy.instance_id,
                state=copy.state if is_stopped else InstanceState.WIPED,
                accepted_version=copy.accepted_version,
                confirmed_version=copy.confirmed_version if is_stopped else None,
                is_unknown=not is_stopped,
                provisioning_phase=self.phase,
            )
        return observations


@pytest.mark.parametrize("is_mounted", [False, True])
def test_copy_that_missed_an_accepted_loss_is_kept_if_its_volume_returns_after_its_stop(is_mounted):
    cluster = StatelessCluster()
    cluster.declare(removal_retention=60)
    cluster.record = MarkLogUnread("db-2").apply(cluster.record, cluster.now)
    cluster.phase = ProvisioningPhase.EMPTY
    assert "stop_instance" in get_kinds(cluster.run_for(30, 0.1))
    assert cluster.outcome.reason.code != "copy_unexamined"
    if is_mounted:
        cluster.phase = ProvisioningPhase.READY
    assert ("delete_instance" not in get_kinds(cluster.run_for(90, 0.1))) is is_mounted
    assert (cluster.outcome.reason.code == "copy_unexamined") is is_mounted
