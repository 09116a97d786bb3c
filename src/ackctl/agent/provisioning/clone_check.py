"""Runs the engine's check of a received clone, and reports it as the clone's last stage."""

import asyncio
import subprocess
import time

from msgspec.structs import replace

from ackctl.agent.instance.instance import Instance
from ackctl.agent.provisioning.start_pacer import pace_clone_check
from ackctl.agent.resources.cpu_priority import lower_cpu_priority
from ackctl.engines.process_work import ProcessWorkMeter
from ackctl.protocol.configuration import CloneOrder
from ackctl.protocol.instance.activity import (
    PAGE_CHECK_DETAIL,
    ActivityKind,
    ActivitySample,
    classify_activity,
)
from ackctl.protocol.observation import CloneProgress, InstanceState

POLL_INTERVAL = 0.25
STALL_TIMEOUT = 60.0


async def find_clone_damage(instance: Instance) -> str | None:
    """Call before the first start on the clone. A check that cannot finish counts as damage."""
    if not (command := instance.engine.get_clone_check_command()):
        return None
    attempt = instance.state_file.current.provisioning.attempt or 0
    clone = (instance.observation and instance.observation.clone) or CloneProgress(attempt=attempt)
    order, engine = instance.configuration.provisioning, instance.engine
    stdin = engine.get_clone_check_input(order.donor.address) if isinstance(order, CloneOrder) else b""
    child = await asyncio.create_subprocess_exec(*command, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    # Without input, `communicate` would leave the pipe open.
    output, meter, progress = asyncio.create_task(child.communicate(stdin + b"\n")), ProcessWorkMeter(), None
    pacing = asyncio.create_task(pace_clone_check(instance, child.pid))
    try:
        await asyncio.to_thread(lower_cpu_priority, child.pid)
        while not output.done():
            if instance.configuration.is_final:
                return "its check was interrupted"
            if pacing.done():
                pacing.result()  # A failure can have left the check suspended.
            sample = ActivitySample(position=meter.read_position(child.pid), detail=PAGE_CHECK_DETAIL)
            progress, activity = classify_activity(progress, sample, STALL_TIMEOUT, time.monotonic())
            instance.publish_observation(
                InstanceState.PROVISIONING,
                clone=replace(clone, is_idle=False),
                activities={ActivityKind.CLONE: activity},
            )
            await asyncio.wait([output], timeout=POLL_INTERVAL)
    finally:
        pacing.cancel()
        output.cancel()
        if child.returncode is None:
            child.kill()
    error = output.result()[1].decode(errors="replace").strip().rpartition("\n")[2]
    return (error or f"its check ended with exit_code={child.returncode}") if child.returncode else None
