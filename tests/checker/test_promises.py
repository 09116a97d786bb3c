"""Each check passes on a correct history, and fails when one fact in that history is changed."""

import dataclasses
import math
from collections.abc import Callable

import pytest

from ackctl.api.mysql_account import MysqlAccount
from ackctl.lab.checker import Promise, Report
from ackctl.lab.checker.evidence import (
    AckCountChange,
    ClusterEvidence,
    Declaration,
    Fault,
    FinalState,
    Incarnation,
    Receipt,
)
from ackctl.lab.checker.mysql_source import MysqlSampler
from ackctl.lab.checker.promises import check_cluster
from ackctl.lab.instances import InstanceLocation
from ackctl.lab.load import ClusterLoad, Outcome
from ackctl.lab.load.history import UNREPORTED_ACK_COUNT
from ackctl.protocol.gtid import GtidSet
from tests.support.histories import Write, create_history

WRITE_COUNT = 40
ALL_WRITES = GtidSet.parse(f"a:1-{WRITE_COUNT}")
PRIMARY_STATE = FinalState(True, True, connected_replica_count=2, ack_count=2, held_set=ALL_WRITES)
REPLICA_STATE = FinalState(False, True, connected_replica_count=0, ack_count=0, held_set=ALL_WRITES)
MYSQL_LOAD = ClusterLoad("test", 1, "mysql", mysql_account=MysqlAccount("app", "password", "app"))


def list_writes() -> list[Write]:
    return [
        Write(number, number, number + 0.1, number=number, ack_count=1 if number <= 20 else 2, key=number % 2)
        for number in range(1, WRITE_COUNT + 1)
    ]


def list_receipts(start: float = 0, last: int = WRITE_COUNT) -> list[Receipt]:
    return [Receipt(max(start, number + 0.05), "a", number, number) for number in range(1, last + 1)]


def create_change(time: float, ack_count: int) -> AckCountChange:
    return AckCountChange(time, time, ack_count)


@pytest.fixture
def evidence() -> ClusterEvidence:
    """Write n runs at time n. `c` and `d` are cloned at 15, K rises at 20.5, `b` is deleted at 35.5."""
    return ClusterEvidence(
        history=create_history(list_writes()),
        declarations=[Declaration(0, 1, 1, 1), Declaration(10.5, 3, 2, 1), Declaration(30.5, 2, 2, 1)],
        incarnations=[
            Incarnation("a", "a", list_receipts(), [create_change(0, 1), create_change(20.5, 2)]),
            Incarnation("b", "b", list_receipts(last=34)),
            Incarnation("c", "c", list_receipts(start=15)),
            Incarnation("d", "d", list_receipts(start=15)),
        ],
        deletion_times={"b": 35.5},
        final_states={"a": PRIMARY_STATE, "c": REPLICA_STATE, "d": REPLICA_STATE},
        stored_write_ids=[39, 40],
    )


def get_kinds(evidence: ClusterEvidence) -> set[str]:
    return {violation.kind for violation in check_cluster(evidence, max_p99_ratio=2).violations}


def change_write(evidence: ClusterEvidence, write_id: int, **changes: object) -> None:
    writes = [write._replace(**changes) if write.write_id == write_id else write for write in list_writes()]
    evidence.history = create_history(writes)


def delay_receipts(evidence: ClusterEvidence, instance: str, first: int, last: int, time: float) -> None:
    incarnation = next(item for item in evidence.incarnations if item.instance == instance)
    incarnation.receipts = [
        receipt._replace(time=time) if first <= receipt.first <= last else receipt
        for receipt in incarnation.receipts
    ]


def change_primary(evidence: ClusterEvidence, **changes: object) -> None:
    evidence.final_states["a"] = PRIMARY_STATE._replace(**changes)


def lower_ack_count(evidence: ClusterEvidence) -> None:
    evidence.incarnations[0].ack_count_changes += [create_change(38.3, 1), create_change(38.4, 2)]


def lower_ack_count_below_raised_floor(evidence: ClusterEvidence) -> None:
    evidence.declarations[2] = Declaration(30.5, 2, 2, ack_floor=2)
    lower_ack_count(evidence)


def remove_before_proof(evidence: ClusterEvidence) -> None:
    delay_receipts(evidence, "c", 34, 34, 36)


def delete_after_other_copy_is_destroyed(evidence: ClusterEvidence) -> None:
    evidence.faults.append(Fault(32, "c", destroys_data=True))


BAD_HISTORIES: list[tuple[Callable[[ClusterEvidence], None], Promise, str]] = [
    (lambda item: delay_receipts(item, "b", 5, 5, 5.2), Promise.DURABLE_WRITES, "under_replicated"),
    (lambda item: delay_receipts(item, "c", 38, 38, 38.2), Promise.DURABLE_WRITES, "under_replicated"),
    (lambda item: change_write(item, 6, number=5), Promise.DURABLE_WRITES, "duplicate_gtid"),
    (lambda item: change_primary(item, held_set=GtidSet.parse("a:1-6:8-40")), Promise.DURABLE_WRITES, "lost"),
    (lambda item: setattr(item, "stored_write_ids", [37, 40]), Promise.DURABLE_WRITES, "missing_value"),
    (lambda item: setattr(item, "stored_write_ids", [40]), Promise.DURABLE_WRITES, "missing_value"),
    (lambda item: change_write(item, 5, ack_count=0), Promise.ACK_FLOOR, "below_floor"),
    (lower_ack_count_below_raised_floor, Promise.ACK_FLOOR, "fell_below_floor"),
    (
        lambda item: change_write(item, 5, outcome=Outcome.REFUSED, text="NOREPLICAS try again"),
        Promise.ACK_FLOOR,
        "unclear_error",
    ),
    (lambda item: item.stored_write_ids.append(99), Promise.ACK_FLOOR, "refused_write_stored"),
    (remove_before_proof, Promise.SAFE_REMOVAL, "unsafe_deletion"),
    (delete_after_other_copy_is_destroyed, Promise.SAFE_REMOVAL, "unsafe_deletion"),
    (lambda item: delay_receipts(item, "d", 12, 20, 20.9), Promise.SMOOTH_SCALE_UP, "early_ack_count"),
    (lambda item: change_write(item, 12, finished=12.5), Promise.SMOOTH_SCALE_UP, "slow_scale_up"),
    (lambda item: change_write(item, 12, outcome=Outcome.UNKNOWN), Promise.SMOOTH_SCALE_UP, "slow_scale_up"),
    (lambda item: change_primary(item, ack_count=1), Promise.RESIZE_COMPLETION, "incomplete"),
    (lambda item: change_primary(item, connected_replica_count=3), Promise.RESIZE_COMPLETION, "incomplete"),
    (lambda item: change_primary(item, is_gate_open=False), Promise.RESIZE_COMPLETION, "incomplete"),
    (lambda item: item.final_states.update(c=PRIMARY_STATE), Promise.RESIZE_COMPLETION, "incomplete"),
]


def test_correct_history_passes_and_counts_replicas(evidence: ClusterEvidence) -> None:
    report = check_cluster(evidence, max_p99_ratio=2)
    assert report.violations == []
    assert report.replica_counts == {1: 14, 3: 20, 2: 6}


@pytest.mark.parametrize(("corrupt_evidence", "promise", "kind"), BAD_HISTORIES)
def test_bad_history_breaks_one_promise(
    evidence: ClusterEvidence,
    corrupt_evidence: Callable[[ClusterEvidence], None],
    promise: Promise,
    kind: str,
) -> None:
    corrupt_evidence(evidence)
    report = Report([check_cluster(evidence, max_p99_ratio=2)])
    assert [(violation.promise, violation.kind) for violation in report.violations] == [(promise, kind)]
    assert f"BROKEN promise {promise.value}" in report.describe()


def describe_scale_up(evidence: ClusterEvidence, latency: float, writes_per_second: int = 100) -> str:
    """Writes take 10 ms, but `latency` for 1 s of the clones: 8% of the scale-up, under 1% of the run."""
    times = [index / writes_per_second for index in range(200 * writes_per_second)]
    writes = [
        Write(number, time, time + (latency if 12 <= time < 13 else 0.01), number=number)
        for number, time in enumerate(times, 1)
    ]
    evidence.history = create_history(writes)
    for run in evidence.incarnations:
        start = 15 if run.instance in "cd" else 0
        run.receipts = [Receipt(max(start, item.scheduled), "a", item.number, item.number) for item in writes]
    report = Report([check_cluster(evidence)])
    assert Promise.SMOOTH_SCALE_UP not in {violation.promise for violation in report.violations}
    return report.describe()


@pytest.mark.parametrize(
    ("latency", "writes_per_second", "fault_time", "expected"),
    [
        (0.019, 100, None, "kept  "),
        (0.03, 100, None, "MISSED"),
        (0.019, 10, None, "not judged:"),
        (0.019, 100, 5, "not judged:"),
        (0.019, 100, 14, "not judged:"),
        (0.03, 200, 14, "MISSED"),
    ],
)
def test_latency_bound_is_claimed_only_if_it_was_judged(
    evidence: ClusterEvidence, latency: float, writes_per_second: int, fault_time: float | None, expected: str
) -> None:
    evidence.faults = [Fault(fault_time, "b", destroys_data=False)] if fault_time else []
    assert f"{expected} promise 4, latency" in describe_scale_up(evidence, latency, writes_per_second)


def test_latency_bound_is_not_judged_without_a_scale_up(evidence: ClusterEvidence) -> None:
    evidence.declarations = [Declaration(0, 2, 2, 1)]
    assert "not judged: promise 4, latency" in describe_scale_up(evidence, 0.01)


def test_ack_count_may_fall_to_the_floor(evidence: ClusterEvidence) -> None:
    lower_ack_count(evidence)
    assert get_kinds(evidence) == set()


def test_raised_floor_binds_only_once_ack_count_reaches_it(evidence: ClusterEvidence) -> None:
    evidence.declarations[1] = Declaration(10.5, 3, 2, ack_floor=2)
    assert get_kinds(evidence) == set()


def test_deposed_primary_that_sets_its_ack_count_again_raises_nothing(evidence: ClusterEvidence) -> None:
    changes = [create_change(-1, 2), create_change(12.5, 0), create_change(12.6, 2)]
    evidence.incarnations.append(Incarnation("deposed", "deposed", [], changes))
    assert get_kinds(evidence) == set()
    changes[-1] = create_change(12.6, 3)
    assert "early_ack_count" in get_kinds(evidence)


def test_write_with_unknown_outcome_may_commit_late(evidence: ClusterEvidence) -> None:
    change_write(evidence, 37, outcome=Outcome.UNKNOWN)
    evidence.stored_write_ids = [37, 40]
    assert get_kinds(evidence) == set()


@pytest.mark.parametrize(("destroyed", "expected"), [("ac", {"lost"}), ("acd", set())])
def test_loss_is_excused_only_if_more_than_ack_count_copies_are_destroyed(
    evidence: ClusterEvidence, destroyed: str, expected: set[str]
) -> None:
    evidence.faults = [Fault(41, instance, destroys_data=True) for instance in destroyed]
    evidence.final_states = {"e": PRIMARY_STATE._replace(held_set=GtidSet.parse("a:1-39"))}
    assert get_kinds(evidence) == {"lost"}
    evidence.allows_loss = True
    assert get_kinds(evidence) == expected


def test_restored_instance_counts_again_once_it_has_caught_up(evidence: ClusterEvidence) -> None:
    delete_after_other_copy_is_destroyed(evidence)
    evidence.incarnations.append(Incarnation("c", "restored", list_receipts(start=33), started_at=33))
    assert get_kinds(evidence) == set()


def test_raised_floor_binds_writes_after_ack_count_has_reached_it(evidence: ClusterEvidence) -> None:
    evidence.declarations[1] = Declaration(10.5, 3, 2, ack_floor=2)
    change_write(evidence, 25, ack_count=1)
    assert get_kinds(evidence) == {"below_floor"}


def test_stopped_cluster_needs_a_reason_and_a_remaining_copy(evidence: ClusterEvidence) -> None:
    evidence.final_states, evidence.stored_write_ids = {}, None
    assert get_kinds(evidence) == {"incomplete"}
    evidence.stop_reason = "waiting for a"
    assert get_kinds(evidence) == set()
    evidence.final_states = dict.fromkeys("acd", REPLICA_STATE._replace(held_set=GtidSet.parse("a:1-39")))
    assert get_kinds(evidence) == {"lost"}


def test_mysql_keeps_every_row(evidence: ClusterEvidence) -> None:
    evidence.history = dataclasses.replace(evidence.history, load=MYSQL_LOAD)
    evidence.stored_write_ids = list(range(1, WRITE_COUNT + 1))
    assert get_kinds(evidence) == set()
    evidence.stored_write_ids.remove(7)
    assert get_kinds(evidence) == {"missing_value"}


def sample_instance(
    name: str, samples: list[tuple[float, str, int]], is_acker: bool = False
) -> list[Incarnation]:
    location = InstanceLocation(
        cluster="test", name=name, engine="mysql", address="", data_directory="", runtime_directory=""
    )
    sampler = MysqlSampler(location, absent_at=-math.inf)
    for time, held_set, ack_count in samples:
        state = REPLICA_STATE._replace(held_set=GtidSet.parse(held_set), ack_count=ack_count)
        sampler.record_sample(name, state, time, time + 0.001, is_acker=is_acker)
    return sampler.incarnations


@pytest.mark.parametrize(
    ("primary_ack_counts", "replica_samples", "expected"),
    [
        ((1, 1), [(0, "", 0), (2, "a:1", 0)], set()),
        ((1, 1), [(0, "", 0)], set()),
        ((1, 1), [(0, "", 0), (1.5, "", 0), (2, "a:1", 0)], {"under_replicated"}),
        ((1, 0), [(0, "", 0), (2, "a:1", 0)], set()),
        ((0, 0), [(0, "", 0), (2, "a:1", 0)], {"below_floor"}),
    ],
)
def test_samples_prove_a_violation_or_report_none(
    primary_ack_counts: tuple[int, int], replica_samples: list[tuple[float, str, int]], expected: set[str]
) -> None:
    before, after = primary_ack_counts
    evidence = ClusterEvidence(
        history=create_history([Write(1, 1, 1.1, number=1, ack_count=UNREPORTED_ACK_COUNT)], MYSQL_LOAD),
        declarations=[Declaration(0, 1, 1, 1)],
        incarnations=[
            *sample_instance("a", [(0, "", before), (2, "a:1", after)]),
            *sample_instance("b", replica_samples),
        ],
        final_states={"a": PRIMARY_STATE._replace(ack_count=1, connected_replica_count=1)},
    )
    assert get_kinds(evidence) == expected


@pytest.mark.parametrize(
    ("is_acker", "sampled_at", "discarded_at", "expected"),
    [
        pytest.param(True, 0.9, 1.5, set(), id="the discard may hide the write"),
        pytest.param(False, 0.9, 1.5, {"under_replicated"}, id="the replica does not ack"),
        pytest.param(True, 0.5, 0.9, {"under_replicated"}, id="the discard precedes the write"),
        pytest.param(True, 1.2, 1.5, {"under_replicated"}, id="a sample after the write lacks it"),
    ],
)
def test_discarded_relay_log_excuses_only_writes_that_an_acker_may_have_received_between_two_samples(
    is_acker: bool, sampled_at: float, discarded_at: float, expected: set[str]
) -> None:
    samples = [(0, "", 0), (sampled_at, "x:1", 0), (discarded_at, "", 0), (1.8, "", 0), (2, "a:1", 0)]
    evidence = ClusterEvidence(
        history=create_history([Write(1, 1, 1.1, number=1, ack_count=UNREPORTED_ACK_COUNT)], MYSQL_LOAD),
        declarations=[Declaration(0, 1, 1, 1)],
        incarnations=[
            *sample_instance("a", [(0, "", 1), (2, "a:1", 1)]),
            *sample_instance("b", samples, is_acker),
        ],
        final_states={"a": PRIMARY_STATE._replace(ack_count=1, connected_replica_count=1)},
    )
    assert get_kinds(evidence) == expected
