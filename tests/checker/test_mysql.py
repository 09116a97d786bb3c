"""The load generator and the checker on real MySQL servers that no agent protects."""

from pathlib import Path

import pytest

from ackctl.api.mysql_account import MysqlAccount
from ackctl.lab.checker import Checker
from ackctl.lab.checker.mysql_source import query_as_root
from ackctl.lab.instances import InstanceLocation
from ackctl.lab.load import ClusterLoad, LoadGenerator
from tests.support.engine_cluster import APP_PASSWORD, EngineCluster, EngineInstance

pytestmark = pytest.mark.mysql

LOAD = ClusterLoad("test", 100, "mysql", mysql_account=MysqlAccount("app", APP_PASSWORD, "app"))
LOSS_KINDS = {"lost", "missing_value", "wrong_row", "diverged_copy"}


def get_location(instance: EngineInstance) -> InstanceLocation:
    return InstanceLocation(
        cluster="test",
        name=instance.name,
        engine="mysql",
        address=instance.address,
        data_directory=str(instance.context.data_directory),
        runtime_directory=str(instance.context.runtime_directory),
    )


@pytest.mark.parametrize(
    ("loses_writes", "expected"),
    [(False, set()), (True, LOSS_KINDS | {"below_floor", "under_replicated", "incomplete"})],
)
async def test_async_commits_and_their_loss_are_reported(
    tmp_path: Path, mysqld_path: Path, loses_writes: bool, expected: set[str]
) -> None:
    async with EngineCluster(tmp_path, mysqld_path, tmp_path / "template") as cluster:
        primary, replica = await cluster.start_members(replica_count=1, ack_count=1)
        await replica.attach_to(primary)
        locations = [get_location(primary), get_location(replica)]
        with (
            Checker(lambda: locations, tmp_path) as checker,
            LoadGenerator([LOAD], lambda: locations, tmp_path) as load,
        ):
            checker.start()
            checker.record_spec("test", replicas=1, ack_count=1, ack_floor=1)
            load.start()
            load.wait_for_successes("test", 50)
            if loses_writes:
                await replica.wait_until_applied(primary)
                await primary.engine.set_ack_count(None)
                await replica.detach()
                load.wait_for_successes("test", 200)
            histories = load.stop()
            if loses_writes:
                await primary.engine.set_read_only(is_read_only=True)
                await replica.promote(ack_count=None)
            report = checker.check(histories)
    assert {violation.kind for violation in report.violations} == expected, report.describe()


async def test_changes_outside_the_load_are_reported(tmp_path: Path, mysqld_path: Path) -> None:
    async with EngineCluster(tmp_path, mysqld_path, tmp_path / "template") as cluster:
        primary, replica = await cluster.start_members(replica_count=1, ack_count=1)
        await replica.attach_to(primary)
        await replica.engine.set_gate(is_open=True)
        locations = [get_location(primary), get_location(replica)]
        with (
            Checker(lambda: locations, tmp_path) as checker,
            LoadGenerator([LOAD], lambda: locations, tmp_path) as load,
        ):
            checker.start()
            checker.record_spec("test", replicas=1, ack_count=1, ack_floor=1)
            load.start()
            await replica.wait_until_applied(primary)
            load.wait_for_successes("test", 300)
            histories = load.stop()
            assert set(histories["test"].reads["is_primary"]) == {False, True}
            report = checker.check(histories)
            assert (report.violations, report.clusters[0].uncompared_copies) == ([], [])
            expected = set()
            for statement, kinds in [
                ("SET sql_log_bin = 0; CREATE TABLE app.unlogged (id INT PRIMARY KEY)", {"diverged_copy"}),
                ("UPDATE app.ackctl_account SET balance = balance + 1 LIMIT 1", {"wrong_balance"}),
                (
                    "UPDATE app.ackctl_entry SET payload = '' LIMIT 1",
                    {"missing_value", "refused_write_stored"},
                ),
            ]:
                await query_as_root(locations[0], statement)
                expected |= kinds
                assert {violation.kind for violation in checker.check(histories).violations} == expected
