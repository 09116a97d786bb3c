"""Dry runs in virtual time. `test_commands.py` compares a plan with a real resize."""

import itertools

import pytest
from msgspec.structs import replace

from ackctl.config.spec import ClusterSpec, SimSettings
from ackctl.controller.preview import preview_changes
from ackctl.controller.preview.agents import ModeledAgents
from ackctl.protocol import commands, lifecycle_commands, record_updates
from ackctl.protocol.durations import RECOVERY_RATE, CloneDurations
from ackctl.protocol.observation import CloneProgress, CloneTiming, SettingsReport
from ackctl.protocol.planner import advance_record
from tests.support.controller_records import create_resources

CLONE_SECONDS = 10_000
SETTINGS = SimSettings(data_size=2 * 10**12, apply_rate=1000)
SPEC = ClusterSpec(engine="sim", replicas=2, ack_count=1, ack_floor=1, sim=SETTINGS)
HOSTS = " ".join(f"{zone}{number}" for zone in "abc" for number in range(4))
NOW = 1e6


class ModeledFleet:
    """Clusters that have reached `SPEC`."""

    def __init__(self, *names, hosts=HOSTS, **resource_settings):
        self.resources = create_resources(hosts, **resource_settings)
        self.records, self.observations = {}, {}
        for name in names:
            self.advance_cluster(commands.create_record(name, SPEC, "secret"), range(0, 10**6, 10**4))

    def advance_cluster(self, record, times):
        agents = ModeledAgents(record, self.observations.get(record.name, {}))
        for now in times:
            for _ in range(5):
                record = advance_record(
                    record, agents.create_observations(record, now), now, self.resources
                ).record
                self.resources.put_record(record)
        self.records[record.name] = record
        self.observations[record.name] = agents.create_observations(record, now)

    def preview_resize(self, *names, **changes):
        records = [commands.declare_spec(self.records[name], replace(SPEC, **changes)) for name in names]
        return preview_changes(records, self.observations, self.resources, NOW)


def get_kinds(plan):
    return [step.kind for step in plan.steps]


def test_unchanged_cluster_has_no_step():
    (plan,) = ModeledFleet("pay").preview_resize("pay").clusters
    assert (plan.steps, plan.estimated_seconds, plan.blocked_reason, plan.warnings) == ((), 0, None, ())


@pytest.mark.parametrize(("pending_options", "is_blocked"), [((), True), (("default_time_zone",), False)])
def test_restart_keeps_the_settings_of_a_withheld_replica_unless_options_are_pending(
    pending_options, is_blocked
):
    fleet = ModeledFleet("pay")
    reports = {"pay-3": SettingsReport(values={"time_zone": "CET"}, pending_options=pending_options)}
    observations = {
        name: replace(observation, settings=reports.get(name, SettingsReport()))
        for name, observation in fleet.observations["pay"].items()
    }
    record = record_updates.update_instance(fleet.records["pay"], "pay-3", needs_settings_check=True)
    records = [lifecycle_commands.request_restart(record)]
    (plan,) = preview_changes(records, {"pay": observations}, fleet.resources, NOW).clusters
    assert (plan.blocked_reason is not None) == is_blocked
    assert ("time_zone=CET" in (plan.blocked_reason or "")) == is_blocked


@pytest.mark.parametrize("replicas", [3, 4, 5, 8])
def test_growth_takes_one_clone_time_and_raises_ack_count_last(replicas):
    (plan,) = ModeledFleet("pay").preview_resize("pay", replicas=replicas, ack_count=2).clusters
    assert plan.estimated_seconds == pytest.approx(CLONE_SECONDS, rel=0.01)
    assert get_kinds(plan)[-2:] == ["raise_ack_count", "complete_resize"]
    assert plan.clone_count == len(set(plan.hosts)) == replicas - 2
    assert "pay-1" not in plan.donors
    assert plan.tolerated_failures == 1


def test_lowering_ack_count_sets_the_weakest_step():
    fleet = ModeledFleet("pay")
    fleet.advance_cluster(commands.declare_spec(fleet.records["pay"], replace(SPEC, ack_count=2)), [NOW])
    assert fleet.preview_resize("pay", ack_count=2, replicas=3).clusters[0].tolerated_failures == 2
    assert fleet.preview_resize("pay", ack_count=1).clusters[0].tolerated_failures == 1


def test_clusters_share_the_clone_budget():
    names = [f"pay{index}" for index in range(6)]
    plan = ModeledFleet(*names, clones_per_fleet=2).preview_resize(*names, replicas=3)
    assert plan.estimated_seconds == pytest.approx(3 * CLONE_SECONDS, rel=0.01)
    assert not any(cluster.blocked_reason or cluster.warnings for cluster in plan.clusters)


def test_budget_that_another_cluster_holds_is_a_warning():
    fleet = ModeledFleet("pay", "ads", clones_per_fleet=1)
    fleet.advance_cluster(commands.declare_spec(fleet.records["ads"], replace(SPEC, replicas=3)), [NOW])
    (plan,) = fleet.preview_resize("pay", replicas=3).clusters
    assert (plan.blocked_reason, plan.clone_count) == (None, 1)
    assert "clusters outside this plan" in plan.warnings[0]


def test_running_clone_counts_its_remaining_bytes_at_its_measured_rate():
    fleet = ModeledFleet("pay")
    fleet.advance_cluster(commands.declare_spec(fleet.records["pay"], replace(SPEC, replicas=3)), [NOW])
    progress = CloneProgress(attempt=1, copied_bytes=19 * 10**11, total_bytes=2 * 10**12, rate=1e8)
    fleet.observations["pay"]["pay-4"] = replace(fleet.observations["pay"]["pay-4"], clone=progress)
    assert fleet.preview_resize("pay", replicas=3).estimated_seconds == pytest.approx(1000, rel=0.01)


@pytest.mark.parametrize(
    ("commit_rate", "measured_rates", "expected_seconds"),
    [
        (0, {}, CLONE_SECONDS + 900),
        (3000, {}, CLONE_SECONDS + 900 + 600),
        (3000, {"apply_rate": 12_000}, CLONE_SECONDS + 900 + 200),
        (3000, {"apply_rate": 20}, CLONE_SECONDS + 900 + 600),
        (0, {"warm_up_seconds": 70}, CLONE_SECONDS + 900 + 70),
        (0, {"warm_up_seconds": 5000}, CLONE_SECONDS + 900 + SPEC.warm_up_timeout),
        (0, {"max_rate": 10**9, "copy_rate": 10**8}, 2 * CLONE_SECONDS + 900),
        (0, {"max_rate": 10**8, "copy_rate": 10**8}, CLONE_SECONDS + 900),
    ],
)
def test_estimate_uses_the_timing_of_earlier_clones(commit_rate, measured_rates, expected_seconds):
    fleet = ModeledFleet("pay")
    observations = fleet.observations["pay"]
    timing = CloneTiming(setup_seconds=300, restart_seconds=600, **measured_rates)
    observations["pay-1"] = replace(observations["pay-1"], apply_rate=commit_rate)
    observations["pay-2"] = replace(observations["pay-2"], clone_timing=timing)
    (plan,) = fleet.preview_resize("pay", replicas=3, ack_count=2).clusters
    assert plan.estimated_seconds == pytest.approx(expected_seconds, abs=2)
    assert get_kinds(plan)[-2:] == ["raise_ack_count", "complete_resize"]


def test_clones_of_an_empty_cluster_do_not_outvote_a_clone_of_its_data():
    observation = ModeledFleet("pay").observations["pay"]["pay-2"]
    empty_timing = CloneTiming(setup_seconds=1, restart_seconds=2, warm_up_seconds=1)
    timing = CloneTiming(setup_seconds=5, restart_seconds=20, copy_rate=10**8, warm_up_seconds=60)
    durations = CloneDurations(SPEC, 2 * [replace(observation, clone_timing=empty_timing)], 0, timing)
    assert (durations.setup_seconds, durations.restart_seconds, durations.warm_up_seconds) == (5, 20, 60)


@pytest.mark.parametrize(
    ("data_size", "copy_rate", "has_warning"), [(10**12, 0, True), (10**12, 10**8, False), (10**8, 0, False)]
)
def test_long_estimate_without_a_timed_clone_has_a_warning(data_size, copy_rate, has_warning):
    fleet, spec = ModeledFleet(), ClusterSpec(engine="mysql", replicas=2, ack_count=1, ack_floor=1)
    fleet.advance_cluster(commands.create_record("pay", spec, "secret"), range(0, 10**6, 10**4))
    timing = CloneTiming(setup_seconds=5, restart_seconds=2, copy_rate=copy_rate)
    observations = {
        name: replace(observation, data_size=data_size, clone_timing=timing)
        for name, observation in fleet.observations["pay"].items()
    }
    record = commands.declare_spec(fleet.records["pay"], replace(spec, replicas=3))
    (plan,) = preview_changes([record], {"pay": observations}, fleet.resources, NOW).clusters
    assert plan.clone_count == 1
    assert ("reaches max_clone_rate=200MB/s" in " ".join(plan.warnings)) == has_warning


def test_copy_rate_outlives_its_instance_and_serves_clusters_without_their_own():
    fleet = ModeledFleet("pay", "ads", "log")
    for name, copy_rate in (("pay", 10**8), ("log", 6 * 10**7)):
        timing = CloneTiming(setup_seconds=0, restart_seconds=0, max_rate=10**9, copy_rate=copy_rate)
        observations, newest = fleet.observations[name], f"{name}-3"
        timed_observations = observations | {newest: replace(observations[newest], clone_timing=timing)}
        record = advance_record(fleet.records[name], timed_observations, NOW, fleet.resources).record
        shrunk_spec = replace(SPEC, replicas=1, removal_retention=0)
        fleet.advance_cluster(commands.declare_spec(record, shrunk_spec), [NOW] * 5)
        assert newest not in fleet.records[name].instances
    fleet.resources = fleet.resources.copy_resources()
    factors = [
        fleet.preview_resize(name, replicas=3).estimated_seconds / CLONE_SECONDS for name in ("pay", "ads")
    ]
    assert factors == pytest.approx([2, 2.5], rel=0.01)


@pytest.mark.parametrize(("timed_share", "restart_seconds"), [(0, 150), (1, 50), (0.5, 98)])
def test_recovery_takes_the_replay_rate_of_the_timed_clone_if_that_had_one(timed_share, restart_seconds):
    fleet = ModeledFleet("pay")
    observations, recovery_size = fleet.observations["pay"], 100 * RECOVERY_RATE
    timing = CloneTiming(setup_seconds=0, restart_seconds=50, recovery_size=int(timed_share * recovery_size))
    for name, observation in observations.items():
        observations[name] = replace(
            observation, clone_timing=timing, recovery_size=recovery_size, data_size=SPEC.sim.data_size
        )
    expected_seconds = CLONE_SECONDS + recovery_size / SPEC.max_clone_rate + restart_seconds
    assert fleet.preview_resize("pay", replicas=3).estimated_seconds == pytest.approx(expected_seconds, abs=2)


def test_estimate_includes_the_page_copy_and_the_redo_archived_during_it():
    fleet = ModeledFleet("pay")
    observations, rate = fleet.observations["pay"], SPEC.max_clone_rate
    for name, observation in observations.items():
        observations[name] = replace(
            observation, page_write_rate=100 * rate, redo_rate=rate // 10, data_size=SPEC.sim.data_size
        )
    # Every page changes during the file copy, and is sent once more.
    expected_seconds = 2.1 * CLONE_SECONDS + SPEC.sim.data_size / 10 / RECOVERY_RATE
    assert fleet.preview_resize("pay", replicas=3).estimated_seconds == pytest.approx(expected_seconds, abs=2)


@pytest.mark.parametrize(("redo_rate", "expected_share"), [(10_000, 1 / 9), (15_000_000, 1)])
def test_catch_up_takes_longer_with_large_transactions(redo_rate, expected_share):
    timing = CloneTiming(setup_seconds=0, restart_seconds=90)
    observation = replace(
        ModeledFleet("pay").observations["pay"]["pay-2"], clone_timing=timing, redo_rate=redo_rate
    )
    durations = CloneDurations(SPEC, [observation], commit_rate=100)
    assert durations.catch_up_seconds == pytest.approx(90 * expected_share)


def test_growth_uses_the_slot_that_a_shrink_in_the_same_plan_releases():
    fleet = ModeledFleet("ads", "pay", hosts="a1 a2 b1 b2 c1 c2", slots=1)
    records = [
        commands.declare_spec(fleet.records[name], replace(SPEC, replicas=count))
        for name, count in (("ads", 3), ("pay", 1))
    ]
    grown, shrunk = preview_changes(records, fleet.observations, fleet.resources, NOW).clusters
    assert (grown.blocked_reason, grown.clone_count) == (None, 1)
    assert "leaves no spare acker; one failed replica stops writes" in shrunk.warnings[0]
    assert "no spare host" in shrunk.warnings[1]


def test_missing_capacity_blocks_the_plan():
    (plan,) = ModeledFleet("pay", hosts="a1 b1 c1").preview_resize("pay", replicas=3).clusters
    assert "no reachable host has a free slot" in plan.blocked_reason


def test_unreachable_replica_is_no_donor_and_is_replaced():
    fleet = ModeledFleet("pay")
    del fleet.observations["pay"]["pay-2"]
    (plan,) = fleet.preview_resize("pay", replicas=3).clusters
    assert "schedule_replacement" in get_kinds(plan)
    assert (plan.blocked_reason, plan.clone_count) == (None, 2)
    assert "pay-2" not in plan.donors


def test_paused_cluster_takes_no_step():
    fleet = ModeledFleet("pay")
    fleet.records["pay"] = commands.set_paused(fleet.records["pay"], True)
    (plan,) = fleet.preview_resize("pay", replicas=3).clusters
    assert (plan.steps, plan.blocked_reason) == ((), None)
    assert "paused" in plan.warnings[0]


def test_plan_is_blocked_if_no_donor_has_disk_space():
    fleet, query_counter = ModeledFleet("pay"), itertools.count()

    def can_donate(_record, _donor):
        if next(query_counter) > 10_000:
            pytest.fail("the dry run does not end")
        return False

    fleet.resources.space.can_donate = can_donate
    (plan,) = fleet.preview_resize("pay", replicas=3).clusters
    assert "waits for the donor's disk space" in plan.blocked_reason
    assert plan.warnings == ()
