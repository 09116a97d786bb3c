"""One refusal for each check of rule 20. db-1 is the primary, and db-2 to db-4 ack at K=2."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from ackctl.protocol import record_updates, steps
from ackctl.protocol.configuration import INITIAL_VERSION, CloneOrder, Lifecycle, Peer, ReplicaRole, Version
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.findings import SuspectTable
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.record import RequestedReplacement
from ackctl.protocol.rows import CheckCause, Match, RowCheck, RowDifference
from ackctl.protocol.safety.guard import rows
from ackctl.protocol.steps.recomputed_values import ReleaseFormerPrimary
from ackctl.protocol.steps.verification import CompareRows, MarkDiverged, RecordSuspectTable
from ackctl.protocol.verification import VerificationReport, VerificationState
from tests.support.controller_records import get_placement
from tests.support.guard_refusals import (
    Refusal,
    configure_instance,
    find_untested_checks,
    get_member,
    set_instance,
    set_record,
)

HISTORY, TABLES = GtidSet.parse("new-db-1:1"), frozenset({"app.a"})
PRIMARY = Peer("db-1", "", "")
SUSPECT = SuspectTable(sequence=1, table="app.a", reason="test")
DIVERGE = MarkDiverged("db-2", TABLES, "test")
FAILOVER = [steps.StartFailover("test"), *(steps.FenceInstance(f"db-{number}") for number in (1, 2, 3, 4))]
PROMOTE = steps.Promote(get_member("db-2"), HISTORY)
ADD = steps.AddInstance("db-5", get_placement("c3"))
CLONE = steps.StartClone("db-5", CloneOrder(1, Peer("db-2", "", ""), PRIMARY, 1, 1.0))


def set_rows(name, **changes):
    return lambda record: set_instance(name, rows=replace(record.instances[name].rows, **changes))(record)


def compare_rows(tables=frozenset()):
    return CompareRows("db-2", PRIMARY, PRIMARY, RowCheck(CheckCause.REQUEST, INITIAL_VERSION, tables))


def pass_barrier(record):
    return steps.PassBarrier(record.primary_instance.configuration.version, HISTORY).apply(record, 0)


EARLIER_RESULT = {"verification": VerificationReport(number=0, state=VerificationState.EQUAL)}
UNPROVED_PRIMARY = [
    set_rows("db-1", unproved_since=INITIAL_VERSION),
    *FAILOVER,
    steps.AbortFailover("db-1", "test"),
]
REFUSALS = [
    Refusal("is proved without", [set_rows("db-1", unproved_since=None)], UNPROVED_PRIMARY),
    Refusal("takes writes with unproved rows", [steps.EnableWrites(2)], UNPROVED_PRIMARY),
    Refusal(
        "serves unproved rows",
        [configure_instance("db-2", role=ReplicaRole(serving=True))],
        [set_rows("db-2", unproved_since=INITIAL_VERSION), steps.FenceInstance("db-2")],
    ),
    Refusal("db-5 is unproved", [CLONE], [set_rows("db-2", unproved_since=INITIAL_VERSION), ADD]),
    Refusal(
        "although its successor may have computed other values",
        [configure_instance("db-2", lifecycle=Lifecycle.DELETED)],
        [
            set_rows("db-2", recomputed_tables=TABLES),
            steps.BeginRemoval("db-2"),
            pass_barrier,
            steps.RequestBarrier("db-2"),
            configure_instance("db-2", lifecycle=Lifecycle.STOPPED),
        ],
    ),
    Refusal(
        "nothing shows that the primary has the generated values",
        [ReleaseFormerPrimary("db-2")],
        [set_rows("db-2", recomputed_tables=TABLES)],
    ),
    Refusal(
        "nothing shows that the primary has the generated values",
        [ReleaseFormerPrimary("db-2")],
        [set_rows("db-2", awaits_table_scan=True), record_updates.request_table_scan],
        {"db-1": {"table_scan_number": 0}},
    ),
    Refusal("only a command waives", [set_record(is_verification_waived=True)]),
    Refusal("only a command gives up the rows", [set_instance("db-2", is_difference_accepted=True)]),
    Refusal(
        "forgets that it is a clone", [set_rows("db-2", is_cloned=False)], [set_rows("db-2", is_cloned=True)]
    ),
    Refusal("verified without an equal", [set_rows("db-2", verified_at=1.0)]),
    Refusal("verified without an equal", [set_rows("db-2", verified_at=1.0)], [compare_rows(TABLES)]),
    Refusal(
        "verified without an equal",
        [set_rows("db-2", verified_at=1.0)],
        [compare_rows()],
        {"db-2": EARLIER_RESULT},
    ),
    Refusal("no comparison shows", [set_rows("db-2", matches=(Match(Version(1, 1)),))]),
    Refusal("drops its check", [set_rows("db-2", checks=())], [RecordSuspectTable("db-1", SUSPECT)]),
    Refusal(
        "no longer diverged", [lambda record: record_updates.clear_row_difference(record, "db-2")], [DIVERGE]
    ),
    Refusal("no longer diverged", [PROMOTE], [DIVERGE, *FAILOVER]),
    Refusal(
        "no other copy shows",
        [set_rows("db-2", difference=RowDifference(tables=TABLES, detail="", is_outvoted=True))],
        [DIVERGE],
    ),
    Refusal("has no defect", [set_instance("db-2", defect=None)], [DIVERGE]),
    Refusal(
        "serves diverged rows",
        [configure_instance("db-2", role=ReplicaRole(acking=True, serving=True))],
        [DIVERGE],
    ),
    Refusal(
        "may lack values that clients have seen",
        [PROMOTE],
        [RecordSuspectTable("db-1", replace(SUSPECT, blocks_promotion=True)), *FAILOVER],
    ),
    Refusal(
        "its rows may be the right ones",
        [configure_instance("db-2", lifecycle=Lifecycle.STOPPED)],
        [
            DIVERGE,
            steps.RecordDefect("db-2", DefectKind.DIVERGED),
            pass_barrier,
            steps.RequestBarrier("db-2"),
        ],
    ),
    Refusal("the donor db-2 of db-5 has diverged", [CLONE], [DIVERGE, ADD]),
    Refusal("claims more about its rows", [CLONE, set_rows("db-5", is_cloned=False)], [ADD]),
    Refusal(
        "leaves before its suspect tables",
        [steps.BeginRemoval("db-2")],
        [RecordSuspectTable("db-1", SUSPECT)],
    ),
    Refusal(
        "verified_count=1 is below ack_count=2",
        [steps.BeginRemoval("db-2")],
        [set_rows("db-3", is_cloned=True)],
    ),
    Refusal(
        "promoted before its suspect",
        [PROMOTE],
        [steps.GateWrites("db-2"), RecordSuspectTable("db-1", SUSPECT)],
    ),
    Refusal(
        "promoted before its suspect",
        [PROMOTE],
        [steps.GateWrites("db-2")],
        {"db-1": {"suspect_tables": (SUSPECT,)}},
    ),
    Refusal(
        "has not been compared with db-1",
        [steps.GateWrites("db-2")],
        [set_instance("db-1", request=RequestedReplacement()), steps.StartSwitchover()],
    ),
]


@pytest.mark.parametrize("refusal", REFUSALS, ids=str)
def test_unsafe_change_is_refused(refusal):
    refusal.assert_refused()


def test_every_check_has_a_refusal():
    assert find_untested_checks([Path(rows.__file__)], REFUSALS) == []
