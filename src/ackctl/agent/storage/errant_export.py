"""Exports the errant transactions of a stopped copy, and reports those that only its data has."""

import asyncio

from ackctl.agent.instance.instance import Instance
from ackctl.engines.log_volumes import find_volume_error
from ackctl.protocol.configuration import Configuration
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.observation import InstanceState

SLOW_EXPORT_DURATION = 600.0
"""Seconds after which an export is reported. It continues, because its duration grows with the logs."""


async def export_errant_transactions(instance: Instance, configuration: Configuration) -> None:
    errant_set, state_file, context = configuration.errant_set, instance.state_file, instance.engine.context
    if not (pending_set := errant_set - state_file.current.exported_set):
        return
    if instance.engine.has_data_files():
        epoch, number = configuration.version
        output_path = state_file.directory / f"errant-transactions-{epoch}-{number}"
        timer = asyncio.get_running_loop().call_later(SLOW_EXPORT_DURATION, _report_slow_export, instance)
        try:
            missing_set = await instance.engine.export_transactions(errant_set, output_path)
        finally:
            timer.cancel()
        if found_set := errant_set - missing_set:
            instance.add_notice("errant_export", f"exported errant transactions {found_set} to {output_path}")
        _report_unexported_set(instance, missing_set & pending_set, "they were cloned, batched or purged")
        state_file.update(exported_set=state_file.current.exported_set | errant_set)
    elif instance.may_have_unreadable_data():
        cause = find_volume_error(context) or f"data_directory={context.data_directory} is unreadable"
        _report_unexported_set(instance, pending_set, cause)
    await state_file.flush()


def _report_slow_export(instance: Instance) -> None:
    message = f"the export of errant transactions has not finished after {SLOW_EXPORT_DURATION:g} s"
    instance.add_notice("errant_export_slow", message)
    instance.publish_observation(InstanceState.DOWN, error=message)


def _report_unexported_set(instance: Instance, gtid_set: GtidSet, cause: str) -> None:
    """Under rule 15, only an operator permits the deletion of a copy with a `lost_set`."""
    if observation := instance.last_running_observation:
        # A restart can have dropped transactions that were only received.
        gtid_set &= observation.held_set
    if not gtid_set <= (lost_set := instance.state_file.current.lost_set):
        instance.add_notice(
            "errant_export_incomplete", f"cannot export errant transactions {gtid_set}: {cause}"
        )
        instance.state_file.update(lost_set=lost_set | gtid_set)
