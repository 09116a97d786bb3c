"""What a repository can restore and delete. Segment N holds transaction N, and ends at the time N."""

import random
import shutil

import msgspec
import pytest

from ackctl.backup import layout, leases, segments
from ackctl.backup.catalog import MAX_SEGMENT_ERROR_COUNT, apply_retention, load_catalog, plan_restore
from ackctl.backup.errors import BackupError
from ackctl.backup.keys import BackupKeys
from ackctl.backup.object_store import ObjectStore
from ackctl.backup.repository import Repository
from ackctl.config.spec import ClusterSpec
from ackctl.protocol.archive import Segment, merge_intervals
from ackctl.protocol.backup import BackupManifest
from ackctl.protocol.configuration import Version
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet

OLD_KEY, KEY = bytes(32), b"k" * 32


def create_set(last, first=1):
    return GtidSet.from_intervals([("a", first, last)] * (last >= first))


@pytest.fixture
def repository(tmp_path, monkeypatch):
    for module in (layout, segments):
        monkeypatch.setattr(module, "SEGMENTS_PER_DIRECTORY", 7)
    monkeypatch.setattr(segments, "PART_SIZE", 1)
    monkeypatch.setattr(leases, "WRITE_TIMEOUT", 300.0)
    return Repository(ObjectStore(tmp_path.as_uri()), BackupKeys([KEY]), "payments", "id")


def get_path(tmp_path, number):
    return tmp_path / "payments/id" / layout.get_segment_name(number)


async def write_run(repository, first, last, run_number=None):
    run_number = first if run_number is None else run_number
    for number in range(first, last + 1):
        upload = segments.SegmentUpload(repository, number)
        await upload.add_chunk(b"part")
        await upload.commit_segment(
            Segment(
                number=number,
                run_number=run_number,
                version=Version(1, 1),
                gtid_set=create_set(number, number) if number > run_number else EMPTY_GTID_SET,
                end_set=create_set(number),
                end_time=number,
            )
        )


async def write_backup(repository, first, last, tail=EMPTY_GTID_SET):
    manifest = BackupManifest(
        backup_id=f"{last:03}-{first}",
        cluster="payments",
        cluster_id="id",
        instance="payments-2",
        term=(1, 1),
        primary_incarnation="a",
        spec=ClusterSpec(engine="sim", replicas=1, ack_count=1, ack_floor=1),
        engine_version="",
        gtid_set=create_set(first),
        max_gtid_set=create_set(last) | tail,
        started_at=first,
        finished_at=last,
        run_id="run",
        chunk_count=1,
        data_size=1,
        stored_size=1,
    )
    await repository.write(f"{layout.get_backup_directory(manifest.backup_id)}/run/chunk", b"")
    await repository.write(layout.get_manifest_name(manifest.backup_id), msgspec.msgpack.encode(manifest))


async def get_intervals(repository):
    return merge_intervals((await load_catalog(repository)).intervals)


async def get_plan(repository, to_time=None, before_gtid=None):
    _, plan, _ = await plan_restore(repository, to_time, before_gtid)
    return plan.backup_id, plan.first_segment, plan.last_segment


async def test_a_restore_takes_the_newest_backup_before_its_target(repository):
    await write_run(repository, 0, 30)
    await write_backup(repository, 3, 5)
    await write_backup(repository, 15, 20)
    await write_backup(repository, 24, 25, tail=GtidSet.parse("discarded:1"))
    assert await get_intervals(repository) == [(5, 30)]
    assert await get_plan(repository) == ("020-15", 16, 30)
    assert await get_plan(repository, to_time=19.5) == ("005-3", 4, 20)
    assert await get_plan(repository, before_gtid="a:20") == ("005-3", 4, 20)
    assert await get_plan(repository, before_gtid="A:21") == ("020-15", 16, 21)
    for arguments, message in (
        ({"to_time": 4}, r"cannot be restored.* can restore 1970-01-01T00:00:05.000Z to 1970-01-01T00:00:30"),
        ({"to_time": 31}, "cannot be restored"),
        ({"before_gtid": "a:5"}, "follows no backup"),
        ({"before_gtid": "a:31"}, "is not in the archive"),
        ({"before_gtid": "a:6-7"}, "expected one GTID"),
        ({"before_gtid": ""}, "expected one GTID"),
    ):
        with pytest.raises(BackupError, match=message):
            await get_plan(repository, **arguments)


async def test_a_backup_without_an_archive_restores_its_own_point(repository):
    with pytest.raises(BackupError, match="has no usable backup"):
        await get_plan(repository)
    await write_backup(repository, 3, 5)
    assert await get_plan(repository) == ("005-3", 0, -1)


@pytest.mark.parametrize("cause", ["new_run", "deleted_segment", "damaged_end"])
async def test_no_restore_silently_ends_at_a_gap(repository, tmp_path, cause):
    await write_run(repository, 0, 10)
    await write_backup(repository, 3, 5)
    await write_run(repository, 11, 11 if cause == "damaged_end" else 20, None if cause == "new_run" else 0)
    if cause == "deleted_segment":
        get_path(tmp_path, 11).unlink()
    elif cause == "damaged_end":
        get_path(tmp_path, 11).write_bytes(get_path(tmp_path, 10).read_bytes())
    assert await get_intervals(repository) == [(5, 10)]
    with pytest.raises(BackupError, match="name a time with --to-time"):
        await get_plan(repository)
    assert await get_plan(repository, to_time=10) == ("005-3", 4, 10)
    if cause != "damaged_end":
        await write_backup(repository, 13, 15)
        assert await get_intervals(repository) == [(5, 10), (15, 20)]
        assert await get_plan(repository) == ("015-13", 14, 20)


@pytest.mark.parametrize(
    ("number", "expected_intervals"), [(11, [(5, 10), (15, 20)]), (20, [(5, 19)]), (2, [(5, 20)])]
)
async def test_no_interval_needs_a_missing_part(repository, tmp_path, number, expected_intervals):
    await write_run(repository, 0, 20)
    await write_backup(repository, 3, 5)
    await write_backup(repository, 13, 15)
    (path,) = tmp_path.glob(f"*/*/{layout.get_part_name(number, '*', 0)}")
    path.unlink()
    assert await get_intervals(repository) == expected_intervals
    (error,) = (await load_catalog(repository)).errors
    assert error.endswith(f"{path.name} does not exist")
    if number > 5:
        with pytest.raises(BackupError, match=path.name):
            await get_plan(repository, to_time=number)


async def test_without_any_part_only_the_backup_is_restorable(repository, tmp_path):
    await write_run(repository, 0, 30)
    await write_backup(repository, 3, 5)
    shutil.rmtree(tmp_path / "payments/id" / layout.PARTS_DIRECTORY)
    assert await get_intervals(repository) == [(5, 5)]
    assert len((await load_catalog(repository)).errors) == MAX_SEGMENT_ERROR_COUNT
    with pytest.raises(BackupError, match="name a time with --to-time"):
        await get_plan(repository)


async def test_a_removed_key_or_a_damaged_start_only_shortens_the_archive(repository, tmp_path):
    await write_run(Repository(repository.store, BackupKeys([OLD_KEY]), "payments", "id"), 0, 9)
    await write_run(repository, 10, 20, 0)
    await write_backup(repository, 13, 15)
    catalog = await load_catalog(repository)
    assert [(run.first.number, run.last.number) for run in catalog.runs] == [(10, 20)]
    assert "not in the key file" in catalog.errors[0]
    get_path(tmp_path, 10).write_bytes(b"")
    assert await get_plan(repository) == ("015-13", 14, 20)


@pytest.mark.parametrize("seed", range(12))
async def test_retention_keeps_every_point_after_its_limit(repository, seed):
    generator = random.Random(seed)
    gap = generator.randrange(5, 40)
    await write_run(repository, 0, gap - 1)
    await write_run(repository, gap, 40)
    for last in generator.sample(range(2, 41), 6):
        tail = GtidSet.parse("discarded:1" * (generator.random() < 0.2))
        await write_backup(repository, max(1, last - generator.randrange(8)), last, tail)

    async def list_plans(oldest_time):
        times = [time for time in range(oldest_time, 41) if any(a <= time <= b for a, b in intervals)]
        return [await get_plan(repository, to_time=time) for time in times]

    intervals, object_count = (
        await get_intervals(repository),
        len(await repository.store.list_names("payments")),
    )
    for oldest_time in (15, 30, 40):
        expected_plans = await list_plans(oldest_time)
        await apply_retention(repository, await load_catalog(repository), oldest_time)
        assert await list_plans(oldest_time) == expected_plans
    assert len(await repository.store.list_names("payments")) < object_count


async def test_retention_deletes_all_that_precedes_the_needed_backup(repository):
    await write_run(repository, 0, 20)
    await write_backup(repository, 3, 5)
    await write_backup(repository, 15, 17)
    assert not await apply_retention(repository, await load_catalog(repository), 16)
    assert await apply_retention(repository, await load_catalog(repository), 1000)
    assert await repository.list_names("backups") == ["017-15/manifest", "017-15/run/chunk"]
    for directory, object_count in ((layout.LOG_DIRECTORY, 2), (layout.PARTS_DIRECTORY, 1)):
        numbers = [int(name[10:22]) for name in await repository.list_names(directory)]
        assert numbers == sorted([16, 17, 18, 19, 20] * object_count)


@pytest.mark.parametrize("ending", ["expiry", "damage"])
async def test_retention_keeps_a_leased_backup_and_its_log(repository, tmp_path, monkeypatch, ending):
    await write_run(repository, 0, 20)
    for first, last in ((1, 2), (3, 5), (15, 17)):
        await write_backup(repository, first, last)
    catalog, expected_plan = await load_catalog(repository), await get_plan(repository, to_time=10)
    await leases.write_lease(repository, "005-3")
    await apply_retention(repository, catalog, 1000)
    assert await get_intervals(repository) == [(5, 20)]
    assert await get_plan(repository, to_time=10) == expected_plan

    if ending == "expiry":
        monkeypatch.setattr(leases, "LEASE_DURATION", -3600)
        await leases.write_lease(repository, "005-3")
    else:
        (tmp_path / "payments/id" / layout.get_lease_name("005-3")).write_bytes(b"")
    await apply_retention(repository, await load_catalog(repository), 1000)
    assert await repository.list_names("backups") == ["017-15/manifest", "017-15/run/chunk"]


async def test_retention_reads_the_lease_of_a_fleet_with_another_active_key(repository):
    await write_run(repository, 0, 8)
    for first, last in ((1, 2), (5, 6)):
        await write_backup(repository, first, last)
    other_repository = Repository(repository.store, BackupKeys([b"o" * 32, KEY]), "payments", "id")
    await leases.write_lease(other_repository, "002-1")
    await apply_retention(repository, await load_catalog(repository), 1000)
    assert await get_intervals(repository) == [(2, 8)]


async def test_a_backup_that_ends_after_the_archive_gets_all_archived_transactions(repository):
    """Its replica had received 12 transactions, but can have applied only 3."""
    await write_run(repository, 0, 10)
    await write_backup(repository, 3, 12)
    assert await get_plan(repository) == await get_plan(repository, to_time=12) == ("012-3", 4, 10)


@pytest.mark.parametrize("damaged_numbers", [[15], range(11, 19)])
async def test_damaged_segments_prevent_only_the_restores_that_need_them(
    repository, tmp_path, damaged_numbers
):
    """Each search of the run begins at segment 15."""
    await write_run(repository, 0, 30)
    await write_backup(repository, 3, 5)
    await write_backup(repository, 20, 22)
    for number in damaged_numbers:
        get_path(tmp_path, number).write_bytes(b"")
    assert await get_plan(repository, to_time=30) == ("022-20", 21, 30)
    assert await get_plan(repository, to_time=9.5) == ("005-3", 4, 10)
    for number in damaged_numbers:
        with pytest.raises(BackupError, match=layout.get_segment_name(damaged_numbers[0])):
            await get_plan(repository, to_time=number - 0.5)
    assert await apply_retention(repository, await load_catalog(repository), 25)
    assert await get_plan(repository, to_time=30) == ("022-20", 21, 30)
