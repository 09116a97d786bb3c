"""Jobs share a host's workers by priority, and the number of workers follows the idle cores."""

import asyncio

import pytest

from ackctl.agent.jobs.scheduler import JobScheduler, Priority
from ackctl.agent.jobs.workers import adjust_worker_limit


@pytest.mark.parametrize(
    ("limit", "idle_core_count", "expected_limit"),
    [(1, 0.0, 1), (2, 1.0, 1), (16, 1.0, 12), (4, 4.9, 4), (4, 6.0, 6), (12, 15.0, 16)],
)
def test_the_limit_follows_the_idle_cores(limit, idle_core_count, expected_limit):
    assert adjust_worker_limit(limit, idle_core_count, core_count=16) == expected_limit


async def test_a_free_worker_goes_to_the_most_urgent_job_that_still_waits():
    scheduler, names, may_finish = JobScheduler(), [], asyncio.Event()

    async def run_step(job):
        async with job.acquire_worker():
            names.append(job.name)
            await may_finish.wait()

    priorities = {"running": Priority.NORMAL, "normal": Priority.NORMAL}
    priorities |= {"cancelled": Priority.URGENT, "urgent": Priority.URGENT}
    jobs = {name: scheduler.start_job(name, priority, run_step) for name, priority in priorities.items()}
    await asyncio.sleep(0)
    assert names == ["running"]
    jobs["cancelled"].cancel()
    jobs["running"].cancel()
    may_finish.set()
    await asyncio.gather(jobs["normal"].task, jobs["urgent"].task)
    assert names == ["running", "urgent", "normal"]


async def test_the_end_of_the_scheduler_ends_its_jobs():
    scheduler = JobScheduler()
    scheduling = asyncio.create_task(scheduler.run())
    job = scheduler.start_job("endless", Priority.NORMAL, lambda _: asyncio.Event().wait())
    await asyncio.sleep(0)
    scheduling.cancel()
    await asyncio.wait([scheduling])
    assert job.task.cancelled()
