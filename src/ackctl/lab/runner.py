"""Runs a scenario."""

import contextlib
import fnmatch
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from threading import Event

import msgspec

from ackctl.api import types as api
from ackctl.api.client import ApiError
from ackctl.config.validation import ValidationError
from ackctl.lab.errors import LabError, WaitTimeoutError
from ackctl.lab.experiment import Experiment, run_experiment
from ackctl.lab.faults import ActiveFault
from ackctl.lab.jobs import Job, run_job
from ackctl.lab.scenario import Scenario, ScenarioStep, get_placeholder
from ackctl.lab.verdict import Verdict

STEP_ERRORS = (LabError, ApiError, ValidationError, TimeoutError)


def run_scenario(scenario: Scenario, directory: Path, print_line: Callable[[str], None] = print) -> Verdict:
    """A step that fails ends the sequence. The checker still runs, and the verdict is negative."""
    settings = scenario.settings
    with run_experiment(
        directory, scenario.fleet, settings.local, settings.traffic, seed=settings.seed, print_line=print_line
    ) as experiment:
        experiment.max_p99_ratio = settings.max_p99_ratio
        with contextlib.closing(StepRunner(experiment, len(settings.steps))) as runner:
            for index, step in enumerate(settings.steps):
                try:
                    runner.run_step(step)
                except STEP_ERRORS as error:
                    experiment.problems.append(f"steps[{index}] failed: {error}")
                    break
            else:
                runner.wait_until_healed()
        return experiment.finish(settings.timeout)


def is_stable(status: api.ClusterStatus) -> bool:
    """Return whether the cluster has recovered from its faults. A resize may still be running."""
    return (
        status.state in ("ready", "resizing")
        and bool(status.is_gate_open)
        and status.connected_acker_count >= status.ack_count
        and all(instance.state in ("serving", "provisioning", "cloning") for instance in status.instances)
    )


class StepRunner:
    def __init__(self, experiment: Experiment, step_count: int) -> None:
        self._experiment = experiment
        self._fleet = experiment.fleet
        self._event_cursor = self._read_latest_cursor()
        self._unread_events: list[api.Event] = []
        self._executor = ThreadPoolExecutor(2 * step_count + 1)
        self._background_tasks: list[Future[None]] = []
        self._is_closing = Event()

    def run_step(self, step: ScenarioStep) -> None:
        experiment = self._experiment
        time.sleep(max(0.0, experiment.started_at + step.at - time.monotonic()))
        if step.on_event:
            self._attempt(step, self._wait_for_event)
        time.sleep(step.delay)
        if step.phase:
            experiment.begin_phase(step.phase)
        self._attempt(step, self._perform_actions)
        if step.heal:
            experiment.injector.heal_all()
        if step.wait:
            self._wait_for_condition(step)

    def wait_until_healed(self) -> None:
        """Wait for the end of every job, and of every fault that has a duration."""
        for task in self._background_tasks:
            task.result()

    def close(self) -> None:
        self._is_closing.set()
        self._executor.shutdown()

    def _attempt(self, step: ScenarioStep, function: Callable[[ScenarioStep], None]) -> None:
        try:
            function(step)
        except STEP_ERRORS as error:
            if not step.is_optional:
                raise
            self._experiment.log_message(f"skipped: {error}")

    def _perform_actions(self, step: ScenarioStep) -> None:
        experiment = self._experiment
        clusters = experiment.match_clusters(step.cluster)
        cluster = clusters[0] if len(clusters) == 1 else None
        if step.resize or step.cancel or step.command:
            self._unread_events.clear()
            with contextlib.suppress(ApiError):
                self._event_cursor = self._read_latest_cursor()
        if step.resize:
            arguments = {
                name: value
                for name, value in msgspec.structs.asdict(step.resize).items()
                if value not in (None, ())
            }
            if step.resize.remove:
                arguments["remove"] = [experiment.select_name(name, cluster) for name in step.resize.remove]
            assignments = " ".join(f"{name}={value}" for name, value in arguments.items())
            experiment.log_message(f"resize {cluster or step.cluster} {assignments}")
            experiment.resize(step.cluster, **arguments)
        if step.cancel:
            experiment.log_message(f"cancel {cluster or step.cluster}")
            experiment.cancel(step.cluster)
        if step.command:
            command = [
                experiment.select_name(selector, cluster)
                if (selector := get_placeholder(argument))
                else argument
                for argument in step.command
            ]
            experiment.log_message(f"ackctl {' '.join(command)}")
            self._fleet.run_command(*command, timeout=step.timeout)
        if step.start_controller:
            experiment.log_message(f"started {self._fleet.add_controller()}")
        if step.job:
            self._background_tasks.append(self._executor.submit(self._run_job, step.job, step, cluster))
        if step.fault:
            active_fault = experiment.inject(step.fault, cluster)
            if step.duration is not None:
                self._background_tasks.append(
                    self._executor.submit(self._heal_after, active_fault, step.duration)
                )

    def _run_job(self, job: Job, step: ScenarioStep, cluster: str | None) -> None:
        try:
            run_job(self._experiment, job, cluster, step.timeout)
        except LabError as error:
            self._experiment.log_message(str(error))
            if not step.is_optional:
                self._experiment.problems.append(str(error))

    def _heal_after(self, active_fault: ActiveFault, duration: float) -> None:
        self._is_closing.wait(duration)
        active_fault.heal()

    def _wait_for_condition(self, step: ScenarioStep) -> None:
        experiment = self._experiment
        if step.wait == "healed":
            self.wait_until_healed()
        elif step.wait == "writes":
            for cluster in experiment.match_clusters(step.cluster):
                experiment.wait_for_writes(cluster, timeout=step.timeout)
        else:
            statuses = self._fleet.wait_for_statuses(
                [step.cluster],
                is_stable if step.wait == "stable" else lambda status: status.state == step.wait,
                step.timeout,
                f"the state {step.wait}",
            )
            first = statuses[0]
            summary = f"{first.name} is {step.wait}: {len(first.instances) - 1} replicas, K={first.ack_count}"
            experiment.log_message(
                summary if len(statuses) == 1 else f"{len(statuses)} clusters are {step.wait}"
            )

    def _read_latest_cursor(self) -> int:
        return self._fleet.client.call(api.EVENTS, api.EventsRequest(limit=1)).cursor

    def _wait_for_event(self, step: ScenarioStep) -> None:
        deadline = time.monotonic() + step.timeout
        while True:
            while self._unread_events:
                event = self._unread_events.pop(0)
                if event.kind == step.on_event and fnmatch.fnmatch(event.cluster or "", step.cluster):
                    self._experiment.log_message(f"{event.cluster}: {event.message}")
                    return
            if (remaining_time := deadline - time.monotonic()) <= 0:
                raise WaitTimeoutError(f"no event of the kind {step.on_event!r} within {step.timeout:g} s")
            request = api.EventsRequest(after=self._event_cursor, timeout=min(remaining_time, 1.0))
            try:
                response = self._fleet.client.call(api.EVENTS, request)
            except ApiError as error:
                if error.code != "unavailable":
                    raise
            else:
                self._unread_events, self._event_cursor = list(response.events), response.cursor
