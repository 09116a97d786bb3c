"""The reports that a primary's agent follows, and the event that it reports."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec import UNSET

from ackctl.agent.primary.flow_controller import FlowController
from ackctl.engines.interface import EngineError
from ackctl.protocol.backlog import Backlog
from ackctl.protocol.configuration import Disposition, Preparation, PreparationKind, PrimaryRole
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.node.lease import ReplicaProgress

BACKLOGS = {"current": Backlog(0), "slow": Backlog(60, apply_rate=10)}


async def run_peak(unpromotable_replicas, engine_error=None, backlogs=BACKLOGS, **configuration):
    """Return the delay and the number of events after 5 s at 1,000 commits/s."""
    instance = Mock(engine=AsyncMock(), configuration=Mock(**configuration))
    instance.engine.set_commit_delay.side_effect = engine_error
    role = PrimaryRole(
        ack_count=1,
        commit_timeout=10,
        allowed_replicas=frozenset(backlogs),
        max_failover_lag=10,
        unpromotable_replicas=unpromotable_replicas,
    )
    controller = FlowController(instance)
    for now in range(1, 7):
        committed_set = GtidSet.parse(f"a:1-{1000 * now}")
        instance.host.leases.get_replica_progress.return_value = {
            name: ReplicaProgress(granted_at=now, held_set=committed_set, backlog=backlog)
            for name, backlog in backlogs.items()
        }
        controller.adjust_delay(role, Mock(applied_set=committed_set), now)
        await asyncio.sleep(0)
    return controller.delay, instance.add_notice.call_count


@pytest.mark.parametrize(
    ("unpromotable_replicas", "is_delayed"),
    [(UNSET, False), (frozenset({"current"}), True), (frozenset(BACKLOGS), False)],
)
async def test_only_promotable_ackers_decide_the_delay(unpromotable_replicas, is_delayed):
    delay, event_count = await run_peak(unpromotable_replicas)
    assert (delay > 0, event_count) == (is_delayed, int(is_delayed))


async def test_delay_that_the_engine_refuses_is_not_reported():
    assert await run_peak(frozenset({"current"}), EngineError("mysqld lacks the guard")) == (0, 0)


async def test_slower_acker_causes_a_delay_although_another_keeps_up():
    delay, _ = await run_peak(UNSET, backlogs=BACKLOGS | {"slow": Backlog(60, apply_rate=800)})
    assert delay > 0


@pytest.mark.parametrize(
    ("configuration", "is_delayed"),
    [
        ({}, False),
        ({"preparation": Preparation(PreparationKind.DEMOTION, 0, 30)}, True),
        ({"disposition": Disposition.RELEASE}, True),
    ],
)
async def test_switchover_and_release_drain_a_backlog_within_the_limit(configuration, is_delayed):
    delay, _ = await run_peak(UNSET, backlogs={"slow": Backlog(7, apply_rate=1000)}, **configuration)
    assert (delay > 0.001) == is_delayed


@pytest.mark.parametrize("silent_interval", [(0, 0), (30, 45)], ids=["new_agent", "missing_reports"])
async def test_faulty_acker_causes_no_lasting_delay(silent_interval):
    """10 clients commit 1,000 transactions/s without a delay. One acker applies them, and one 200/s."""
    instance, step = Mock(engine=AsyncMock()), 0.25
    role = PrimaryRole(
        ack_count=1, commit_timeout=10, allowed_replicas=frozenset(BACKLOGS), max_failover_lag=10
    )
    controller, commit_count = FlowController(instance), 0
    for now in (index * step for index in range(400)):
        commit_count += round(step * 10 / (0.01 + controller.delay))
        committed_set = GtidSet.parse(f"a:1-{commit_count}")
        is_silent = silent_interval[0] <= now < silent_interval[1]
        backlogs = {"slow": Backlog(60, apply_rate=200)} | ({} if is_silent else {"current": Backlog(0)})
        if silent_interval[1] and now < 20:
            backlogs["slow"] = Backlog(0)
        instance.host.leases.get_replica_progress.return_value = {
            name: ReplicaProgress(granted_at=now, held_set=committed_set, backlog=backlog)
            for name, backlog in backlogs.items()
        }
        controller.adjust_delay(role, Mock(applied_set=committed_set), now)
        await asyncio.sleep(0)
    assert controller.delay == 0
