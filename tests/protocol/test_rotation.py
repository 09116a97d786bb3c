"""The order in which a password rotation reaches the members."""

import pytest
from msgspec.structs import replace

from ackctl.protocol.account_secrets import RotationPhase
from ackctl.protocol.commands import CommandError
from ackctl.protocol.lifecycle_commands import cancel_change, request_rotation
from ackctl.protocol.reasons import Converged
from tests.support.planned_cluster import PlannedCluster


def begin_rotation(cluster, secret):
    spec = cluster.record.spec
    record = request_rotation(replace(cluster.record, spec=replace(spec, engine="mysql")), secret)
    cluster.record = replace(record, spec=spec)


def run_and_check_logins(cluster, duration):
    """Return the names in the order of their updates. Each member must accept what any other uses."""
    updated_names = []
    for _ in range(round(duration / 0.02)):
        before = cluster.record.instances
        cluster.run_for(0.01, interval=0.02)
        secrets = {
            name: instance.configuration.list_accepted_secrets()
            for name, instance in cluster.record.instances.items()
        }
        assert all(used[0] in accepted for used in secrets.values() for accepted in secrets.values())
        names = [
            name for name in before if before[name].configuration.list_accepted_secrets() != secrets[name]
        ]
        assert len(names) <= 1
        updated_names += names
    return updated_names


def test_each_phase_reaches_the_primary_and_then_one_replica_at_a_time():
    cluster = PlannedCluster()
    begin_rotation(cluster, "new")
    begin_rotation(cluster, "ignored")
    assert run_and_check_logins(cluster, 2) == ["db-1", "db-2", "db-3"] * 3
    assert (cluster.record.account_secrets.accepted, cluster.outcome.reason) == (("new",), Converged())
    assert "new" not in repr(cluster.record.account_secrets)


def test_old_passwords_stay_while_a_member_is_unreachable():
    cluster = PlannedCluster()
    cluster.unreachable = {"db-3"}
    begin_rotation(cluster, "new")
    run_and_check_logins(cluster, 20)
    assert cluster.record.account_secrets.phase is RotationPhase.ACCEPTING
    cluster.unreachable = set()
    run_and_check_logins(cluster, 5)
    assert cluster.record.account_secrets.phase is RotationPhase.COMPLETE


def test_simulator_has_no_passwords_to_rotate():
    with pytest.raises(CommandError, match="engine=sim"):
        request_rotation(PlannedCluster().record, "new")


def test_rotation_is_not_complete_while_a_failed_member_keeps_the_old_passwords():
    cluster = PlannedCluster()
    cluster.unreachable = {"db-3"}
    begin_rotation(cluster, "new")
    cluster.run_for(60, interval=0.1)
    assert cluster.record.completed_generation < cluster.record.generation

    cluster.run_for(cluster.record.spec.replace_after, interval=1)
    assert cluster.record.account_secrets.phase is RotationPhase.COMPLETE
    assert cluster.record.completed_generation == cluster.record.generation


def test_cancel_during_a_rotation_does_not_undo_a_completed_resize():
    cluster = PlannedCluster()
    cluster.declare(replicas=4, ack_count=2)
    cluster.run_for(30, interval=0.1)
    begin_rotation(cluster, "new")
    with pytest.raises(CommandError, match="no resize is in progress"):
        cancel_change(cluster.record)


def test_cancel_during_a_rotation_ends_the_resize_in_progress():
    cluster = PlannedCluster()
    cluster.declare(replicas=4)
    begin_rotation(cluster, "new")
    assert cancel_change(cluster.record).spec.replicas == 2


def test_status_names_the_task_of_each_phase():
    cluster = PlannedCluster()
    begin_rotation(cluster, "new")
    tasks = []
    for _ in range(20):
        cluster.run_for(0.1, interval=0.1)
        tasks.append(getattr(cluster.outcome.reason, "task", None))
    assert list(dict.fromkeys(filter(None, tasks))) == [
        "accept the new passwords (phase 1 of 3)",
        "use the new passwords (phase 2 of 3)",
        "accept only the current passwords",
    ]
