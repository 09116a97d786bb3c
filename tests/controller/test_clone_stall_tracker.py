from types import SimpleNamespace

import pytest

from ackctl.controller.monitoring.progress import CloneStallTracker


@pytest.mark.parametrize(("link_sizes", "expected"), [((1, 2), {}), ((1, 1), {"db-2": 60})])
def test_clone_is_stalled_only_if_its_link_delivers_nothing(link_sizes, expected):
    """MySQL counts `copied_bytes` in megabytes, each of which can take a paced clone many seconds."""
    tracker = CloneStallTracker()
    for now, link_size in zip((0, 60), link_sizes, strict=True):
        clone = SimpleNamespace(attempt=1, copied_bytes=10, total_bytes=100, link_bytes=link_size)
        tracker.add_view(SimpleNamespace(now=now, observations={"db-2": SimpleNamespace(clone=clone)}))
    assert tracker.get_stall_durations(60) == expected
