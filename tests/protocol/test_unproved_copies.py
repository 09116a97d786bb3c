"""A crash leaves a copy without a proof that its volumes are from one moment. db-1 is the primary."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ackctl.agent.instance.pacing import InstancePacing
from ackctl.protocol import commands
from ackctl.protocol.configuration import WriteMode
from ackctl.protocol.findings import append_suspect
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.reasons import Blocked, Converged
from ackctl.protocol.recovery.identity import attach_manifest
from ackctl.protocol.recovery.rows import restore_rows, summarize_rows
from ackctl.protocol.verification import VerificationState
from tests.protocol.test_verification import SUSPECT, ComparedCluster, list_donors
from tests.support.planned_cluster import get_kinds

CRASH_SUSPECT = replace(SUSPECT, table=None, blocks_promotion=True, doubts_reporter=True)
NAMES = ("db-1", "db-2", "db-3")
TAIL_SET = GtidSet.from_intervals([("new-db-1", 2, 3)])


def restart_servers(cluster, crashed_names, unproved_names):
    cluster.results = dict.fromkeys(NAMES, VerificationState.RUNNING)
    for name in crashed_names:
        suspects = (CRASH_SUSPECT,) * (name in unproved_names)
        cluster.reports[name] = {"incarnation": f"second-{name}", "suspect_tables": suspects}
    return cluster.run_for(20)


def crash_servers(crashed_names, unproved_names):
    restart_servers(cluster := ComparedCluster(), crashed_names, unproved_names)
    return cluster


def is_writable(cluster):
    return cluster.record.primary_role.write_mode is WriteMode.WRITABLE


def list_serving_replicas(cluster):
    roles = {name: item.configuration.role for name, item in cluster.record.instances.items()}
    return [name for name, role in roles.items() if getattr(role, "serving", False)]


@pytest.mark.parametrize("crashed_names", [("db-1",), NAMES])
def test_proved_replica_is_promoted_and_the_old_primary_serves_after_its_comparison(crashed_names):
    cluster = crash_servers(crashed_names, ["db-1"])
    assert cluster.record.primary.instance != "db-1" and is_writable(cluster)
    assert "db-1" not in list_serving_replicas(cluster)
    cluster.results = {}
    cluster.run_for(20)
    assert "db-1" in list_serving_replicas(cluster) and isinstance(cluster.outcome.reason, Converged)


def test_power_loss_of_all_members_ends_with_the_first_equal_comparison():
    cluster = crash_servers(NAMES, NAMES)
    assert not is_writable(cluster) and not list_serving_replicas(cluster)
    assert cluster.outcome.reason.code == "primary_unproved" and not isinstance(cluster.outcome, Blocked)
    assert cluster.record.instances["db-2"].configuration.verification.includes_accounts
    del cluster.results["db-2"]
    cluster.run_for(5)
    assert is_writable(cluster) and list_serving_replicas(cluster) == ["db-2"]
    cluster.results = {}
    cluster.run_for(5)
    assert isinstance(cluster.outcome.reason, Converged)


@pytest.mark.parametrize("is_primary_right", [False, True])
def test_primary_that_equals_no_replica_needs_an_operator(is_primary_right):
    cluster = crash_servers(NAMES, NAMES)
    cluster.results = dict.fromkeys(NAMES, VerificationState.DIFFERENT)
    assert not list_donors(cluster.run_for(30)) and not is_writable(cluster)
    assert isinstance(cluster.outcome, Blocked) and cluster.outcome.reason.code == "primary_unproved"
    if is_primary_right:
        cluster.run_command(commands.waive_verification)
    else:
        cluster.run_command(commands.order_failover, accepts_data_loss=True, now=cluster.now)
    assert is_writable(cluster) and (cluster.record.primary.instance == "db-1") == is_primary_right


def test_lag_behind_a_read_only_primary_does_not_prevent_the_comparison():
    cluster = crash_servers(NAMES, NAMES)
    for name in NAMES[1:]:
        cluster.reports[name]["lag_seconds"] = 100.0
    assert "relax_syncs" not in get_kinds(cluster.run_for(5))
    cluster.results = {}
    cluster.run_for(5)
    assert is_writable(cluster)


def test_recovery_keeps_a_primary_unproved():
    primary = crash_servers(NAMES, NAMES).record.primary_instance
    assert restore_rows(primary, summarize_rows(primary.rows)).rows.unproved_since


class ClusterWithTail(ComparedCluster):
    """Only db-1 holds `TAIL_SET`, until a replica attaches to it."""

    def __init__(self, **settings):
        self.tail_holders = set()
        super().__init__(**settings)

    def get_observations(self):
        observations = super().get_observations()
        for name, observation in observations.items():
            if (
                self.tail_holders
                and observation.is_source_connected
                and self.record.primary.instance == "db-1"
            ):
                self.tail_holders |= {name} if self.record.primary.incarnation == "second-db-1" else set()
            if name in self.tail_holders:
                held_set = observation.held_set | TAIL_SET
                observations[name] = replace(observation, held_set=held_set, applied_set=held_set)
        return observations


@pytest.mark.parametrize(
    ("crashed_names", "settings"),
    [(NAMES, {}), (("db-1",), {"ack_count": 2, "ack_floor": 2}), (("db-1",), {"replicas": 1})],
)
def test_unproved_primary_that_is_ahead_hands_its_log_to_a_proved_replica(crashed_names, settings):
    cluster = ClusterWithTail(**settings)
    cluster.tail_holders.add("db-1")
    taken = restart_servers(cluster, crashed_names, ["db-1"])
    assert not cluster.record.instances["db-1"].is_defective and not list_donors(taken)
    assert cluster.record.primary.instance != "db-1" and is_writable(cluster)
    assert cluster.record.durability.checkpoint >= TAIL_SET


@pytest.mark.parametrize("name", ["db-1", "db-2"])
def test_later_suspect_does_not_repeat_a_recorded_crash(name):
    cluster = crash_servers(NAMES, NAMES)
    cluster.results = {}
    cluster.run_for(20)
    cluster.results = dict.fromkeys(NAMES, VerificationState.RUNNING)
    cluster.reports[name]["suspect_tables"] = append_suspect((CRASH_SUSPECT,), None, "test", cluster.now)
    cluster.run_for(5)
    assert list_serving_replicas(cluster) == ["db-2", "db-3"]
    assert cluster.record.instances["db-2"].rows.blocks_promotion


def test_later_suspect_carries_an_unrecorded_crash():
    cluster = ComparedCluster()
    cluster.results = dict.fromkeys(NAMES, VerificationState.RUNNING)
    suspects = append_suspect(append_suspect((CRASH_SUSPECT,), None, "test", 1.0), None, "test", 2.0)
    cluster.reports["db-2"] = {"incarnation": "second-db-2", "suspect_tables": suspects}
    cluster.run_for(20)
    assert list_serving_replicas(cluster) == ["db-3"]


@pytest.mark.parametrize("unproved_names", [(), NAMES])
def test_no_other_cluster_slows_the_comparison_that_writes_await(unproved_names):
    cluster = crash_servers(NAMES, unproved_names)
    primary = Mock(observation=replace(cluster.get_observations()["db-1"], is_gate_open=False))
    primary.state_file.current.configuration = attach_manifest(cluster.record, "db-1")
    pacing = InstancePacing(primary.state_file, Mock(), Mock(), Mock(), lambda: primary.observation)
    assert pacing.get_own_write_state().has_write_outage == bool(unproved_names)


def test_waiver_does_not_cover_a_later_crash():
    cluster = ComparedCluster("a1 b1 c1")
    cluster.run_command(commands.request_replacement, "db-1")
    cluster.run_command(commands.waive_verification)
    assert cluster.record.is_verification_waived
    restart_servers(cluster, NAMES, NAMES)
    assert not is_writable(cluster) and not list_serving_replicas(cluster)
    assert not cluster.record.is_verification_waived
