"""Access to the records in the store of a local fleet, which the API does not expose."""

import tempfile
from pathlib import Path

import msgspec

from ackctl.controller.state.backup import Backup, back_up_store
from ackctl.controller.state.schema import (
    CLUSTER_PREFIX,
    HOST_PREFIX,
    StoredCluster,
    StoredHost,
    decode_value,
)
from ackctl.lab.fleet import LocalFleet
from ackctl.protocol.record import ClusterRecord


def get_config_path(fleet: LocalFleet) -> Path:
    return fleet.launcher.get_config_path(fleet.layout.get_node("controller-1"))


def read_value(fleet: LocalFleet, key: str) -> bytes:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "backup")
        back_up_store(get_config_path(fleet), path)
        values = msgspec.json.decode(path.read_bytes(), type=Backup).values
    return bytes(values[key])


def read_record(fleet: LocalFleet, cluster: str) -> ClusterRecord:
    return decode_value(read_value(fleet, CLUSTER_PREFIX + cluster), StoredCluster).record


def read_host(fleet: LocalFleet, host: str) -> StoredHost:
    return decode_value(read_value(fleet, HOST_PREFIX + host), StoredHost)
