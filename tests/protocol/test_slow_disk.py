"""The verdict on a volume, and the switchover that it starts."""

import pytest
from msgspec.structs import replace

from ackctl.protocol.node.disk_latency import DeviceWork, Probe, VolumeAssessor
from ackctl.protocol.planner.slow_disk import MIN_SWITCHOVER_INTERVAL
from ackctl.protocol.status import get_cluster_state
from tests.support.planned_cluster import PlannedCluster, get_kinds

MIB = 1024**2
IDLE_RATES, BUSY_RATES = DeviceWork(0, 0), DeviceWork(100 * MIB, 5000)


class Volume:
    def __init__(self, baseline_rates=IDLE_RATES):
        self.assessor, self.now, self.work = VolumeAssessor(), 0.0, DeviceWork()
        self.run_for(120, baseline_rates, elapsed=0.001, blocked=0.0)

    def run_for(self, duration, rates=IDLE_RATES, *, elapsed=0.3, blocked=0.28, has_job=False):
        """Return after how many seconds the volume first counted as slow, or None."""
        verdicts = []
        for _ in range(duration):
            self.now += 1
            self.work = DeviceWork(*map(sum, zip(self.work, rates, strict=True)))
            self.assessor.add_probe(Probe(self.now, elapsed, blocked, self.work), has_background_job=has_job)
            self.assessor.add_work(self.work, self.now)
            verdicts.append(self.assessor.is_slow(self.now))
        return verdicts.index(True) + 1 if any(verdicts) else None


@pytest.mark.parametrize(
    ("baseline_rates", "rates", "expected_seconds"),
    [
        pytest.param(IDLE_RATES, DeviceWork(MIB, 20), 11, id="slow under a light load"),
        pytest.param(BUSY_RATES, DeviceWork(15 * MIB, 900), 11, id="slow with many parallel requests"),
        pytest.param(IDLE_RATES, BUSY_RATES, None, id="a burst saturates it"),
        pytest.param(BUSY_RATES, BUSY_RATES, None, id="the load has reached its limit"),
        pytest.param(BUSY_RATES, DeviceWork(120 * MIB, 120), None, id="few large requests saturate it"),
        pytest.param(BUSY_RATES, DeviceWork(20 * MIB, 5000), None, id="many small requests saturate it"),
    ],
)
def test_only_a_device_that_does_less_work_is_slow(baseline_rates, rates, expected_seconds):
    assert Volume(baseline_rates).run_for(600, rates) == expected_seconds


def test_waits_for_a_cpu_and_background_jobs_give_no_verdict():
    assert Volume().run_for(600, elapsed=0.9, blocked=0.0) is None
    assert Volume().run_for(600, has_job=True) is None


def test_one_fast_probe_or_a_pause_restarts_the_observation():
    volume = Volume()
    for _ in range(10):
        assert volume.run_for(10) is None
        volume.run_for(1, elapsed=0.01, blocked=0.0)
        assert volume.run_for(10) is None
        volume.now += 7
    assert volume.run_for(20) == 11
    assert not volume.assessor.is_slow(volume.now + 7)


def test_volume_is_fast_only_with_recent_probes_and_no_slow_one():
    volume = Volume()
    assert volume.assessor.is_fast(volume.now) and not volume.assessor.is_fast(volume.now + 7)
    volume.run_for(1)
    volume.run_for(10, elapsed=0.001, blocked=0.0)
    assert not volume.assessor.is_fast(volume.now)


class ProbedCluster(PlannedCluster):
    slow_names = fast_names = ()

    def get_observations(self):
        return {
            name: replace(item, is_disk_slow=name in self.slow_names, is_disk_fast=name in self.fast_names)
            for name, item in super().get_observations().items()
        }


@pytest.mark.parametrize("window", ["", "12:00-13:00 UTC"])
def test_slow_primary_switches_over_once_to_a_fast_replica(window):
    cluster = ProbedCluster()
    cluster.declare(switchover_window=window)
    cluster.slow_names = ("db-1",)
    assert "switchover" not in get_kinds(cluster.run_for(5))
    assert cluster.outcome.reason.code == "primary_disk_slow"
    assert get_cluster_state(cluster.record, cluster.get_observations(), cluster.outcome) == "degraded"

    cluster.fast_names = ("db-3",)
    cluster.run_for(5)
    assert cluster.record.primary.instance == "db-3"

    cluster.slow_names, cluster.fast_names = ("db-3",), ("db-1", "db-2")
    assert "switchover" not in get_kinds(cluster.run_for(MIN_SWITCHOVER_INTERVAL - 60, interval=30))
    cluster.run_for(70, interval=0.5)
    assert cluster.record.primary.instance != "db-3"


def test_switchover_ends_if_the_disk_recovers_and_none_starts_in_a_pause():
    cluster = ProbedCluster()
    cluster.slow_names, cluster.fast_names = ("db-1",), ("db-2",)
    cluster.record = replace(cluster.record, is_paused=True)
    assert not cluster.run_for(5)
    cluster.record = replace(cluster.record, is_paused=False)
    assert get_kinds(cluster.run_for(0.01)) == "start_switchover"
    cluster.slow_names = ()
    assert get_kinds(cluster.run_for(5)) == "abort_switchover"
