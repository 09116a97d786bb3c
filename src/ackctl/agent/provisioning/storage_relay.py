"""Starts the relay of a backup or of a restore."""

import shutil

from ackctl.agent.instance.instance import Instance
from ackctl.agent.resources.relay_process import RelayProcess
from ackctl.engines.interface import EngineError
from ackctl.relay.messages import RelayLimits, RelaySettings, StorageTask
from ackctl.transport.addresses import format_address, get_local_host


def start_storage_relay(
    instance: Instance, relay: RelayProcess, task: StorageTask, limits: RelayLimits
) -> None:
    """`relay` must not be running."""
    context = instance.engine.context
    if (endpoint := instance.engine.get_clone_endpoint()) is None:
        raise EngineError(f"the engine of {instance.name} has no clone stream")
    settings = RelaySettings(
        chain_id=task.backup_id,
        member=instance.name if task.is_restore else None,
        source_address=format_address(get_local_host(context.bind_host), context.port),
        endpoint=endpoint,  # type: ignore[arg-type]
        limits=limits,
        storage=task,
    )
    shutil.rmtree(relay.directory, ignore_errors=True)
    relay.start(settings, instance.host.settings)
