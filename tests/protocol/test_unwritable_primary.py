"""A primary that takes no writes, and that no configuration reaches, is replaced."""

import pytest

from ackctl.protocol import steps
from ackctl.protocol.configuration import Version
from ackctl.protocol.planner import advance_record
from ackctl.protocol.record import Failover
from tests.support.guard_refusals import NOW, create_ready_cluster, create_state, set_record

OLD_VERSION = Version(1, 1)
UNSTORED = {"accepted_version": OLD_VERSION, "confirmed_version": OLD_VERSION, "error": "no space"}
AGENT_LOST = {"db-1": None} | {f"db-{number}": {"is_source_agent_lost": True} for number in (2, 3, 4)}


def run_planner(edits, reports, times):
    record, observations = create_state(edits, reports)
    for now in times:
        progress = advance_record(record, observations, now, create_ready_cluster().resources)
        assert not progress.refusals
        record = progress.record
    return record


@pytest.mark.parametrize("is_gate_open", [False, True])
def test_primary_that_stores_no_configuration_is_replaced_once_writes_stop(is_gate_open):
    record = run_planner([], {"db-1": UNSTORED | {"is_gate_open": is_gate_open}}, (NOW, NOW + 4))
    assert (record.failover is None) == is_gate_open


@pytest.mark.parametrize("is_read_only", [False, True])
def test_primary_that_only_the_controller_has_lost_is_replaced_if_it_is_read_only(is_read_only):
    record = run_planner([steps.GateWrites("db-2")] * is_read_only, {"db-1": None}, (NOW, NOW + 10))
    assert (record.failover is not None) == is_read_only


def test_clock_that_steps_back_delays_a_failover_by_at_most_its_timeout():
    assert run_planner([], AGENT_LOST, (NOW + 600, NOW, NOW + 10)).failover


def test_clock_that_steps_back_restarts_the_timers_of_an_ordered_failover():
    failover = Failover(started_at=NOW + 600, cause="test", is_ordered=True)
    record = run_planner([set_record(failover=failover)], {"db-1": None}, (NOW,))
    assert record.failover == Failover(started_at=NOW, cause="test", is_ordered=True)
