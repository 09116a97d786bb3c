"""A primary that becomes read-only still examines each ALTER TABLE that it has logged."""

import asyncio
import threading

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.checks.renumbered_rows import RenumberingCheck
from tests.conformance.test_mysql_diverging_statements import count_marks
from tests.support.engine_cluster import wait_until
from tests.support.known_issues import mark_known_issue

pytestmark = pytest.mark.mysql

TABLE = (
    "CREATE TABLE app.t (id INT AUTO_INCREMENT KEY); INSERT INTO app.t VALUES (); "
    "BEGIN; INSERT INTO app.t VALUES (); ROLLBACK"
)
RENUMBERING = "ALTER TABLE app.t MODIFY id INT, ADD new_id INT AUTO_INCREMENT UNIQUE"


@pytest.fixture(autouse=True)
def disable_periodic_checks(monkeypatch):
    """Each task runs once, and then only if it is woken up."""
    monkeypatch.setattr("ackctl.engines.mysql.checks.periodic.INTERVAL", 3600)


async def run_check(server):
    """Return after a check that has begun after this call."""
    maintenance = server.engine._connection.maintenance
    check = maintenance._renumbering_check
    check.report_writable()
    maintenance._tasks["renumbered_rows"].wake_up()

    async def is_examined():
        return check._examined_report_count == check._writable_report_count

    await wait_until(is_examined)


async def start_cluster(cluster, replica_count=0):
    primary, *replicas = await cluster.start_members(replica_count, ack_count=None)
    for replica in replicas:
        await replica.attach_to(primary)
    await primary.execute_as_root(TABLE)
    await run_check(primary)
    return primary, *replicas


async def read_final_status(primary):
    await primary.engine.set_read_only(is_read_only=True)
    return await primary.wait_for_status(lambda status: not status.has_unexamined_log)


@pytest.mark.parametrize("is_reconnected", [False, True])
async def test_final_status_has_the_mark(series_cluster, is_reconnected):
    (primary,) = await start_cluster(series_cluster)
    await primary.execute_as_root(RENUMBERING)
    if is_reconnected:
        await primary.engine.set_read_only(is_read_only=True)
        await primary.engine.connect()
    assert count_marks(await read_final_status(primary)) == 1


async def test_final_status_has_the_mark_if_no_check_saw_the_server_writable(mysql_cluster):
    (primary,) = await start_cluster(mysql_cluster)
    await primary.engine.set_read_only(is_read_only=True)
    await run_check(primary)
    await primary.engine.set_read_only(is_read_only=False)
    await primary.engine.read_status()
    await primary.execute_as_root(RENUMBERING)
    assert count_marks(await read_final_status(primary)) == 1


async def test_only_a_new_alter_table_delays_the_final_status(mysql_cluster):
    (primary,) = await start_cluster(mysql_cluster)
    await primary.engine.set_read_only(is_read_only=True)
    assert not (await primary.engine.read_status()).has_unexamined_log
    await primary.engine.set_read_only(is_read_only=False)
    await primary.execute_as_root("ALTER TABLE app.t MODIFY id BIGINT AUTO_INCREMENT")
    await primary.engine.set_read_only(is_read_only=True)
    assert (await primary.engine.read_status()).has_unexamined_log
    assert count_marks(await read_final_status(primary)) == 0


async def test_failed_scan_is_reported_and_not_awaited(mysql_cluster, monkeypatch):
    def fail_scan(*_):
        raise EngineError("the key of the log is unavailable")

    (primary,) = await start_cluster(mysql_cluster)
    monkeypatch.setattr(RenumberingCheck, "_find_alterations", fail_scan)
    await primary.execute_as_root(RENUMBERING)
    status = await read_final_status(primary)
    assert "renumbered_rows" in [warning.kind for warning in status.warnings]


async def test_former_primary_gets_no_mark_once_it_replicates(mysql_cluster):
    primary, successor = await start_cluster(mysql_cluster, 1)
    await primary.execute_as_root(RENUMBERING)
    await successor.wait_until_applied(primary)
    await successor.detach()
    await successor.promote(None)
    await successor.engine.set_allowed_replicas(frozenset({primary.name}))
    await primary.engine.set_read_only(is_read_only=True)
    await primary.engine.set_source(successor.address, acking=False)
    await run_check(primary)
    assert count_marks(await read_final_status(primary)) == 0


async def test_renumbering_just_before_a_crash_of_the_primary_is_marked(mysql_cluster):
    primary, replica = await start_cluster(mysql_cluster, 1)
    await primary.execute_as_root(RENUMBERING)
    expected_id = await primary.execute_as_root("SELECT new_id FROM app.t")
    await replica.wait_until_applied(primary)
    await primary.restart_process()
    await replica.detach()
    await replica.promote(None)
    for server in (primary, replica):
        await run_check(server)
    mark_count = sum([count_marks(await server.engine.read_status()) for server in (primary, replica)])
    assert mark_count or await replica.execute_as_root("SELECT new_id FROM app.t") == expected_id


@pytest.mark.parametrize(
    ("statement", "expected_count"),
    [(RENUMBERING, 1), ("ALTER TABLE app.t MODIFY id BIGINT AUTO_INCREMENT", 0)],
    ids=["renumbering", "harmless"],
)
async def test_first_status_after_a_crash_has_the_mark(series_cluster, statement, expected_count):
    (primary,) = await start_cluster(series_cluster)
    await primary.execute_as_root(statement)
    await primary.restart_process()
    assert count_marks(await primary.engine.read_status()) == expected_count


@mark_known_issue("after a crash, no snapshot shows that the column had AUTO_INCREMENT before")
async def test_harmless_change_of_the_primary_key_before_a_crash_gets_no_mark(mysql_cluster):
    (primary,) = await start_cluster(mysql_cluster)
    await primary.execute_as_root(
        "ALTER TABLE app.t ADD amount INT; ALTER TABLE app.t DROP PRIMARY KEY, "
        "MODIFY id BIGINT NOT NULL AUTO_INCREMENT, MODIFY amount BIGINT, ADD PRIMARY KEY (id)"
    )
    await primary.restart_process()
    assert count_marks(await primary.engine.read_status()) == 0


async def test_scan_after_a_crash_outlasts_a_cancelled_connection(mysql_cluster, monkeypatch):
    find_alterations, patterns, release = RenumberingCheck._find_alterations, [], threading.Event()

    def find_after_release(check, start, server, pattern):
        patterns.append(pattern)
        release.wait(60)
        return find_alterations(check, start, server, pattern)

    async def is_scanning():
        return bool(patterns)

    (primary,) = await start_cluster(mysql_cluster)
    await primary.execute_as_root(RENUMBERING)
    monkeypatch.setattr(RenumberingCheck, "_find_alterations", find_after_release)
    restart = asyncio.create_task(primary.restart_process())
    await wait_until(is_scanning)
    restart.cancel()
    await asyncio.wait([restart])
    release.set()
    await primary.engine.connect()
    assert count_marks(await primary.engine.read_status()) == 1
    assert len(patterns) == len(set(patterns))


@mark_known_issue("only the primary's agent examines an ALTER TABLE, and a failover does not wait for it")
async def test_successor_has_the_numbers_of_a_renumbering_just_before_a_crash(mysql_cluster):
    primary, replica = await start_cluster(mysql_cluster, 1)
    await primary.execute_as_root(RENUMBERING)
    expected_id = await primary.execute_as_root("SELECT new_id FROM app.t")
    await replica.wait_until_applied(primary)
    await primary.engine.stop()
    await replica.detach()
    await replica.promote(None)
    await run_check(replica)
    mark_count = count_marks(await replica.engine.read_status())
    assert mark_count or await replica.execute_as_root("SELECT new_id FROM app.t") == expected_id
