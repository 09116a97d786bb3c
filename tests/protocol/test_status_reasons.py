"""The status names what the cluster waits for now."""

from msgspec.structs import replace

from ackctl.protocol.account_secrets import AccountSecrets
from tests.support.planned_cluster import PlannedCluster, get_kinds


def test_replacement_that_has_begun_is_no_longer_announced():
    cluster = PlannedCluster(replace_after=30)
    cluster.resources.space.can_donate = lambda *_: False
    cluster.unreachable.add("db-3")
    cluster.run_for(20, interval=1)
    assert "after replace_after" in cluster.outcome.reason.next_action
    assert "schedule_replacement" in get_kinds(cluster.run_for(20, interval=1))
    assert "its replacement has begun" in cluster.outcome.reason.next_action


def test_replica_that_starts_after_a_rotation_shows_its_catch_up():
    cluster = PlannedCluster()
    cluster.record = replace(cluster.record, account_secrets=AccountSecrets(0, ("secret",)))
    cluster.run_for(2)
    get_observations = cluster.get_observations

    def observe_start():
        observations = get_observations()
        starting = replace(observations["db-3"], has_pending_passwords=True, is_source_connected=False)
        return observations | {"db-3": starting}

    cluster.get_observations = observe_start
    cluster.run_for(0.1)
    assert cluster.outcome.reason.code == "catching_up"
