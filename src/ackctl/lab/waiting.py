"""Polling with a deadline."""

import time
from collections.abc import Callable
from typing import TypeVar

from ackctl.lab.errors import WaitTimeoutError

Result = TypeVar("Result")


def wait_until(
    get_result: Callable[[], Result | None],
    description: str | Callable[[], str],
    timeout: float = 60.0,
    interval: float = 0.05,
) -> Result:
    """Return the first truthy result of `get_result`. A callable `description` is evaluated on timeout."""
    deadline = time.monotonic() + timeout
    while not (result := get_result()):
        if time.monotonic() > deadline:
            text = description if isinstance(description, str) else description()
            raise WaitTimeoutError(f"timed out after {timeout:g} s waiting for {text}")
        time.sleep(interval)
    return result
