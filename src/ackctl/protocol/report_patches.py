"""Sends only the changed origins of a report's large GTID sets (journal/decisions/control-plane-cost.md).

One encoder and one decoder belong to one connection, and both must see all of its reports in order.
"""

import itertools
import operator

import msgspec
from msgspec.structs import replace

from ackctl.protocol.gtid import EMPTY_GTID_SET, MIN_LARGE_ENTRY_COUNT, Entry, GtidSet, intern_entries
from ackctl.protocol.messages import GtidPatch, Report
from ackctl.protocol.observation import POSITION_FIELDS, InstanceState, Observation

_PATCHED_FIELDS = (*POSITION_FIELDS, "barrier_set")

BaseEntries = dict[str, tuple[Entry, ...]]
"""By field, the entries of the large sets in an instance's previous observation."""


def _get_large_sets(observation: Observation) -> BaseEntries:
    return {
        field: gtid_set.entries
        for field in _PATCHED_FIELDS
        if (gtid_set := getattr(observation, field)) is not None
        and len(gtid_set.entries) >= MIN_LARGE_ENTRY_COUNT
    }


def _store_bases(bases: dict[str, BaseEntries], observation: Observation, large_sets: BaseEntries) -> None:
    if large_sets and observation.state is not InstanceState.DELETED:
        bases[observation.instance] = large_sets
    else:
        bases.pop(observation.instance, None)


class ReportEncoder:
    def __init__(self) -> None:
        self._bases: dict[str, BaseEntries] = {}

    def extract_patches(self, report: Report) -> Report:
        """Replace each large set by a patch, unless its number of origins has changed."""
        observations, patches = [], {}
        for observation in report.observations:
            bases, large_sets = self._bases.get(observation.instance, {}), _get_large_sets(observation)
            _store_bases(self._bases, observation, large_sets)
            instance_patches = {
                field: _create_patch(bases[field], entries)
                for field, entries in large_sets.items()
                if len(bases.get(field, ())) == len(entries)
            }
            if instance_patches:
                patches[observation.instance] = instance_patches
                observation = replace(observation, **dict.fromkeys(instance_patches, EMPTY_GTID_SET))
            observations.append(observation)
        return replace(report, observations=tuple(observations), gtid_patches=patches) if patches else report


def _create_patch(base: tuple[Entry, ...], entries: tuple[Entry, ...]) -> GtidPatch:
    if base is entries:
        return {}
    return dict(itertools.compress(enumerate(entries), map(operator.ne, base, entries)))


class ReportDecoder:
    def __init__(self) -> None:
        self._bases: dict[str, BaseEntries] = {}

    def apply_patches(self, report: Report) -> Report:
        """Return `report` with complete sets. Raise `msgspec.ValidationError` for a patch without a base."""
        observations = tuple(
            self._restore_observation(observation, report.gtid_patches.get(observation.instance, {}))
            for observation in report.observations
        )
        return replace(report, observations=observations, gtid_patches={})

    def _restore_observation(self, observation: Observation, patches: dict[str, GtidPatch]) -> Observation:
        large_sets = {
            field: intern_entries(entries) for field, entries in _get_large_sets(observation).items()
        }
        for field, patch in patches.items():
            base = self._bases.get(observation.instance, {}).get(field, ())
            if not base or not all(0 <= index < len(base) for index in patch):
                raise msgspec.ValidationError(
                    f"the patch of {field} of instance={observation.instance} does not fit "
                    f"the previous set, which has {len(base)} origins"
                )
            large_sets[field] = _apply_patch(base, patch)
        _store_bases(self._bases, observation, large_sets)
        if not large_sets:
            return observation
        return replace(observation, **{field: GtidSet(entries) for field, entries in large_sets.items()})


def _apply_patch(base: tuple[Entry, ...], patch: GtidPatch) -> tuple[Entry, ...]:
    if not patch:
        return base
    entries = list(base)
    for index, entry in patch.items():
        entries[index] = entry
    return tuple(entries)
