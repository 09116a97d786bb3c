import asyncio
import math
import time

from ackctl.controller.reconcile.scheduler import FIFO_PERMIT_INTERVAL, PassScheduler


async def get_permit_order(commit_ages, prepare=lambda scheduler, tasks: None):
    """Queue one pass for each cluster behind a running one, call `prepare`, and return their order."""
    scheduler, order, now = PassScheduler(1), [], time.monotonic()

    async def run_pass(cluster, age):
        async with scheduler.acquire_permit(cluster, now - age, is_urgent=False):
            order.append(cluster)

    async with scheduler.acquire_permit("running", now, is_urgent=False):
        tasks = {cluster: asyncio.create_task(run_pass(cluster, age)) for cluster, age in commit_ages.items()}
        await asyncio.sleep(0)
        prepare(scheduler, tasks)
        assert order == []
    await asyncio.wait(tasks.values(), timeout=30)
    return order


async def test_failover_precedes_the_newest_step_which_precedes_new_work():
    ages = {"new": math.inf, "older": 0.02, "newest": 0.01, "failover": math.inf}
    order = await get_permit_order(ages, lambda scheduler, _: scheduler.prioritize_cluster("failover"))
    assert order == ["failover", "newest", "older", "new"]


async def test_new_work_does_not_starve():
    order = await get_permit_order({"new": math.inf} | {f"c{index}": 0.0 for index in range(100)})
    assert order.index("new") < FIFO_PERMIT_INTERVAL


async def test_cancelled_waiter_keeps_no_permit():
    order = await get_permit_order({"moved": 0.0, "next": math.inf}, lambda _, tasks: tasks["moved"].cancel())
    assert order == ["next"]


async def test_only_urgent_passes_run_while_slow_transactions_hold_every_permit():
    scheduler, order, is_committed = PassScheduler(1, reserved_count=2), [], asyncio.Event()

    async def run_pass(cluster):
        async with scheduler.acquire_permit(cluster, -math.inf, is_urgent=cluster.startswith("failover")):
            order.append(cluster)
            await is_committed.wait()

    async with asyncio.TaskGroup() as tasks:
        for cluster in ("resize-1", "resize-2", "failover-1", "failover-2", "failover-3"):
            tasks.create_task(run_pass(cluster))
            for _ in range(5):
                await asyncio.sleep(0)
        assert order == ["resize-1", "failover-1", "failover-2"]
        is_committed.set()
    assert order[3:] == ["failover-3", "resize-2"]
