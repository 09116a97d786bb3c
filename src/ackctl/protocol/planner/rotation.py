"""Deliver each phase of a password rotation, and begin the next when every member has applied it."""

from ackctl.protocol.account_secrets import RotationPhase
from ackctl.protocol.configuration import FENCED_ROLE
from ackctl.protocol.lifecycle_reasons import RotationNeedsRestart
from ackctl.protocol.planner.decisions import Decisions
from ackctl.protocol.planner.settings import find_pending_instances, is_reconnecting, plan_reconnection
from ackctl.protocol.reasons import Blocked, CatchingUp, RotatingPasswords, Wait
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.steps import AdvanceRotation, UpdateAccountSecrets
from ackctl.protocol.view import ClusterView

_PHASE_TASKS = {
    RotationPhase.ACCEPTING: "accept the new passwords (phase 1 of 3)",
    RotationPhase.SWITCHING: "use the new passwords (phase 2 of 3)",
    # An instance also does this after each start, long after the rotation has ended.
    RotationPhase.COMPLETE: "accept only the current passwords",
}


def _is_delivered(view: ClusterView, instance: InstanceRecord) -> bool:
    return instance.configuration.account_secrets == view.record.account_secrets


def _is_applied(view: ClusterView, instance: InstanceRecord) -> bool:
    evidence = view.get_evidence(instance)
    return _is_delivered(view, instance) and evidence is not None and not evidence.has_pending_passwords


def _is_updating(view: ClusterView, replica: InstanceRecord) -> bool:
    report = view.get_live_observation(replica)
    is_pending = report is not None and report.has_pending_passwords and view.is_acker(replica)
    return is_reconnecting(view, replica) or (is_pending and _is_delivered(view, replica))


def is_rotating(view: ClusterView) -> bool:
    if not (secrets := view.record.account_secrets):
        return False
    return secrets.phase is not RotationPhase.COMPLETE or any(
        not _is_delivered(view, instance)
        or ((report := view.get_live_observation(instance)) and report.has_pending_passwords)
        for instance in view.instances
    )


def plan_fenced_secrets(view: ClusterView) -> Decisions:
    """A fenced instance has no session to lose, and may need the secrets for its next one."""
    for instance in view.instances:
        if instance.configuration.role == FENCED_ROLE and not _is_delivered(view, instance):
            yield UpdateAccountSecrets(instance.name)


def plan_rotation(view: ClusterView, primary: InstanceRecord) -> Decisions:
    """The primary goes first, and keeps its sessions. The replicas then reconnect one at a time."""
    if not (secrets := view.record.account_secrets):
        return
    if not _is_delivered(view, primary):
        yield UpdateAccountSecrets(primary.name)
    if _is_applied(view, primary) and not any(_is_updating(view, replica) for replica in view.replicas):
        for replica in view.replicas:
            if not _is_delivered(view, replica):
                updated = (other for other in view.replicas if _is_delivered(view, other))
                yield plan_reconnection(view, updated) or UpdateAccountSecrets(replica.name)
    # The relays of a clone keep the secrets that they started with, and its recipient is not applied.
    if names := tuple(instance.name for instance in view.instances if not _is_applied(view, instance)):
        starting_names = {
            item.name for item in view.replicas if _is_delivered(view, item) and not view.is_ready(item)
        }
        if is_rotating(view):
            if secrets.phase is RotationPhase.COMPLETE and starting_names.issuperset(names):
                yield Wait(CatchingUp(names))
            yield Wait(RotatingPasswords(_PHASE_TASKS[secrets.phase], names))
    elif secrets.phase is RotationPhase.ACCEPTING and (names := find_pending_instances(view, ("ssl_cert",))):
        # They would present the new self-signed certificate, which the declared ssl_ca does not trust.
        if not view.record.restart:
            yield Blocked(RotationNeedsRestart(view.record.name, names))
    elif secrets.phase is not RotationPhase.COMPLETE:
        yield AdvanceRotation(secrets.advance_phase().phase)
