"""Records of format version 1, in the states whose fields have changed since."""

import pytest

from ackctl.controller.state.schema import StoredCluster, decode_value
from ackctl.protocol.record import Importing, Recovering, RequestedRemoval, RequestedReplacement

OLD_SCRIPT = """
import msgspec
from msgspec.structs import replace

from ackctl.controller.schema import StoredCluster
from ackctl.core import commands, steps
from ackctl.core.record import Placement, ReplacementCause
from ackctl.core.spec import ClusterSpec

spec = ClusterSpec(engine="sim", replicas=3, ack_count=1, ack_floor=1)
empty = commands.create_record("db", spec, "secret")
record = steps.AddInstance("db-1", Placement("a1", "a", "a1:7400")).apply(empty, 0)
wiped = steps.ScheduleReplacement("db-1", ReplacementCause.WIPED).apply(record, 0)
replaced = commands.request_replacement(record, "db-1")
for value in (
    replaced,
    commands.declare_spec(replaced, replace(record.spec, replicas=2)),
    wiped,
    commands.request_replacement(wiped, "db-1", "b1"),
    replace(record, needs_adoption=True, is_restored=True),
    replace(empty, needs_adoption=True, adoption_hosts=("a1", "b1")),
):
    print(msgspec.json.encode(StoredCluster(record=value)).decode())
"""


@pytest.mark.parametrize("old_release", [1], indirect=True)
def test_requests_defects_and_modes_are_migrated(old_release):
    lines = old_release.run_script(OLD_SCRIPT).splitlines()
    *managed, restored, importing = (decode_value(line.encode(), StoredCluster).record for line in lines)
    assert [(item.request, item.defect_kind) for record in managed for item in record.instances.values()] == [
        (RequestedReplacement(), None),
        (RequestedRemoval(), None),
        (None, "wiped"),
        (RequestedReplacement("b1"), "wiped"),
    ]
    assert all(record.is_managed for record in managed)
    assert (type(restored.mode), importing.mode) == (Recovering, Importing(("a1", "b1")))
