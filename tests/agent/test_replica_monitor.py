"""A replica's lag and readers, without a controller."""

import pytest
from msgspec.structs import replace

from ackctl.agent.replica.worker_tuning import WorkerTuner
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


async def test_relaxed_applier_leaves_commit_order_only_for_a_long_lag(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    read_status, modes, lag = SimEngine.read_status, [], 0.0

    async def read_lagging_status(engine):
        status = await read_status(engine)
        return replace(status, lag_seconds=lag, is_applier_ordered=not (status.skips_fsync and modes))

    async def record_mode(engine, mode):
        modes.append(mode)

    monkeypatch.setattr(SimEngine, "read_status", read_lagging_status)
    monkeypatch.setattr(SimEngine, "set_applier_mode", record_mode)
    await agent.change_role(REPLICA, acking=False, serving=False, skips_fsync=True)
    for lag, expected_modes in (
        (5.0, set()),
        (20.0, {ApplierMode.FEW_WORKERS}),
        (2.0, {ApplierMode.FEW_WORKERS}),
    ):
        await agent.wait_until(REPLICA, lambda seen, lag=lag: abs((seen.lag_seconds or 0) - lag) < 1)
        assert set(modes) == expected_modes


@pytest.mark.parametrize(("limited_rate", "unlimited_rate"), [(9000, 7000), (1000, 6000), (5000, 6000)])
def test_tuner_spends_nearly_all_time_at_the_faster_worker_count(limited_rate, unlimited_rate):
    tuner, applied_count, duration = WorkerTuner(0, 0.0), 0, 3600
    restarted_at, restart_duration = 0, 3
    for now in range(1, duration + 1):
        if was_limited := tuner.is_limited:
            applied_count += limited_rate
        elif now > restarted_at + restart_duration:
            applied_count += unlimited_rate
        tuner.add_sample(applied_count, now)
        restarted_at = now if tuner.is_limited != was_limited else restarted_at
    assert applied_count / duration > 0.95 * max(limited_rate, unlimited_rate)
