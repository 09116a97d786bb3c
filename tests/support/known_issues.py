"""The marker of a test that shows an open bug."""

import pytest


def mark_known_issue(reason):
    """Only a failed assertion counts, so a broken set-up or a fix fails the test."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
