"""The checks of reads, rows and checksums pass on correct data, and fail when one value is changed."""

import dataclasses
from types import SimpleNamespace

import numpy as np
import pytest

from ackctl.api.mysql_account import MysqlAccount
from ackctl.lab import faults
from ackctl.lab.checker.evidence import (
    ClusterEvidence,
    Declaration,
    FinalState,
    Incarnation,
    Receipt,
)
from ackctl.lab.checker.promises import check_cluster
from ackctl.lab.faults.fencing_gaps import find_fencing_gaps
from ackctl.lab.faults.targets import Targets
from ackctl.lab.load import ClusterLoad, Outcome
from ackctl.lab.load.history import READ_DTYPE, Read
from ackctl.lab.load.transfers import CORRUPT_WRITE_ID, NO_WRITE_ID, Row, compute_amount, compute_updated_keys
from ackctl.protocol.gtid import GtidSet
from tests.support.histories import Write, create_history

KEY = 7
WRITES = [
    Write(1, 1, 1.1, number=1, key=KEY),
    Write(2, 2, 2.5, number=2, key=KEY),
    Write(3, 2.1, 2.2, number=3, key=KEY),
    Write(4, 4, 4.1, Outcome.REFUSED, key=KEY),
    Write(5, 5, 5.1, Outcome.UNKNOWN, key=KEY),
    Write(6, 6, 6.1, number=4, key=KEY),
    Write(7, 7, 7.1, number=5, key=KEY + 1),
]


def create_evidence(engine, committed_ids=(1, 2, 3, 6, 7)):
    """The final rows are those of the writes in `committed_ids`, applied in that order."""
    load = ClusterLoad("test", 1, engine, mysql_account=MysqlAccount("app", "password", "app"))
    rows = {}
    for write_id in committed_ids:
        for index, key in enumerate(compute_updated_keys(load, WRITES[write_id - 1].key, write_id)):
            row = rows.get(key, Row(key, NO_WRITE_ID))
            change = compute_amount(write_id) * (1 if index else -1)
            rows[key] = Row(key, write_id, row.balance + change, row.update_count + 1)
    return ClusterEvidence(
        history=create_history(WRITES, load),
        declarations=[Declaration(0, 1, 1, 1)],
        incarnations=[Incarnation(name, name, [Receipt(0, "a", 1, 5)]) for name in "ab"],
        final_states={"a": FinalState(True, True, 1, 1, GtidSet.parse("a:1-5"))},
        stored_write_ids=list(committed_ids) if engine == "mysql" else [rows[KEY].write_id, 7],
        stored_rows=list(rows.values()),
    )


def get_kinds(evidence):
    return {violation.kind for violation in check_cluster(evidence).violations}


@pytest.mark.parametrize("engine", ["sim", "mysql"])
@pytest.mark.parametrize(
    ("write_id", "is_primary", "sent", "expected"),
    [
        (NO_WRITE_ID, True, 1.05, set()),
        (1, True, 1.05, set()),
        (1, True, 2.15, set()),
        (2, True, 3, set()),
        (3, True, 3, set()),
        (3, True, 5.5, set()),
        (5, True, 8, set()),
        (6, True, 8, set()),
        (1, False, 8, set()),
        (NO_WRITE_ID, False, 8, set()),
        (NO_WRITE_ID, True, 1.2, {"stale_read"}),
        (1, True, 2.3, {"stale_read"}),
        (3, True, 6.2, {"stale_read"}),
        (4, False, 8, {"unwritten_value"}),
        (6, False, 5, {"unwritten_value"}),
        (7, False, 8, {"unwritten_value"}),
        (99, True, 8, {"unwritten_value"}),
        (CORRUPT_WRITE_ID, False, 8, {"unwritten_value"}),
    ],
)
def test_read_is_judged_by_the_writes_to_its_key(engine, write_id, is_primary, sent, expected):
    evidence = create_evidence(engine)
    reads = np.array([(0, 0, *Read(KEY, write_id, is_primary, sent, sent + 0.01))], READ_DTYPE)
    evidence.history = dataclasses.replace(evidence.history, reads=reads)
    assert get_kinds(evidence) == expected


@pytest.mark.parametrize(
    ("injected", "host", "sent", "is_excused"),
    [
        ([faults.Pause()], "host", 9, True),
        ([faults.Kill(), faults.Partition()], "host", 9, True),
        ([faults.Pause()], "host", 14, False),
        ([faults.Pause()], "other", 9, False),
        ([faults.Kill()], "host", 9, False),
        ([faults.Partition()], "host", 9, False),
        ([faults.Kill(), faults.StallApplier()], "host", 9, False),
        ([faults.Kill(), faults.Partition("other")], "host", 9, False),
        ([faults.Kill(), faults.Pause("other")], "host", 9, False),
    ],
)
def test_stale_read_is_only_counted_while_nothing_can_fence_the_primary(injected, host, sent, is_excused):
    def activate_fault(fault):
        name = "other" if fault.target == "other" else host
        agent = SimpleNamespace(kind="agent", name=name, host=name)
        targets = Targets((agent,), (SimpleNamespace(host=name),))
        return SimpleNamespace(fault=fault, targets=targets, injected_at=3, healed_at=8)

    active = [activate_fault(fault) for fault in injected]
    evidence = create_evidence("sim")
    evidence.fencing_gaps = list(find_fencing_gaps(active))
    reads = np.array([(0, 1, *Read(KEY, 1, True, sent, sent + 0.01))], READ_DTYPE)
    evidence.history = dataclasses.replace(evidence.history, reads=reads, texts=["a", "host:1"])
    assert check_cluster(evidence).unfenced_read_count == is_excused
    assert get_kinds(evidence) == (set() if is_excused else {"stale_read"})


@pytest.mark.parametrize("engine", ["sim", "mysql"])
@pytest.mark.parametrize("committed_ids", [(1, 2, 3, 6, 7), (1, 3, 2, 5, 6, 7), (1, 2, 3, 6, 7, 5)])
def test_unknown_write_may_commit_at_any_time_or_never(engine, committed_ids):
    assert get_kinds(create_evidence(engine, committed_ids)) == set()


@pytest.mark.parametrize(
    ("engine", "changes", "expected"),
    [
        ("sim", {"write_id": NO_WRITE_ID}, "wrong_row"),
        ("sim", {"write_id": CORRUPT_WRITE_ID}, "wrong_row"),
        ("mysql", {"write_id": 1}, "wrong_row"),
        ("mysql", {"balance": 0}, "wrong_balance"),
        ("mysql", {"update_count": 2}, "wrong_balance"),
    ],
)
def test_changed_row_is_reported(engine, changes, expected):
    evidence = create_evidence(engine)
    evidence.stored_rows[-1] = evidence.stored_rows[-1]._replace(**changes)
    assert get_kinds(evidence) == {expected}


def test_partly_committed_unknown_write_is_reported():
    evidence = create_evidence("mysql")
    evidence.stored_write_ids.append(5)
    assert get_kinds(evidence) == {"wrong_balance"}


@pytest.mark.parametrize(
    ("checksums", "expected"),
    [({"rows": 1}, set()), ({"rows": 2}, {"diverged_copy"}), ({}, {"diverged_copy"})],
)
def test_copies_need_equal_tables(checksums, expected):
    evidence = create_evidence("sim")
    evidence.checksums = {"a": {"rows": 1}, "b": checksums}
    assert get_kinds(evidence) == expected
