"""The `answer_delay` that a primary's agent measures from the arrival times of a replica's reports."""

import math
from types import SimpleNamespace

import msgspec
import pytest

from ackctl.agent.leases import exchange as leases
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.node.lease import ReplicaProgress
from ackctl.protocol.timeouts import TIMEOUTS


def test_answer_delay_decays_only_when_a_report_arrives(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(leases, "time", clock)
    exchange = leases.LeaseExchange(peers=None)
    content = exchange.answer_request(msgspec.msgpack.encode(leases.LeaseRequest("", [])))
    agent_run = msgspec.msgpack.decode(content, type=leases.LeaseReply).timestamp.agent_run
    report = leases.ReplicaReport("b", "a", ReplicaProgress(granted_at=-math.inf, held_set=GtidSet()))
    assert exchange.get_replica_progress("a") == {}

    def measure_answer_delay(report_interval):
        clock.now += report_interval
        exchange.answer_request(msgspec.msgpack.encode(leases.LeaseRequest(agent_run, [report])))
        return exchange.get_replica_progress("a")["b"].answer_delay

    assert measure_answer_delay(0.0) == 0.0
    # With a round trip of 1.4 s, aligned requests arrive every 1.5 s, plus or minus jitter.
    for report_interval in (1.5, 1.499, 1.501):
        assert measure_answer_delay(report_interval) >= TIMEOUTS.lease_renewal
    answer_delays = [measure_answer_delay(TIMEOUTS.lease_exchange_interval) for _ in range(6)]
    assert answer_delays == pytest.approx([1.001, 0.751, 0.501, 0.251, 0.001, 0.0])
    clock.now += 2.0
    assert exchange.get_replica_progress("a")["b"].answer_delay == pytest.approx(1.75)
