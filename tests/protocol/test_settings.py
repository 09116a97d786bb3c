"""The planner's use of effective settings, and the replacement of stored passwords."""

import pytest
from msgspec.structs import replace

from ackctl.protocol import commands
from ackctl.protocol.observation import SettingsReport
from ackctl.protocol.planner.switchover import TARGET_TIMEOUT
from ackctl.protocol.reasons import Converged, SettingsDiffer
from ackctl.protocol.status import get_instance_state
from tests.support.planned_cluster import PlannedCluster, get_kinds

OTHER_TIME_ZONE = SettingsReport(values={"time_zone": "CET"})
PENDING_TIME_ZONE = SettingsReport(pending_names=frozenset({"time_zone"}))


class ClusterWithSettings(PlannedCluster):
    def __init__(self, reports):
        self.reports = reports
        super().__init__()

    def get_observations(self):
        return {
            name: replace(observation, settings=self.reports.get(name, SettingsReport()))
            for name, observation in super().get_observations().items()
        }


def test_successor_with_other_settings_acks_but_replaces_no_serving_replica():
    cluster = ClusterWithSettings({"db-4": OTHER_TIME_ZONE})
    cluster.record = commands.request_replacement(cluster.record, "db-2")
    assert "begin_removal" not in get_kinds(cluster.run_for(10))
    assert cluster.outcome.reason == SettingsDiffer("db-4", ("time_zone=CET (primary: DEFAULT)",))
    role = cluster.record.instances["db-4"].configuration.role
    assert (role.acking, role.serving) == (True, False)
    assert get_instance_state(cluster.record, "db-4", cluster.get_observations()) == "withheld"
    cluster.reports.clear()
    assert "begin_removal" in get_kinds(cluster.run_for(10))
    assert cluster.record.instances["db-4"].configuration.role.serving


@pytest.mark.parametrize(
    ("primary_report", "expected_primary"), [(SettingsReport(), "db-1"), (PENDING_TIME_ZONE, "db-2")]
)
def test_switchover_changes_only_declared_settings(primary_report, expected_primary):
    cluster = ClusterWithSettings({})
    cluster.reports = {"db-1": primary_report, "db-2": OTHER_TIME_ZONE}
    cluster.record = commands.request_switchover(cluster.record, "db-2", cluster.now)
    cluster.run_for(TARGET_TIMEOUT + 1)
    assert (cluster.record.primary.instance, cluster.outcome.reason) == (expected_primary, Converged())


@pytest.mark.parametrize("field_name", ["pending_names", "overridden_names"])
def test_pending_option_exempts_no_replica_that_lacks_the_declared_value(field_name):
    cluster = ClusterWithSettings({})
    replica_report = replace(OTHER_TIME_ZONE, **{field_name: frozenset({"time_zone"})})
    cluster.reports = {"db-1": PENDING_TIME_ZONE, "db-2": replica_report}
    cluster.record = commands.request_switchover(cluster.record, "db-2", cluster.now)
    cluster.run_for(TARGET_TIMEOUT + 1)
    assert (cluster.record.primary.instance, cluster.outcome.reason) == ("db-1", Converged())
