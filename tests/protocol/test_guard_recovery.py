"""One unsafe change for each check of a recovery, an import or an orphan scan."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from ackctl.protocol.commands import create_record
from ackctl.protocol.configuration import FENCED_ROLE, Disposition, Lifecycle, Version
from ackctl.protocol.record import CreationDeferred, Decommission, Importing, Managed, Orphan, Recovering
from ackctl.protocol.recovery.identity import attach_manifest
from ackctl.protocol.recovery.inventory import Inventory, InventoryEntry
from ackctl.protocol.recovery.rebuild import recover_cluster
from ackctl.protocol.safety.guard import recovery
from tests.support.controller_records import get_placement
from tests.support.guard_refusals import (
    NOW,
    Refusal,
    configure_instance,
    create_state,
    find_untested_checks,
    set_durability,
    set_instance,
    set_record,
)

RECORD, OBSERVATIONS = create_state([], {})
PLACEMENTS = {instance.placement.host: instance.placement for instance in RECORD.instances.values()}
ENTRIES = {
    instance.placement.host: [InventoryEntry(attach_manifest(RECORD, name), OBSERVATIONS[name])]
    for name, instance in RECORD.instances.items()
}
INVENTORY = Inventory(PLACEMENTS | {"other": replace(get_placement("a1"), host="other")}, ENTRIES)
EMPTY_INVENTORY = Inventory(PLACEMENTS, dict.fromkeys(PLACEMENTS, ()))
FOREIGN_ENTRY = InventoryEntry(
    attach_manifest(replace(RECORD, cluster_secret="other"), "db-1"), OBSERVATIONS["db-1"]
)
DETACHED_RECORD = set_instance(
    "db-2", failover_checkpoint=RECORD.durability.checkpoint, has_followed_primary=False
)(configure_instance("db-2", role=FENCED_ROLE)(RECORD))
DETACHED_ENTRIES = {
    RECORD.instances["db-2"].placement.host: [
        InventoryEntry(attach_manifest(DETACHED_RECORD, "db-2"), OBSERVATIONS["db-2"])
    ]
}


def create_refusal(message, transition, edits, setup=()):
    return Refusal(
        message, edits, setup, check=lambda before, after, _: transition.check_change(before, after)
    )


def create_rebuild_refusal(message, *edits, inventory=INVENTORY):
    edits = [lambda record: recover_cluster(record, INVENTORY, NOW), *edits]
    return create_refusal(message, recovery.Rebuild(inventory), edits)


REFUSALS = [
    create_refusal(
        "a rebuild resumes db or its deletion",
        recovery.Rebuild(INVENTORY),
        [lambda record: recover_cluster(record, INVENTORY, NOW), set_record(is_paused=False)],
        [set_record(is_paused=True)],
    ),
    create_refusal(
        "managed again without a rebuild",
        recovery.Suspension(),
        [set_record(mode=Managed())],
        [set_record(mode=Recovering())],
    ),
    create_refusal(
        "a host may have a cluster of that name",
        recovery.ModeUpdate(Inventory(PLACEMENTS, {})),
        [set_record(mode=Managed())],
        [set_record(mode=CreationDeferred(()))],
    ),
    create_refusal(
        "a host may have a cluster of that name",
        recovery.ModeUpdate(EMPTY_INVENTORY),
        [set_record(mode=Managed())],
        [set_record(mode=CreationDeferred((), needs_confirmation=True))],
    ),
    create_refusal(
        "no operator has confirmed",
        recovery.Rebuild(EMPTY_INVENTORY),
        [set_record(mode=Managed())],
        [set_record(mode=CreationDeferred((), needs_confirmation=True))],
    ),
    create_refusal(
        "an import replaces",
        recovery.ImportReservation(),
        [
            lambda record: create_record(record.name, record.spec, "other"),
            set_record(mode=Importing(("a1",))),
        ],
    ),
    create_refusal(
        "no operator has ordered the deletion",
        recovery.OrphanListing(),
        [set_record(orphans=(Orphan("db-9", "a1", True),))],
    ),
    create_rebuild_refusal("['other'] may know a higher term", set_durability(ack_set=frozenset())),
    create_rebuild_refusal(
        "no operator has abandoned",
        inventory=replace(INVENTORY, entries=ENTRIES | {"other": [FOREIGN_ENTRY]}),
    ),
    create_rebuild_refusal("is not that of the highest term", set_record(term=Version(1, 1))),
    create_rebuild_refusal(
        "db-2 must have failover_checkpoint",
        configure_instance("db-2", role=FENCED_ROLE),
        set_instance("db-2", has_followed_primary=False),
        inventory=replace(INVENTORY, entries=ENTRIES | DETACHED_ENTRIES),
    ),
    create_rebuild_refusal("expected a recorded one after epoch", set_record(version=RECORD.version)),
    create_rebuild_refusal("a rebuild deletes db-2", configure_instance("db-2", lifecycle=Lifecycle.DELETED)),
    create_rebuild_refusal("db-2 runs as a member", set_instance("db-2", has_data=False)),
    create_rebuild_refusal(
        "does not run as the primary",
        set_record(ack_count=1),
        configure_instance("db-1", role=replace(RECORD.primary_role, ack_count=1)),
    ),
    create_rebuild_refusal(
        "not what the manifests", set_record(decommission=Decommission(Disposition.DELETION))
    ),
    create_rebuild_refusal(
        "the fenced ack_count=1 is below ack_floor=2",
        configure_instance("db-1", role=FENCED_ROLE),
        set_record(ack_count=1, spec=replace(RECORD.spec, ack_floor=2)),
        inventory=replace(INVENTORY, lost_hosts=("other",)),
    ),
    create_rebuild_refusal("is_exposed=False", set_durability(is_exposed=False)),
    create_rebuild_refusal("min_ack_count=2", set_durability(min_ack_count=2)),
]


def test_unedited_recovery_is_accepted():
    recovery.Rebuild(INVENTORY).check_change(RECORD, recover_cluster(RECORD, INVENTORY, NOW))


@pytest.mark.parametrize("refusal", REFUSALS, ids=str)
def test_unsafe_change_is_refused(refusal):
    refusal.assert_refused()


def test_every_check_has_a_refusal():
    assert find_untested_checks([Path(recovery.__file__)], REFUSALS) == []
