"""The schedule of base backups, with the real planner on a simulated clock."""

import pytest
from msgspec.structs import replace

from ackctl.config.spec import BackupSpec
from ackctl.controller.preview import preview_changes
from ackctl.protocol.archive_status import ArchiveStatus
from ackctl.protocol.backup import BackupManifest, BackupReport, find_unrecorded_set
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.record import Switchover
from ackctl.protocol.steps import RecordDefect
from tests.support.planned_cluster import PlannedCluster, get_kinds

INTERVAL = 1000
BACKUP = BackupSpec(url="file:///backups", interval=INTERVAL)
SEEDING_BACKUP = replace(BACKUP, seed_clones=True)
ARCHIVE = ArchiveStatus(archived_set=GtidSet.parse("a:1"))


class BackedUpCluster(PlannedCluster):
    archive = None
    data_size = 1000
    result = None
    """The fields with which an agent answers each order."""

    def __init__(self, backup=BACKUP, **settings):
        super().__init__(backup=backup, **settings)

    def get_observations(self):
        observations = super().get_observations()
        for name, observation in observations.items():
            order, report = self.record.instances[name].configuration.backup_order, None
            if order and self.result:
                report = BackupReport(backup_id=order.backup_id, attempt=order.attempt, **self.result)
            observations[name] = replace(
                observation, archive=self.archive, backup=report, data_size=self.data_size
            )
        return observations

    def start_backup(self):
        self.archive = ARCHIVE
        (step,) = self.run_for(1)
        return step.instance

    def get_order(self):
        (order,) = filter(None, (item.configuration.backup_order for item in self.record.instances.values()))
        return order


def test_first_backup_follows_the_archive_and_the_next_follows_the_interval():
    cluster = BackedUpCluster()
    assert cluster.run_for(5) == []
    assert cluster.start_backup() != cluster.record.primary.instance
    assert cluster.outcome.reason.code == "converged"
    first_id, cluster.result = cluster.get_order().backup_id, {"is_complete": True}
    assert get_kinds(cluster.run_for(INTERVAL - 10, interval=1)) == "complete_backup"
    cluster.result = None
    assert get_kinds(cluster.run_for(20, interval=1)) == "start_backup"
    assert cluster.get_order().backup_id > first_id


def test_gap_starts_a_backup_only_once_the_agent_knows_the_last():
    cluster = BackedUpCluster()
    cluster.start_backup()
    backup_id, cluster.result = cluster.get_order().backup_id, {"is_complete": True}
    cluster.archive = replace(ARCHIVE, needs_backup=True)
    assert get_kinds(cluster.run_for(5)) == "complete_backup"
    cluster.archive, cluster.result = replace(cluster.archive, last_backup_id=backup_id), None
    assert get_kinds(cluster.run_for(1)) == "start_backup"


def test_failures_back_off_keep_the_backup_and_change_the_replica():
    cluster = BackedUpCluster()
    first_name, backup_id = cluster.start_backup(), cluster.get_order().backup_id
    cluster.result = {"error": "the bucket is full"}
    starts = [step for step in cluster.run_for(60, interval=0.5) if step.kind == "start_backup"]
    assert [step.instance == first_name for step in starts] == [True, False, False, True]
    schedule = cluster.record.backups
    assert (schedule.unfinished.backup_id, schedule.error) == (backup_id, "the bucket is full")


def test_growth_takes_the_same_steps_and_another_donor():
    cluster, control = BackedUpCluster(), PlannedCluster()
    name = cluster.start_backup()
    for item in (cluster, control):
        item.declare(replicas=3)
    steps = cluster.run_for(10)
    assert get_kinds(steps) == get_kinds(control.run_for(10))
    assert [step.order.donor.instance == name for step in steps if step.kind == "start_clone"] == [False]


def test_growth_takes_the_only_replica_and_the_backup_resumes():
    cluster = BackedUpCluster(replicas=1)
    name, order = cluster.start_backup(), cluster.get_order()
    cluster.declare(replicas=2)
    assert get_kinds(cluster.run_for(0.1)) == "add_instance start_clone interrupt_backup"
    assert [step.instance for step in cluster.run_for(10) if step.kind == "start_backup"] == [name]
    assert (cluster.get_order().backup_id, cluster.get_order().attempt) == (order.backup_id, 2)


@pytest.mark.parametrize("is_target", [False, True])
def test_switchover_does_not_wait_and_a_backup_spans_no_term(is_target):
    cluster = BackedUpCluster()
    name = cluster.start_backup()
    target = name if is_target else ({"db-2", "db-3"} - {name}).pop()
    cluster.record = replace(cluster.record, switchover=Switchover(requested_at=cluster.now, target=target))
    assert "interrupt_backup" in get_kinds(cluster.run_for(5))
    assert cluster.record.primary.instance == target
    assert cluster.get_order().term == cluster.record.term
    assert not cluster.record.instances[target].configuration.backup_order


def complete_backup(cluster, data_size):
    name, cluster.result = cluster.start_backup(), {"is_complete": True}
    cluster.run_for(1)
    cluster.data_size = data_size
    return name


@pytest.mark.parametrize(("data_size", "is_seeded"), [(10_000, False), (10**6, True)])
def test_growth_is_seeded_from_the_backups_replica_if_that_saves_time(data_size, is_seeded):
    cluster = BackedUpCluster(SEEDING_BACKUP, replicas=3)
    complete_backup(cluster, data_size)
    last = replace(cluster.record.backups.last, instance="db-4")
    cluster.record = replace(cluster.record, backups=replace(cluster.record.backups, last=last))
    cluster.declare(replicas=5)
    (plan,) = preview_changes(
        [cluster.record], {"db": cluster.get_observations()}, cluster.resources, cluster.now
    ).clusters
    clones = [step for step in cluster.run_for(0.1) if step.kind == "start_clone"]
    planned_clones = [step.description for step in plan.steps if step.kind == "start_clone"]
    assert planned_clones == [step.describe() for step in clones]
    assert [last.backup_id in step.describe() for step in clones] == [is_seeded] * 2
    if is_seeded:
        orders = [cluster.record.instances[step.instance].clone_order for step in clones]
        assert [(order.donor.instance, order.seed.max_delay) for order in orders] == [("db-4", 20)] * 2


def test_growth_is_not_seeded_by_default():
    cluster = BackedUpCluster()
    complete_backup(cluster, 10**6)
    cluster.declare(replicas=3)
    assert [bool(step.order.seed) for step in cluster.run_for(0.1) if step.kind == "start_clone"] == [False]


@pytest.mark.parametrize("ack_count", [1, 2], ids=["writes_continue", "writes_wait"])
def test_repair_is_not_seeded(ack_count):
    cluster = BackedUpCluster(SEEDING_BACKUP, replicas=2, ack_count=ack_count, ack_floor=ack_count)
    (lost_name,) = {"db-2", "db-3"} - {complete_backup(cluster, 10**6)}
    cluster.record = RecordDefect(lost_name, DefectKind.WIPED).apply(cluster.record, cluster.now)
    assert [bool(step.order.seed) for step in cluster.run_for(0.5) if step.kind == "start_clone"] == [False]


def test_due_backup_is_no_step_of_a_plan():
    cluster = BackedUpCluster()
    cluster.archive = ARCHIVE
    plan = preview_changes(
        [cluster.record], {"db": cluster.get_observations()}, cluster.resources, cluster.now
    )
    assert [item.steps for item in plan.clusters] == [()]


def test_restore_records_the_gtids_that_the_clone_has_omitted():
    fields = dict.fromkeys(BackupManifest.__struct_fields__) | {
        "primary_incarnation": "p",
        "gtid_set": GtidSet.parse("old:1-9,p:1-2"),
        "max_gtid_set": GtidSet.parse("client:1-3,old:1-9,p:1-20"),
    }
    restored_set = GtidSet.parse("client:1:3,old:1-8,p:1-4:6-10")
    assert find_unrecorded_set(BackupManifest(**fields), restored_set) == GtidSet.parse("old:9,p:5")
