"""What an observation proves about a record."""

import pytest

from ackctl.protocol import steps
from ackctl.protocol.configuration import Version
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.eligibility import may_ack
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.safety.evidence import ClusterEvidence
from tests.support.controller_records import get_placement
from tests.support.guard_refusals import create_state, get_member, set_durability, set_instance, set_spec

OLD_VERSION, FUTURE_VERSION = Version(1, 1), Version(1, 1000)
FENCED_REPLICAS = [steps.FenceInstance(f"db-{number}") for number in (2, 3, 4)]
MARK_ERRANT = steps.MarkErrant("db-4", GtidSet.parse("other:1"))
ADD = steps.AddInstance("db-5", get_placement("c3"))


def create_evidence(edits, reports):
    return ClusterEvidence(*create_state(edits, reports))


def format_numbers(instances):
    return "".join(instance.name.removeprefix("db-") for instance in instances)


@pytest.mark.parametrize(
    ("report", "is_current", "is_live", "is_evidence"),
    [
        ({}, True, True, True),
        (None, False, False, False),
        ({"confirmed_version": None}, True, True, False),
        ({"confirmed_version": OLD_VERSION}, True, True, False),
        ({"accepted_version": OLD_VERSION, "confirmed_version": OLD_VERSION}, False, True, False),
        ({"accepted_version": FUTURE_VERSION, "confirmed_version": FUTURE_VERSION}, False, True, False),
        ({"incarnation": "next"}, True, False, False),
        ({"state": InstanceState.UNRESPONSIVE}, True, False, False),
        ({"state": InstanceState.DOWN}, True, False, False),
    ],
)
def test_evidence_needs_the_recorded_incarnation_and_version(report, is_current, is_live, is_evidence):
    view = create_evidence(FENCED_REPLICAS, {"db-2": report})
    instance, checkpoint = view.record.instances["db-2"], view.record.durability.checkpoint
    assert bool(view.get_current_observation(instance)) == is_current
    assert bool(view.get_live_observation(instance)) == is_live
    assert bool(view.get_evidence(instance)) == bool(view.get_fenced_evidence(instance)) == is_evidence
    assert view.has_received(instance, checkpoint) == view.has_applied(instance, checkpoint) == is_evidence
    assert view.get_fenced_evidence(view.primary) is None


@pytest.mark.parametrize(
    ("gtids", "is_received", "is_applied"),
    [("a:1-2", True, True), ("a:1-3", True, False), ("a:4", False, False), ("a:1,b:1", False, False)],
)
def test_received_and_applied_sets_are_separate(gtids, is_received, is_applied):
    report = {"held_set": GtidSet.parse("a:1-3:5"), "applied_set": GtidSet.parse("a:1-2")}
    view, gtid_set = create_evidence([], {"db-2": report}), GtidSet.parse(gtids)
    assert view.has_received(view.replicas[0], gtid_set) == is_received
    assert view.has_applied(view.replicas[0], gtid_set) == is_applied


@pytest.mark.parametrize(
    ("edits", "report", "is_written", "has_passed"),
    [
        ([], {}, True, True),
        ([], {"barrier_set": None}, False, True),
        ([], {"incarnation": "next"}, False, True),
        ([steps.RequestBarrier()], {}, True, False),
        ([steps.RequestBarrier()], {"confirmed_version": OLD_VERSION}, False, False),
        ([steps.FenceInstance("db-1")], {"barrier_set": GtidSet.parse("a:1")}, False, False),
    ],
)
def test_barrier_belongs_to_one_version_of_the_primary(edits, report, is_written, has_passed):
    view = create_evidence(edits, {"db-1": report})
    assert (view.get_barrier() is not None, view.has_barrier_passed()) == (is_written, has_passed)


@pytest.mark.parametrize(
    ("checkpoint", "primary_gtids", "replica_gtids", "expected"),
    [
        ("", "new-db-1:1", "new-db-1:1-9", ""),
        ("", None, "new-db-1:1-9", ""),
        ("old:1-5", None, "old:1-5", ""),
        ("old:1-5", None, "old:1-7", "old:6-7"),
        ("old:1-5", "old:1-6", "old:1-7", "old:7"),
        ("", "new-db-1:1", "new-db-1:1,new-db-2:1", "new-db-2:1"),
    ],
)
def test_errant_set_is_outside_the_history_of_the_primary(checkpoint, primary_gtids, replica_gtids, expected):
    reports = {
        "db-1": primary_gtids and {"held_set": GtidSet.parse(primary_gtids)},
        "db-2": {"held_set": GtidSet.parse(replica_gtids)},
    }
    unattached = [steps.FenceInstance("db-2"), set_instance("db-2", has_followed_primary=False)]
    view = create_evidence([*unattached, set_durability(checkpoint=GtidSet.parse(checkpoint))], reports)
    assert str(view.get_errant_set(view.observations["db-2"])) == expected


@pytest.mark.parametrize("primary_gtids", ["new-db-1:1", None])
@pytest.mark.parametrize(
    ("replica_gtids", "expected"), [("new-db-1:1-9", ""), ("new-db-1:1-9,new-db-2:1", "new-db-2:1")]
)
def test_attached_replica_is_errant_at_once_for_its_own_uuid(primary_gtids, replica_gtids, expected):
    reports = {
        "db-1": primary_gtids and {"held_set": GtidSet.parse(primary_gtids)},
        "db-2": {"held_set": GtidSet.parse(replica_gtids)},
    }
    view = create_evidence([], reports)
    assert str(view.get_errant_set(view.observations["db-2"])) == expected


@pytest.mark.parametrize(
    ("edits", "report", "ackers", "attachable", "possible_holders"),
    [
        ([], None, "234", "234", "234"),
        ([ADD], {}, "234", "234", "234"),
        ([steps.StopAcking("db-4", "test")], {}, "23", "234", "234"),
        ([steps.BeginRemoval("db-4")], {}, "23", "23", "234"),
        ([MARK_ERRANT], {}, "23", "23", "234"),
        ([MARK_ERRANT], {"state": InstanceState.WIPED}, "23", "23", "23"),
        ([MARK_ERRANT, set_durability(ack_set=frozenset({get_member("db-2")}))], {}, "2", "23", "23"),
        ([steps.RecordDefect("db-4", DefectKind.WIPED)], None, "23", "23", "23"),
    ],
)
def test_replicas_that_ack_attach_and_may_hold_writes(edits, report, ackers, attachable, possible_holders):
    view = create_evidence(edits, {"db-4": report})
    assert format_numbers(filter(view.is_acker, view.replicas)) == ackers
    assert format_numbers(view.get_attachable_replicas()) == attachable
    assert format_numbers(view.get_possible_holders()) == possible_holders


@pytest.mark.parametrize(("cross_zone_acks", "expected"), [(False, "234"), (True, "23")])
def test_cross_zone_acks_exclude_the_zone_of_the_primary(cross_zone_acks, expected):
    hosts = {"db-1": "a1", "db-2": "b1", "db-3": "c1", "db-4": "a2"}
    placements = [set_instance(name, placement=get_placement(host)) for name, host in hosts.items()]
    view = create_evidence([*placements, set_spec(cross_zone_acks=cross_zone_acks)], {})
    assert format_numbers(item for item in view.replicas if may_ack(view.record, item)) == expected


@pytest.mark.parametrize(
    ("primary_report", "is_lease_granted", "expected"),
    [
        (None, True, True),
        ({}, True, True),
        ({"state": InstanceState.UNRESPONSIVE}, True, True),
        ({"state": InstanceState.DOWN, "accepted_version": OLD_VERSION}, True, True),
        ({"state": InstanceState.DOWN}, True, False),
        (None, False, False),
    ],
)
def test_lease_lasts_until_the_primary_stops_or_every_grant_ends(primary_report, is_lease_granted, expected):
    reports = {"db-1": primary_report, "db-3": {"is_lease_granted": is_lease_granted}}
    assert create_evidence(FENCED_REPLICAS, reports).may_primary_hold_lease() == expected


@pytest.mark.parametrize(
    ("continued_numbers", "silent_number", "expected"),
    [("234", None, "234"), ("23", None, "234"), ("2", None, ""), ("23", 4, "")],
)
def test_restarted_ackers_form_a_quorum_only_with_continued_logs(continued_numbers, silent_number, expected):
    ack_set = frozenset(get_member(f"db-{number}")._replace(incarnation="ended") for number in "234")
    reports = {f"db-{number}": {"continued_incarnations": ("ended",)} for number in continued_numbers}
    reports[f"db-{silent_number}"] = None
    setup = [*FENCED_REPLICAS, set_durability(ack_set=ack_set)]
    assert (
        format_numbers(create_evidence(setup, reports | {"db-1": None}).find_continued_quorum()) == expected
    )
    # A running primary must be fenced and counted too.
    assert create_evidence(setup, reports).find_continued_quorum() == []
    view = create_evidence([*setup, steps.FenceInstance("db-1")], reports)
    assert format_numbers(view.find_continued_quorum()) == (expected and f"1{expected}")
