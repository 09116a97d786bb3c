"""The checks of the values that readers saw, of the final rows, and of the copies' checksums."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from ackctl.lab.checker.evidence import ClusterEvidence
from ackctl.lab.checker.report import Promise, Violation
from ackctl.lab.checker.timeline import Mask, Timeline, Times
from ackctl.lab.load.history import READ_DTYPE, History, Outcome, Reads, Writes
from ackctl.lab.load.transfers import NO_WRITE_ID, compute_amount, compute_updated_keys

_INDEX_MASK = (1 << 32) - 1


class ReadJudgment(NamedTuple):
    """Each mask has one element per read."""

    is_unwritten: Mask
    is_stale: Mask
    is_stale_in_fencing_gap: Mask
    """No promise covers these reads, so the report only counts them."""


def judge_recorded_reads(timeline: Timeline, is_excused: Mask) -> ReadJudgment:
    """`is_excused` marks the successful writes that may be lost."""
    history = timeline.evidence.history
    reads = history.reads
    is_unwritten, is_stale = _judge_reads(history, timeline.writes[~is_excused], reads)
    is_stale &= reads["is_primary"]
    is_in_gap = np.zeros(len(reads), np.bool_)
    for gap in timeline.evidence.fencing_gaps:
        indexes = [index for index, text in enumerate(history.texts) if text.startswith(f"{gap.host}:")]
        overlaps = (reads["finished"] >= gap.start) & (reads["sent"] <= gap.end)
        is_in_gap |= overlaps & np.isin(reads["address_index"], indexes)
    return ReadJudgment(is_unwritten, is_stale & ~is_in_gap, is_stale & is_in_gap)


def check_reads(timeline: Timeline, judgment: ReadJudgment) -> Iterator[Violation]:
    history = timeline.evidence.history
    is_unwritten, is_stale, _ = judgment
    for kind, is_affected, problem in (
        ("unwritten_value", is_unwritten, "returned a value that no write had stored under their key"),
        ("stale_read", is_stale, "of a primary missed an earlier successful write"),
    ):
        if count := int(is_affected.sum()):
            read = history.reads[is_affected.argmax()]
            message = (
                f"{count:,} reads {problem}; the first returned write_id={read['write_id']} for "
                f"key={read['key']} on {history.texts[read['address_index']]} at "
                f"{timeline.describe_time(read['finished'])}"
            )
            yield Violation(Promise.DURABLE_WRITES, history.cluster, kind, message)


def check_updated_rows(timeline: Timeline, is_excused: Mask) -> Iterator[Violation]:
    """Each row of the final primary is judged as a read that follows every write."""
    history, rows = timeline.evidence.history, timeline.evidence.stored_rows
    if not rows:
        return
    reads = np.zeros(len(rows), READ_DTYPE)
    reads["key"], reads["write_id"] = [row.key for row in rows], [row.write_id for row in rows]
    reads["sent"] = reads["finished"] = np.inf
    is_unwritten, is_stale = _judge_reads(history, timeline.writes[~is_excused], reads)
    if indexes := np.flatnonzero(is_unwritten | is_stale).tolist():
        message = f"{len(indexes):,} rows of the final primary lack their last update: {rows[indexes[0]]}"
        yield Violation(Promise.DURABLE_WRITES, history.cluster, "wrong_row", message)


def check_ledger(evidence: ClusterEvidence) -> Iterator[Violation]:
    """A write committed if and only if its entry is stored, so the entries determine every balance."""
    history, rows = evidence.history, evidence.stored_rows
    if not rows or history.load.engine != "mysql":
        return
    writes = history.writes[np.isin(history.writes["write_id"], evidence.stored_write_ids or [])]
    keys, _, balances, update_counts = np.array(rows, np.int64).T
    updated_keys = np.concatenate(
        compute_updated_keys(history.load, writes["key"].astype(np.int64), writes["write_id"])
    )
    amounts = compute_amount(writes["write_id"])
    expected_balances = np.bincount(updated_keys, np.append(-amounts, amounts), keys.max() + 1)[keys]
    expected_counts = np.bincount(updated_keys, minlength=keys.max() + 1)[keys]
    is_wrong = (balances != expected_balances) | (update_counts != expected_counts)
    if count := int(is_wrong.sum()):
        index = int(is_wrong.argmax())
        message = (
            f"{count:,} accounts differ from the sum of their entries: {rows[index]}; expected "
            f"balance={expected_balances[index]:.0f}, update_count={expected_counts[index]}"
        )
        yield Violation(Promise.DURABLE_WRITES, history.cluster, "wrong_balance", message)


def check_checksums(evidence: ClusterEvidence) -> Iterator[Violation]:
    tables = {table for checksums in evidence.checksums.values() for table in checksums}
    for table in sorted(tables):
        by_instance = {name: checksums.get(table) for name, checksums in evidence.checksums.items()}
        if len(set(by_instance.values())) > 1:
            message = f"the copies of table {table} have different checksums: {by_instance}"
            yield Violation(Promise.DURABLE_WRITES, evidence.history.cluster, "diverged_copy", message)


def _judge_reads(history: History, durable_writes: Writes, reads: Reads) -> tuple[Mask, Mask]:
    """Return which reads have a value that was never written, and which have one that was replaced."""
    writes = history.writes
    order = np.argsort(writes["write_id"])
    indexes = np.searchsorted(writes["write_id"][order], reads["write_id"])
    sources = writes[order[np.minimum(indexes, len(writes) - 1)]]
    source_keys = compute_updated_keys(history.load, sources["key"].astype(np.int64), sources["write_id"])
    is_written = (
        (sources["write_id"] == reads["write_id"])
        & np.isin(sources["outcome"], (Outcome.SUCCEEDED, Outcome.UNKNOWN))
        & (sources["sent"] <= reads["finished"])
        & np.any([keys == reads["key"] for keys in source_keys], axis=0)
    )
    is_absent = reads["write_id"] == NO_WRITE_ID
    # A write with an unknown outcome may commit at any later time.
    committed_by = np.where(sources["outcome"] == Outcome.SUCCEEDED, sources["finished"], np.inf)
    committed_by[is_absent] = -np.inf
    is_valid = is_written | is_absent
    return ~is_valid, is_valid & (_find_last_update_times(history, durable_writes, reads) > committed_by)


def _find_last_update_times(history: History, writes: Writes, reads: Reads) -> Times:
    """For each read, return the latest `sent` of the writes to its key that finished before it was sent."""
    if not len(writes):
        return np.full(len(reads), -np.inf)
    key_columns = compute_updated_keys(history.load, writes["key"].astype(np.int64), writes["write_id"])
    # The high bits of an element are a key, and the low bits the rank of a time among all writes.
    by_finished = np.sort(np.concatenate([keys << 32 | np.arange(len(writes)) for keys in key_columns]))
    sent_times, sent_ranks = np.unique(writes["sent"], return_inverse=True)
    latest_sent = np.maximum.accumulate(by_finished & ~_INDEX_MASK | sent_ranks[by_finished & _INDEX_MASK])
    bounds = reads["key"].astype(np.int64) << 32 | np.searchsorted(writes["finished"], reads["sent"])
    indexes = np.searchsorted(by_finished, bounds) - 1
    has_update = (indexes >= 0) & (by_finished[indexes] >> 32 == reads["key"])
    return np.where(has_update, sent_times[latest_sent[indexes] & _INDEX_MASK], -np.inf)
