"""Only the primary's report protects the rows of a dump from a failover."""

import pytest
from msgspec.structs import replace

from ackctl.agent.instance.instance import _get_report_interval
from ackctl.protocol.observation import InstanceState, Observation
from tests.protocol.test_incomplete_replicas import create_report


@pytest.mark.parametrize(("purged_gtids", "is_urgent"), [("dump:1-50", True), ("own:1-5", False)])
def test_import_is_reported_without_delay_and_a_purge_is_not(purged_gtids, is_urgent):
    previous = Observation(
        cluster="db",
        instance="db-1",
        state=InstanceState.RUNNING,
        is_gate_open=True,
        **create_report("own:1-9"),
    )
    current = replace(previous, **create_report(f"own:1-10,{purged_gtids}", purged_gtids))
    assert (_get_report_interval(previous, current) == 0) == is_urgent
