"""Paces a recipient's initialization, page check and first recovery, for the other clusters of its host.

No engine limits that work, so the agent suspends the process for a part of each period. It is no member yet.
"""

import asyncio
import contextlib

import psutil

from ackctl.agent.instance.instance import Instance
from ackctl.agent.jobs.scheduler import Job, JobKind
from ackctl.protocol.configuration import CloneOrder, Lifecycle
from ackctl.protocol.instance.provisioning import ProvisioningPhase

PERIOD = 0.02
PHASE_POLL_INTERVAL = 0.25
MIN_RUNNING_SHARE = 1 / 4
CHECK_RUN_DURATION = 0.005
MIN_CHECK_SHARE = 1 / 64
"""The page check only reads, so it would otherwise still take much of a disk."""
CHECK_MARKER_FILE = "check.paced"
"""Has the PID of a check that may be suspended, so that the next agent ends it."""
MARKER_FILE = "start.paced"
"""Exists while the process may be suspended, so that the next agent resumes it."""


async def pace_first_start(instance: Instance) -> None:
    """Return once a process has answered from the instance's data."""
    _resume_process(instance)
    _kill_abandoned_check(instance)
    while instance.state_file.current.configuration.lifecycle is Lifecycle.RUNNING and (
        instance.state_file.current.provisioning.phase
        not in (ProvisioningPhase.CATCHING_UP, ProvisioningPhase.READY)
    ):
        if _is_starting(instance):
            try:
                with instance.pacing.open_job(JobKind.FIRST_START) as job:
                    await _run_duty_cycle(instance, job)
            finally:
                _resume_process(instance)
        await asyncio.sleep(PHASE_POLL_INTERVAL)


async def pace_clone_check(instance: Instance, pid: int) -> None:
    """Return when the process has exited. A caller that cancels this must kill the process."""
    path = instance.engine.context.runtime_directory / CHECK_MARKER_FILE

    async def run_duty_cycle(job: Job) -> None:
        with contextlib.suppress(psutil.Error, OSError):
            process = psutil.Process(pid)
            path.write_text(str(pid))
            while process.is_running():
                if (share := max(MIN_CHECK_SHARE, job.grant.duty_cycle)) < 1:
                    process.suspend()
                    await asyncio.sleep(CHECK_RUN_DURATION * (1 / share - 1))
                    process.resume()
                await asyncio.sleep(CHECK_RUN_DURATION if share < 1 else PERIOD)

    try:
        with instance.pacing.open_job(JobKind.PAGE_CHECK) as job:
            await run_duty_cycle(job)
    finally:
        path.unlink(missing_ok=True)


def _kill_abandoned_check(instance: Instance) -> None:
    """Its arguments tell the check from a process that has reused its PID."""
    context = instance.engine.context
    with contextlib.suppress(psutil.Error, OSError, ValueError):
        process = psutil.Process(int((context.runtime_directory / CHECK_MARKER_FILE).read_text()))
        if process.cmdline()[1:] == list(instance.engine.get_clone_check_command() or ())[1:] != []:
            process.kill()


def _is_starting(instance: Instance) -> bool:
    state = instance.state_file.current
    return (
        state.provisioning.phase in (ProvisioningPhase.INITIALIZING, ProvisioningPhase.RECOVERING)
        and isinstance(state.configuration.provisioning, CloneOrder)
        and state.configuration.incarnation is None
    )


async def _run_duty_cycle(instance: Instance, job: Job) -> None:
    while _is_starting(instance):
        share = max(MIN_RUNNING_SHARE, job.grant.duty_cycle)
        is_shared = any(other.cluster != instance.cluster for other in instance.host.list_instances())
        if share < 1 and is_shared and (process := instance.engine.find_process()):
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
