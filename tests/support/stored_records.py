"""Access to the records in the store of a local fleet, which the API does not expose."""

import tempfile
from pathlib import Path

import msgspec

from ackctl.controller.state.backup import Backup, back_up_store
from ackctl.controller.state.schema import CLUSTER_PREFIX, StoredCluster, decode_value
from ackctl.lab.fleet import LocalFleet
from ackctl.protocol.record import ClusterRecord


def get_config_path(fleet: LocalFleet) -> Path:
    return fleet.launcher.get_config_path(fleet.layout.get_node("controller-1"))


def read_record(fleet: LocalFleet, cluster: str) -> ClusterRecord:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "backup")
        back_up_store(get_config_path(fleet), path)
        values = msgspec.json.decode(path.read_bytes(), type=Backup).values
    return decode_value(bytes(values[CLUSTER_PREFIX + cluster]), StoredCluster).record
