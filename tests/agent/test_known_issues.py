"""Open bugs of the agent. Each test asserts the correct behavior."""

from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from ackctl.agent.provisioning.catch_up import CatchUpPacer
from ackctl.agent.supervision import clients
from ackctl.engines.interface import ClientSession
from ackctl.protocol.configuration import Peer, ReplicaRole
from tests.agent.test_gate_policy import Primary
from tests.support.known_issues import mark_known_issue

SOURCE = Peer("db-1", "127.0.0.1:1", "127.0.0.1:1")


@mark_known_issue("rule 7 lowers K only behind a closed gate, which ends the waiting writes")
def test_loss_of_one_of_two_required_ackers_disconnects_no_client():
    primary = Primary(commit_timeout=60.0)
    primary.engine = replace(primary.engine, connected_replicas=frozenset("a"), connected_acker_count=1)
    primary.set_log(11, 10)
    assert primary.run_until_closure(max_duration=1.5) is None


@mark_known_issue("a replica whose outage no controller saw keeps its role, and one that serves is not paced")
async def test_catch_up_of_a_serving_replica_is_paced():
    settings = SimpleNamespace(paces_clones=True, translate_address=lambda address: address)
    instance = SimpleNamespace(
        cluster="db",
        host=SimpleNamespace(settings=settings),
        pacing=mock.MagicMock(),
        configuration=SimpleNamespace(is_held=False),
    )
    pacer = CatchUpPacer(instance)
    role = await pacer.route_role(ReplicaRole(SOURCE, serving=True))
    pacer.close_proxy()
    assert role.source.address != SOURCE.address


@mark_known_issue("the scheduler stays on during the preparation, so each long event has a successor")
def test_long_events_that_always_overlap_do_not_prevent_a_demotion(monkeypatch):
    """An event starts each second and runs for 3 s."""
    clock = mock.Mock(**{"monotonic.return_value": 0})
    monkeypatch.setattr(clients, "time", clock)
    demotion_wait, blocker_counts = clients._DemotionWait(timeout=60), []
    for now in range(60):
        clock.monotonic.return_value = now
        sessions = [
            ClientSession(session_id=now + index, user="app", activity="purge", is_scheduled_event=True)
            for index in range(3)
        ]
        blocker_counts.append(len(demotion_wait.find_blockers(sessions)))
    assert 0 in blocker_counts
