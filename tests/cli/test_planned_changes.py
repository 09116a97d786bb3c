"""A plan and the event of a change name each changed key, and the log history that goes."""

import json
import socket

import pytest
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.client import ApiError, Client, read_client_settings
from ackctl.cli.render_changes import format_change
from ackctl.config.changes import HIDDEN_VALUE, KeyChange, list_changes
from ackctl.config.spec import BackupSpec, HostSpec, MysqlSettings
from ackctl.controller.preview import preview_changes
from ackctl.controller.preview.log_history import describe_lost_history
from ackctl.lab.waiting import wait_until
from ackctl.protocol import commands
from ackctl.protocol.archive_status import ArchiveStatus
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.view import ClusterView
from tests.cli.test_preview import NOW, SPEC, ModeledFleet

FLEET_FILE = '[clusters.pay]\nengine = "sim"\nreplicas = 1\nack_floor = 1\n'


def test_changes_have_nested_added_and_removed_keys():
    before = replace(SPEC, mysql=MysqlSettings({"a": "1", "b": "2"}), labels={"tier": "1"})
    after = replace(
        SPEC, mysql=MysqlSettings({"a": "1", "b": "3", "c": ""}), removal_retention=0.0, zones=("x",)
    )
    assert {change.describe() for change in list_changes(before, after)} == {
        "removal_retention: 1h -> 0s",
        'labels.tier: "1" -> (unset)',
        'mysql.options.b: "2" -> "3"',
        'mysql.options.c: (unset) -> ""',
        'zones: (unset) -> ["x"]',
    }
    assert list_changes(None, HostSpec(address="db:1", slots=4)) == (KeyChange("address", None, "db:1"),)
    assert KeyChange("max_log_size", 10**12, 10**12 + 1).describe().endswith("1000000000001")
    assert "\x1b" not in KeyChange("labels.\x1b[2J", None, "\x1b[2J").describe()


@pytest.mark.parametrize(
    ("name", "value", "expected_value"),
    [
        ("report_password", "s3cret", HIDDEN_VALUE),
        ("loose-keyring-hashicorp-secret-id", "s3cret", HIDDEN_VALUE),
        ("authentication_ldap_simple_bind_root_pwd", "s3cret", HIDDEN_VALUE),
        ("server_url", "https://user:s3@cret@vault/path", f"https://{HIDDEN_VALUE}@vault/path"),
        ("password_history", "5", "5"),
        ("disconnect_on_expired_password", "OFF", "OFF"),
    ],
)
def test_secret_is_reported_as_changed_without_its_value(name, value, expected_value):
    before, after = (replace(SPEC, mysql=MysqlSettings({name: text})) for text in (f"{value}!", value))
    (change,) = list_changes(before, after)
    assert change.new == expected_value and "cret" not in str(change.old)


def test_summary_of_many_clusters_has_each_change():
    changes = (KeyChange("mysql.options.innodb_buffer_pool_size", "1G", "900G"),)
    plans = tuple(api.ClusterPlan(cluster=f"c{index}", changes=changes) for index in range(20))
    text = format_change(api.ChangeResponse(results=(), plan=api.FleetPlan(clusters=plans)))
    assert 'c0, c1, c2 and 17 more: mysql.options.innodb_buffer_pool_size: "1G" -> "900G"' in text


@pytest.mark.parametrize(
    ("replaced_names", "expected_text"),
    [
        (["pay-3"], None),
        (["pay-1"], "10 transactions (old:1-10) are only in the logs of pay-1,"),
        (["pay-1", "pay-2"], "50 transactions (old:1-50) are only in the logs of pay-1, pay-2,"),
        (["pay-1", "pay-2", "pay-3"], "every remaining log starts at its clone"),
    ],
)
def test_plan_names_the_log_history_that_no_member_keeps(replaced_names, expected_text):
    fleet, history = ModeledFleet("pay"), GtidSet.parse("old:1-100")
    purged_sets = {"pay-1": "", "pay-2": "old:1-10", "pay-3": "old:1-50"}
    observations = {
        name: replace(
            item,
            held_set=item.held_set | history,
            applied_set=item.applied_set | history,
            purged_set=GtidSet.parse(purged_sets[name]),
        )
        for name, item in fleet.observations["pay"].items()
    }
    record = fleet.records["pay"]
    for name in replaced_names:
        record = commands.request_replacement(record, name)
    (plan,) = preview_changes([record], {"pay": observations}, fleet.resources, NOW).clusters
    warnings = [warning for warning in plan.warnings if warning.startswith("log history is lost")]
    assert plan.blocked_reason is None
    assert [expected_text in warning for warning in warnings] == ([True] if expected_text else [])


@pytest.mark.parametrize(
    ("archive", "expected_text"),
    [
        (ArchiveStatus(restorable_since=1, archived_until=NOW), "log history leaves the cluster"),
        (ArchiveStatus(restorable_since=1, archived_until=NOW - 61), "first wait for the log archive"),
        (ArchiveStatus(restorable_since=1, archived_until=NOW, error="full"), "can restore the present"),
        (ArchiveStatus(archived_until=NOW, needs_backup=True), "can restore the present"),
    ],
)
def test_plan_says_whether_the_archive_keeps_the_log_history(archive, expected_text):
    fleet = ModeledFleet("pay")
    record, history = fleet.records["pay"], GtidSet.parse("old:1-100")
    observations = {
        name: replace(
            item, held_set=item.held_set | history, applied_set=item.applied_set | history, archive=archive
        )
        for name, item in fleet.observations["pay"].items()
    }
    record = replace(record, spec=replace(record.spec, backup=BackupSpec(url="file:///backups")))
    view, final = ClusterView(record, observations, NOW), replace(record, instances={})
    assert expected_text in describe_lost_history(view, final, fleet.resources)


def test_read_only_token_plans_and_the_events_have_the_same_changes(start_fleet, tmp_path):
    fleet, path = start_fleet(FLEET_FILE, host_count=3), tmp_path / "fleet.toml"
    config_path = fleet.launcher.client_config_path
    settings = read_client_settings(config_path)
    read_only_path = tmp_path / "read-only.toml"
    read_only_path.write_text(
        config_path.read_text().replace(
            settings.security.token_file, str(fleet.launcher.read_only_token_path)
        )
    )

    def run_plan(text, *options):
        path.write_text(text)
        return fleet.run_command("plan", str(path), "--config", str(read_only_path), *options, check=False)

    assert run_plan(FLEET_FILE, "--detailed-exit-code").returncode == 0
    assert run_plan("[limits]\nclones_per_fleet = 7", "--detailed-exit-code").returncode == 3
    changed_file = FLEET_FILE + 'removal_retention = "5s"\nlabels.api_token = "s3cret"\n'
    result = run_plan(changed_file)
    assert result.returncode == 0 and "removal_retention: 1h -> 5s" in result.stdout
    result = run_plan(changed_file, "--detailed-exit-code", "--json")
    expected_changes = [
        {"key": "removal_retention", "old": 3600, "new": 5},
        {"key": "labels.api_token", "old": None, "new": HIDDEN_VALUE},
    ]
    assert result.returncode == 3
    assert json.loads(result.stdout)["plan"]["clusters"][0]["changes"] == expected_changes

    client = Client(read_client_settings(read_only_path))
    with pytest.raises(ApiError, match="requires role=operator"):
        client.call(api.RESIZE, api.ResizeRequest(clusters=("pay",), replicas=2))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        hosts = {"new": HostSpec(address=f"127.0.0.1:{listener.getsockname()[1]}")}
        response = client.call(api.APPLY, api.ApplyRequest(hosts=hosts, dry_run=True))
        assert [change.key for change in response.plan.changes] == ["hosts.new.address"]
        with pytest.raises(BlockingIOError):
            listener.accept()
    assert fleet.get_status("pay").generation == 1

    def list_event_changes(kind):
        return [event.details["changes"] for event in fleet.get_events("pay") if event.kind == kind]

    fleet.run_command("apply", str(path), "--wait")
    assert list_event_changes("apply")[-1] == expected_changes
    fleet.run_command("resize", "pay", "--replicas", "2", "--canary", "0")
    wait_until(lambda: list_event_changes("resize"), "the change by the rollout", 60)
    assert list_event_changes("resize") == [[{"key": "replicas", "old": 1, "new": 2}]]
    assert "s3cret" not in str(fleet.get_events())


def test_drain_reports_lost_history_and_does_not_wait_for_a_deleted_cluster(start_fleet):
    fleet = start_fleet(FLEET_FILE, host_count=4)
    hosts = [instance.host for instance in fleet.get_status("pay").instances]
    assert "log history is lost" in fleet.run_command("drain", *hosts, "--dry-run").stdout

    fleet.run_command("delete", "pay", "--confirm", "pay", "--wait")
    expected_text = f"host {hosts[0]} keeps a stopped copy of the deleted cluster pay for another"
    assert expected_text in fleet.run_command("drain", hosts[0], "--dry-run").stdout
    assert expected_text in fleet.run_command("drain", hosts[0], "--wait", "--timeout", "60").stdout
    assert expected_text in fleet.run_command("retire", hosts[0], check=False).stderr
    assert "(retained)" in fleet.run_command("hosts").stdout

    fleet.run_command("cancel", "pay")
    fleet.run_command("drain", hosts[0], "--wait", "--timeout", "120")
    assert hosts[0] not in {instance.host for instance in fleet.get_status("pay").instances}
