"""Stores, backups, agent state, data directories, layouts and histories that each release wrote."""

import json

import pytest

from ackctl.api import types as api
from ackctl.controller.state.backup import restore_store
from ackctl.lab.checker import Checker
from ackctl.lab.fleet import LocalFleet
from ackctl.lab.load import ClusterLoad
from ackctl.lab.load.history import read_histories
from ackctl.lab.local.mysql import ensure_application_account
from ackctl.protocol.record import RequestedReplacement
from tests.support.fleet_files import format_fleet_file
from tests.support.old_release import RELEASE_COMMITS
from tests.support.scenario import CLUSTER
from tests.support.stored_records import get_config_path, read_record

OLD_SCRIPT = """
import json
from pathlib import Path

from ackctl.lab.experiment import run_experiment
from ackctl.lab.fleet import FleetOptions

directory, options = Path({directory!r}), FleetOptions(host_count=5, store={store!r}, etcd_member_count=1)
with run_experiment(directory, {fleet_file!r}, options, print_line=lambda line: None) as experiment:
    fleet = experiment.fleet
    experiment.wait_for_writes("payments", 100)
    writes = experiment.finish().histories["payments"].writes
    target, cordoned = fleet.layout.get_host_specs().keys() - {{item.host for item in fleet.list_instances()}}
    (directory / "fleet.toml").write_text({fleet_file!r} + "[limits]")
    fleet.run_command("pause", "payments", "--idempotency-key=old")
    if "sim" in {fleet_file!r}:
        fleet.run_command("apply", str(directory / "fleet.toml"), "--idempotency-key=apply")
    fleet.run_command("cordon", cordoned)
    fleet.run_command("replace", "payments", "payments-3", "--to-host", target)
    config_path = fleet.launcher.get_config_path(fleet.layout.get_node("controller-1"))
    fleet.run_command("store", "backup", str(directory / "backup"), "--config", str(config_path))
    messages = [event.message for event in fleet.get_events()]
    print(json.dumps([target, cordoned, messages, len(writes)]))
"""


def assert_writes_are_kept(fleet, engine, write_count):
    account = ensure_application_account(fleet.directory) if engine == "mysql" else None
    load = ClusterLoad(CLUSTER, 200.0, engine=engine, mysql_account=account)
    (run_directory,) = (fleet.directory / "load").iterdir()
    histories = read_histories(run_directory, {CLUSTER: load})
    assert len(histories[CLUSTER].writes) == write_count
    with Checker(
        lambda: [item.location for item in fleet.list_instances()], fleet.directory / "checker"
    ) as checker:
        checker.start()
        checker.record_spec(CLUSTER, replicas=2, ack_count=1, ack_floor=1)
        report = checker.check(histories)
    assert report.is_ok, report.describe()


@pytest.mark.parametrize("old_release", RELEASE_COMMITS, indirect=True)
@pytest.mark.parametrize(
    ("engine", "store"),
    [
        ("sim", "sqlite"),
        pytest.param("sim", "etcd", marks=pytest.mark.etcd),
        pytest.param("mysql", "sqlite", marks=pytest.mark.mysql),
    ],
)
def test_stopped_fleet_and_its_backup_open_whole(old_release, tmp_path, engine, store):
    script = OLD_SCRIPT.format(
        directory=str(tmp_path), store=store, fleet_file=format_fleet_file(engine=engine)
    )
    target_host, cordoned_host, messages, write_count = json.loads(old_release.run_script(script))

    with LocalFleet.open(tmp_path) as fleet:
        fleet.start_process(*fleet.layout.nodes)
        assert [event.message for event in fleet.get_events()][: len(messages)] == messages
        hosts = fleet.client.call(api.FLEET, api.Request()).hosts
        assert [host.name for host in hosts if host.is_cordoned] == [cordoned_host]
        record = read_record(fleet, CLUSTER)
        assert (record.is_paused, record.last_instance_number) == (True, 3)
        assert record.instances["payments-3"].request == RequestedReplacement(target_host)
        fleet.run_command("uncordon", cordoned_host)
        fleet.run_command("resume", CLUSTER)
        # The stored idempotency key keeps this retry from pausing the cluster again.
        fleet.run_command("pause", CLUSTER, "--idempotency-key=old")
        if engine == "sim":
            fleet.run_command("apply", str(tmp_path / "fleet.toml"), "--idempotency-key=apply")
        fleet.wait_until_ready()
        instances = {item.name: item.host for item in fleet.get_status(CLUSTER).instances}
        assert "payments-3" not in instances
        assert target_host in instances.values()

        fleet.kill_nodes(fleet.layout.get_nodes("controller"))
        assert restore_store(get_config_path(fleet), tmp_path / "backup", overwrites=True) == 1
        fleet.start_process("controller-1")
        fleet.run_command("adopt", CLUSTER)
        fleet.run_command("resume", CLUSTER)
        fleet.wait_until_ready()
        assert {item.name: item.host for item in fleet.get_status(CLUSTER).instances} == instances
        assert [event.message for event in fleet.get_events()][: len(messages)] == messages
        assert_writes_are_kept(fleet, engine, write_count)
