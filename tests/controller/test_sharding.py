from collections import Counter

from ackctl.controller.reconcile.sharding import SHARD_COUNT, assign_shards
from ackctl.controller.state.schema import StoredController

CONTROLLERS = [StoredController(name=f"controller-{index}", address=f"host:{index}") for index in range(4)]


def test_shards_are_balanced_and_only_those_of_a_dead_controller_move():
    before, after = assign_shards(CONTROLLERS), assign_shards(CONTROLLERS[1:])
    assert min(Counter(before)[controller] for controller in CONTROLLERS) > 0.8 * SHARD_COUNT / 4
    assert {old for old, new in zip(before, after, strict=True) if old != new} == {CONTROLLERS[0]}


def test_controller_that_reaches_few_hosts_owns_shards_only_when_no_other_can():
    isolated = StoredController(name="isolated", address="host:9", reaches_most_hosts=False)
    assert isolated not in assign_shards([isolated, *CONTROLLERS])
    assert set(assign_shards([isolated])) == {isolated}
