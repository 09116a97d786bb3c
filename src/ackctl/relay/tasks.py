"""Concurrent coroutines with one lifetime."""

import asyncio
from collections.abc import Coroutine
from typing import Any


async def run_until_first_exit(*coroutines: Coroutine[Any, Any, object]) -> None:
    """Cancel the others when one returns or raises, wait for them, and propagate its exception."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        finished_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    for task in finished_tasks:
        task.result()
