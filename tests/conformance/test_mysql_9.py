"""Where MySQL 9 differs from 8.4. These tests use 9.x whichever series the others use."""

from dataclasses import replace

import pytest

from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import ApplierMode
from ackctl.engines.mysql.checks import foreign_keys
from ackctl.engines.mysql.configuration import files
from ackctl.lab.tools import install_package
from tests.support.engine_cluster import EngineCluster

pytestmark = pytest.mark.mysql


@pytest.fixture
async def cluster(tmp_path, template_directory):
    mysqld_path = install_package("mysql-9") / "bin" / "mysqld"
    async with EngineCluster(tmp_path, mysqld_path, template_directory / "mysql-9") as cluster:
        yield cluster


async def test_replace_of_a_parent_row_leaves_equal_copies(cluster, monkeypatch):
    monkeypatch.setattr(foreign_keys, "CHECK_INTERVAL", 0.0)
    with monkeypatch.context() as patch:
        patch.delitem(files.DEFAULT_OPTIONS, f"loose_{files.NATIVE_FOREIGN_KEYS}")
        (replica,) = await cluster.start_copies(1)
    (primary,) = await cluster.start_members(0, ack_count=None)
    await replica.attach_to(primary)

    await primary.execute_as_root(
        "USE app; CREATE TABLE parents (id INT PRIMARY KEY, value INT); "
        "CREATE TABLE children (id INT PRIMARY KEY, parent_id INT, "
        "FOREIGN KEY (parent_id) REFERENCES parents (id) ON DELETE CASCADE); "
        "INSERT INTO parents VALUES (1, 0), (2, 0); INSERT INTO children VALUES (1, 1), (2, 2); "
        "REPLACE INTO parents VALUES (1, 1)"
    )
    await replica.wait_until_applied(primary)
    for instance in (primary, replica):
        assert await instance.execute_as_root("SELECT GROUP_CONCAT(id) FROM app.children") == "2"
    assert (await primary.engine.read_status()).settings.pending_options == ()
    assert (await replica.engine.read_status()).settings.pending_options == (files.NATIVE_FOREIGN_KEYS,)

    (warning,) = (await replica.wait_for_status(lambda status: status.warnings)).warnings
    assert "the rows of app.children can differ" in warning.message and "restart" in warning.message
    assert not (await primary.engine.read_status()).warnings

    # The data of an earlier release has no view, and its server may have been restarted since.
    await primary.execute_as_root(f"DROP VIEW {files.FOREIGN_KEY_VERIFICATION_VIEW}")
    (warning,) = (await primary.wait_for_status(lambda status: status.warnings)).warnings
    assert "the rows of app.children can differ" in warning.message and "restart" not in warning.message
    await primary.execute_as_root(warning.message.split("`")[1])
    await primary.wait_for_status(lambda status: not status.warnings)


async def test_applier_changes_its_mode_although_the_options_have_no_workers(cluster):
    (replica,) = await cluster.start_copies(1)
    settings = MysqlSettings(replica.context.settings.options | {"replica_parallel_workers": "0"})
    await replica.engine.stop()
    replica.engine = replica.engine_class(replace(replica.context, settings=settings))
    await replica.start_process()
    await replica.detach()

    # An agent of release 0.3 left the applier in this state.
    await replica.execute_as_root(
        "STOP REPLICA; SET GLOBAL replica_preserve_commit_order = OFF; START REPLICA SQL_THREAD"
    )
    assert not (await replica.engine.read_status()).is_applier_ordered
    await replica.engine.set_applier_mode(ApplierMode.ORDERED)
    status = await replica.engine.read_status()
    assert status.is_applier_running and status.is_applier_ordered
