"""An adopted server is shut down or rolled back while no agent watches. No acknowledged write may be lost."""

import shutil

import pytest

from ackctl.engines.log_volumes import DATA_STAMP_NAME
from ackctl.lab.local.processes import kill_processes
from ackctl.lab.waiting import wait_until
from tests.support.adoption import run_adopt
from tests.support.foreign_cluster import TIMEOUT, read_row_ids, run_write_load

pytestmark = pytest.mark.mysql

BLOCK_TIMEOUT = 180


def adopt_cluster(fleet, start_servers, server_count):
    """Return the servers, the primary first, and the content of each one's auto.cnf before the adoption."""
    primary, *replicas = servers = start_servers(*range(1, server_count + 1))
    primary.enable_source(ack_count=1)
    for replica in replicas:
        replica.follow_source(primary)
    identities = [(server.data_directory / "auto.cnf").read_bytes() for server in servers]
    result = run_adopt(fleet, servers, "--wait")
    assert result.returncode == 0, result.stdout + result.stderr
    return servers, identities


def take_snapshot(server):
    process = server.find_process()
    process.suspend()
    for directory in (server.data_directory, server.directory / "logs"):
        ignored_names = shutil.ignore_patterns(f"{DATA_STAMP_NAME}*")
        shutil.copytree(directory, directory.with_suffix(".snapshot"), ignore=ignored_names)
    process.resume()


def start_from_snapshot(server, identity):
    """The agent's stamps stay current, so only the UUID in `identity` reveals the rollback."""
    for directory in (server.data_directory, server.directory / "logs"):
        snapshot_directory = directory.with_suffix(".snapshot")
        for path in directory.glob(f"{DATA_STAMP_NAME}*"):
            shutil.copy(path, snapshot_directory)
        shutil.rmtree(directory)
        snapshot_directory.rename(directory)
    (server.data_directory / "auto.cnf").write_bytes(identity)
    server.start()
    server.wait_until_running()


def kill_agents(fleet, *servers):
    kill_processes([fleet.find_process(server.directory.name) for server in servers])


def wait_for_failover_result(fleet):
    fleet.wait_for_status(
        "payments",
        lambda status: (
            status.reason_code == "failover_unsafe"
            or any(instance.state == "wiped" for instance in status.instances)
            or (status.primary != "payments-1" and status.is_gate_open)
        ),
        BLOCK_TIMEOUT,
    )


def check_acknowledged_writes(fleet, load):
    status = fleet.wait_for_status("payments", lambda status: status.is_gate_open, BLOCK_TIMEOUT)
    (primary,) = (instance for instance in status.instances if instance.role == "primary")
    assert read_row_ids(primary.address) >= set(load.acknowledged_ids)
    return status


@pytest.mark.parametrize("is_agent_lost", [False, True])
def test_shutdown_of_a_primary_without_ackers_loses_no_write(fleet, start_servers, is_agent_lost):
    (primary, replica), _ = adopt_cluster(fleet, start_servers, 2)
    with run_write_load([primary.address]) as load:
        kill_agents(fleet, replica, *[primary] * is_agent_lost)
        replica.execute("STOP REPLICA IO_THREAD")
        process = primary.find_process()
        if is_agent_lost:
            wait_until(
                lambda: (
                    primary.execute("SHOW STATUS LIKE 'Rpl_semi_sync_source_wait_sessions'")[0]["Value"]
                    != "0"
                ),
                "a waiting commit",
                TIMEOUT,
            )
        process.terminate()
        wait_until(lambda: primary.find_process() != process, "the shutdown", TIMEOUT)
    fleet.start_process("host-2")
    if is_agent_lost:
        wait_for_failover_result(fleet)
        fleet.start_process("host-1")
    fleet.wait_until_ready("payments")
    check_acknowledged_writes(fleet, load)


def test_rolled_back_acker_with_its_old_uuid_is_not_promoted_without_its_writes(fleet, start_servers):
    (primary, acker), identities = adopt_cluster(fleet, start_servers, 2)
    take_snapshot(acker)
    fleet.wait_until_ready("payments")
    with run_write_load([primary.address]) as load:
        kill_agents(fleet, primary, acker)
        primary.kill()
        acker.kill()
    start_from_snapshot(acker, identities[1])
    fleet.start_process("host-2")
    wait_for_failover_result(fleet)
    assert fleet.get_status("payments").primary == "payments-1"
    fleet.start_process("host-1")
    fleet.wait_until_ready("payments")
    check_acknowledged_writes(fleet, load)


def test_rolled_back_primary_with_its_old_uuid_does_not_pass_for_the_same_run(fleet, start_servers):
    (primary, *_), identities = adopt_cluster(fleet, start_servers, 3)
    fleet.kill_nodes(fleet.layout.get_nodes("controller"))
    take_snapshot(primary)
    with run_write_load([primary.address]) as load:
        kill_agents(fleet, primary)
        primary.kill()
    start_from_snapshot(primary, identities[0])
    fleet.start_process("host-1")
    fleet.start_process("controller-1")
    assert check_acknowledged_writes(fleet, load).primary != "payments-1"
