"""The exit codes of `--wait`, against scripted responses."""

import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.rollouts import RolloutClusterStatus, RolloutsResponse
from ackctl.cli import options, rollouts, waiting
from ackctl.cli.main import main
from tests.support.api_statuses import FLEET, ROLLOUT, create_status

READY = create_status("db", generation=2)
SUPERSEDED = replace(READY, generation=3)
COMPLETED = replace(ROLLOUT, state="completed", phase="completed", ready_at=1.8e9)


@pytest.fixture
def run_command(monkeypatch, capsys):
    """Return the error output of a command that exits with 1, or None if it exits with 0."""

    def run(line, status=READY, later_kinds=(), rollout=None):
        arguments, events = line.split(), []

        def add_event(kind, **details):
            fields = {"time": 0, "cluster": "db", "message": "", "actor": "", "details": details}
            events.append(api.Event(sequence=len(events), kind=kind, **fields))

        def call(route, request, deadline=None):
            if route is api.EVENTS:
                return api.EventsResponse(events=[e for e in events if e.kind in request.kinds], cursor=0)
            if route is api.FLEET:
                return FLEET
            if route is api.ROLLOUTS:
                return RolloutsResponse(rollouts=(rollout,))
            if route in (api.WAIT, api.STATUS):
                return api.WaitResponse(clusters=(status,), is_ready=True)
            add_event("promote")
            add_event(arguments[0], generation=2, replicas=3, idempotency_key=request.idempotency_key)
            for kind in later_kinds:
                add_event(kind)
            result = api.ChangeResult(kind="cluster", name="db", outcome="changed", generation=2)
            return api.ChangeResponse(results=(result,))

        monkeypatch.setattr(options, "create_client", lambda _: SimpleNamespace(call=call))
        with pytest.raises(SystemExit) as exit_info:
            main(arguments)
        assert exit_info.value.code in (0, 1)
        return capsys.readouterr().err if exit_info.value.code else None

    return run


@pytest.mark.parametrize(
    ("line", "status", "kind", "expected"),
    [
        ("failover db", READY, "abort_failover", "the failover did not complete"),
        ("failover db", READY, "resume_primary", "the failover did not complete"),
        ("switchover db", READY, "abort_switchover", "the switchover did not complete"),
        ("resize db --ack-count 2", SUPERSEDED, "cancel", "ack_count=1, expected 2"),
        ("resize db --replicas +1", SUPERSEDED, "cancel", "replicas=2, expected 3"),
        ("resize db --remove db-2", SUPERSEDED, "cancel", "db-2 is still a member"),
        ("replace db db-2", SUPERSEDED, "cancel", "db-2 is still a member"),
        ("restart db", SUPERSEDED, "cancel", "the restart was cancelled"),
        ("delete db --confirm db", SUPERSEDED, "cancel", "expected deleted"),
        ("release db --confirm db", SUPERSEDED, "cancel", "expected released"),
        ("rotate-passwords db", replace(SUPERSEDED, state="deleted"), "delete", "it was deleted"),
        ("hold db db-9", READY, "stop_instance", "db-9 was removed"),
    ],
)
def test_wait_fails_if_the_change_has_not_happened(run_command, line, status, kind, expected):
    assert expected in run_command(f"{line} --wait", status, [kind, "complete_resize"])


@pytest.mark.parametrize(
    ("line", "kinds"),
    [
        ("failover db", ["promote"]),
        ("switchover db --idempotency-key repeated", ["promote"]),
        ("resize db --replicas 2", ["apply"]),
        ("restart db", ["complete_resize", "cancel"]),
        ("restart db", ["delete", "cancel", "complete_resize"]),
    ],
)
def test_wait_succeeds_if_a_later_command_keeps_the_result(run_command, line, kinds):
    assert run_command(f"{line} --wait", SUPERSEDED, kinds) is None


def test_apply_fails_if_its_spec_was_withdrawn(run_command, tmp_path):
    path = tmp_path / "fleet.toml"
    path.write_text('[clusters.db]\nengine = "sim"\nreplicas = 3\nack_count = 1\nack_floor = 1')
    assert "replicas=2, expected 3" in run_command(f"apply {path} --wait", SUPERSEDED)


def test_completed_stop_of_a_deletion_does_not_complete_a_restart(run_command):
    kinds = ["delete", "complete_resize", "cancel", "cancel", "complete_resize"]
    assert "the restart was cancelled" in run_command("restart db --wait", SUPERSEDED, kinds)


def test_restart_fails_if_an_option_is_still_pending(run_command):
    status = replace(READY, instances=(replace(READY.instances[0], pending_options=("port",)),))
    assert "db-1 needs another restart for port" in run_command("restart db --wait", status)


@pytest.mark.parametrize("index", [0, 1])
def test_release_fails_if_a_server_has_exited_before_its_handover(run_command, index):
    status = replace(READY, state="released")
    assert run_command("release db --confirm db --wait", status) is None
    instances = list(status.instances)
    instances[index] = replace(instances[index], error="connection refused")
    output = run_command("release db --confirm db --wait", replace(status, instances=tuple(instances)))
    assert f"db-{index + 1} does not answer (connection refused)" in output


def test_rollout_wait_fails_after_a_revert_or_a_skip(run_command):
    assert run_command("rollout wait name", rollout=COMPLETED) is None
    assert "was reverted" in run_command("rollout wait name", rollout=replace(COMPLETED, ready_at=None))
    skipped = RolloutClusterStatus(name="db", state="skipped", skip_cause="superseded")
    assert "db: superseded" in run_command(
        "rollout wait name", rollout=replace(COMPLETED, clusters=(skipped,))
    )


def test_wait_fails_for_a_paused_cluster_that_is_degraded_or_in_a_rollout(run_command, monkeypatch):
    clock = SimpleNamespace(monotonic=itertools.count().__next__, sleep=lambda _: None)
    monkeypatch.setattr(waiting, "time", clock)
    monkeypatch.setattr(rollouts, "time", clock)
    status = replace(READY, state="degraded", is_paused=True)
    assert "timed out" not in run_command("resize db --replicas 2 --wait --timeout 1h", status)
    rollout = replace(ROLLOUT, state="changing", clusters=(RolloutClusterStatus(name="db", state="pending"),))
    assert "paused clusters: db" in run_command("rollout wait name --timeout 1h", status, rollout=rollout)
    rollout = replace(
        rollout, clusters=(*rollout.clusters, RolloutClusterStatus(name="next", state="pending"))
    )
    assert "paused clusters: db\n" in run_command("rollout wait name --timeout 1h", status, rollout=rollout)


def test_drain_fails_after_an_uncordon(run_command):
    assert "db-1 was withdrawn" in run_command("drain db-1 --wait --timeout 1s", create_status())


def test_repeated_command_with_relative_times_sends_an_equal_request(monkeypatch):
    requests = []

    def call(_route, request):
        requests.append(request)
        return api.ChangeResponse(results=())

    monkeypatch.setattr(options, "create_client", lambda _: SimpleNamespace(call=call))
    line = "resize db --replicas 3 --ready-by +6h --revert-at +1d --idempotency-key ticket"
    for _ in range(2):
        with pytest.raises(SystemExit):
            main(line.split())
    assert requests[0] == requests[1]
