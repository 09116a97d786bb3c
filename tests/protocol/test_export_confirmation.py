"""An agent reports a version as accepted before it has exported that version's errant transactions."""

from msgspec.structs import replace

from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.steps import MarkErrant
from tests.support.planned_cluster import PlannedCluster, get_kinds


class ExportingCluster(PlannedCluster):
    is_exporting = False

    def get_observations(self):
        observations = super().get_observations()
        if self.is_exporting and "db-2" in observations and self.record.instances["db-2"].is_removed:
            observations["db-2"] = replace(observations["db-2"], confirmed_version=None)
        return observations


def test_errant_copy_is_deleted_only_after_its_export():
    cluster = ExportingCluster()
    cluster.is_exporting = True
    cluster.record = MarkErrant("db-2", GtidSet.parse("dump:1")).apply(cluster.record, cluster.now)
    kinds = get_kinds(cluster.run_for(20, 0.1))
    assert "stop_instance" in kinds and "delete_instance" not in kinds
    cluster.is_exporting = False
    assert "delete_instance" in get_kinds(cluster.run_for(20, 0.1))
