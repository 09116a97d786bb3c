"""The moments of a start at which the engine reports no activity."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ackctl.agent.instance.activities import STALL_TIMEOUTS, ActivityTracker
from ackctl.agent.instance.start_tracker import StartTracker
from ackctl.engines import process_work
from ackctl.engines.interface import ProcessState
from ackctl.protocol.instance.activity import ActivityKind, ActivitySample, ActivityState
from ackctl.protocol.instance.provisioning import ProvisioningPhase
from ackctl.protocol.observation import InstanceState
from tests.support.planned_cluster import PlannedCluster


@pytest.mark.parametrize(
    ("phase", "process_state", "error", "is_starting"),
    [
        (ProvisioningPhase.RECOVERING, ProcessState.EXITED, None, True),
        (ProvisioningPhase.RECOVERING, ProcessState.RUNNING, "an earlier login was refused", True),
        (ProvisioningPhase.RECOVERING, ProcessState.EXITED, "the process cannot be created", False),
        (ProvisioningPhase.CATCHING_UP, ProcessState.EXITED, None, True),
        (ProvisioningPhase.READY, ProcessState.EXITED, None, False),
    ],
)
def test_agents_own_steps_belong_to_a_first_start_until_it_stalls(phase, process_state, error, is_starting):
    engine = SimpleNamespace(read_start_sample=lambda: None, get_process_state=lambda: process_state)
    running, tracker = PlannedCluster().get_observations()["db-2"], StartTracker()
    observation = replace(running, state=InstanceState.DOWN, provisioning_phase=phase, error=error)
    states = [
        activity.state
        for now in (0.0, STALL_TIMEOUTS[ActivityKind.START])
        for activity in tracker.annotate_observation(observation, engine, now).activities.values()
    ]
    assert states == ([ActivityState.PROGRESSING, ActivityState.STALLED] if is_starting else [])


@pytest.mark.parametrize(("io_interval", "is_stalled"), [(1800, False), (86400, True)])
def test_start_that_computes_for_a_day_is_stalled_unless_it_does_io(monkeypatch, io_interval, is_stalled):
    seconds, states = 0, set()
    process = SimpleNamespace(
        cpu_times=lambda: (seconds, 0),
        io_counters=lambda: SimpleNamespace(
            read_bytes=seconds // io_interval, write_bytes=0, read_chars=0, write_chars=0
        ),
    )
    monkeypatch.setattr(process_work, "time", SimpleNamespace(monotonic=lambda: seconds))
    monkeypatch.setattr(process_work, "psutil", SimpleNamespace(Process=lambda _: process, Error=OSError))
    meter, tracker = process_work.ProcessWorkMeter(), ActivityTracker()
    for seconds in range(60, 86400, 60):
        sample = ActivitySample(position=meter.read_position(1), detail="start")
        states.add(tracker.add_samples({ActivityKind.START: sample}, seconds)[ActivityKind.START].state)
    assert (ActivityState.STALLED in states) == is_stalled


@pytest.mark.parametrize("has_failed", [False, True])
def test_start_continues_briefly_between_two_runs_and_before_the_first_status(has_failed):
    samples = iter([ActivitySample(position=1, detail="start"), None, None])
    engine = SimpleNamespace(
        read_start_sample=lambda: next(samples), get_process_state=lambda: ProcessState.EXITED
    )
    running, tracker = PlannedCluster().get_observations()["db-2"], StartTracker()
    observation = replace(running, state=InstanceState.DOWN, provisioning_phase=ProvisioningPhase.READY)
    assert tracker.annotate_observation(observation, engine, 0.0).activities
    if has_failed:
        tracker.record_startup_exit("test")
    assert bool(tracker.annotate_observation(observation, engine, 3.0).activities) != has_failed
    assert not tracker.annotate_observation(observation, engine, 30.0).activities
