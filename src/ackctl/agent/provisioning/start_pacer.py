"""Paces a recipient's processes until it acks or serves, for the other instances of its host.

No engine limits its initialization, recovery or cache load, so the process is suspended for milliseconds.
"""

import asyncio
import contextlib
import math
import os
import time

import psutil

from ackctl.agent.instance.instance import Instance
from ackctl.agent.jobs.duty_cycle import DutyCycle
from ackctl.agent.jobs.scheduler import JobKind
from ackctl.agent.provisioning.core_limit import CoreLimit
from ackctl.agent.provisioning.process_pacer import MIN_BACKLOG_DURATION, CatchUpProgress, ProcessPacer
from ackctl.agent.resources.meters import read_cpu_seconds
from ackctl.engines.disk.messages import ProcessJob
from ackctl.protocol.configuration import FENCED_ROLE, CloneOrder, Lifecycle, ReplicaRole
from ackctl.protocol.instance.provisioning import ProvisioningPhase

PHASE_POLL_INTERVAL = 0.05
"""MySQL writes tens of megabytes in the first 0.25 s of its initialization."""
BACKLOG_POLL_INTERVAL = 0.5
FIRST_FENCE_DURATION = 10.0
"""A new replica is fenced until the controller has seen it, and already loads its cache."""
MIN_START_CPU_SHARE = 1 / 4
MIN_CHECK_CPU_SHARE = 1 / 16
CHECK_MARKER_FILE = "check.paced"
"""Has the PID of a check that may be suspended, so that the next agent ends it."""
MARKER_FILE = "start.paced"
"""Exists while the process may be suspended, so that the next agent resumes it."""


async def pace_first_start(instance: Instance) -> None:
    """Return once the instance has served clients."""
    _resume_process(instance)
    _kill_abandoned_check(instance)
    CoreLimit(instance.engine.context.runtime_directory, instance.engine.find_process).release_process()
    progress, fence_deadline = CatchUpProgress(), 0.0
    while (state := instance.state_file.current).configuration.lifecycle is Lifecycle.RUNNING and (
        state.provisioning.phase is not ProvisioningPhase.READY
    ):
        marker_path = instance.engine.context.runtime_directory / MARKER_FILE
        with contextlib.closing(ProcessPacer(instance, marker_path)) as pacer:
            if _is_starting(instance):
                await _pace_start(instance, pacer)
                fence_deadline = time.monotonic() + FIRST_FENCE_DURATION
            elif _is_copying(instance):
                while _is_copying(instance):
                    process = instance.engine.find_process()
                    await pacer.pace_process(ProcessJob(process.pid, has_permits=True) if process else None)
            elif _is_catching_up(instance, fence_deadline):
                await _pace_catch_up(instance, pacer, progress, fence_deadline)
                fence_deadline = 0.0
            else:
                await asyncio.sleep(PHASE_POLL_INTERVAL)


async def pace_returning_replica(instance: Instance) -> None:
    """Pace the applier of an instance that has served before, while it has a backlog. Cancel to end."""
    marker_path = instance.engine.context.runtime_directory / MARKER_FILE
    # A small running share can make the lag unknown, which interrupts the pacing and must not reset it.
    progress = CatchUpProgress()
    while True:
        with contextlib.closing(ProcessPacer(instance, marker_path)) as pacer:
            await _pace_catch_up(instance, pacer, progress, 0.0)
        await asyncio.sleep(BACKLOG_POLL_INTERVAL)


async def pace_clone_check(instance: Instance, pid: int) -> None:
    """Return when the process has exited. A caller that cancels this must kill the process."""
    with (
        instance.pacing.open_job(JobKind.PAGE_CHECK) as job,
        contextlib.closing(
            ProcessPacer(instance, instance.engine.context.runtime_directory / CHECK_MARKER_FILE)
        ) as pacer,
        contextlib.suppress(psutil.Error),
    ):
        process, duty_cycle = psutil.Process(pid), DutyCycle(job, MIN_CHECK_CPU_SHARE)
        while process.is_running():
            share = duty_cycle.update_share(read_cpu_seconds(process), time.monotonic())
            await pacer.pace_process(ProcessJob(pid, max_running_share=share))


async def _pace_start(instance: Instance, pacer: ProcessPacer) -> None:
    with instance.pacing.open_job(JobKind.FIRST_START) as job:
        duty_cycle = DutyCycle(job, MIN_START_CPU_SHARE)
        while _is_starting(instance):
            process = instance.engine.find_process()
            share = duty_cycle.update_share(read_cpu_seconds(process), time.monotonic())
            await pacer.pace_process(ProcessJob(process.pid, max_running_share=share) if process else None)


async def _pace_catch_up(
    instance: Instance, pacer: ProcessPacer, progress: CatchUpProgress, fence_deadline: float
) -> None:
    """A start is not confined to some cores, because MySQL sizes its thread pools by its affinity."""
    core_limit = CoreLimit(instance.engine.context.runtime_directory, instance.engine.find_process)
    try:
        while _is_catching_up(instance, fence_deadline):
            if instance.state_file.current.configuration.role != FENCED_ROLE:
                fence_deadline = 0.0  # The next fence is that of a failover.
            observation = instance.observation
            progress.add_lag(observation.lag_seconds if observation else None, time.monotonic())
            process, share = instance.engine.find_process(), progress.min_running_share
            core_limit.limit_process(_get_core_count(instance, share))
            await pacer.pace_process(ProcessJob(process.pid, min_running_share=share) if process else None)
    finally:
        core_limit.release_process()


def _get_core_count(instance: Instance, min_share: float) -> int | None:
    core_count = instance.host.jobs.job_core_count
    if core_count is None or not instance.pacing.is_paced():
        return None
    return max(core_count, math.ceil(min_share * len(os.sched_getaffinity(0))))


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
        and state.configuration.lifecycle is Lifecycle.RUNNING
    )


def _is_copying(instance: Instance) -> bool:
    state = instance.state_file.current
    return state.provisioning.phase is ProvisioningPhase.COPYING and not state.configuration.is_final


def _is_catching_up(instance: Instance, fence_deadline: float) -> bool:
    """A failover may wait for a replica fenced after `fence_deadline`, and a backup for a held one."""
    state = instance.state_file.current
    configuration, role = state.configuration, state.configuration.role
    lag_seconds = (instance.observation and instance.observation.lag_seconds) or 0.0
    is_returning = state.provisioning.phase is ProvisioningPhase.READY and lag_seconds >= MIN_BACKLOG_DURATION
    return (
        (state.provisioning.phase is ProvisioningPhase.CATCHING_UP or is_returning)
        and configuration.lifecycle is Lifecycle.RUNNING
        and isinstance(role, ReplicaRole)
        and (role.source is not None or time.monotonic() < fence_deadline)
        and not (role.acking or role.serving or configuration.is_held)
    )


def _resume_process(instance: Instance) -> None:
    if (path := instance.engine.context.runtime_directory / MARKER_FILE).exists():
        with contextlib.suppress(psutil.Error):
            if process := instance.engine.find_process():
                process.resume()
        path.unlink(missing_ok=True)
