"""Paces the initialization and the first recovery of a clone's recipient, for the other clusters of its host.

No engine limits that work, so the agent suspends the process for a part of each period. It is no member yet.
"""

import asyncio
import contextlib

import psutil

from ackctl.agent.supervision.instance import Instance
from ackctl.agent.transfer.relay.tasks import run_until_first_exit
from ackctl.agent.transfer.throttle import Throttle
from ackctl.protocol.configuration import CloneOrder, Lifecycle
from ackctl.protocol.instance.provisioning import ProvisioningPhase

PERIOD = 0.02
PHASE_POLL_INTERVAL = 0.25
MIN_RUNNING_SHARE = 1 / 4
MARKER_FILE = "start.paced"
"""Exists while the process may be suspended, so that the next agent resumes it."""


async def pace_first_start(instance: Instance) -> None:
    """Return once a process has answered from the instance's data."""
    _resume_process(instance)
    while instance.state_file.current.configuration.lifecycle is Lifecycle.RUNNING and (
        instance.state_file.current.provisioning.phase
        not in (ProvisioningPhase.CATCHING_UP, ProvisioningPhase.READY)
    ):
        if _is_starting(instance):
            throttle = Throttle(instance, start_share=1.0)
            try:
                await run_until_first_exit(throttle.run(), _run_duty_cycle(instance, throttle))
            finally:
                _resume_process(instance)
        await asyncio.sleep(PHASE_POLL_INTERVAL)


def _is_starting(instance: Instance) -> bool:
    state = instance.state_file.current
    return (
        state.provisioning.phase in (ProvisioningPhase.INITIALIZING, ProvisioningPhase.RECOVERING)
        and isinstance(state.configuration.provisioning, CloneOrder)
        and state.configuration.incarnation is None
    )


async def _run_duty_cycle(instance: Instance, throttle: Throttle) -> None:
    while _is_starting(instance):
        share = max(MIN_RUNNING_SHARE, throttle.get_share())
        if share < 1 and (process := instance.engine.find_process()):
            with contextlib.suppress(psutil.Error, OSError):
                if not (path := instance.engine.context.runtime_directory / MARKER_FILE).exists():
                    path.touch()
                process.suspend()
                await asyncio.sleep(PERIOD * (1 - share))
                process.resume()
        await asyncio.sleep(PERIOD * share)


def _resume_process(instance: Instance) -> None:
    if (path := instance.engine.context.runtime_directory / MARKER_FILE).exists():
        with contextlib.suppress(psutil.Error):
            if process := instance.engine.find_process():
                process.resume()
        path.unlink(missing_ok=True)
