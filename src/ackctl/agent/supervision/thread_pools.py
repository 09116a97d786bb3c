"""Gives each instance its own threads for `asyncio.to_thread`, so that a hung volume exhausts only those."""

import contextvars
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import ParamSpec, TypeVar

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

_instance_pool: contextvars.ContextVar[ThreadPoolExecutor] = contextvars.ContextVar("instance_pool")


def create_pool_context() -> contextvars.Context:
    """The tasks that run in the result, and their descendants, share a new pool."""
    context = contextvars.copy_context()
    context.run(_instance_pool.set, ThreadPoolExecutor())
    return context


class ContextExecutor(ThreadPoolExecutor):
    """An event loop's default executor. Its own threads serve the tasks that belong to no instance."""

    def submit(
        self, function: Callable[Parameters, Result], /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> Future[Result]:
        if pool := _instance_pool.get(None):
            return pool.submit(function, *args, **kwargs)
        return super().submit(function, *args, **kwargs)
