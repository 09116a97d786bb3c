"""The markers of tests that are expected to fail.

Only `raises` counts as the expected failure, so a broken set-up fails the test, and so does a fix. A wait
that times out raises `WaitTimeoutError`.
"""

import pytest


def mark_known_issue(reason, *, raises=AssertionError, is_deterministic=True):
    """Mark a test that shows an open bug. One that is not deterministic may also pass."""
    return pytest.mark.xfail(strict=is_deterministic, raises=raises, reason=f"open bug: {reason}")


def mark_mysql_limit(reason, *, raises=AssertionError, is_deterministic=True):
    """Mark a test that shows a behavior of MySQL itself, which ackctl can only contain."""
    return pytest.mark.xfail(strict=is_deterministic, raises=raises, reason=f"limit of MySQL: {reason}")
