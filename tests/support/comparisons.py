"""Compares the rows of two engines directly, or through an `AgentHarness`."""

import asyncio

from ackctl.agent.jobs.scheduler import JobScheduler
from ackctl.agent.resources.allocator import Priority
from ackctl.agent.verification.checkpoint import Checkpoint
from ackctl.agent.verification.comparison import Comparison
from ackctl.engines.interface import EngineError
from ackctl.protocol.configuration import VerificationOrder
from ackctl.protocol.verification import VerificationState
from tests.support.agent_harness import PRIMARY
from tests.support.engine_cluster import get_result

WORKER_COUNT = 4


async def compare_copies(copy, reference, primary, *tables, **options):
    """Return the final report. As in the agent, a comparison that gives up is continued by a new one."""
    checkpoint = Checkpoint.create(copy.name, "", number=1, table_names=tables)
    primary_uuid = (await primary.engine.read_status()).incarnation

    async def run_comparisons(job):
        while True:
            hashers = copy.engine.get_row_hasher(), reference.engine.get_row_hasher()
            try:
                names = {"reference_name": reference.name, "primary_uuid": primary_uuid}
                return await Comparison(job, checkpoint, *hashers, **names, **options).run()
            except EngineError as error:
                print(f"the comparison is repeated: {error}")
                await asyncio.sleep(0.1)

    scheduler = JobScheduler()
    scheduler.workers.set_core_count(WORKER_COUNT)
    await get_result(scheduler.start_job("comparison", Priority.NORMAL, run_comparisons).task)
    return checkpoint.report


async def order_verification(agent, name, reference, *tables, number=None):
    order = VerificationOrder(
        number=number or agent.configurations[name].version.number,
        reference=agent.get_peer(reference),
        primary=agent.get_peer(PRIMARY),
        tables=tables,
    )
    await agent.send_configuration(name, verification=order)
    return order


async def verify_copy(agent, name, reference, *tables, number=None):
    order = await order_verification(agent, name, reference, *tables, number=number)

    def has_result(observation):
        report = observation.verification
        return report and report.number == order.number and report.state is not VerificationState.RUNNING

    return (await agent.wait_until(name, has_result)).verification
