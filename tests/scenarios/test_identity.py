"""Second clusters after a loss of the store, and second names of an agent."""

import asyncio
import contextlib

import numpy as np
import pytest
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.client import ApiError
from ackctl.lab import faults
from ackctl.lab.experiment import run_experiment
from ackctl.lab.faults.store import apply_fleet_file
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.load.sessions import open_session
from ackctl.lab.waiting import wait_until
from tests.support.fleet_files import format_fleet_file
from tests.support.stored_records import read_host, read_record

CLUSTER = "payments"


def wait_for_reason(fleet, reason_code, cluster=CLUSTER):
    return fleet.wait_for_status(cluster, lambda status: status.reason_code == reason_code)


def get_hosts(status):
    return tuple(instance.host for instance in status.instances)


def read_configurations(fleet):
    return {instance.host: instance.configuration for instance in fleet.list_instances()}


async def read_write_ids(history, status):
    (address,) = (instance.address for instance in status.instances if instance.role == "primary")
    with contextlib.closing(await open_session(history.load, address, history.run_id)) as session:
        return set(await session.read_write_ids(np.unique(history.writes["key"]).tolist()))


def test_lost_store_creates_no_second_cluster_and_changes_neither_of_two(engine, tmp_path):
    fleet_file = format_fleet_file(engine=engine, replicas=1)
    with run_experiment(tmp_path, fleet_file, FleetOptions(host_count=4)) as experiment:
        fleet = experiment.fleet
        member_hosts = get_hosts(fleet.get_status(CLUSTER))
        secret = read_record(fleet, CLUSTER).cluster_secret
        with experiment.inject(faults.LoseStore()):
            with experiment.inject(faults.Kill(member_hosts)):
                apply_fleet_file(fleet, experiment.specs)
                assert all(host in wait_for_reason(fleet, "awaiting_hosts").reason for host in member_hosts)
                assert "--lost-host" in fleet.run_command("adopt", CLUSTER, check=False).stderr
            wait_for_reason(fleet, "adoption_required")
            wait_until(
                lambda: not fleet.run_command("adopt", CLUSTER, check=False).returncode, "the recovery"
            )
        assert read_configurations(fleet).keys() == set(member_hosts)
        verdict = experiment.finish()
        assert verdict.is_ok, verdict.describe()
        experiment.checker.stop()
        write_ids = asyncio.run(read_write_ids(verdict.histories[CLUSTER], fleet.get_status(CLUSTER)))

        # A wrong confirmation creates a second cluster, with the same instance names.
        with experiment.inject(faults.LoseStore()):
            other_hosts = {
                name: spec for name, spec in fleet.layout.get_host_specs().items() if name not in member_hosts
            }
            fleet.client.call(api.APPLY, api.ApplyRequest(hosts=other_hosts, clusters=experiment.specs))
            fleet.run_command("adopt", CLUSTER, "--create")
            fleet.wait_until_ready()
            configurations = read_configurations(fleet)
            apply_fleet_file(fleet, experiment.specs)
            status = wait_for_reason(fleet, "conflicting_histories")
            assert "--keep-history" in fleet.run_command("adopt", CLUSTER, check=False).stderr
            assert fleet.run_command("adopt", CLUSTER, "--keep-history", "none", check=False).returncode == 2
            assert read_configurations(fleet) == configurations

            histories = read_record(fleet, CLUSTER).mode.conflicting_histories
            (history_id,) = (history.history_id for history in histories if history.hosts[0] in member_hosts)
            assert history_id in status.reason
            fleet.run_command("adopt", CLUSTER, "--keep-history", history_id, "--wait")
        orphans = [instance for instance in fleet.list_instances() if instance.host in other_hosts]
        wait_until(lambda: not any(orphan.find_process() for orphan in orphans), "the exit of the orphans")
        assert {orphan.host for orphan in fleet.get_status(CLUSTER).orphans} == other_hosts.keys()

        term = read_record(fleet, CLUSTER).term
        fleet.kill_nodes([fleet.layout.get_node(host) for host in member_hosts])
        fleet.start_process(*member_hosts)
        wait_until(lambda: read_record(fleet, CLUSTER).term > term, "the next promotion", 180)
        status = wait_for_reason(fleet, "converged")
        assert write_ids and asyncio.run(read_write_ids(verdict.histories[CLUSTER], status)) == write_ids
        assert read_record(fleet, CLUSTER).cluster_secret == secret
        assert all(any(orphan.data_directory.iterdir()) for orphan in orphans)


def test_cluster_that_earlier_files_omitted_is_not_created_while_its_hosts_are_unreachable(tmp_path):
    fleet_file = format_fleet_file(CLUSTER, "orders", "ledger", replicas=1)
    with run_experiment(tmp_path, fleet_file, FleetOptions(host_count=9)) as experiment:
        fleet, specs = experiment.fleet, experiment.specs
        hosts = get_hosts(fleet.get_status("orders")), get_hosts(fleet.get_status("ledger"))
        with experiment.inject(faults.LoseStore()):
            orders_outage, ledger_outage = (experiment.inject(faults.Kill(names)) for names in hosts)
            apply_fleet_file(fleet, {name: specs[name] for name in (CLUSTER, "orders")})
            result = fleet.run_command("adopt", "*", check=False)
            assert result.returncode == 1 and "other clusters were recovered: 1" in result.stderr
            fleet.wait_until_ready(CLUSTER)
            orders_outage.heal()
            wait_until(lambda: not fleet.run_command("adopt", "*", check=False).returncode, "the recovery")
            fleet.wait_until_ready()

            apply_fleet_file(fleet, specs | {"new": specs[CLUSTER]})
            wait_for_reason(fleet, "awaiting_hosts", "ledger")
            wait_for_reason(fleet, "awaiting_hosts", "new")
            ledger_outage.heal()
            wait_for_reason(fleet, "adoption_required", "ledger")
            assert not wait_for_reason(fleet, "creation_unconfirmed", "new").instances
            fleet.run_command("adopt", "new", "--create", "--wait")
            assert fleet.get_status("ledger").reason_code == "adoption_required"
        assert {instance.host for instance in fleet.list_instances("ledger")} == set(hosts[1])


def test_second_name_of_an_agent_is_rejected_or_unused(engine, tmp_path):
    options = FleetOptions(host_count=4, has_own_subnet=False)
    with run_experiment(tmp_path, format_fleet_file(engine=engine), options) as experiment:
        fleet = experiment.fleet
        host = experiment.select_name("agent:replica")
        spec = fleet.layout.get_host_specs()[host]
        request = api.ApplyRequest(
            hosts={"alias": replace(spec, address=spec.address.replace("127.0.0.1", "localhost"))}
        )
        with pytest.raises(ApiError, match=f"host alias: .* as has host {host}"):
            fleet.client.call(api.APPLY, request)

        # While the agent is down, nothing shows that both addresses lead to it.
        wait_until(lambda: read_host(fleet, host).agent_id, "the stored agent_id")
        with experiment.inject(faults.Kill(host)):
            fleet.client.call(api.APPLY, request)
        experiment.resize(CLUSTER, replicas=3)
        fleet.wait_until_ready()
        term = read_record(fleet, CLUSTER).term
        experiment.inject(faults.Kill("primary")).heal()
        wait_until(lambda: read_record(fleet, CLUSTER).term > term, "the failover")
        experiment.wait_for_writes(CLUSTER)
        assert "alias" not in get_hosts(fleet.get_status(CLUSTER))
