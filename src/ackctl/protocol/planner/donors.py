"""Which of the copies that may donate a clone considers. `cloning.py` ranks them."""

from ackctl.protocol.eligibility import may_donate
from ackctl.protocol.record import InstanceRecord, RequestedReplacement
from ackctl.protocol.view import ClusterView

MAX_FAILURES_PER_DONOR = 2
"""Of one recipient. A donor that has failed more often no longer keeps a distrusted one from donating."""


def get_requested_donor(view: ClusterView) -> InstanceRecord | None:
    """Return the donor that a pending replacement names, unless it has become unusable since."""
    for instance in view.instances:
        donor = None if instance.is_leaving else view.get_valid_copy(instance.requested_donor or "")
        if donor and not (donor.is_leaving or donor.needs_repair):
            return donor
    return None


def find_distrusted_names(view: ClusterView) -> set[str]:
    """Return the copies that an operator replaces by name, which can be for their rows, and their clones."""
    names: set[str] = set()
    instances = view.record.instances
    for name, instance in instances.items():
        if isinstance(request := instance.request, RequestedReplacement) and not request.is_drain:
            names.add(name)
    # A donor is older than its clones, so it precedes them.
    for name, instance in instances.items():
        has_copied_rows = instance.rows.is_cloned or instance.added_generation > 1 or instance.is_repair
        if instance.cloned_from in names and has_copied_rows and instance.rows.verified_at is None:
            names.add(name)
    return names


def _awaits_suspect_donor(view: ClusterView, distrusted_names: set[str]) -> bool:
    """A comparison of some tables can clear a replica. The repair of a failed copy does not wait for that."""
    has_lost_copy = any(item.needs_repair and not item.rows.difference for item in view.replicas)
    return not (has_lost_copy or view.record.verification_error) and any(
        replica.rows.suspicions
        and replica.is_caught_up
        and not (replica.defect or view.is_past_grace_period(replica) or replica.name in distrusted_names)
        for replica in view.replicas
    )


def list_donors(
    view: ClusterView,
    primary: InstanceRecord,
    failed_donors: tuple[str, ...],
    *,
    is_urgent: bool,
    is_repair: bool,
) -> list[InstanceRecord]:
    """`is_urgent` means that writes wait for the clone, which like a repair awaits no requested donor."""
    donors = [item for item in (*view.get_attachable_replicas(), primary) if may_donate(view, item, view.now)]
    if (requested := get_requested_donor(view)) and (requested in donors or not (is_urgent or is_repair)):
        return [donor for donor in donors if donor is requested]
    distrusted_names = find_distrusted_names(view)
    trusted = [donor for donor in donors if donor.name not in distrusted_names]
    if any(failed_donors.count(donor.name) <= MAX_FAILURES_PER_DONOR for donor in trusted):
        donors = trusted
    # Every commit crosses the primary's link, so waiting for a busy replica is better unless no write runs.
    replicas = [donor for donor in donors if donor is not primary]
    if not (replicas or is_urgent) and _awaits_suspect_donor(view, distrusted_names):
        return []
    return donors if not replicas or failed_donors or not view.record.established_ack_count else replicas
