"""A replica's lag and readers, without a controller."""

import pytest
from msgspec.structs import replace

from ackctl.agent.replica.applier_selection import MIN_TRIAL_LAG, ApplierSelector
from ackctl.engines.interface import ApplierMode, get_wall_time
from ackctl.engines.sim.engine import SimEngine
from tests.support.agent_harness import PRIMARY, REPLICA
from tests.support.engine_cluster import wait_until

CLOCK_OFFSET = 3600.0


async def test_lag_excludes_the_offset_between_clocks(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    read_status = SimEngine.read_status

    async def read_skewed_status(engine):
        status = await read_status(engine)
        return replace(status, lag_seconds=status.lag_seconds and status.lag_seconds - CLOCK_OFFSET)

    monkeypatch.setattr(SimEngine, "read_status", read_skewed_status)
    monkeypatch.setattr("ackctl.agent.http.server.get_wall_time", lambda: get_wall_time() + CLOCK_OFFSET)
    agent.set_faults(REPLICA, hold_read_lock=True)
    assert await agent.write_key() == "OK"
    observation = await agent.wait_until(REPLICA, lambda seen: (seen.lag_seconds or 0) > 1)
    assert observation.lag_seconds < CLOCK_OFFSET / 2 and not observation.is_applier_failed


async def test_replica_without_its_source_drains_its_readers(agent):
    await agent.create_cluster(REPLICA)
    await agent.change_role(REPLICA, serving=True)

    async def read_draining():
        return agent.call_admin(REPLICA, "read_status")["is_draining"]

    await agent.change_role(PRIMARY, allowed_replicas=frozenset())
    await wait_until(read_draining)
    await agent.wait_until(REPLICA, lambda seen: seen.refuses_readers)
    await agent.change_role(PRIMARY, allowed_replicas=frozenset({REPLICA}))
    await wait_until(read_draining, lambda is_draining: not is_draining)
    await agent.wait_until(REPLICA, lambda seen: not seen.refuses_readers)


async def test_drained_replica_serves_while_it_is_within_its_lag_limit(agent):
    await agent.create_cluster(REPLICA)
    await agent.change_role(REPLICA, serving=True, draining=True, max_lag=1.0)
    await agent.disconnect_controller()

    async def read_service_state():
        is_draining = agent.call_admin(REPLICA, "read_status")["is_draining"]
        return agent.host.instances[REPLICA].is_serving_reads, is_draining

    agent.set_faults(REPLICA, hold_read_lock=True)
    assert await agent.write_key() == "OK"
    await wait_until(read_service_state, lambda state: state == (False, True))
    agent.set_faults(REPLICA, hold_read_lock=False)
    await wait_until(read_service_state, lambda state: state == (True, False))


async def test_only_an_unsynced_replica_with_a_backlog_applies_batches(agent, monkeypatch):
    monkeypatch.setattr("ackctl.agent.replica.replica_monitor.MIN_BATCHED_BACKLOG_COUNT", 5)
    await agent.create_cluster(REPLICA)
    await agent.change_role(REPLICA, serving=False)
    agent.set_faults(REPLICA, stall_applier=True)
    for _ in range(5):
        assert await agent.write_key() == "OK"
    backlog = await agent.wait_until(REPLICA, lambda seen: len(seen.held_set - seen.applied_set) >= 5)

    await agent.change_role(REPLICA, acking=False, skips_fsync=True)
    await agent.wait_until(REPLICA, lambda seen: seen.held_set == seen.applied_set)
    agent.set_faults(REPLICA, stall_applier=False)
    await agent.wait_until(REPLICA, lambda seen: backlog.held_set <= seen.applied_set)
    await agent.change_role(REPLICA, skips_fsync=False)
    observation = await agent.wait_until(REPLICA, lambda seen: backlog.held_set <= seen.held_set)
    assert backlog.held_set - backlog.applied_set <= observation.purged_set
    assert observation.incarnation == backlog.incarnation and not observation.notices
    assert agent.call_admin(REPLICA, "read_status")["is_applier_ordered"]


@pytest.mark.parametrize(("batched_rate", "ordered_rate"), [(40_000, 7000), (1000, 6000), (5000, 6000)])
def test_selector_spends_nearly_all_time_with_the_faster_applier(batched_rate, ordered_rate):
    selector, applied_count, duration = ApplierSelector(0, 0.0), 0, 3600
    restarted_at, restart_duration = 0, 3
    for now in range(1, duration + 1):
        if (mode := selector.mode) is ApplierMode.BATCHES:
            applied_count += batched_rate
        elif now > restarted_at + restart_duration:
            applied_count += ordered_rate
        selector.add_sample(applied_count, MIN_TRIAL_LAG, now)
        restarted_at = now if selector.mode != mode else restarted_at
    assert applied_count / duration > 0.95 * max(batched_rate, ordered_rate)


def test_selector_tries_slower_batches_ever_less_often():
    selector, applied_count, trial_times = ApplierSelector(0, 0.0), 0, []
    for now in range(1, 3 * 3600):
        applied_count += 1000 if (mode := selector.mode) is ApplierMode.BATCHES else 6000
        selector.add_sample(applied_count, MIN_TRIAL_LAG, now)
        if mode is ApplierMode.ORDERED and selector.mode is ApplierMode.BATCHES:
            trial_times.append(now)
    assert len(trial_times) == 4


def test_selector_starts_no_trial_near_the_end_of_a_catch_up():
    selector = ApplierSelector(0, 0.0)
    for now in range(600):
        selector.add_sample(now, MIN_TRIAL_LAG - 1, now)
        assert selector.mode is ApplierMode.BATCHES
