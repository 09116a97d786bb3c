"""Joins a cluster's successful writes with the instances' records, as arrays with one element per write."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from ackctl.lab.checker.evidence import ASYNC, AckCountChange, ClusterEvidence, Incarnation, Receipt
from ackctl.lab.load.history import UNREPORTED_ACK_COUNT, Outcome
from ackctl.protocol.gtid import GtidSet

Mask = NDArray[np.bool_]
Times = NDArray[np.float64]
Counts = NDArray[np.int64]

_NO_UPPER_BOUND = np.iinfo(np.int8).max


class Timeline:
    """Where sampling leaves a doubt, each array takes the value that reports no violation."""

    def __init__(self, evidence: ClusterEvidence) -> None:
        self.evidence = evidence
        self.writes = evidence.history.select_writes(Outcome.SUCCEEDED)
        self.finished: Times = np.ascontiguousarray(self.writes["finished"])
        self._indexes_by_origin = {
            evidence.history.texts[text_index]: np.flatnonzero(self.writes["text_index"] == text_index)
            for text_index in np.unique(self.writes["text_index"])
        }
        self._numbers_by_origin = {
            origin: self.writes["number"][indexes] for origin, indexes in self._indexes_by_origin.items()
        }
        self.receipt_times: dict[str, Times] = {}
        """When each instance first held each write; infinite if it never did."""
        self._times_by_incarnation = [
            (run, self._compute_receipt_times(run)) for run in evidence.incarnations
        ]
        for run, times in self._times_by_incarnation:
            self.receipt_times[run.instance] = np.minimum(self.receipt_times.get(run.instance, np.inf), times)
        self.lowest_ack_counts, self.highest_ack_counts = self._compute_ack_count_bounds()
        """Bounds of the K in effect at each commit."""

    def count_holders(self, instances: Iterable[str], times: float | Times) -> Counts:
        """Return how many of `instances` had received each write by `times`."""
        counts = np.zeros(len(self.writes), np.int64)
        for instance in instances:
            if instance in self.receipt_times:
                counts += self.receipt_times[instance] <= times
        return counts

    def count_intact_holders(self, instances: Iterable[str], time: float, fault_cutoff: float) -> Counts:
        """Like `count_holders`, without the runs whose data a fault had destroyed by `fault_cutoff`."""
        faults = [
            fault for fault in self.evidence.faults if fault.destroys_data and fault.time <= fault_cutoff
        ]
        counts = np.zeros(len(self.writes), np.int64)
        for instance in instances:
            destroyed_at = max(
                (fault.time for fault in faults if fault.instance == instance), default=-np.inf
            )
            is_held = np.zeros(len(self.writes), np.bool_)
            for run, times in self._times_by_incarnation:
                if run.instance == instance and run.started_at > destroyed_at:
                    is_held |= times <= time
            counts += is_held
        return counts

    def find_writes_in(self, gtid_set: GtidSet) -> Mask:
        receipts = [Receipt(0.0, *interval) for interval in gtid_set.iterate_intervals()]
        return np.isfinite(self._match_receipts(receipts))

    def get_ack_count_changes(self) -> list[AckCountChange]:
        """Return the changes of K on all primaries in time order, leaving out asynchronous periods."""
        changes: list[AckCountChange] = []
        own_ack_counts: dict[str, int] = {}
        runs = self.evidence.incarnations
        for change, uuid in sorted((c, run.uuid) for run in runs for c in run.ack_count_changes):
            if change.ack_count == ASYNC:
                continue
            # A deposed primary that releases its waiting commits sets its own K again, which raises nothing.
            is_repeated = own_ack_counts.get(uuid) == change.ack_count
            own_ack_counts[uuid] = change.ack_count
            if (
                not changes
                or change.ack_count < changes[-1].ack_count
                or (change.ack_count > changes[-1].ack_count and not is_repeated)
            ):
                changes.append(change)
        return changes

    def describe_time(self, time: float) -> str:
        return f"{time - self.evidence.declarations[0].time:.3f} s"

    def describe_write(self, index: int) -> str:
        write = self.writes[index]
        texts = self.evidence.history.texts
        return (
            f"{texts[write['text_index']]}:{write['number']}, which succeeded on "
            f"{texts[write['address_index']]} at {self.describe_time(write['finished'])}"
        )

    def _compute_receipt_times(self, incarnation: Incarnation) -> Times:
        times = self._match_receipts(incarnation.receipts)
        for start, end in filter(None, (incarnation.unobserved_interval, *incarnation.discard_intervals)):
            is_possible = (self.writes["sent"] <= end) & (self.finished >= start)
            times[is_possible] = np.minimum(times[is_possible], start)
        return times

    def _match_receipts(self, receipts: list[Receipt]) -> Times:
        times_by_number = {
            origin: np.full(numbers.max() + 1, np.inf) for origin, numbers in self._numbers_by_origin.items()
        }
        for time, origin, first, last in sorted(receipts, reverse=True):
            if origin in times_by_number:
                times_by_number[origin][first : last + 1] = time
        times = np.empty(len(self.writes))
        for origin, indexes in self._indexes_by_origin.items():
            times[indexes] = times_by_number[origin][self._numbers_by_origin[origin]]
        return times

    def _compute_ack_count_bounds(self) -> tuple[Counts, Counts]:
        lowest = np.zeros(len(self.writes), np.int64)
        highest = np.full(len(self.writes), _NO_UPPER_BOUND, np.int64)
        for primary in self.evidence.incarnations:
            if primary.uuid in self._indexes_by_origin and primary.ack_count_changes:
                indexes = self._indexes_by_origin[primary.uuid]
                lowest[indexes], highest[indexes] = _bound_ack_counts(
                    primary, self.writes["sent"][indexes], self.finished[indexes]
                )
        reported = self.writes["ack_count"]
        highest = np.where(reported == UNREPORTED_ACK_COUNT, highest, np.minimum(highest, reported))
        return np.maximum(lowest, reported), highest


def _bound_ack_counts(primary: Incarnation, sent: Times, finished: Times) -> tuple[Counts, Counts]:
    """Return the lowest and highest K that may have been in effect between `sent` and `finished`."""
    lowest = np.full(len(sent), _NO_UPPER_BOUND, np.int64)
    highest = np.zeros(len(sent), np.int64)
    changes = primary.ack_count_changes
    ends = [*(change.latest for change in changes[1:]), np.inf]
    for change, end in zip(changes, ends, strict=True):
        overlaps = (finished >= change.earliest) & (sent <= end)
        lowest[overlaps] = np.minimum(lowest[overlaps], change.ack_count)
        highest[overlaps] = np.maximum(highest[overlaps], change.ack_count)
    is_unknown = lowest == _NO_UPPER_BOUND
    if primary.unobserved_interval:
        is_unknown |= finished >= primary.unobserved_interval[0]
    lowest[is_unknown] = ASYNC
    highest[is_unknown] = _NO_UPPER_BOUND
    return lowest, highest
