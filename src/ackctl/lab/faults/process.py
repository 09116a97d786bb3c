"""Faults of running processes."""

import contextlib
import signal
from collections.abc import Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import ClassVar

from ackctl.lab.faults.base import Fault, FaultInjector, repeat_in_background
from ackctl.lab.faults.engine_hooks import get_engine_hooks
from ackctl.lab.faults.targets import Targets, select_by_role
from ackctl.lab.local.crash_points import CutStep, get_crash_point_path
from ackctl.lab.local.launcher import write_clock_offset
from ackctl.lab.local.processes import is_process_alive, kill_processes, send_signal
from ackctl.lab.waiting import wait_until


class Kill(Fault, frozen=True):
    """SIGKILL. A running agent restarts an instance at once; healing restarts the other kinds."""

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        with injector.restart_nodes_afterward(targets):
            kill_processes(targets.find_processes(injector.fleet))
            yield


class Terminate(Fault, frozen=True):
    """SIGTERM, as from an operator or an init system. It restarts like `Kill`."""

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        node_processes = Targets(targets.nodes).find_processes(injector.fleet)
        with injector.restart_nodes_afterward(targets):
            send_signal(targets.find_processes(injector.fleet), signal.SIGTERM)
            yield
            wait_until(
                lambda: not any(map(is_process_alive, node_processes)), f"{targets.names} to exit on SIGTERM"
            )


class Pause(Fault, frozen=True):
    """SIGSTOP, and SIGCONT on healing."""

    def activate(self, injector: FaultInjector, targets: Targets) -> AbstractContextManager[None]:
        return injector.pause_processes(targets.find_processes(injector.fleet))


class StallApplier(Fault, frozen=True):
    """The replicas receive and ack, but apply nothing."""

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for instance in targets.instances:
                stack.enter_context(get_engine_hooks(instance).stall_applier())
            yield


class HoldReadLock(Fault, frozen=True):
    """A backup holds a global read lock on the replicas, unless their agent ends its session."""

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for instance in targets.instances:
                stack.enter_context(get_engine_hooks(instance).hold_read_lock())
            yield


class FailProvisioning(Fault, frozen=True):
    """Every instance that is being cloned on the target hosts, by default on any host, crashes."""

    needs_target: ClassVar[bool] = False

    def select_targets(self, injector: FaultInjector, cluster: str | None) -> Targets:
        return injector.resolver.resolve_targets(self.target or "agents", cluster)

    def activate(self, injector: FaultInjector, targets: Targets) -> AbstractContextManager[None]:
        def kill_recipients() -> None:
            recipients = select_by_role(injector.fleet.list_instances(), "recipient")
            victims = Targets(instances=tuple(item for item in recipients if item.host in targets.node_names))
            send_signal(victims.find_processes(injector.fleet), signal.SIGKILL)

        return repeat_in_background(kill_recipients, interval=0.05)


class CrashDuringCut(Fault, frozen=True):
    """The target agents, by default all, crash once at `step` of a log cut and restart at once."""

    step: CutStep = "truncated"

    needs_target: ClassVar[bool] = False
    needs_instrumentation: ClassVar[bool] = True

    def select_targets(self, injector: FaultInjector, cluster: str | None) -> Targets:
        return injector.resolver.resolve_targets(self.target or "agents", cluster)

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        fleet = injector.fleet

        def remove_crash_point(name: str, path: Path) -> None:
            try:
                path.unlink()
            except FileNotFoundError:
                injector.log_message(f"{name} has crashed at step={self.step} of a cut")

        with contextlib.ExitStack() as stack:
            for name in targets.node_names:
                directory = fleet.launcher.get_node_directory(fleet.layout.nodes[name])
                path = get_crash_point_path(directory, self.step)
                path.touch()
                stack.callback(remove_crash_point, name, path)
            yield


class ClockSkew(Fault, frozen=True):
    """Step the wall clock of controllers and agents, and step it back on healing."""

    offset: float = 3600.0
    """Seconds; negative values step backward."""

    needs_instrumentation: ClassVar[bool] = True

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        fleet = injector.fleet
        paths = [
            fleet.launcher.get_clock_offset_path(fleet.layout.nodes[name]) for name in targets.node_names
        ]
        for path in paths:
            write_clock_offset(path, self.offset)
        try:
            yield
        finally:
            for path in paths:
                write_clock_offset(path, 0.0)
