"""The wait loop against scripted responses, in virtual time."""

from types import SimpleNamespace

import pytest

from ackctl.api import types as api
from ackctl.api.client import ApiError
from ackctl.cli import waiting
from ackctl.cli.errors import CommandFailedError
from ackctl.cli.waiting import WaitTarget, format_completion, wait_until_ready
from tests.support.api_statuses import create_status

OUTAGE = ApiError("unavailable", "no controller is available")
TARGET = WaitTarget(generations={"payments": 2})
READY = create_status(generation=2)
RESIZING = create_status(state="resizing", generation=2)
BLOCKED = create_status(state="blocked", generation=2, next_action="add a host")


@pytest.fixture
def create_client(monkeypatch):
    """Each call takes one second and returns the next response. The last one repeats."""
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(waiting, "time", SimpleNamespace(monotonic=lambda: clock.now, sleep=lambda _: None))

    def create(*responses):
        def call(_route, _request, deadline):
            response = responses[min(int(clock.now), len(responses) - 1)]
            clock.now += 1
            assert clock.now < 1000, "the wait does not end"
            if isinstance(response, ApiError):
                raise response
            return api.WaitResponse(clusters=tuple(response), is_ready=False)

        return SimpleNamespace(call=call)

    return create


def test_ready_at_an_older_generation_or_a_missing_cluster_is_not_complete(create_client):
    client = create_client([create_status(generation=1)], [create_status("other")], [READY])
    assert wait_until_ready(client, TARGET, None) == [READY]


def test_wait_outlasts_an_outage_and_a_brief_block_and_shows_clone_progress(create_client, capsys):
    client = create_client([RESIZING], *[OUTAGE] * 30, *[[BLOCKED]] * 5, [READY])
    assert wait_until_ready(client, TARGET, None) == [READY]
    progress = "25% of 2TB at 200MB/s, 70GB sent as a delta at 30MB/s, limited by the disk of db-4, 2h5m left"
    assert f"payments-4: cloning from payments-2, {progress}" in capsys.readouterr().err


def test_lasting_block_fails_with_the_next_action(create_client):
    with pytest.raises(CommandFailedError, match=r"^payments is blocked: .*next action: add a host"):
        wait_until_ready(create_client([BLOCKED]), TARGET, None)


def test_block_fails_only_after_the_other_clusters_finish(create_client):
    client = create_client(
        *[[BLOCKED, create_status("other", "resizing")]] * 60, [BLOCKED, create_status("other")]
    )
    with pytest.raises(CommandFailedError) as error:
        wait_until_ready(client, WaitTarget(), None)
    assert "other" not in str(error.value)


def test_timeout_names_the_pending_cluster(create_client):
    with pytest.raises(CommandFailedError, match=r"timed out after 5s.*\npayments is resizing"):
        wait_until_ready(create_client([RESIZING]), TARGET, 5)


def test_wait_without_a_timeout_fails_if_no_controller_ever_answered(create_client):
    with pytest.raises(ApiError):
        wait_until_ready(create_client(OUTAGE), WaitTarget(), None)


def test_superseded_generation_is_reported():
    assert "generation 3 superseded generation 2" in format_completion(
        [create_status(generation=3)], {"payments": 2}
    )
