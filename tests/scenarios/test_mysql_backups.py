"""Physical backups, which hold LOCK INSTANCE FOR BACKUP and so block every account statement."""

import asyncio
import contextlib

import pytest

from ackctl.engines.mysql.connection.sessions import Session, connect_as_superuser
from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from tests.support.scenario import CLUSTER, SUCCESS, TIMEOUT, assert_throughout

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]

LOCK_QUERY = (
    "SELECT 1 FROM performance_schema.metadata_locks "
    "WHERE (object_type, lock_type, lock_status) = ('BACKUP LOCK', 'SHARED', 'GRANTED')"
)


@contextlib.contextmanager
def hold_backup_lock(scenario, instance):
    with asyncio.Runner() as runner:
        connection = runner.run(connect_as_superuser(scenario.fleet.get_instance(instance).runtime_directory))
        with contextlib.closing(Session(connection)) as session:
            runner.run(session.execute("LOCK INSTANCE FOR BACKUP"))
            yield


def test_growth_waits_for_a_backup_of_the_primary_and_keeps_its_copy(start_scenario):
    with start_scenario(replicas=1, ack_count=1, ack_floor=1, host_count=4, replace_after="2s") as scenario:
        with hold_backup_lock(scenario, scenario.primary):
            scenario.resize(replicas=2)
            scenario.wait_for_events("allow_list_deferred")
            assert_throughout(4, lambda: not scenario.get_events("schedule_replacement"))
            assert "end their backup" in str(scenario.get_status())
            with scenario.inject(faults.Kill(f"agent:{scenario.primary}")):
                pass
            scenario.wait_for_events("allow_list_deferred", 2)
            assert scenario.run_as_root(scenario.primary, LOCK_QUERY)
            assert not scenario.get_events("complete_resize")
        scenario.wait_for_events("complete_resize")
        assert len(scenario.get_events("start_clone")) == 1
        assert not scenario.finish()


def test_backups_end_only_when_they_would_stop_writes(start_scenario):
    with start_scenario(replicas=2, ack_floor=1, host_count=4) as scenario, contextlib.ExitStack() as stack:
        for replica in scenario.replicas:
            stack.enter_context(hold_backup_lock(scenario, replica))
        scenario.inject(faults.Destroy(scenario.primary))
        scenario.wait_for_events("promote")
        scenario.wait_for_writes()
        primary = scenario.get_status().primary
        (acker,) = set(scenario.replicas) - {primary}
        assert scenario.run_as_root(acker, LOCK_QUERY) and len(scenario.get_events("locks_preempted")) == 1

        with hold_backup_lock(scenario, primary):
            scenario.resize(replicas=3)
            scenario.wait_for_events("allow_list_deferred")
            scenario.inject(faults.Pause(acker))
            scenario.wait_for_events("locks_preempted", 2)
            scenario.wait_for_writes()


def test_backup_ends_when_a_lost_acker_must_be_denied(start_scenario):
    with (
        start_scenario(replicas=2, ack_count=1, ack_floor=1, host_count=4, replace_after="5s") as scenario,
        hold_backup_lock(scenario, scenario.primary),
    ):
        scenario.inject(faults.Destroy(scenario.replicas[0]))
        scenario.wait_for_events("locks_preempted")
        scenario.wait_for_events("mark_caught_up")
        assert not scenario.finish()


def test_shrink_waits_for_a_backup_of_the_primary(start_scenario):
    with start_scenario(replicas=2, ack_count=1, ack_floor=1, host_count=3) as scenario:
        with hold_backup_lock(scenario, scenario.primary):
            scenario.resize(replicas=1)
            scenario.wait_for_events("allow_list_deferred")
            assert_throughout(6, lambda: scenario.run_as_root(scenario.primary, LOCK_QUERY))
        scenario.wait_for_events("complete_resize")
        assert not scenario.finish()


def test_hold_outlasts_a_hang_and_a_failover_that_needs_only_its_acks(start_scenario):
    with start_scenario(rate=0.001, replicas=2, ack_floor=1, host_count=3) as scenario:
        held, successor = scenario.replicas
        scenario.fleet.run_command("hold", CLUSTER, held, "--wait")
        scenario.run_as_root(held, "STOP REPLICA SQL_THREAD")
        query = "SELECT COUNT(*) FROM app.single_write"
        row_count = scenario.run_as_root(held, query)
        assert scenario.write(scenario.primary) == SUCCESS
        with scenario.inject(faults.Pause(held)):
            scenario.wait_for_events("stop_acking")
        wait_until(lambda: scenario.write(scenario.primary) == SUCCESS, "a write after the hang", TIMEOUT)

        with scenario.inject(faults.PowerLoss(f"host:{scenario.primary}")):
            wait_until(lambda: scenario.write(successor) == SUCCESS, "a write with the held acker", TIMEOUT)
            assert scenario.run_as_root(held, query) == row_count
            assert not scenario.get_events("hold_ended") + scenario.get_events("end_hold")
            scenario.fleet.run_command("unhold", CLUSTER, held)
            wait_until(lambda: scenario.run_as_root(held, query) > row_count, "the backlog", TIMEOUT)
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)
