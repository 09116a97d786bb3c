import asyncio
import os
import shutil
import tempfile

import pytest

from ackctl.agent.resources import deletion
from ackctl.agent.resources.deletion import DELETION_RATE, DELETION_STEP_SIZE, DeletionPacer
from ackctl.config.spec import SimSettings
from ackctl.engines.interface import EngineError
from ackctl.engines.log_volumes import LogLayout, store_layout
from ackctl.engines.sim.engine import SimEngine
from ackctl.protocol.configuration import Configuration, Version
from ackctl.protocol.disk import DiskPressure, FileSystem
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.log.purge import (
    LogFacts,
    LogHold,
    PurgeDecision,
    decide_purge,
    should_pause_receiver,
    yields_to_larger_log,
)
from tests.support.agent_harness import PRIMARY, REPLICA, WAIT_TIMEOUT

GB = 10**9
FILE_SET = GtidSet.parse("a:1-5")
CONFIGURATION = Configuration(
    cluster="db", instance="db-1", version=Version(1, 1), engine_settings=SimSettings(), cluster_secret=""
)


async def wait_until(predicate):
    async with asyncio.timeout(WAIT_TIMEOUT):
        while not predicate():
            await asyncio.sleep(0.005)


def create_sparse_file(path, size):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch()
    os.truncate(path, size)


@pytest.mark.parametrize(
    ("free_size", "managed_size", "expected"),
    [
        (800, 7000, "NONE"),
        (799, 7000, "LOW"),
        (399, 7000, "HIGH"),
        (199, 7000, "CRITICAL"),
        (99, 7000, "EXHAUSTED"),
        (0, 7000, "EXHAUSTED"),
        (10, 1, "NONE"),
    ],
)
def test_pressure_follows_free_space_and_the_share_of_the_instances(free_size, managed_size, expected):
    assert FileSystem(8000 * GB, free_size * GB, managed_size * GB).get_pressure() is DiskPressure[expected]


@pytest.mark.parametrize(
    ("later_size", "age", "is_purgeable", "later_file_count", "pressure", "expected"),
    [
        (99, 59, True, 9, "LOW", "keep"),
        (100, 0, True, 1, "NONE", "purge"),
        (0, 60, True, 1, "NONE", "purge"),
        (100, 60, False, 9, "HIGH", "await_hold"),
        (99, 59, True, 9, "HIGH", "purge_early"),
        (99, 59, False, 9, "HIGH", "await_hold"),
        (99, 59, False, 9, "CRITICAL", "purge_held"),
        (99, 59, False, 1, "EXHAUSTED", "keep"),
    ],
)
def test_purge_decision(later_size, age, is_purgeable, later_file_count, pressure, expected):
    log = LogFacts(
        hold=LogHold("db-1", 100, FILE_SET if is_purgeable else None, Version(1, 1)),
        pressure=DiskPressure[pressure],
        later_file_count=later_file_count,
        later_size=later_size,
        age=age,
        expiry=60,
        wait_duration=60,
    )
    assert decide_purge(FILE_SET, log, CONFIGURATION) == expected


def test_full_disk_asks_for_a_newer_hold_before_it_ends_one():
    log = LogFacts(hold=None, pressure=DiskPressure.EXHAUSTED, later_file_count=9, later_size=99)
    assert decide_purge(FILE_SET, log, CONFIGURATION) == "await_hold"


@pytest.mark.parametrize(
    ("backlog_size", "free_size", "is_paused", "expected"),
    [
        (500, 150, False, False),
        (500, 90, False, True),
        (10, 90, False, False),
        (500, 150, True, True),
        (500, 250, True, False),
        (0, 90, True, False),
    ],
)
def test_receiver_pauses_only_for_a_backlog_that_fills_the_disk(backlog_size, free_size, is_paused, expected):
    file_system = FileSystem(8000 * GB, free_size * GB, 7000 * GB)
    assert should_pause_receiver(backlog_size * GB, file_system, is_paused=is_paused) == expected


@pytest.mark.parametrize(
    ("decision", "size", "expected"),
    [("purge", 1, False), ("purge_early", 49, True), ("purge_early", 50, False), ("purge_held", 49, True)],
)
def test_pressure_purges_the_largest_logs_first(decision, size, expected):
    assert yields_to_larger_log(PurgeDecision(decision), size, 100) == expected


async def test_deletion_proceeds_in_paced_steps_and_resumes_after_a_restart(tmp_path, monkeypatch):
    pauses, sleep = [], asyncio.sleep

    async def record_pause(delay):
        if asyncio.current_task() is task:
            pauses.append((delay, deletion.measure_directory(tmp_path)))
        await sleep(0)

    for name in ("first", "second"):
        create_sparse_file(tmp_path / name / "app" / "table.ibd", 3 * DELETION_STEP_SIZE)
        await DeletionPacer(tmp_path / "trash").delete_directory(tmp_path / name)
        assert not (tmp_path / name).exists()
    pacer = DeletionPacer(tmp_path / "trash")
    task = asyncio.create_task(pacer.empty_trash_forever())
    monkeypatch.setattr(asyncio, "sleep", record_pause)
    await wait_until(lambda: not any((tmp_path / "trash").iterdir()) and pacer.pending_size == 0)
    task.cancel()
    for remaining_count in range(6):
        delay = next(delay for delay, size in pauses if size // DELETION_STEP_SIZE == remaining_count)
        assert delay >= DELETION_STEP_SIZE / DELETION_RATE


async def test_deletion_of_a_linked_directory_spares_what_other_links_refer_to(tmp_path):
    size, mount_point = 2 * DELETION_STEP_SIZE, tmp_path / "mount"
    create_sparse_file(tmp_path / "backup" / "table.ibd", size)
    (mount_point / "lost+found").mkdir(parents=True)
    (mount_point / "table.ibd").hardlink_to(tmp_path / "backup" / "table.ibd")
    (mount_point / "backup").symlink_to(tmp_path / "backup")
    (tmp_path / "data").symlink_to(mount_point)
    await DeletionPacer(tmp_path / "trash").delete_directory(tmp_path / "data")
    assert [path.name for path in mount_point.iterdir()] == ["lost+found"]
    assert (tmp_path / "backup" / "table.ibd").stat().st_size == size
    assert not (tmp_path / "data").is_symlink()


async def test_backlog_of_log_files_is_purged_singly_and_only_as_far_as_it_is_purgeable(agent, monkeypatch):
    agent.engine_settings = SimSettings(log_retention=0)
    await agent.create_cluster(REPLICA)
    engine = agent.host.instances[REPLICA].engine
    while len(files := (await engine.read_log_inventory()).files) < 8:
        assert await agent.write_key() == "OK"
    calls, purge_log = [], SimEngine.purge_log

    async def record_purge(engine, first_retained_file):
        calls.append(first_retained_file.path)
        await purge_log(engine, first_retained_file)

    monkeypatch.setattr(SimEngine, "purge_log", record_purge)
    everything = GtidSet.parse(f"{agent.observations[PRIMARY].incarnation}:1-1000000")
    await agent.send_message(LogHold(PRIMARY, 1, everything, Version(1, 0)))
    await agent.send_message(
        LogHold(REPLICA, 1, await engine.read_previous_set(files[5]), agent.configurations[REPLICA].version)
    )
    await wait_until(
        lambda: sum(item.awaits_log_hold for item in agent.host.disk.report.instances.values()) == 2
    )
    assert calls == [file.path for file in files[1:6]]


@pytest.mark.parametrize("purge_error", [None, EngineError("a backup holds its lock")])
async def test_sessions_that_prevent_a_purge_end_only_on_an_exhausted_disk(agent, monkeypatch, purge_error):
    agent.engine_settings = SimSettings(log_retention=0)
    await agent.create_cluster(REPLICA)
    while len((await agent.host.instances[REPLICA].engine.read_log_inventory()).files) < 4:
        assert await agent.write_key() == "OK"
    refusals, calls, free_size = [], set(), 20 * GB

    async def refuse_purge(engine, first_retained_file):
        refusals.append(engine.context.instance)
        if purge_error:
            raise purge_error

    async def end_log_holders(engine, *, includes_backups):
        calls.add((engine.context.instance, includes_backups, free_size))
        return 1

    async def read_file_system(monitor):
        return FileSystem(1000 * GB, free_size, 900 * GB)

    async def scan_disks():
        refusals.clear()
        for name in (PRIMARY, REPLICA):
            await agent.send_message(LogHold(name, 1, None, agent.configurations[name].version))
        await wait_until(lambda: set(refusals) == {PRIMARY, REPLICA})

    monkeypatch.setattr(SimEngine, "purge_log", refuse_purge)
    monkeypatch.setattr(SimEngine, "end_log_holders", end_log_holders)
    monkeypatch.setattr(agent.host.disk, "read_file_system", read_file_system)
    await scan_disks()
    free_size = 10 * GB
    await scan_disks()
    for name in (PRIMARY, REPLICA):
        await agent.wait_for_notice(name, "log_holders_ended")
    assert calls == {(PRIMARY, True, 10 * GB), (REPLICA, False, 10 * GB)}


async def test_pressure_on_a_log_volume_purges_only_the_log_on_it(agent, tmp_path, monkeypatch):
    agent.engine_settings = SimSettings(log_retention=0)
    await agent.create_cluster(REPLICA)
    engines = {name: agent.host.instances[name].engine for name in (PRIMARY, REPLICA)}
    while len(files := (await engines[REPLICA].read_log_inventory()).files) < 4:
        assert await agent.write_key() == "OK"
    primary_file = (await engines[PRIMARY].read_log_inventory()).files[0]
    parent = next(path for path in ("/dev/shm", "/var/tmp") if os.stat(path).st_dev != tmp_path.stat().st_dev)
    with tempfile.TemporaryDirectory(dir=parent) as volume:
        store_layout(engines[REPLICA].context, LogLayout(log_base=f"{volume}/log"))
        monkeypatch.setattr(
            shutil, "disk_usage", lambda path: (0, 900 * GB, 1 if str(path) == volume else 900 * GB)
        )
        for name in engines:
            await agent.send_message(LogHold(name, GB, None, agent.configurations[name].version))
        await wait_until(lambda: not os.path.exists(files[0].path))
        await wait_until(lambda: agent.host.disk.report.get_max_pressure() is DiskPressure.EXHAUSTED)
    report = agent.host.disk.report
    assert list(report.instances[REPLICA].log_volumes) == [volume]
    assert report.file_system.get_pressure() is DiskPressure.NONE and os.path.exists(primary_file.path)
