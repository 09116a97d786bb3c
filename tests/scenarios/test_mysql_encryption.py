"""An encrypted cluster under load, with every secret rotated during a clone."""

import subprocess
from pathlib import Path

import pytest

from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from tests.cli.test_guides import read_blocks
from tests.scenarios.test_bases import DATA_SIZE, follow_clone, load_random_data, start_partial_clone
from tests.support.encryption import decrypt_export, find_files_with_text
from tests.support.scenario import CLUSTER, SHORT_DRAIN_TIMEOUT, SUCCESS, TIMEOUT

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]

CARD_NUMBER = "card-4000123412341234"
ACCOUNT_QUERY = """
    SELECT user, host, authentication_string, user_attributes ->> '$.additional_password' FROM mysql.user
        WHERE (user LIKE 'ackctl%' OR user = 'root') AND authentication_string != ''
"""


def kill_before_first_checkpoint(scenario, name):
    directory = scenario.fleet.get_instance(name).runtime_directory

    def is_recovered():
        is_marked = (directory / "awaits-checkpoint").exists()
        return is_marked and "Server socket created" in (directory / "error.log").read_text()

    wait_until(is_recovered, f"the first recovery of {name}", TIMEOUT)
    scenario.inject(faults.Kill(name))


def test_rotation_during_a_clone_and_before_a_reuse_fails_no_write(start_scenario, mysqld_path):
    def can_log_in_as_root(name, option_text):
        path = scenario.fleet.directory / "root.cnf"
        socket_path = scenario.fleet.get_instance(name).runtime_directory / "mysqld.sock"
        path.write_text(option_text)
        command = [
            mysqld_path.with_name("mysql"),
            f"--defaults-file={path}",
            "--socket=mysqld.sock",
            "-eDO 1",
        ]
        return subprocess.run(command, cwd=socket_path.parent, capture_output=True).returncode == 0

    def read_runtime_file(name):
        return (scenario.fleet.get_instance(scenario.primary).runtime_directory / name).read_text()

    with start_scenario(host_count=4, mysql={"encryption": True}, removal_retention="1h") as scenario:
        primary, (retained, donor) = scenario.primary, scenario.replicas
        scenario.run_as_root(primary, f"INSERT INTO app.single_write VALUES ('{CARD_NUMBER}')")
        old_login, old_certificate = map(read_runtime_file, ("root.cnf", "cluster.pem"))
        old_hashes = {row[2] for row in scenario.run_as_root(primary, ACCOUNT_QUERY)}
        assert can_log_in_as_root(primary, old_login)
        scenario.declare_slow_clones(600, replicas=3)
        status = scenario.wait_for_status(lambda status: status.instances[-1].state == "cloning")
        added = status.instances[-1].name

        scenario.fleet.run_command("rotate-passwords", CLUSTER)
        _, table_rotation, log_rotation = read_blocks("encryption.md", "sql")
        scenario.run_as_root(primary, table_rotation)
        for name in (primary, retained, donor):
            scenario.run_as_root(name, log_rotation)
            wait_until(
                lambda name=name: all(row[3] for row in scenario.run_as_root(name, ACCOUNT_QUERY)),
                f"the second passwords of {name}",
                TIMEOUT,
            )
        scenario.declare(max_clone_rate="200MB/s")
        kill_before_first_checkpoint(scenario, added)
        scenario.fleet.run_command("wait", CLUSTER)
        assert len(scenario.get_events("advance_rotation")) == 2
        assert old_certificate not in read_runtime_file("cluster.pem")

        # The retained copy misses a whole rotation.
        scenario.fleet.run_command("resize", CLUSTER, "--replicas", "2", "--remove", retained, "--wait")
        scenario.fleet.run_command("rotate-passwords", CLUSTER, "--wait")
        scenario.fleet.run_command("resize", CLUSTER, "--replicas", "3", "--wait")
        for name in (primary, retained, donor, added):
            accounts = scenario.run_as_root(name, ACCOUNT_QUERY)
            assert accounts and not [row for row in accounts if row[2] in old_hashes or row[3]]
            assert not can_log_in_as_root(name, old_login)
        assert len(scenario.get_events("start_clone")) == 1
        assert not find_files_with_text(scenario.fleet.directory, CARD_NUMBER)
        assert not scenario.finish()


def test_crashed_primary_rejoins_and_exports_no_clear_row(start_scenario):
    with start_scenario(host_count=3, mysql={"encryption": True}) as scenario:
        primary = scenario.primary
        scenario.run_as_root(primary, "CREATE TABLE app.clear (id INT PRIMARY KEY) ENCRYPTION = 'N'")
        with scenario.inject(faults.Partition(scenario.replicas, peers=primary)):
            assert scenario.write(primary) != SUCCESS
            scenario.inject(faults.Kill(primary))
            (event,) = scenario.wait_for_events("tail_cut")
        scenario.wait_for_status(lambda status: status.primary != primary and status.state == "ready")
        assert not scenario.get_events("start_clone") and not scenario.get_events("mark_errant")
        assert "### INSERT" in decrypt_export(Path(event.message.rpartition(" ")[2]))
        assert not find_files_with_text(scenario.fleet.directory / "nodes", "### INSERT")
        assert "app/clear is not encrypted" in scenario.wait_for_events("encryption")[0].message


def test_interrupted_clone_resumes_as_a_delta_across_a_master_key_rotation(start_scenario):
    with start_scenario(replicas=1, rate=20, mysql={"encryption": True}) as scenario:
        scenario.run_as_root(scenario.primary, f"INSERT INTO app.single_write VALUES ('{CARD_NUMBER}')")
        load_random_data(scenario)
        # Only the random rows do not compress, so a full clone sends a little more than DATA_SIZE.
        recipient = start_partial_clone(scenario, 0.6)
        with scenario.inject(faults.Kill(f"host:{recipient}")):
            assert list((scenario.fleet.get_instance(recipient).directory / "bases").rglob("blobs.ibd"))
            scenario.run_as_root(scenario.primary, "ALTER INSTANCE ROTATE INNODB MASTER KEY")
            assert not find_files_with_text(scenario.fleet.directory, CARD_NUMBER)

        retry = follow_clone(scenario, 2)
        assert retry.has_basis and retry.link_bytes < 0.75 * DATA_SIZE
        scenario.wait_until_ready()
        query = "CHECKSUM TABLE app.blobs, app.single_write"
        assert scenario.run_as_root(recipient, query) == scenario.run_as_root(scenario.primary, query)
        assert not find_files_with_text(scenario.fleet.directory, CARD_NUMBER)


def test_errant_row_is_only_in_the_encrypted_export(start_scenario):
    with start_scenario(host_count=4, mysql={"encryption": True}) as scenario:
        errant = scenario.replicas[0]
        with scenario.inject(faults.Pause(f"agent:{errant}")):
            scenario.run_as_root(
                errant,
                f"SET GLOBAL super_read_only = OFF; INSERT INTO app.single_write VALUES ('{CARD_NUMBER}'); "
                "SET GLOBAL super_read_only = ON",
            )
        (event,) = scenario.wait_for_events("errant_export")
        assert CARD_NUMBER in decrypt_export(Path(event.message.rpartition(" ")[2]))
        scenario.wait_until_ready()
        assert not find_files_with_text(scenario.fleet.directory, CARD_NUMBER)
        assert not scenario.finish()


def test_existing_cluster_is_encrypted_by_the_steps_of_the_guide(start_scenario):
    with start_scenario(host_count=4, drain_timeout=SHORT_DRAIN_TIMEOUT) as scenario:
        scenario.run_as_root(scenario.primary, "CREATE TABLE app.payments (card CHAR(32) PRIMARY KEY)")
        scenario.declare(mysql={"encryption": True})
        scenario.fleet.run_command("restart", CLUSTER, "--wait")
        primary = scenario.get_status().primary
        scenario.run_as_root(primary, read_blocks("encryption.md", "sql")[0])
        scenario.run_as_root(primary, f"INSERT INTO app.payments VALUES ('{CARD_NUMBER}')")
        scenario.declare(replicas=3)
        scenario.fleet.run_command("wait", CLUSTER)
        for instance in scenario.get_status().instances:
            scenario.run_as_root(instance.name, "FLUSH LOCAL TABLES app.payments FOR EXPORT")
            assert scenario.run_as_root(instance.name, "SELECT card FROM app.payments") == ((CARD_NUMBER,),)
        assert len(scenario.get_events("start_clone")) == 1
        assert not find_files_with_text(scenario.fleet.directory, CARD_NUMBER)


@pytest.mark.parametrize("advance_count", [1, 2])
def test_rotation_completes_after_the_primary_crashes_in_it(start_scenario, advance_count):
    with start_scenario(host_count=3, mysql={"encryption": True}) as scenario:
        old_hashes = {row[2] for row in scenario.run_as_root(scenario.primary, ACCOUNT_QUERY)}
        scenario.fleet.run_command("rotate-passwords", CLUSTER)
        scenario.wait_for_events("advance_rotation", advance_count)
        with scenario.inject(faults.Kill(f"host:{scenario.primary}")):
            scenario.wait_for_events("promote")
            scenario.wait_for_writes()
        for instance in scenario.wait_until_ready().instances:
            accounts = scenario.run_as_root(instance.name, ACCOUNT_QUERY)
            assert accounts and not [row for row in accounts if row[2] in old_hashes or row[3]]
        assert len(scenario.get_events("advance_rotation")) == 2
        assert not scenario.get_events("start_clone")
