"""Clones of three hours and recoveries of an hour, on a simulated clock."""

import pytest
from msgspec.structs import replace

from ackctl.controller.preview import preview_changes
from ackctl.protocol.commands import request_switchover
from ackctl.protocol.instance.activity import Activity, ActivityKind, ActivityState
from ackctl.protocol.instance.provisioning import ProvisioningPhase
from ackctl.protocol.observation import CloneProgress, InstanceState
from ackctl.protocol.record_updates import update_instance
from ackctl.protocol.status import get_instance_state
from tests.support.planned_cluster import PlannedCluster, get_kinds

HOUR = 3600
CLONE_RATE = 1000
RECIPIENT = "db-4"


class LargeCluster(PlannedCluster):
    """`overrides` maps an instance to the fields in which its observation differs from a healthy one."""

    def __init__(self, **settings):
        self.overrides = {}
        super().__init__(**settings)

    def get_observations(self):
        return {
            name: observation
            if self.record.instances[name].is_removed
            else replace(observation, data_size=3 * HOUR * CLONE_RATE, **self.overrides.get(name, {}))
            for name, observation in super().get_observations().items()
        }

    def list_kinds(self, duration):
        return get_kinds(self.run_for(duration, interval=duration / 100))


def create_start_fields(state, phase=ProvisioningPhase.RECOVERING):
    return {
        "state": InstanceState.DOWN,
        "incarnation": None,
        "provisioning_phase": phase,
        "activities": {ActivityKind.START: Activity(state, "detail")},
    }


def create_clone_fields(state, copy_seconds=0, attempt=1, error=None):
    return {
        "state": InstanceState.PROVISIONING,
        "incarnation": None,
        "provisioning_phase": ProvisioningPhase.COPYING,
        "clone": CloneProgress(attempt=attempt, copied_bytes=copy_seconds * CLONE_RATE, error=error),
        "activities": {ActivityKind.CLONE: Activity(state, "detail")},
    }


def start_clone(**settings):
    cluster = LargeCluster(**settings)
    cluster.overrides[RECIPIENT] = create_clone_fields(ActivityState.PROGRESSING)
    cluster.declare(replicas=3)
    assert cluster.list_kinds(2 * HOUR) == "add_instance start_clone"
    return cluster, cluster.record.instances[RECIPIENT].clone_order.donor.instance


def assert_converges_without_a_clone(cluster):
    cluster.overrides.clear()
    cluster.unreachable.clear()
    assert "start_clone" not in cluster.list_kinds(10)
    assert cluster.outcome.reason.code == "converged"


def test_first_recovery_is_kept_and_shown_while_it_progresses():
    cluster, _ = start_clone(replace_after=1)
    cluster.overrides[RECIPIENT] = create_start_fields(ActivityState.PROGRESSING)

    assert cluster.list_kinds(24 * HOUR) == ""
    assert (cluster.outcome.reason.code, cluster.outcome.reason.next_action) == ("recovering", None)
    assert get_instance_state(cluster.record, RECIPIENT, cluster.get_observations()) == "recovering"
    assert_converges_without_a_clone(cluster)


def test_complete_copy_outlives_its_donor():
    cluster, donor = start_clone()
    cluster.overrides[RECIPIENT] = create_start_fields(ActivityState.PROGRESSING)
    cluster.overrides[donor] = {"state": InstanceState.WIPED, "incarnation": None}

    assert "fail_clone" not in cluster.list_kinds(10)
    assert cluster.record.instances[donor].is_defective


@pytest.mark.parametrize("state", [ActivityState.STALLED, ActivityState.FAILED])
def test_first_recovery_without_progress_is_discarded_after_the_time_of_a_clone(state):
    cluster, _ = start_clone()
    cluster.overrides[RECIPIENT] = create_start_fields(state)

    assert cluster.list_kinds(HOUR) == ""
    assert cluster.outcome.reason.code == "instance_unhealthy"
    assert "discard_instance" in cluster.list_kinds(1.2 * HOUR)


@pytest.mark.parametrize("state", [ActivityState.PROGRESSING, ActivityState.STALLED, ActivityState.FAILED])
def test_only_a_failed_first_recovery_is_replaced_urgently_while_every_applier_has_failed(state):
    cluster = LargeCluster()
    activities = {ActivityKind.APPLY: Activity(ActivityState.FAILED, "error 3121")}
    for name in "db-2", "db-3":
        cluster.overrides[name] = {"is_applier_failed": True, "activities": activities}
    for name in RECIPIENT, "db-5":
        cluster.overrides[name] = create_clone_fields(ActivityState.PROGRESSING)
    assert "start_clone" in cluster.list_kinds(2 * HOUR)
    cluster.overrides[RECIPIENT] = create_start_fields(state)

    assert ("discard_instance" in cluster.list_kinds(20)) == (state is ActivityState.FAILED)
    if state is ActivityState.FAILED:
        cluster.overrides.pop("db-5")
        cluster.list_kinds(60)
        assert cluster.outcome.reason.code == "converged"


def test_recovering_acker_is_not_replaced_although_writes_wait_for_it():
    cluster = LargeCluster(ack_count=2, ack_floor=2)
    cluster.overrides["db-2"] = create_start_fields(ActivityState.PROGRESSING, ProvisioningPhase.READY)

    assert "add_instance" not in cluster.list_kinds(HOUR)
    cluster.overrides["db-2"] = {"is_source_connected": False}
    assert "add_instance" not in cluster.list_kinds(2)
    assert_converges_without_a_clone(cluster)


@pytest.mark.parametrize(
    ("state", "copy_seconds", "timeout", "code"),
    [
        (ActivityState.STALLED, 2 * HOUR, 2 * HOUR, "clone_stalled"),
        (ActivityState.STALLED, 1, 60, "clone_stalled"),
        (ActivityState.BLOCKED, 1, 1800, "clone_blocked"),
    ],
)
def test_clone_without_progress_restarts_only_when_that_costs_less_than_the_wait(
    state, copy_seconds, timeout, code
):
    cluster, _ = start_clone()
    cluster.overrides[RECIPIENT] = create_clone_fields(state, copy_seconds)
    assert cluster.list_kinds(0.9 * timeout) == ""
    assert cluster.outcome.reason.code == code

    cluster.overrides[RECIPIENT] = create_clone_fields(ActivityState.PROGRESSING, copy_seconds)
    assert cluster.list_kinds(1) == ""
    cluster.overrides[RECIPIENT] = create_clone_fields(state, copy_seconds)
    assert cluster.list_kinds(0.9 * timeout) == ""
    assert "fail_clone" in cluster.list_kinds(0.2 * timeout)


def test_stalled_clone_below_its_cap_is_kept_for_as_long_as_it_has_copied():
    cluster, _ = start_clone()
    progress = CloneProgress(attempt=1, copied_bytes=HOUR * CLONE_RATE, copy_seconds=4 * HOUR)
    cluster.overrides[RECIPIENT] = create_clone_fields(ActivityState.STALLED) | {"clone": progress}

    assert cluster.list_kinds(3.9 * HOUR) == ""
    assert "fail_clone" in cluster.list_kinds(0.2 * HOUR)


def test_stalled_clone_of_an_exited_donor_restarts_at_once():
    cluster, donor = start_clone()
    cluster.overrides[RECIPIENT] = create_clone_fields(ActivityState.STALLED, 2 * HOUR)
    cluster.overrides[donor] = create_start_fields(ActivityState.PROGRESSING, ProvisioningPhase.READY)

    assert "fail_clone" in cluster.list_kinds(1)


@pytest.mark.parametrize(("copy_seconds", "timeout"), [(10, 5), (HOUR, 36)])
def test_clone_restarts_within_seconds_once_its_stream_and_the_donors_host_are_silent(copy_seconds, timeout):
    cluster, donor = start_clone()
    cluster.unreachable.add(donor)
    assert "fail_clone" not in cluster.list_kinds(60)
    cluster.unreachable.clear()
    cluster.list_kinds(1)

    progress = CloneProgress(attempt=1, copied_bytes=1000, copy_seconds=copy_seconds, is_idle=True)
    cluster.overrides[RECIPIENT]["clone"] = progress
    assert "fail_clone" not in cluster.list_kinds(60)
    cluster.unreachable.add(donor)
    assert "fail_clone" not in cluster.list_kinds(0.9 * timeout)
    assert "fail_clone start_clone" in cluster.list_kinds(0.2 * timeout)
    assert cluster.record.instances[RECIPIENT].clone_order.donor.instance != donor


def test_clone_that_waits_for_an_unresponsive_donor_restarts_within_seconds():
    cluster, donor = start_clone()
    progress = CloneProgress(attempt=1, copied_bytes=1000, is_idle=True)
    cluster.overrides[RECIPIENT] = create_clone_fields(ActivityState.BLOCKED) | {"clone": progress}
    cluster.overrides[donor] = {"state": InstanceState.UNRESPONSIVE}
    assert "fail_clone" in cluster.list_kinds(10)
    assert cluster.record.instances[RECIPIENT].clone_order.donor.instance != donor


def fail_attempt(cluster, copy_seconds):
    """Return the steps until the next attempt runs."""
    attempt = cluster.record.instances[RECIPIENT].clone_order.attempt
    fields = create_clone_fields(ActivityState.FAILED, copy_seconds, attempt, error="power loss")
    cluster.overrides[RECIPIENT] = fields | {"error": "power loss"}
    kinds = cluster.list_kinds(0.1)
    cluster.overrides[RECIPIENT] = create_clone_fields(ActivityState.PROGRESSING, attempt=attempt + 1)
    return f"{kinds} {cluster.list_kinds(30)}"


def test_recipient_keeps_its_partial_copy_and_its_donor_for_as_long_as_the_attempts_advance():
    cluster, donor = start_clone()
    for index in range(1, 9):
        cluster.unreachable.add(RECIPIENT)
        cluster.list_kinds(60)
        cluster.unreachable.clear()
        assert fail_attempt(cluster, index * 1000).split() == ["fail_clone", "start_clone"]
        assert cluster.record.instances[RECIPIENT].clone_order.donor.instance == donor

    for index in range(4):
        assert "discard_instance" not in fail_attempt(cluster, 8000 + index)
    assert "discard_instance" in fail_attempt(cluster, 8010)


@pytest.mark.parametrize(
    ("is_reachable", "has_related_donor", "delay"),
    [(True, False, HOUR), (False, False, 360), (True, True, 0)],
)
def test_partial_copy_waits_for_its_donor_unless_another_has_the_same_pages(
    is_reachable, has_related_donor, delay
):
    cluster, donor = start_clone(replace_after=2 * HOUR)
    (other_donor,) = {"db-2", "db-3"} - {donor}
    cluster.record = update_instance(
        cluster.record, other_donor, cloned_from=donor, is_timing_recorded=has_related_donor
    )
    cluster.overrides[donor] = create_start_fields(ActivityState.PROGRESSING, ProvisioningPhase.READY)
    cluster.unreachable |= set() if is_reachable else {donor}
    cluster.overrides[RECIPIENT] = create_clone_fields(ActivityState.FAILED, HOUR, error="connection reset")

    assert ("start_clone" in cluster.list_kinds(max(1, 0.9 * delay))) == has_related_donor
    cluster.list_kinds(max(1, 0.2 * delay))
    assert cluster.record.instances[RECIPIENT].clone_order.donor.instance == other_donor


@pytest.mark.parametrize(("copy_seconds", "waits"), [(2 * HOUR, True), (HOUR, False)])
def test_partial_copy_waits_for_its_busy_donor_only_if_less_remains_than_it_holds(copy_seconds, waits):
    """The wait outlasts the time of the partial copy, and ends with the other recipient's clone."""
    cluster = LargeCluster()
    fields = create_clone_fields(ActivityState.PROGRESSING, copy_seconds)
    fields["clone"] = replace(fields["clone"], total_bytes=3 * HOUR * CLONE_RATE)
    cluster.overrides = {RECIPIENT: fields, "db-5": fields}
    cluster.declare(replicas=4, max_clone_rate=CLONE_RATE)
    cluster.list_kinds(10)
    donor = cluster.record.instances[RECIPIENT].clone_order.donor.instance
    cluster.overrides[RECIPIENT] = create_clone_fields(ActivityState.FAILED, copy_seconds, error="power loss")

    assert ("start_clone" not in cluster.list_kinds(1.1 * copy_seconds if waits else 10)) == waits
    del cluster.overrides["db-5"]
    cluster.list_kinds(10)
    # The other recipient's new copy has the same pages too.
    assert (cluster.record.instances[RECIPIENT].clone_order.donor.instance in (donor, "db-5")) == waits


def test_clone_outlasts_an_unreachable_agent_for_as_long_as_it_has_run():
    cluster, _ = start_clone()
    cluster.unreachable.add(RECIPIENT)

    assert cluster.list_kinds(1.8 * HOUR) == ""
    assert "discard_instance" in cluster.list_kinds(0.4 * HOUR)


def test_unreachable_recipient_does_not_delay_a_repair_that_writes_wait_for():
    cluster, _ = start_clone(ack_count=2, ack_floor=2)
    cluster.unreachable.add(RECIPIENT)
    cluster.overrides["db-2"] = {"state": InstanceState.DOWN, "incarnation": None}

    assert "discard_instance" in cluster.list_kinds(20)


def test_failing_clones_show_their_cause_in_every_pass_and_then_block():
    cluster, codes, taken = LargeCluster(), set(), []
    cluster.declare(replicas=3)
    cluster.run_for(0.01)
    for _ in range(400):
        cluster.overrides = {
            name: create_clone_fields(ActivityState.FAILED, attempt=order.attempt, error="disk error")
            for name, instance in cluster.record.instances.items()
            if (order := instance.clone_order)
        }
        taken += cluster.run_for(0.25, interval=0.25)
        if any(
            instance.failed_donors and not instance.is_removed
            for instance in cluster.record.instances.values()
        ):
            assert "disk error" in cluster.outcome.reason.describe()
            codes.add(cluster.outcome.reason.code)

    assert codes == {"retrying_clone", "provisioning_failed"}
    assert {"disk error" in step.describe() for step in taken if step.kind == "schedule_replacement"} == {
        True
    }


@pytest.mark.parametrize("ending", ["failure", "cancellation"])
def test_abandoned_clone_is_aborted_on_its_donor_before_that_donates_again(ending):
    cluster, donor = start_clone()
    other_donors = {"db-1", "db-2", "db-3"} - {donor}
    cluster.overrides |= {name: {"clone_precondition_error": "obstacle"} for name in other_donors}
    cluster.overrides[donor] = {"confirmed_version": cluster.record.instances[donor].configuration.version}
    version = cluster.record.version
    if ending == "failure":
        cluster.overrides[RECIPIENT] = create_clone_fields(ActivityState.FAILED, error="disk error")
    else:
        cluster.declare(replicas=2)
        cluster.list_kinds(1)
        cluster.declare(replicas=3)

    assert "start_clone" not in cluster.list_kinds(60)
    assert cluster.record.instances[donor].configuration.clones_abandoned_at >= version
    del cluster.overrides[donor]
    assert "start_clone" in cluster.list_kinds(1)


def test_resize_is_blocked_with_the_cause_while_no_member_can_be_cloned():
    cluster = LargeCluster()
    cluster.overrides = {
        name: {"clone_precondition_error": "a table is encrypted"} for name in cluster.record.instances
    }
    cluster.declare(replicas=3)

    observations, resources = {"db": cluster.get_observations()}, cluster.resources.copy_resources()
    (plan,) = preview_changes([cluster.record], observations, resources, cluster.now).clusters
    assert "a table is encrypted" in plan.blocked_reason and not plan.steps
    assert cluster.list_kinds(60) == ""
    assert cluster.outcome.reason.code == "clone_impossible"


def test_new_replica_goes_only_to_a_host_that_can_clone_the_engine_version():
    cluster = LargeCluster()
    cluster.overrides = {name: {"engine_version": "8.4.2"} for name in cluster.record.instances}
    cluster.resources.mysqld_versions = dict.fromkeys(cluster.resources.hosts, "9.6.0")
    cluster.declare(replicas=3)

    observations, resources = {"db": cluster.get_observations()}, cluster.resources.copy_resources()
    (plan,) = preview_changes([cluster.record], observations, resources, cluster.now).clusters
    assert "MySQL 8.4.2" in plan.blocked_reason and "MySQL 9.6.0" in plan.blocked_reason and not plan.steps

    host = min(
        cluster.resources.hosts.keys() - {item.placement.host for item in cluster.record.instances.values()}
    )
    cluster.resources.mysqld_versions[host] = "8.4.6"
    cluster.list_kinds(10)
    assert cluster.record.instances[RECIPIENT].placement.host == host


def test_partial_copy_does_not_wait_for_a_donor_that_is_now_the_primary():
    cluster, donor = start_clone()
    cluster.record = request_switchover(cluster.record, donor, cluster.now)
    assert "promote" in cluster.list_kinds(2)
    assert "start_clone" in fail_attempt(cluster, 2 * HOUR)


def test_partial_copy_does_not_wait_for_a_donor_whose_applier_has_failed():
    cluster, donor = start_clone(replace_after=4 * HOUR)
    cluster.overrides[donor] = {"is_applier_failed": True}
    cluster.list_kinds(10)
    assert "start_clone" in fail_attempt(cluster, 2 * HOUR)
