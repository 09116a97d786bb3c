"""The reference workload's parameters, and the figures that it derives from samples."""

import msgspec
import pytest

from benchmarks.reference import analysis
from benchmarks.reference.monitor import CounterSample, StatusSample
from benchmarks.reference.parameters import CASES, MB, SIZES, assign_cores, resolve_parameters


@pytest.mark.parametrize("size", SIZES)
def test_hosts_of_every_case_get_separate_cores_on_a_large_machine(size):
    for case in CASES:
        assignment = assign_cores(list(range(32)), resolve_parameters(size, case, {}))
        cores = [core for host_cores in assignment.values() for core in host_cores]
        assert all(assignment.values()) and len(cores) == len(set(cores)), case


def test_hosts_short_of_cpu_share_no_core_with_the_others_on_a_small_machine():
    assignment = assign_cores([4, 5, 6, 7], resolve_parameters("small", "cpu-donor", {}))
    assert (assignment["host-1"], assignment["host-2"]) == ([4, 5, 6], [7])


@pytest.mark.parametrize("overrides", [{"row_rat": 1}, {"data_size": 0}, {"change": "halve_capacity"}])
def test_invalid_parameters_are_rejected(overrides):
    with pytest.raises(msgspec.ValidationError, match=next(iter(overrides))):
        resolve_parameters("small", "grow", overrides)


def create_status(time, state=None, copied_size=0):
    clone = {"copied_bytes": copied_size * MB, "link_bytes": copied_size * MB / 2}
    clone |= {"attempt": 1, "has_basis": False, "donor": "old"}
    recipient = {"name": "new", "host": "host-4", "state": state, "clone": clone if copied_size else None}
    instances = [{"name": "old"}, *([recipient] if state else [])]
    return StatusSample(time, {"payments": {"instances": instances, "remaining_seconds": 10}})


def test_phases_shares_and_limits_follow_from_the_samples():
    parameters = resolve_parameters("full", "throttle-recipient", {"disk_bandwidth": 100})
    counters = []
    for time, written_size in ((0, 0), (12, 240), (22, 1040), (30, 1200)):
        values = {"disk_read_bytes": 0, "disk_write_bytes": written_size * MB, "cpu_mysqld": time}
        counters.append(CounterSample(time, dict.fromkeys(parameters.host_sides, values)))
    states = {
        9: (),
        12: ("cloning",),
        13: ("cloning", 60),
        22: ("cloning", 600),
        24: ("cloning", 600),
        25: ("recovering",),
        27: ("catching_up",),
        28: ("serving",),
        30: ("lagging",),
    }
    recording = analysis.Recording(
        parameters=parameters,
        statuses=[create_status(time, *arguments) for time, arguments in states.items()],
        counters=counters,
        cores={"host-4": [0, 1]},
        baseline=(0, 10),
        planned_duration=None,
        start=10,
        ready_at=30,
        end=30,
    )
    recipients = analysis.analyze_recipients(recording)
    assert list(recipients["new"]["ends"].values()) == [3, 12, 14, 15, 17, 17, 18]
    copy = analysis.list_phases(recording, recipients)["copy"]
    assert analysis.compute_spare_shares(recording, copy) == {"copy": pytest.approx(60 / 80)}
    limits = analysis.compute_time_limits(recording, recipients)
    assert (max(limits.values()), limits["link bytes / cap"]) == pytest.approx((600 / 80, 300 / 200))
    assert analysis.compute_status_errors(recording, "payments")[0] == pytest.approx(22 / 20 - 1)
