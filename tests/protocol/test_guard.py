"""One unsafe change for each check of the guard."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from ackctl.protocol import steps
from ackctl.protocol.configuration import (
    Bootstrap,
    Disposition,
    Lifecycle,
    Peer,
    PrimaryRole,
    ReplicaRole,
    Version,
    WriteMode,
)
from ackctl.protocol.defects import Defect, DefectKind
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.instance.provisioning import ProvisioningPhase
from ackctl.protocol.lifecycle_commands import request_restart
from ackctl.protocol.log.tail import CutTail
from ackctl.protocol.record import (
    Decommission,
    Failover,
    GtidDifference,
    Recovering,
    RequestedRemoval,
)
from ackctl.protocol.safety import guard
from ackctl.protocol.safety.guard import Command, StepSequence, check_transition, fields
from ackctl.protocol.safety.invariant import Degradation, Member
from ackctl.protocol.steps.decommission import DeleteCluster, ReleaseCluster, StopCluster
from ackctl.protocol.steps.restart import RestartInstance
from tests.support.controller_records import get_placement
from tests.support.guard_refusals import (
    Refusal,
    configure_instance,
    configure_primary,
    find_untested_checks,
    get_member,
    set_durability,
    set_instance,
    set_record,
    set_spec,
)

HISTORY, LONGER_HISTORY = GtidSet.parse("new-db-1:1"), GtidSet.parse("new-db-1:1-2")
ERRANT_SET = GtidSet.parse("other:1")
FUTURE_VERSION = Version(1, 1000)

UNCONFIRMED = {"confirmed_version": None}
UNAPPLIED = {"applied_set": EMPTY_GTID_SET}
EMPTY = {"held_set": EMPTY_GTID_SET, **UNAPPLIED}

ADD = steps.AddInstance("db-5", get_placement("c3"))
FAILOVER = [steps.StartFailover("test"), *(steps.FenceInstance(f"db-{number}") for number in (1, 2, 3, 4))]
SWITCHOVER = [steps.GateWrites("db-2")]
PROMOTE = steps.Promote(get_member("db-2"), HISTORY)
RESTART = steps.RegisterIncarnation(Member("db-4", "next"), "db-4")
UNCONFIRMED_FLOOR = [set_spec(ack_count=3, ack_floor=3), steps.RaiseAckCount(3)]
CUT_ALL = configure_instance("db-1", tail_order=CutTail("new-db-1", EMPTY_GTID_SET))
STOP = configure_instance("db-4", lifecycle=Lifecycle.STOPPED)


def pass_barrier(record):
    return steps.PassBarrier(record.primary_instance.configuration.version, HISTORY).apply(record, 0)


REMOVAL = [steps.BeginRemoval("db-4"), pass_barrier, steps.RequestBarrier("db-4")]
UNSYNCED = [steps.StopAcking("db-4", "test"), pass_barrier, set_instance("db-4", is_unsynced=True)]


def reuse_version(record):
    configuration = replace(record.instances["db-2"].configuration, role=ReplicaRole())
    return set_instance("db-2", configuration=configuration)(record)


def add_ended_member(record):
    return set_durability(ack_set=record.durability.ack_set | {Member("db-3", "ended")})(record)


def check_command(before, after, observations):
    check_transition(before, after, Command())


RECORD_REFUSALS = [
    Refusal("awaits its rebuild", [steps.RequestBarrier()], [set_record(mode=Recovering())]),
    Refusal("kind=STEP changes spec of db", [set_spec(replicas=2)]),
    Refusal("kind=STEP changes placement of db-2", [set_instance("db-2", placement=get_placement("c3"))]),
    Refusal("kind=STEP changes cluster_secret of db-2", [configure_instance("db-2", cluster_secret="x")]),
    Refusal("number=0) does not follow", [set_record(version=Version(1, 0))]),
    Refusal("epoch=2, number=0) does not follow", [set_record(version=Version(2, 0))]),
    Refusal("last_instance_number falls to 3", [set_record(last_instance_number=3)]),
    Refusal("rule 1: db-2 changes, but", [reuse_version]),
    Refusal("db-2 is not the recorded primary", [configure_instance("db-2", role=PrimaryRole(2, 1.0))]),
    Refusal(
        "only a command orders",
        [set_record(failover=Failover(started_at=0, cause="", accepts_data_loss=True))],
    ),
    Refusal("forced_epoch=0", [set_record(forced_epoch=0)], [set_record(forced_epoch=1)]),
    Refusal("rule R1: the term", [set_record(term=FUTURE_VERSION)]),
    Refusal("other:1 changes no data", [steps.AcceptNoOps("db-2", ERRANT_SET)]),
    Refusal(
        "new-db-1:1 changes no data",
        [steps.AcceptNoOps("db-2", HISTORY)],
        [],
        {"db-2": {"no_op_set": HISTORY}},
    ),
    Refusal("reported that other:1 changes no data", [configure_primary(no_op_set=ERRANT_SET)]),
    Refusal("db-2 counts as a copy", [configure_instance("db-2", role=ReplicaRole(skips_fsync=True))]),
    Refusal("db-4 counts as a copy", [steps.StartAcking(get_member("db-4"))], UNSYNCED),
    Refusal("rule 14: db-4 counts", [steps.MarkCaughtUp("db-4")], UNSYNCED),
    Refusal("db-4 has not confirmed its flush", [steps.MarkDurable("db-4")], UNSYNCED, {"db-4": UNCONFIRMED}),
    Refusal("['db-3'] have not received", [STOP], REMOVAL, {"db-3": EMPTY}),
    Refusal("completed_generation=7", [steps.CompleteResize(7)]),
    Refusal("only a command gives db-2", [set_instance("db-2", request=RequestedRemoval())]),
]
DENIAL, CLOSED_GATE = [steps.StopAcking("db-4", "test")], {"is_gate_open": False}
DEGRADE = steps.DegradeAckCount(1)
ACK_COUNT_REFUSALS = [
    Refusal("count as denied, but may ack", [DEGRADE, set_durability(retiring=frozenset())], DENIAL),
    Refusal("previous_ack_count=3 exceeds 2", [set_durability(degradation=Degradation(3, frozenset()))]),
    Refusal("behind a closed gate", [DEGRADE], DENIAL),
    Refusal("behind a closed gate", [DEGRADE], DENIAL, {"db-1": CLOSED_GATE | UNCONFIRMED}),
    Refusal("behind a closed gate", [*DENIAL, DEGRADE], reports={"db-1": CLOSED_GATE}),
    Refusal("min_ack_count=2 is outside 1 to ack_count=1", [set_record(ack_count=1)]),
    Refusal("db-1 has ack_count=1, not 2", [configure_primary(ack_count=1)]),
    Refusal("ack_count=1 is below ack_floor=2", [steps.LowerAckCount(1)], [set_spec(ack_floor=2)]),
    Refusal("ack_count=8 exceeds the declared 2", [steps.RaiseAckCount(8)]),
    Refusal(
        "caught_up_count=2 is below ack_count=3",
        [steps.RaiseAckCount(3)],
        [set_spec(ack_count=3)],
        {"db-4": UNAPPLIED},
    ),
    Refusal(
        "before ['db-5'] have caught up",
        [steps.RaiseAckCount(3)],
        [set_spec(ack_count=3), set_record(generation=2), ADD],
    ),
    Refusal("established_ack_count=3", [set_record(established_ack_count=3)]),
    Refusal(
        "ack_count=3 with caught_up_count=2",
        [steps.EnableWrites(3)],
        [*UNCONFIRMED_FLOOR, configure_primary(write_mode=WriteMode.READ_ONLY)],
        {"db-4": UNAPPLIED},
    ),
]
BARRIER_REFUSALS = [
    Refusal("number=1000) has not passed", [configure_primary(passed_barrier=FUTURE_VERSION)]),
    Refusal("is not the version of the barrier", [set_durability(passed_barrier=FUTURE_VERSION)]),
    Refusal("no barrier follows", [pass_barrier], [steps.RequestBarrier()], {"db-1": UNCONFIRMED}),
    Refusal(
        "no barrier follows",
        [set_durability(is_exposed=False)],
        [set_durability(is_exposed=True)],
        {"db-1": None},
    ),
    Refusal("rule 6: holder_count=1 is below ack_count=2", [pass_barrier], REMOVAL[:1], {"db-3": EMPTY}),
    Refusal(
        "min_ack_count=3 exceeds the barrier's ack_count=2",
        [steps.RaiseAckCount(3), set_durability(min_ack_count=3)],
        [set_spec(ack_count=3)],
    ),
    Refusal("can still ack, but leave ack_set", [set_durability(ack_set=frozenset())]),
    Refusal("must gain exactly barrier=new-db-1:1", [set_durability(checkpoint=LONGER_HISTORY)]),
    Refusal("is not a new version of the primary", [set_instance("db-4", required_barrier=Version(1, 1))]),
]
ACKER_REFUSALS = [
    Refusal("retiring db-4 is still allowed", [set_durability(retiring=frozenset({get_member("db-4")}))]),
    Refusal("db-4 is unlisted or defective", [set_instance("db-4", defect=Defect(DefectKind.ERRANT))]),
    Refusal(
        "db-4 acks outside ack_set",
        [steps.AllowReplica("db-4"), configure_instance("db-4", role=ReplicaRole(acking=True))],
        REMOVAL,
    ),
    Refusal("not confirmed as not acking", [steps.AllowReplica("db-4")], REMOVAL, {"db-4": UNCONFIRMED}),
    Refusal("joins ack_set without", [steps.StartAcking(get_member("db-4"))], REMOVAL, {"db-4": None}),
]
PROMOTION_REFUSALS = [
    Refusal("only a failover proves unacknowledged_set", [set_durability(unacknowledged_set=HISTORY)]),
    Refusal(
        "no quorum proves unacknowledged_set", [replace(PROMOTE, unacknowledged_set=HISTORY)], SWITCHOVER
    ),
    Refusal("the primary db-1 has an order to cut its log", [CUT_ALL], FAILOVER),
    Refusal("no failover by rule 9 deposes it", [PROMOTE, CUT_ALL], SWITCHOVER),
    Refusal("does not end at the successor's checkpoint", [PROMOTE, CUT_ALL], FAILOVER),
    Refusal("has not confirmed its configuration", [PROMOTE], FAILOVER, {"db-2": UNCONFIRMED}),
    Refusal("db-2 is errant or defective", [PROMOTE], FAILOVER, {"db-2": {"held_set": HISTORY | ERRANT_SET}}),
    Refusal(
        "db-2 has skipped the transactions new-db-1:2",
        [PROMOTE],
        FAILOVER,
        {"db-2": {"held_set": GtidSet.parse("new-db-1:1:3")}},
    ),
    Refusal(
        "db-3 must have follows_primary=False",
        [PROMOTE, set_instance("db-3", has_followed_primary=True)],
        FAILOVER,
    ),
    Refusal(
        "db-3 must have follows_primary=True", [set_instance("db-3", has_followed_primary=False)], FAILOVER
    ),
    Refusal(
        "db-3 must have failover_checkpoint=new-db-1:1",
        [PROMOTE, set_instance("db-3", failover_checkpoint=None)],
        FAILOVER,
    ),
    Refusal(
        "can precede the report of db-3",
        [set_instance("db-3", gtid_difference=GtidDifference(ERRANT_SET, Version(1, 1), 0.0))],
    ),
    Refusal("db-2 has not applied new-db-1:1", [PROMOTE], FAILOVER, {"db-2": UNAPPLIED}),
    Refusal("is not held_set=new-db-1:1", [replace(PROMOTE, held_set=LONGER_HISTORY)], FAILOVER),
    Refusal("must start with an empty allow list", [PROMOTE, steps.AllowReplica("db-3")], FAILOVER),
    Refusal(
        "a promotion raises min_ack_count to 3",
        [PROMOTE, set_durability(min_ack_count=3)],
        UNCONFIRMED_FLOOR + FAILOVER,
    ),
    Refusal("claims a barrier that db-2 has yet to write", [PROMOTE, pass_barrier], FAILOVER),
    Refusal("the failover outlasts the promotion", [PROMOTE, FAILOVER[0]], FAILOVER),
    Refusal(
        "the deposed primary db-1 is not fenced",
        [PROMOTE, configure_instance("db-1", role=ReplicaRole(draining=True))],
        FAILOVER,
    ),
    Refusal("abandoned_set=other:1 needs accepted data loss", [configure_primary(abandoned_set=ERRANT_SET)]),
    Refusal(
        "needs accepted data loss and a damaged relay log",
        [PROMOTE, configure_primary(abandoned_set=ERRANT_SET)],
        FAILOVER,
        {"db-2": {"is_relay_log_damaged": True}},
    ),
    Refusal("db-2 is not fenced", [PROMOTE], FAILOVER[:2]),
    Refusal("no mark refuses it", [replace(PROMOTE, has_final_log=True)], FAILOVER, {"db-1": None}),
    Refusal(
        "a step drops the marks",
        [set_record(failover_marks=EMPTY_GTID_SET)],
        [set_record(failover_marks=ERRANT_SET)],
    ),
    Refusal(
        "the lease of the old primary",
        [PROMOTE],
        FAILOVER,
        {"db-1": None, "db-3": {"is_lease_granted": True}},
    ),
    Refusal(
        "db-2 lacks new-db-1:1 of the checkpoint",
        [replace(PROMOTE, held_set=EMPTY_GTID_SET)],
        FAILOVER,
        {"db-2": EMPTY},
    ),
    Refusal("an exposed cluster", [PROMOTE], [set_durability(is_exposed=True), *FAILOVER], {"db-1": None}),
    Refusal(
        "the covered members ['db-2'] are no quorum",
        [PROMOTE],
        FAILOVER,
        {"db-3": None, "db-4": {"held_set": LONGER_HISTORY}},
    ),
    Refusal(
        "db-1 is not confirmed as read-only",
        [PROMOTE],
        [*SWITCHOVER, configure_primary(write_mode=WriteMode.GATED)],
    ),
    Refusal("db-1 is not confirmed as read-only", [PROMOTE], SWITCHOVER, {"db-1": UNCONFIRMED}),
    Refusal("db-2 lacks new-db-1:2", [PROMOTE], SWITCHOVER, {"db-1": {"held_set": LONGER_HISTORY}}),
]
INSTANCE_REFUSALS = [
    Refusal("db-5 is not a new name", [ADD], [set_record(last_instance_number=5)]),
    Refusal("db-5 must start as an empty, fenced", [ADD, set_instance("db-5", has_data=True)]),
    Refusal("db-1 cannot have has_data=False", [set_instance("db-1", has_data=False)]),
    Refusal("db-5 cannot have has_data=True", [set_instance("db-5", has_data=True)], [ADD]),
    Refusal("db-2 has data already", [configure_instance("db-2", provisioning=Bootstrap())]),
    Refusal("db-4 has not reported incarnation=next", [RESTART]),
    Refusal(
        "db-4 must restart fenced",
        [RESTART, set_durability(retiring=frozenset())],
        reports={"db-4": {"incarnation": "next"}},
    ),
    Refusal("db-4 has not applied barrier", [steps.MarkCaughtUp("db-4")], REMOVAL, {"db-4": UNAPPLIED}),
    Refusal("db-4 serves before", [configure_instance("db-4", role=ReplicaRole(serving=True))], REMOVAL),
    Refusal("source=db-3 of db-4", [configure_instance("db-4", role=ReplicaRole(Peer("db-3", "", "")))]),
    Refusal(
        "loses its defect=errant", [steps.CancelReplacement("db-4")], [steps.MarkErrant("db-4", ERRANT_SET)]
    ),
]
REMOVAL_REFUSALS = [
    Refusal("db-4 leaves the record while it runs", [steps.ForgetInstance("db-4")], REMOVAL),
    Refusal("from lifecycle=running to lifecycle=deleted", [steps.DiscardInstance("db-1")]),
    Refusal(
        "the clone of db-5 needs a passed barrier",
        [steps.DiscardInstance("db-5")],
        [ADD, steps.RequestBarrier()],
        {"db-5": {"provisioning_phase": ProvisioningPhase.RECOVERING}},
    ),
    Refusal("db-1 may be needed as primary", [configure_instance("db-1", lifecycle=Lifecycle.STOPPED)]),
    Refusal("db-4 may be needed as primary", [STOP], REMOVAL + FAILOVER[:1]),
    Refusal("db-4 is in ack_set", [STOP], REMOVAL[:1]),
    Refusal("db-4 may hold data that a clone omits", [STOP], REMOVAL, {"db-1": {"may_omit_data": True}}),
    Refusal("no barrier was written for the removal", [STOP], REMOVAL[:2]),
    Refusal("the primary has not applied barrier", [STOP], REMOVAL, {"db-1": UNAPPLIED}),
    Refusal(
        "1 members of ack_set have ended",
        [STOP],
        [*REMOVAL, add_ended_member],
    ),
    Refusal("rule 10: holder_count=1 is below ack_count=2", [STOP], REMOVAL, {"db-3": UNAPPLIED}),
    Refusal(
        "rule 15: db-4 is the last copy of the committed other:1",
        [configure_instance("db-4", lifecycle=Lifecycle.DELETED)],
        [*REMOVAL, STOP],
        {"db-4": {"lost_set": ERRANT_SET}},
    ),
    Refusal(
        "rule 15: db-4 may be the last copy of lost writes",
        [configure_instance("db-4", lifecycle=Lifecycle.DELETED)],
        [*REMOVAL, STOP, set_instance("db-4", has_unread_log=True)],
    ),
]
REUSE, RETAINED, FINGERPRINTED = (
    steps.ReuseInstance("db-4", "test"),
    [*REMOVAL, STOP],
    {"has_fingerprint": True},
)
REUSE_REFUSALS = [
    Refusal("db-4 is removed and must not attach", [steps.AllowReplica("db-4")], RETAINED),
    Refusal("db-4 is not confirmed as stopped", [REUSE], RETAINED, {"db-4": {"has_fingerprint": False}}),
    Refusal("db-4 is errant", [REUSE], RETAINED, {"db-4": FINGERPRINTED | {"held_set": ERRANT_SET}}),
    Refusal(
        "db-4 must return fenced",
        [REUSE],
        [*RETAINED, set_instance("db-4", is_caught_up=True)],
        {"db-4": FINGERPRINTED},
    ),
]
COMMAND_REFUSALS = [
    Refusal("kind=COMMAND changes ack_count of db", [set_record(ack_count=1)], check=check_command),
    Refusal(
        "kind=COMMAND changes has_data of db-1", [set_instance("db-1", has_data=False)], check=check_command
    ),
    Refusal("ack_count=8 <= replicas=2", [set_spec(ack_count=8, replicas=2)], check=check_command),
    Refusal("drops the instances ['db-4']", [steps.ForgetInstance("db-4")], check=check_command),
    Refusal("generation=1 does not follow generation=1", [set_spec(replicas=2)], check=check_command),
    Refusal("a command raises established", [set_record(established_ack_count=3)], check=check_command),
    Refusal("a command sets mode=Recovering", [set_record(mode=Recovering())], check=check_command),
    Refusal("would drop a command", FAILOVER[:1], [set_record(mode=Recovering())], check=check_command),
    Refusal("engine=mysql is not", [set_spec(engine="mysql")], check=check_command),
    Refusal("a command ends a failover", [set_record(failover=None)], FAILOVER, check=check_command),
    Refusal("whose gate is closed", [set_record(switchover=None)], SWITCHOVER, check=check_command),
    Refusal(
        "claims more than its spec", [], check=lambda _, after, reports: check_command(None, after, reports)
    ),
]
DELETION = [set_record(decommission=Decommission(Disposition.DELETION)), StopCluster(0)]
RELEASE = [set_record(decommission=Decommission(Disposition.RELEASE))]
SHUTDOWN_REFUSALS = [
    Refusal("db-1 is not confirmed as a fenced replica", [RestartInstance("db-1")], [request_restart]),
    Refusal(
        "db-4 restarts while it is in ack_set", [RestartInstance("db-4")], [request_restart, UNSYNCED[0]]
    ),
    Refusal("a step replaces decommission=None", [StopCluster(0)]),
    Refusal("db-2 stops without a fence", [configure_instance("db-2", disposition=Disposition.DELETION)]),
    Refusal(
        "['db-2'] have not confirmed the stop",
        [DeleteCluster()],
        DELETION,
        {"db-2": {"accepted_version": FUTURE_VERSION}},
    ),
    Refusal("a release needs a passed barrier", [ReleaseCluster()], RELEASE, {"db-3": None}),
    Refusal(
        "db-2 can only go to lifecycle=released",
        [configure_instance("db-2", lifecycle=Lifecycle.DELETED)],
        [*RELEASE, ReleaseCluster()],
    ),
    Refusal(
        "a command sets decommission=None",
        [set_record(decommission=None)],
        [*DELETION, DeleteCluster()],
        check=check_command,
    ),
]
SEQUENCE_REFUSALS = [
    Refusal(
        "do not start at the stored record",
        [ADD],
        check=lambda before, after, reports: check_transition(before, after, StepSequence(after, reports)),
    ),
    Refusal(
        "has changed since its last checked step",
        [ADD],
        check=lambda before, after, reports: check_transition(before, after, StepSequence(before, reports)),
    ),
]
REFUSALS = [
    *RECORD_REFUSALS,
    *ACK_COUNT_REFUSALS,
    *SHUTDOWN_REFUSALS,
    *BARRIER_REFUSALS,
    *ACKER_REFUSALS,
    *PROMOTION_REFUSALS,
    *INSTANCE_REFUSALS,
    *REMOVAL_REFUSALS,
    *REUSE_REFUSALS,
    *COMMAND_REFUSALS,
    *SEQUENCE_REFUSALS,
]


@pytest.mark.parametrize("refusal", REFUSALS, ids=str)
def test_unsafe_change_is_refused(refusal):
    refusal.assert_refused()


def test_every_check_has_a_refusal():
    """test_guard_recovery.py and test_guard_rows.py have the refusals of recovery.py and rows.py."""
    paths = [
        path
        for path in Path(guard.__file__).parent.glob("*.py")
        if path.stem not in ("errors", "recovery", "rows")
    ]
    assert find_untested_checks(paths, REFUSALS) == []


@pytest.mark.parametrize("struct_type", fields.PERMITTED_KINDS)
def test_every_field_lists_the_transitions_that_may_change_it(struct_type):
    assert fields.PERMITTED_KINDS[struct_type].keys() == set(struct_type.__struct_fields__)
