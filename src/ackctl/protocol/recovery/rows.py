"""Rule 20 across a loss of the store. A manifest names no tables, so a recovery compares all of them."""

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from ackctl.protocol.configuration import INITIAL_VERSION, Configuration, ManifestRows, PrimaryRole
from ackctl.protocol.defects import Defect, DefectKind
from ackctl.protocol.findings import SuspectTable
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.rows import ALL_TABLES, CheckCause, RowCheck, RowDifference, RowState


def summarize_rows(rows: RowState) -> ManifestRows | UnsetType:
    summary = ManifestRows(
        ancestors=rows.ancestors,
        is_unverified=not rows.is_verified,
        is_diverged=rows.difference is not None,
        is_suspect=bool(rows.suspicions),
        is_unproved=rows.unproved_since is not None,
        blocks_promotion=rows.blocks_promotion,
        suspect_sequence=rows.suspect_sequence,
        may_hold_original_values=rows.may_hold_original_values,
    )
    return UNSET if summary == ManifestRows() else summary


def restore_rows(instance: InstanceRecord, summary: ManifestRows | UnsetType) -> InstanceRecord:
    # The lost store can have ordered a clone after the manifest.
    rows = RowState(is_cloned=not instance.has_data)
    if summary is UNSET:
        return replace(instance, rows=rows)
    is_cloned = rows.is_cloned or summary.is_unverified
    rows = RowState(
        is_cloned=is_cloned,
        ancestors=summary.ancestors,
        suspect_sequence=summary.suspect_sequence,
        awaits_table_scan=summary.may_hold_original_values,
    )
    if summary.is_unproved:
        rows = replace(rows, unproved_since=INITIAL_VERSION)
    if summary.is_suspect or summary.is_diverged:
        check = RowCheck(CheckCause.SUSPECT, INITIAL_VERSION, blocks_promotion=summary.blocks_promotion)
        rows = rows.add_check(check)
    if not summary.is_diverged:
        return replace(instance, rows=rows)
    # A copy is stopped only once its rows are known to be wrong, or given up.
    difference = RowDifference(
        tables=ALL_TABLES, detail="its rows differed before the recovery", is_outvoted=instance.is_removed
    )
    defect = instance.defect or Defect(DefectKind.DIVERGED, may_still_ack=True)
    return replace(instance, rows=replace(rows, difference=difference), defect=defect)


def get_own_rows(configuration: Configuration) -> ManifestRows:
    """Return what the manifest of `configuration` says about the rows of its instance."""
    members = dict(configuration.manifest.members) if configuration.manifest else {}
    member = members.get(configuration.instance)
    return (member.rows if member else None) or ManifestRows()


def awaits_comparison(configuration: Configuration, suspect: SuspectTable) -> bool:
    """Return whether the instance of `configuration` may still be compared for its own `suspect`.

    The end of a comparison sends the replica a new manifest. A primary gets none, and is only a reference.
    """
    if configuration.manifest is None or isinstance(configuration.role, PrimaryRole):
        return False
    rows = get_own_rows(configuration)
    return rows.is_suspect or suspect.sequence > rows.suspect_sequence
