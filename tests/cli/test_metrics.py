import re
import subprocess

from msgspec import UNSET
from msgspec.structs import replace
from prometheus_client import CollectorRegistry, generate_latest

from ackctl.api.archive import ArchiveSummary
from ackctl.api.types import BackupStatus, ThrottleStatus
from ackctl.config.spec import BackupSpec
from ackctl.controller.http.metrics import SnapshotCollector
from tests.support.api_statuses import FLEET, create_status
from tests.support.programs import CHECKOUT, find_utility

PROMETHEUS_DIRECTORY = CHECKOUT / "deploy/prometheus"


def create_registry(fleet=FLEET):
    registry = CollectorRegistry()
    clusters = [
        create_status(
            state="resizing",
            throttle=ThrottleStatus(mode="suspended", expires_at=2e9),
            estimated_failover_seconds=12.5,
            survives_zone_loss=True,
            spec=replace(create_status().spec, max_failover_lag=30.0, backup=BackupSpec(url="file:///b")),
            backup=BackupStatus(last_finished_at=1e9),
            archive=ArchiveSummary(archived_until=2e9, restorable_since=1e9),
        ),
        create_status("closed", "degraded", is_gate_open=False, writes="refused"),
        create_status("unobserved", "degraded", is_gate_open=None, writes="unknown", commit_rate=UNSET),
    ]
    registry.register(SnapshotCollector(clusters, fleet, {"ca.pem": 2e9}))
    return registry


def run_promtool(*arguments, text=""):
    result = subprocess.run(
        [find_utility("promtool"), *arguments], input=text, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr


def test_unobserved_gate_is_neither_open_nor_closed():
    registry = create_registry()
    values = [
        registry.get_sample_value("ackctl_cluster_write_gate_open", {"cluster": name})
        for name in ("payments", "closed", "unobserved")
    ]
    assert values == [1, 0, None]


def test_unknown_writes_are_neither_an_outage_nor_a_rate_of_zero():
    get_value = create_registry().get_sample_value
    names = ("payments", "closed", "unobserved")
    assert [get_value("ackctl_cluster_write_outage", {"cluster": name}) for name in names] == [0, 1, None]
    assert get_value("ackctl_cluster_commits_per_second", {"cluster": "unobserved"}) is None


def test_state_clone_and_store_are_exported():
    get_value = create_registry(replace(FLEET, is_store_available=False)).get_sample_value
    assert get_value("ackctl_cluster_state", {"cluster": "closed", "state": "degraded"}) == 1
    assert get_value("ackctl_cluster_state", {"cluster": "closed", "state": "ready"}) == 0
    assert get_value("ackctl_clone_copied_bytes", {"cluster": "payments", "replica": "payments-4"}) == 5e11
    assert get_value("ackctl_store_available") == 0


def test_throttle_and_the_limit_of_a_clone_are_exported():
    get_value = create_registry().get_sample_value
    assert get_value("ackctl_cluster_throttle", {"cluster": "payments", "mode": "suspended"}) == 1
    assert get_value("ackctl_cluster_throttle_expiry_timestamp_seconds", {"cluster": "payments"}) == 2e9
    labels = {"cluster": "payments", "replica": "payments-4", "kind": "disk", "host": "db-4"}
    assert get_value("ackctl_clone_limited_by", labels) == 1e8


def test_metrics_pass_promtool_and_include_all_that_the_alerts_use():
    registry = create_registry()
    run_promtool("check", "metrics", text=generate_latest(registry).decode())
    used_names = set(re.findall(r"ackctl_\w+", (PROMETHEUS_DIRECTORY / "alerts.yml").read_text()))
    assert used_names <= {metric.name for metric in registry.collect() if metric.samples}


def test_alerts_fire_as_specified():
    run_promtool("check", "config", "--syntax-only", PROMETHEUS_DIRECTORY / "prometheus.yml")
    run_promtool("check", "rules", PROMETHEUS_DIRECTORY / "alerts.yml")
    run_promtool("test", "rules", PROMETHEUS_DIRECTORY / "alerts_test.yml")
