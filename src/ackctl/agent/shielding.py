"""Operations that continue after their caller is cancelled."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

Result = TypeVar("Result")


def shield_operation(operation: Coroutine[Any, Any, Result]) -> "asyncio.Future[Result]":
    """Like `asyncio.shield`, but an error after the cancellation is not logged as never retrieved."""
    task = asyncio.create_task(operation)
    task.add_done_callback(lambda task: task.cancelled() or task.exception())
    return asyncio.shield(task)
