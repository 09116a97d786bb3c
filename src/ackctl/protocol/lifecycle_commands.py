"""The commands that restart, delete and release a cluster. `cancel_change` withdraws each."""

from collections.abc import Collection

from msgspec.structs import replace

from ackctl.protocol.account_secrets import AccountSecrets, RotationPhase
from ackctl.protocol.commands import CommandError, cancel_resize, require_managed, start_generation
from ackctl.protocol.configuration import Disposition
from ackctl.protocol.record import ClusterRecord, Decommission, Restart, RestartPhase


def request_restart(record: ClusterRecord) -> ClusterRecord:
    """Continue a halted restart. Otherwise every instance restarts after this command."""
    require_managed(record)
    restart = record.restart or Restart({})
    if restart.failure:
        restart = replace(restart, failure=None)
    else:
        phases = {
            name: restart.phases[name] if restart.awaits(name) else RestartPhase.PENDING
            for name, instance in record.instances.items()
            if not instance.is_removed and not restart.is_spare(name)
        }
        repeated_names = tuple(name for name, phase in phases.items() if phase is RestartPhase.REJOINING)
        restart = replace(restart, phases=phases, repeated_names=repeated_names)
    return (
        record
        if restart == record.restart
        else start_generation(replace(record, restart=restart), record.spec)
    )


def request_rotation(record: ClusterRecord, new_secret: str) -> ClusterRecord:
    """A rotation in progress continues, and none can be cancelled."""
    require_managed(record)
    if record.spec.engine != "mysql":
        raise CommandError(f"{record.name}: engine={record.spec.engine} has no passwords to rotate")
    secrets = record.account_secrets or AccountSecrets(0, (record.cluster_secret,))
    if secrets.phase is not RotationPhase.COMPLETE:
        return record
    is_resizing = record.completed_generation < record.generation
    return replace(
        record,
        account_secrets=secrets.begin_rotation(new_secret),
        generation=record.generation + 1,
        # `cancel` declares this spec while any generation is incomplete.
        previous_spec=record.previous_spec if is_resizing else None,
    )


def request_decommission(record: ClusterRecord, disposition: Disposition) -> ClusterRecord:
    """The deletion of a released cluster drops only its record."""
    if record.disposition is disposition:
        return record
    is_released = record.is_ended and record.completed_generation == record.generation
    if not (record.is_managed and is_released and disposition is Disposition.DELETION):
        require_managed(record)
    if record.restart and disposition is Disposition.RELEASE:
        raise CommandError(f"{record.name}: a restart is in progress; wait for it, or cancel it")
    decommission = Decommission(disposition, is_final=record.is_ended)
    return replace(record, decommission=decommission, generation=record.generation + 1, previous_spec=None)


def is_stopped_for_deletion(record: ClusterRecord) -> bool:
    return (
        record.is_managed and record.decommission is not None and record.decommission.stopped_at is not None
    )


def give_up_hosts(record: ClusterRecord, hosts: Collection[str]) -> ClusterRecord:
    """Let a deletion proceed although `hosts` will never confirm the stop."""
    if not (record.decommission and is_stopped_for_deletion(record)):
        return record
    used_hosts = {
        instance.placement.host for instance in record.instances.values() if not instance.is_removed
    }
    retired_hosts = tuple(sorted(used_hosts.intersection(hosts).union(record.decommission.retired_hosts)))
    return replace(record, decommission=replace(record.decommission, retired_hosts=retired_hosts))


def cancel_change(record: ClusterRecord) -> ClusterRecord:
    if record.decommission and not record.is_ended:
        record = replace(record, decommission=None, generation=record.generation + 1)
        require_managed(record)
        return record
    if record.decommission or record.restart:
        require_managed(record)
        record = replace(record, restart=None, previous_spec=record.previous_spec or record.spec)
    return cancel_resize(record)
