"""A clone whose GTID set lacks transactions that precede others in it."""

from types import SimpleNamespace
from unittest import mock

import pytest

from ackctl.agent.transfer import clone_gaps
from ackctl.protocol.gtid import GtidSet
from tests.support.agent_harness import PRIMARY, REPLICA


@pytest.mark.parametrize(
    ("case", "is_closed", "is_discarded"),
    [
        ("primary", True, False),
        ("foreign_origin", False, True),
        ("silent_donor", False, True),
        ("gap_in_history", False, False),
    ],
)
async def test_gap_is_closed_only_if_the_donor_committed_it_in_order(
    agent, monkeypatch, case, is_closed, is_discarded
):
    await agent.create_cluster(REPLICA)
    for _ in range(3):
        assert await agent.write_key() == "OK"
    donor = await agent.wait_until(PRIMARY, lambda seen: (seen.incarnation, 3) in seen.applied_set)
    gap_set = GtidSet.parse(f"{donor.incarnation}:2")
    cloned_set = donor.applied_set - gap_set
    manifest = SimpleNamespace(
        primary=(PRIMARY, "other" if case == "foreign_origin" else donor.incarnation),
        checkpoint=cloned_set if case == "gap_in_history" else donor.applied_set,
    )
    instance = mock.Mock(host=agent.host.instances[REPLICA].host, engine=mock.AsyncMock())
    instance.configuration = SimpleNamespace(manifest=manifest, provisioning=agent.create_clone_order())
    instance.engine.read_status.return_value = SimpleNamespace(applied_set=cloned_set)
    monkeypatch.setattr(clone_gaps, "DONOR_TIMEOUT", 0 if case == "silent_donor" else 60)

    assert bool(await clone_gaps.close_clone_gaps(instance)) == is_discarded
    assert instance.engine.add_purged_set.mock_calls == ([mock.call(gap_set)] if is_closed else [])


@pytest.mark.xfail(reason="GTID sets give no order between origins", strict=True)
async def test_missing_last_transaction_of_the_previous_primary_is_found(monkeypatch):
    donor_set, instance = GtidSet.parse("old:1-5,new:1-2"), mock.Mock(engine=mock.AsyncMock())
    instance.configuration.manifest = SimpleNamespace(primary=(PRIMARY, "new"), checkpoint=donor_set)
    instance.engine.read_status.return_value = SimpleNamespace(applied_set=GtidSet.parse("old:1-4,new:1-2"))
    monkeypatch.setattr(clone_gaps, "_read_donor_set", mock.AsyncMock(return_value=donor_set))
    assert await clone_gaps.close_clone_gaps(instance) or instance.engine.add_purged_set.called
