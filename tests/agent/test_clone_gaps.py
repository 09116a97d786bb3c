"""A clone whose GTID set lacks transactions that precede others in it."""

import signal
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from ackctl.agent.provisioning import clone_gaps
from ackctl.protocol.configuration import Manifest, Version
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.observation import InstanceState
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
        no_op_set=EMPTY_GTID_SET,
    )
    instance = mock.Mock(host=agent.host.instances[REPLICA].host, engine=mock.AsyncMock())
    instance.configuration = SimpleNamespace(manifest=manifest, provisioning=agent.create_clone_order())
    instance.engine.read_status.return_value = SimpleNamespace(applied_set=cloned_set)
    monkeypatch.setattr(clone_gaps, "DONOR_TIMEOUT", 0 if case == "silent_donor" else 60)

    assert bool(await clone_gaps.close_clone_gaps(instance)) == is_discarded
    assert instance.engine.add_purged_set.mock_calls == ([mock.call(gap_set)] if is_closed else [])


@pytest.mark.parametrize(
    ("cloned", "checkpoint", "donor_surplus", "is_discarded"),
    [
        ("old:1-4,new:1-2", "old:1-5,new:1-2", "", True),
        ("old:1-4,new:1-2", "old:1-5", "new:3-9,old:6", True),
        ("first:1-4,old:1-2", "first:1-5,old:1-5,new:1-2", "", True),
        ("old:1-5,new:1-2", "old:1-6,new:1-9", "", False),
        ("old:1-4", "old:1-5,new:1-2", "", False),
        ("old:1-4,new:1", "old:1-5,new:1-2", "", False),
        ("first:1-4", "first:1-5,old:1-5,new:1-2", "", False),
        ("replayed:1-4,new:1-2", "replayed:1-5,new:1-3", "replayed:6", False),
    ],
)
async def test_missing_last_transaction_of_the_previous_primary_is_found(
    monkeypatch, cloned, checkpoint, donor_surplus, is_discarded
):
    cloned_set, checkpoint_set, surplus_set = map(GtidSet.parse, (cloned, checkpoint, donor_surplus))
    instance = mock.Mock(engine=mock.AsyncMock())
    instance.configuration.manifest = SimpleNamespace(
        primary=(PRIMARY, "new"), checkpoint=checkpoint_set, no_op_set=GtidSet.parse("new:1,old:6")
    )
    instance.engine.read_status.return_value = SimpleNamespace(applied_set=cloned_set)
    donor_set = cloned_set | checkpoint_set | surplus_set
    donor = SimpleNamespace(observation=SimpleNamespace(applied_set=donor_set))
    monkeypatch.setattr(clone_gaps, "_read_donor", mock.AsyncMock(return_value=donor))
    assert bool(await clone_gaps.close_clone_gaps(instance)) == is_discarded
    assert not instance.engine.add_purged_set.called


@pytest.mark.parametrize(
    ("case", "is_discarded"), [("missing", True), ("complete", False), ("replayed", False), ("silent", True)]
)
async def test_promotion_that_only_the_donor_knows_is_considered(agent, monkeypatch, case, is_discarded):
    """The primary resumes after a crash, which changes nothing in the recipient's configuration."""
    await agent.create_cluster(REPLICA)
    old_origin = agent.observations[PRIMARY].incarnation
    for _ in range(3):
        assert await agent.write_key() == "OK"
    agent.signal_process(PRIMARY, signal.SIGKILL)
    donor = await agent.wait_until(
        PRIMARY, lambda seen: seen.state is InstanceState.RUNNING and seen.incarnation != old_origin
    )
    old_set, new_origin = donor.applied_set.exclude_uuid(donor.incarnation), donor.incarnation
    own_manifest = Manifest(
        cluster_id=agent.configurations[PRIMARY].cluster_id,
        version=Version(1, 1),
        primary=(PRIMARY, old_origin),
        checkpoint=GtidSet.parse(f"{old_origin}:1"),
        ack_count=1,
        replica_count=1,
        last_instance_number=2,
        members=(),
    )
    donor_manifest = replace(
        own_manifest,
        version=Version(1, 2),
        primary=(PRIMARY, old_origin if case == "replayed" else new_origin),
        checkpoint=old_set,
    )
    await agent.confirm_configuration(PRIMARY, incarnation=new_origin, manifest=donor_manifest)
    await agent.wait_until(PRIMARY, lambda seen: (new_origin, 1) in seen.applied_set)
    cloned_set = GtidSet.parse(f"{new_origin}:1,{old_origin}:1-2")
    cloned_set |= old_set if case == "complete" else EMPTY_GTID_SET
    instance = mock.Mock(host=agent.host.instances[REPLICA].host, engine=mock.AsyncMock())
    instance.configuration = SimpleNamespace(manifest=own_manifest, provisioning=agent.create_clone_order())
    instance.engine.read_status.return_value = SimpleNamespace(applied_set=cloned_set)
    monkeypatch.setattr(clone_gaps, "DONOR_TIMEOUT", 0 if case == "silent" else 60)

    assert bool(await clone_gaps.close_clone_gaps(instance)) == is_discarded
