"""The log archive's writer, on simulator processes."""

import asyncio
import time
from unittest import mock

import pytest
from msgspec import UNSET

from ackctl.agent.archive import archiver, maintenance
from ackctl.agent.supervision import supervisor
from ackctl.backup.access import BackupAccess
from ackctl.backup.catalog import load_catalog
from ackctl.backup.errors import StorageError
from ackctl.backup.keys import create_key_file
from ackctl.backup.segments import read_segment
from ackctl.config.spec import BackupSpec
from ackctl.protocol.configuration import (
    FENCED_ROLE,
    Disposition,
    Lifecycle,
    Manifest,
    ManifestMember,
    PrimaryRole,
    ReplicaRole,
    WriteMode,
)
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import CLUSTER, PRIMARY, REPLICA, SECOND_REPLICA, WAIT_TIMEOUT, AgentHarness


class ArchivedCluster(AgentHarness):
    def __init__(self, directory):
        create_key_file(directory / "key")
        super().__init__(
            directory, backup=BackupAccess(key_file=str(directory / "key")), heartbeat_interval=0.2
        )
        self.bucket = directory / "bucket"
        self.spec = BackupSpec(url=self.bucket.as_uri())

    async def wait_until_archived(self, name=PRIMARY):
        """Return the archived set, once it has a new write."""
        assert await self.write_key(name) == "OK"
        applied_set = (await self.host.instances[name].engine.read_status()).applied_set
        status = await self.wait_for_archive(
            name, lambda status: applied_set <= (status.archived_set or EMPTY_GTID_SET)
        )
        return status.archived_set

    async def wait_for_archive(self, name, predicate):
        """The reports of this status are up to 5 s apart."""
        async with asyncio.timeout(WAIT_TIMEOUT):
            while not ((status := self.host.instances[name].archive_status) and predicate(status)):
                await asyncio.sleep(0.02)
        return status

    async def read_runs(self):
        """Return the union of each run's segments, after a check that they adjoin."""
        cluster_id = self.configurations[PRIMARY].cluster_id
        repository, sets = self.settings.backup.open_repository(self.spec.url, CLUSTER, cluster_id), []
        for run in (await load_catalog(repository)).runs:
            end_set = run.first.start_set
            for number in range(run.first.number, run.last.number + 1):
                segment = await read_segment(repository, number)
                assert segment.start_set == end_set
                end_set = segment.end_set
            sets.append(end_set - run.first.start_set)
        return sets

    async def disconnect_bucket(self):
        """The key file is the one dependency whose removal is atomic for a running upload."""
        self.key_path = self.bucket.with_name("key").rename(self.bucket.with_name("moved-key"))
        await self.wait_for_archive(PRIMARY, lambda status: status.error)

    def connect_bucket(self):
        self.key_path.rename(self.bucket.with_name("key"))

    async def promote(self, name, acker):
        for member in (name, acker):
            await self.confirm_role(member, FENCED_ROLE)
        members = {
            member: ManifestMember(
                instance_id="",
                host="host",
                zone="a",
                agent_address=self.settings.listen_address,
                has_data=True,
            )
            for member in self.configurations
        }
        manifest = Manifest(
            cluster_id=self.configurations[name].cluster_id,
            version=self.configurations[name].version,
            primary=None,
            checkpoint=EMPTY_GTID_SET,
            ack_count=1,
            replica_count=2,
            last_instance_number=4,
            members=tuple(members.items()),
        )
        await self.confirm_configuration(name, backup=self.spec, manifest=manifest)
        await self.confirm_role(name, PrimaryRole(1, WAIT_TIMEOUT, allowed_replicas=frozenset({acker})))
        await self.confirm_role(acker, ReplicaRole(self.get_peer(name), acking=True))
        await self.wait_until(name, lambda seen: seen.is_gate_open)

    async def stop_instance(self, name, lifecycle=Lifecycle.STOPPED):
        await self.send_configuration(name, lifecycle=lifecycle, role=FENCED_ROLE, backup=UNSET)
        await self.wait_for_state(name, InstanceState(lifecycle.value))


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    for name, value in (("SEGMENT_INTERVAL", 0.1), ("POLL_INTERVAL", 0.05), ("REPOSITORY_LIFETIME", 1.0)):
        monkeypatch.setattr(archiver, name, value)
    monkeypatch.setattr(archiver, "MAX_RETRY_DELAY", 0.2)
    monkeypatch.setattr(maintenance, "MIN_POLL_INTERVAL", 0.1)
    cluster = ArchivedCluster(tmp_path)
    await cluster.start_agent()
    try:
        await cluster.create_cluster(REPLICA)
        await cluster.confirm_configuration(PRIMARY, backup=cluster.spec)
        await cluster.wait_until_archived()
        yield cluster
    finally:
        await cluster.close()


async def test_a_commit_is_archived_only_with_its_acks(cluster):
    """Without semi-sync the engine applies the waiting commit, behind a gate that cannot open."""
    write = await cluster.start_waiting_write()
    instance, logged_at = cluster.host.instances[PRIMARY], time.time()
    await cluster.wait_for_archive(
        PRIMARY,
        lambda _: instance.ack_evidence.confirmed.time > logged_at or not instance.observation.is_gate_open,
    )
    await cluster.confirm_role(REPLICA, FENCED_ROLE)
    acknowledged_set = (await instance.engine.read_status()).applied_set
    cluster.call_admin(PRIMARY, "set_ack_count", ack_count=None)
    await write
    await cluster.wait_until(PRIMARY, lambda seen: seen.exposure and not seen.applied_set <= acknowledged_set)
    await cluster.confirm_configuration(PRIMARY)
    confirmed_set = instance.ack_evidence.confirmed.gtid_set
    assert confirmed_set <= acknowledged_set
    await cluster.wait_for_archive(PRIMARY, lambda status: status.archived_set == confirmed_set)

    cluster.set_faults(REPLICA, lose_acks=False)
    await cluster.attach_replica(REPLICA)
    await cluster.wait_until(PRIMARY, lambda seen: seen.is_gate_open)
    await cluster.wait_until_archived()
    assert len(await cluster.read_runs()) == 1


async def replace_members_during_an_outage(cluster, lifecycle):
    """Return a transaction that only the logs of the two former members have."""
    await cluster.disconnect_bucket()
    assert await cluster.write_key() == "OK"
    applied_set = (await cluster.host.instances[PRIMARY].engine.read_status()).applied_set
    for name in (SECOND_REPLICA, "orders-4"):
        await cluster.confirm_configuration(name, provisioning=cluster.create_clone_order())
        await cluster.attach_replica(name)
    assert applied_set <= cluster.observations[SECOND_REPLICA].purged_set
    await cluster.change_role(PRIMARY, write_mode=WriteMode.READ_ONLY)
    final_set = cluster.observations[PRIMARY].held_set
    for name in (SECOND_REPLICA, "orders-4"):
        await cluster.wait_until(name, lambda seen: final_set <= seen.applied_set)
    for name in (PRIMARY, REPLICA):
        await cluster.stop_instance(name, lifecycle)
    await cluster.promote(SECOND_REPLICA, "orders-4")
    cluster.connect_bucket()
    return applied_set


async def test_a_new_primary_archives_from_a_stopped_copy_what_its_log_lacks(cluster):
    await replace_members_during_an_outage(cluster, Lifecycle.STOPPED)
    await cluster.wait_until_archived(SECOND_REPLICA)
    assert len(await cluster.read_runs()) == 1


async def test_lost_log_is_reported_as_a_gap(cluster, monkeypatch):
    monkeypatch.setattr(archiver, "GAP_TIMEOUT", 0.5)
    lost_set = await replace_members_during_an_outage(cluster, Lifecycle.DELETED)
    assert "the log lacks" in await cluster.wait_for_notice(SECOND_REPLICA, "archive_gap")
    await cluster.wait_until_archived(SECOND_REPLICA)
    await cluster.wait_for_archive(SECOND_REPLICA, lambda status: status.needs_backup and not status.error)
    first_set, second_set = await cluster.read_runs()
    assert not second_set & lost_set
    assert not lost_set - cluster.observations[PRIMARY].purged_set <= first_set


async def test_a_history_that_lacks_archived_commits_begins_a_new_run(cluster, monkeypatch):
    monkeypatch.setattr(archiver, "GAP_TIMEOUT", 0.5)
    await cluster.confirm_configuration(SECOND_REPLICA, provisioning=cluster.create_clone_order())
    donor = cluster.get_peer(SECOND_REPLICA)
    await cluster.confirm_configuration("orders-4", provisioning=cluster.create_clone_order(donor=donor))
    await cluster.wait_until_archived()
    await cluster.promote(SECOND_REPLICA, "orders-4")
    assert "the cluster lacks" in await cluster.wait_for_notice(SECOND_REPLICA, "archive_gap")
    # The former primary still commits with its own acker, and must not continue either run.
    assert await cluster.write_key(PRIMARY) == "OK"
    await cluster.wait_until_archived(SECOND_REPLICA)
    await cluster.wait_until_archived(SECOND_REPLICA)
    _, second_set = await cluster.read_runs()
    assert not second_set.select_uuid(cluster.observations[PRIMARY].incarnation)


async def test_an_agent_with_another_key_does_not_begin_a_run(cluster, monkeypatch):
    monkeypatch.setattr(archiver, "GAP_TIMEOUT", 0.0)
    await cluster.disconnect_bucket()
    create_key_file(cluster.bucket.with_name("key"))
    await cluster.wait_for_archive(PRIMARY, lambda status: "not in the key file" in (status.error or ""))
    monkeypatch.setattr(
        archiver, "find_last_number", attempts := mock.AsyncMock(wraps=archiver.find_last_number)
    )
    for count in (3, 6, 9):
        assert await cluster.write_key() == "OK"
        await cluster.wait_for_archive(PRIMARY, lambda _, count=count: attempts.await_count >= count)
    cluster.connect_bucket()
    await cluster.wait_until_archived()
    assert len(await cluster.read_runs()) == 1


async def test_retention_continues_while_the_storage_is_full(cluster, monkeypatch):
    error = StorageError("No space left on device")
    monkeypatch.setattr(archiver.SegmentUpload, "commit_segment", mock.AsyncMock(side_effect=error))
    assert await cluster.write_key() == "OK"
    await cluster.wait_for_archive(PRIMARY, lambda status: status.error)
    monkeypatch.setattr(maintenance, "MAX_CATALOG_AGE", 0.0)
    monkeypatch.setattr(maintenance, "apply_retention", apply_retention := mock.AsyncMock(return_value=False))
    # The first call can belong to a pass that began before the error.
    await cluster.wait_for_archive(PRIMARY, lambda _: apply_retention.call_count >= 2)


async def test_a_deletion_archives_the_last_acknowledged_commit_and_no_waiting_one(cluster, monkeypatch):
    monkeypatch.setattr(archiver, "SEGMENT_INTERVAL", 3600.0)
    monkeypatch.setattr(supervisor, "UNRESPONSIVE_TIMEOUT", WAIT_TIMEOUT)
    engine = cluster.host.instances[PRIMARY].engine
    assert await cluster.write_key() == "OK"
    acknowledged_set = (await engine.read_status()).applied_set
    write = await cluster.start_waiting_write()
    await cluster.confirm_role(REPLICA, FENCED_ROLE)
    status = await engine.read_status()
    waiting_set = status.held_set - status.applied_set
    assert waiting_set

    await cluster.send_configuration(PRIMARY, role=FENCED_ROLE, disposition=Disposition.DELETION)

    observation = await cluster.wait_until(PRIMARY, lambda seen: seen.archive and seen.archive.is_complete)
    assert await write != "OK"
    assert acknowledged_set <= observation.archive.archived_set
    assert not waiting_set & observation.archive.archived_set
