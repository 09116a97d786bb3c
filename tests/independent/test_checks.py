"""Each check accepts a correct history and rejects one with a single defect."""

import copy

import pytest

from tests.independent.checks import CHECKS, find_violations
from tests.independent.history import (
    History,
    Interval,
    PrimarySample,
    Read,
    Restore,
    Snapshot,
    Write,
    parse_gtid_set,
)


def build_history() -> History:
    status = {
        "state": "ready",
        "reason": "the cluster matches its spec",
        "reason_code": "converged",
        "spec": {"replicas": 1, "ack_count": 1, "ack_floor": 1},
        "primary": "p",
        "ack_count": 1,
        "instances": [
            {"name": "p", "role": "primary", "acking": False, "host": "host-1"},
            {"name": "a", "role": "replica", "acking": True, "host": "host-2"},
        ],
    }
    proof = {"barrier": [[["uuid", [[1, 9]]]]], "holders": ["p", "a"]}
    return History(
        writes=[
            Write("committed", "1", "p", 1, 2, "acknowledged", ack_count=1, account_versions={0: 1, 1: 1}),
            Write(
                "pending",
                "2",
                "p",
                11,
                12,
                "unknown",
                "UNKNOWN requires 1 ack, 0 available",
                None,
                {0: 2, 1: 2},
            ),
            Write("refused", "3", "p", 13, 14, "refused", "NOREPLICAS requires 1 ack, 0 available"),
        ],
        reads=[Read("committed", None, "a", 3, 4), Read("pending", None, "p", 15, 16)],
        primary_samples=[PrimarySample("p", 3, 4, 1, parse_gtid_set("uuid:1-3:5"))],
        statuses=[copy.deepcopy(status)],
        events=[
            {"time": 0, "kind": "add_instance", "details": {"instance": "a"}},
            {"time": 5, "kind": "begin_removal", "details": {"instance": "b"}},
            {"time": 6, "kind": "stop_instance", "details": {"instance": "b", "proof": proof}},
        ],
        floors=[(0, 1)],
        quorum_outages=[Interval(10, 20)],
        isolations=[(Interval(0, 9), "a")],
        lease_outages=[(Interval(0, 9), "b")],
        healthy_intervals=[Interval(0, 9)],
        ack_count_limits=[(Interval(0, 9), 1)],
        declared_spec={"replicas": 1},
        planned_intervals=[Interval(0, 9)],
        snapshots=[Snapshot("a", 3, 0, True)],
        restores=[Restore("time", 5, 5, {"committed": "1"}, {0: (1, -1), 1: (1, 1)})],
        final_accounts={"a": {0: (2, -2), 1: (2, 2)}},
        final_status=status,
        final_rows={name: {"committed": "1", "pending": "2"} for name in ("p", "a")},
    )


def get_proof(history: History) -> dict:
    return history.events[2]["details"]["proof"]


DEFECTS = [
    ("check_durability", lambda history: [rows.pop("committed") for rows in history.final_rows.values()]),
    ("check_durability", lambda history: history.final_rows["a"].update(committed="other")),
    ("check_durability", lambda history: history.final_rows.pop("a")),
    ("check_restores", lambda history: history.restores.append(Restore("time", 5, 5))),
    ("check_restores", lambda history: history.restores.append(Restore("time", 0, 5, {"pending": "2"}))),
    ("check_restores", lambda history: history.restores.append(Restore("time", 0, 20, {"refused": "3"}))),
    ("check_restores", lambda history: history.restores[0].accounts.update({0: (2, -2)})),
    ("check_refused_writes", lambda history: history.final_rows["p"].update(refused="3")),
    ("check_refused_writes", lambda history: history.reads.append(Read("refused", "3", "a", 30, 31))),
    (
        "check_prepared_writes",
        lambda history: history.writes.append(Write("xa", "4", "p", 30, is_prepared=True)),
    ),
    ("check_convergence", lambda history: history.final_rows["a"].pop("pending")),
    ("check_ack_floor", lambda history: setattr(history.writes[0], "ack_count", 0)),
    ("check_ack_floor", lambda history: setattr(history.primary_samples[0], "ack_count", 0)),
    ("check_ack_floor", lambda history: history.floors.append((0.5, 2))),
    ("check_quorum_outages", lambda history: setattr(history.writes[1], "outcome", "acknowledged")),
    ("check_quorum_outages", lambda history: setattr(history.reads[1], "value", "2")),
    ("check_quorum_outages", lambda history: history.isolations.append((Interval(0, 9), "p"))),
    ("check_error_messages", lambda history: setattr(history.writes[2], "error", "NOREPLICAS")),
    ("check_stale_reads", lambda history: history.crashes.append((2.5, "a"))),
    ("check_stale_reads", lambda history: history.events[0].update(time=2.5)),
    ("check_stale_reads", lambda history: setattr(history.reads[0], "instance", "p")),
    ("check_deposed_primaries", lambda history: history.reads.append(Read("committed", None, "b", 3, 4))),
    ("check_primary_reads", lambda history: setattr(history.reads[0], "is_from_primary", True)),
    ("check_monotonic_reads", lambda history: history.reads.insert(0, Read("committed", "1", "a", 2, 2.5))),
    ("check_read_outages", lambda history: history.read_outages.append((Interval(0, 9), "a"))),
    ("check_snapshots", lambda history: history.snapshots.append(Snapshot("a", 3, 1, True))),
    ("check_snapshots", lambda history: history.snapshots.append(Snapshot("a", 3, 0, False))),
    ("check_transfers", lambda history: history.writes[1].account_versions.update({0: 1})),
    ("check_transfers", lambda history: history.final_accounts["a"].update({1: (2, 1)})),
    ("check_transfers", lambda history: history.final_accounts["a"].update({0: (1, -1), 1: (1, 1)})),
    ("check_known_outcomes", lambda history: history.planned_intervals.append(Interval(10, 20))),
    ("check_removal_proofs", lambda history: history.events[2]["details"].pop("proof")),
    ("check_removal_proofs", lambda history: get_proof(history).update(holders=["p", "b"])),
    ("check_removal_proofs", lambda history: get_proof(history).update(barrier=[[["uuid", [[1, 4]]]]])),
    ("check_availability", lambda history: history.writes.append(Write("failed", "4", "p", 3, 4))),
    ("check_availability", lambda history: history.healthy_intervals.append(Interval(30, 40))),
    ("check_ack_count_limits", lambda history: setattr(history.primary_samples[0], "ack_count", 2)),
    ("check_statuses", lambda history: history.statuses[0].update(ack_count=2)),
    ("check_statuses", lambda history: history.statuses[0]["instances"].pop()),
    ("check_statuses", lambda history: history.statuses[0]["instances"][1].update(host="host-1")),
    ("check_statuses", lambda history: history.statuses[0].update(state="blocked", reason="")),
    ("check_completion", lambda history: history.final_status.update(state="resizing")),
    ("check_completion", lambda history: history.declared_spec.update(replicas=2)),
    ("check_instance_names", lambda history: history.events.append(history.events[0])),
]


def test_correct_history_passes():
    assert find_violations(build_history()) == {}


@pytest.mark.parametrize(("check_name", "add_defect"), DEFECTS, ids=[name for name, _ in DEFECTS])
def test_defect_is_reported(check_name, add_defect):
    history = build_history()
    add_defect(history)
    assert check_name in find_violations(history)


@pytest.mark.parametrize(("first_no_op", "is_covered"), [(5, True), (6, False)])
def test_barrier_may_omit_only_announced_no_ops(first_no_op, is_covered):
    history = build_history()
    get_proof(history).update(barrier=[[["uuid", [[1, 4]]]]])
    details = {"instance": "a", "gtid_set": [[["uuid", [[first_no_op, 9]]]]]}
    history.events.insert(0, {"time": 0, "kind": "accept_no_ops", "details": details})
    assert ("check_removal_proofs" not in find_violations(history)) == is_covered


@pytest.mark.parametrize(("origin", "is_covered"), [("acc00001-443b", True), ("acc00002-443b", False)])
def test_barrier_may_omit_a_failover_mark(origin, is_covered):
    history = build_history()
    history.primary_samples[0].committed_set[origin] = [(1, 1)]
    assert ("check_removal_proofs" not in find_violations(history)) == is_covered


def test_every_check_has_a_defect():
    assert {name for name, _ in DEFECTS} == {check.__name__ for check in CHECKS}
