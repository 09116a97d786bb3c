"""What a command does to the unfinished rollouts that include its clusters. No I/O."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.rollouts import RolloutOptions
from ackctl.config.spec import ClusterSpec
from ackctl.controller.http.errors import RequestError
from ackctl.controller.rollouts.changes import read_values, replace_values
from ackctl.controller.rollouts.state import Change, Rollout, SpecChange
from ackctl.controller.rollouts.status import summarize_items
from ackctl.controller.state.schema import RESIZED_FIELDS, StoredCluster
from ackctl.protocol.record import ClusterRecord


@dataclass
class Overlap:
    unchanged_names: set[str] = field(default_factory=set)
    """The clusters whose records the command must not edit."""
    superseded_names: dict[str, list[str]] = field(default_factory=dict)
    """By rollout, the clusters that it skips from now on."""
    warnings: list[str] = field(default_factory=list)


@dataclass
class Deferral:
    """What an `apply` leaves to rollouts."""

    names_by_rollout: dict[str, set[str]] = field(default_factory=dict)
    fields_by_cluster: dict[str, set[str]] = field(default_factory=dict)

    def merge_spec(self, name: str, spec: ClusterSpec, clusters: Mapping[str, StoredCluster]) -> ClusterSpec:
        """Return `spec` with the present values of its deferred fields. An await outdates the result."""
        fields = self.fields_by_cluster.get(name)
        return replace_values(spec, read_values(clusters[name].record.spec, fields)) if fields else spec

    def merge_request(
        self, request: api.ApplyRequest, clusters: Mapping[str, StoredCluster]
    ) -> api.ApplyRequest:
        specs = {name: self.merge_spec(name, spec, clusters) for name, spec in request.clusters.items()}
        return replace(request, clusters=specs)


def defer_to_rollouts(
    request: api.ApplyRequest, rollouts: Iterable[Rollout], clusters: Mapping[str, StoredCluster]
) -> Deferral:
    """Return the fields that `request` leaves to rollouts.

    A routine `apply` must neither bypass the rollout of its own file, nor undo a scheduled resize, of which
    the file has the old values. A record that awaits its recovery has outdated values, and takes the file's.
    """
    specs, deferral = request.clusters, Deferral()
    for rollout in rollouts:
        is_scheduled_resize = (
            rollout.has_schedule and rollout.command == "resize" and rollout.phase != "reverting"
        )
        for name in specs.keys() & clusters.keys() & set(rollout.entries):
            change, state = rollout.get_change(name), rollout.entries[name].state
            if (
                not isinstance(change, SpecChange)
                or state == "skipped"
                or not clusters[name].record.is_managed
            ):
                continue
            values = read_values(specs[name], change.after)
            if is_repeated := values == change.after:
                _require_equal_schedule(request.rollout, rollout, name)
            if is_repeated or (is_scheduled_resize and values == change.before):
                deferral.fields_by_cluster.setdefault(name, set()).update(change.after)
                deferral.names_by_rollout.setdefault(rollout.name, set()).add(name)
    return deferral


def find_overlap(
    request: api.Change,
    specs: Mapping[str, ClusterSpec],
    rollouts: Iterable[Rollout],
    deferred_names: Mapping[str, set[str]],
    clusters: Mapping[str, StoredCluster],
) -> Overlap:
    """`specs` has what `request` declares for each of its clusters. The later command wins."""
    overlap = Overlap()
    for rollout in rollouts:
        kept_names, superseded_names = set(deferred_names.get(rollout.name, ())), []
        for name in sorted((specs.keys() & rollout.entries.keys()) - kept_names):
            state, change = rollout.entries[name].state, rollout.get_change(name)
            if state == "skipped" or not _is_conflicting(request, change, clusters[name].record, specs[name]):
                continue
            if isinstance(request, api.ApplyRequest) and not clusters[name].record.is_managed:
                continue
            if isinstance(request, api.ResizeRequest):
                if state == "pending" and request.replica_delta is not None and rollout.is_in_progress:
                    message = f"{name}: rollout {rollout.name} has yet to change it; give an absolute count"
                    raise RequestError("conflict", message)
                if _is_repeated_resize(request, rollout, clusters[name].record, specs[name]):
                    _require_equal_schedule(request.rollout, rollout, name)
                    kept_names.add(name)
                    overlap.unchanged_names.add(name)
                    continue
            superseded_names.append(name)
        if kept_names:
            overlap.warnings.append(
                f"{summarize_items(sorted(kept_names))}: the values that rollout {rollout.name} changes are "
                f"left to it; to override them, first run `ackctl rollout cancel {rollout.name}`"
            )
        if superseded_names:
            overlap.superseded_names[rollout.name] = superseded_names
            overlap.warnings.append(
                f"{summarize_items(superseded_names)}: rollout {rollout.name} skips this from now on"
            )
    return overlap


def _get_resized_fields(request: api.ResizeRequest) -> set[str]:
    fields = {name for name in RESIZED_FIELDS if getattr(request, name) is not None}
    return fields | {"replicas"} if request.remove or request.replica_delta is not None else fields


def has_cancellable_work(record: ClusterRecord) -> bool:
    """A deletion completes its generation at the stop, and can be cancelled until its retention ends."""
    return record.completed_generation < record.generation or record.decommission is not None


def _is_conflicting(request: api.Change, change: Change, record: ClusterRecord, spec: ClusterSpec) -> bool:
    if not isinstance(change, SpecChange):
        return isinstance(request, api.CancelRequest)
    if isinstance(request, api.ResizeRequest):
        return not _get_resized_fields(request).isdisjoint(change.after)
    if isinstance(request, api.CancelRequest):
        # The cancellation of other work, such as a restart, leaves the change and its revert.
        values = read_values(spec, change.after)
        is_other_work = has_cancellable_work(record) and values == read_values(record.spec, change.after)
        return values != change.after and not is_other_work
    return isinstance(request, api.ApplyRequest)


def create_schedule_conflict(rollout: Rollout, names: Iterable[str]) -> RequestError:
    return RequestError(
        "conflict",
        f"{summarize_items(names)}: rollout {rollout.name} has scheduled a change of the same "
        f"values; wait for it, or run `ackctl rollout cancel {rollout.name}`, with --revert to undo it",
    )


def _require_equal_schedule(options: RolloutOptions | None, rollout: Rollout, name: str) -> None:
    """Values that are left to `rollout` follow its times, so a request must not ask for others."""
    if options and options.has_schedule:
        is_relative = (options.ready_after, options.revert_after) != (None, None)
        if is_relative or (options.ready_by, options.revert_at) != (rollout.ready_by, rollout.revert_at):
            raise create_schedule_conflict(rollout, [name])


def _is_repeated_resize(
    request: api.ResizeRequest, rollout: Rollout, record: ClusterRecord, spec: ClusterSpec
) -> bool:
    change = rollout.get_change(record.name)
    is_immediate = request.rollout in (None, RolloutOptions())
    overrides_schedule = is_immediate and rollout.has_schedule and not rollout.is_stopped
    return (
        not (request.remove or overrides_schedule)
        and isinstance(change, SpecChange)
        and spec == replace_values(record.spec, change.after)
    )


def find_undone_resizes(specs: Mapping[str, ClusterSpec], clusters: Mapping[str, StoredCluster]) -> list[str]:
    """Return a warning for each count that `specs` move back toward its value before a `resize`."""
    names_by_effect: dict[str, list[str]] = {}
    for name in sorted(specs.keys() & clusters.keys()):
        for field_name, (original, resized) in clusters[name].resized_counts.items():
            declared = getattr(specs[name], field_name)
            if (declared - resized) * (original - resized) > 0:
                names_by_effect.setdefault(f"{field_name} {resized}->{declared}", []).append(name)
    return [
        f"{summarize_items(names)}: this file undoes a resize: {effect}"
        for effect, names in names_by_effect.items()
    ]


def find_ignored_specs(specs: Mapping[str, ClusterSpec], clusters: Mapping[str, StoredCluster]) -> list[str]:
    """Return a warning for each of `specs` that a deletion or a release keeps from being declared."""
    return [
        f"{name}: this file's changes are ignored, because an operator has ordered its {record.disposition}"
        for name in sorted(specs.keys() & clusters.keys())
        if (record := clusters[name].record).is_managed
        and record.decommission
        and not record.is_tombstone
        and record.spec != specs[name]
    ]
