"""The common form of faults, and the injector that tracks the active ones."""

import contextlib
import itertools
import math
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack
from pathlib import Path
from typing import ClassVar, Self

import msgspec
import psutil
from msgspec import Struct

from ackctl.lab.errors import InvalidLabInputError
from ackctl.lab.faults.targets import Selector, TargetResolver, Targets
from ackctl.lab.fleet import LocalFleet
from ackctl.lab.local.processes import is_process_stopped, send_signal
from ackctl.lab.waiting import wait_until
from ackctl.protocol.names import convert_to_snake_case


class Fault(
    Struct,
    frozen=True,
    tag=convert_to_snake_case,
    tag_field="kind",
    forbid_unknown_fields=True,
    omit_defaults=True,
):
    target: Selector = ()

    needs_target: ClassVar[bool] = True
    needs_instrumentation: ClassVar[bool] = False
    """The fleet must have been started with `injects_faults`."""
    destroys_data: ClassVar[bool] = False

    def select_targets(self, injector: "FaultInjector", cluster: str | None) -> Targets:
        return injector.resolver.resolve_targets(self.target, cluster)

    def activate(self, injector: "FaultInjector", targets: Targets) -> AbstractContextManager[None]:
        """Entering the context injects the fault, and leaving it heals the fault."""
        raise NotImplementedError

    def describe(self) -> str:
        fields = msgspec.to_builtins(self)
        return " ".join([fields.pop("kind"), *(f"{name}={value}" for name, value in fields.items())])


class ActiveFault:
    """As a context manager it heals on exit."""

    def __init__(self, fault: Fault, targets: Targets, cleanup: ExitStack) -> None:
        self.fault = fault
        self.targets = targets
        self.injected_at = time.monotonic()
        self.healed_at = math.inf
        self._cleanup = cleanup
        self._lock = threading.Lock()

    def heal(self) -> None:
        """Idempotent. Lost data stays lost."""
        with self._lock:
            self._cleanup.close()
            self.healed_at = min(self.healed_at, time.monotonic())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.heal()


class FaultInjector:
    """Thread-safe. Faults may overlap: one that ends leaves the others in effect."""

    def __init__(
        self,
        fleet: LocalFleet,
        seed: int = 0,
        before_fault: Callable[[Fault, Targets], None] = lambda fault, targets: None,
        log_message: Callable[[str], None] = lambda message: None,
    ) -> None:
        self.fleet = fleet
        self.resolver = TargetResolver(fleet, seed)
        self.rule_ids = itertools.count()
        self.snapshots: dict[str, Path] = {}
        """By instance or host name."""
        self._before_fault = before_fault
        self.log_message = log_message
        self.injected_faults: list[ActiveFault] = []
        self._pause_counts: Counter[psutil.Process] = Counter()
        self._outage_counts: Counter[str] = Counter()
        self._lock = threading.RLock()

    def inject(self, fault: Fault, cluster: str | None = None) -> ActiveFault:
        """Return when `fault` is in effect. `cluster` limits the roles in its target to one cluster."""
        if fault.needs_instrumentation and not self.fleet.layout.options.injects_faults:
            raise InvalidLabInputError(f"{fault.describe()} needs a fleet with injects_faults=true")
        targets = fault.select_targets(self, cluster)
        description = fault.describe() + (f" [{', '.join(targets.names)}]" if targets.names else "")
        self._before_fault(fault, targets)
        self.log_message(f"inject {description}")
        cleanup = ExitStack()
        cleanup.enter_context(fault.activate(self, targets))
        cleanup.callback(self.log_message, f"heal {description}")
        active_fault = ActiveFault(fault, targets, cleanup)
        self.injected_faults.append(active_fault)
        return active_fault

    def heal_all(self) -> None:
        with ExitStack() as stack:
            for active_fault in self.injected_faults:
                stack.callback(active_fault.heal)

    @contextlib.contextmanager
    def pause_processes(self, processes: Sequence[psutil.Process]) -> Iterator[None]:
        with self._lock:
            self._pause_counts.update(processes)
            send_signal(processes, signal.SIGSTOP)
        try:
            wait_until(
                lambda: all(map(is_process_stopped, processes)), "SIGSTOP to take effect", interval=0.001
            )
            yield
        finally:
            with self._lock:
                self._pause_counts.subtract(processes)
                send_signal(
                    [process for process in processes if not self._pause_counts[process]], signal.SIGCONT
                )

    @contextlib.contextmanager
    def restart_nodes_afterward(self, targets: Targets) -> Iterator[None]:
        names = [node.name for node in targets.nodes]
        with self._lock:
            self._outage_counts.update(names)
        try:
            yield
        finally:
            with self._lock:
                self._outage_counts.subtract(names)
                # Another fault may pause or kill the new process, so its startup is not awaited.
                self.fleet.start_process(
                    *(name for name in names if not self._outage_counts[name]), waits=False
                )

    @contextlib.contextmanager
    def suspend_supervision(self, targets: Targets) -> Iterator[None]:
        """Pause the agents of the targets, so that they restart no instance while its files change."""
        agents = [self.fleet.find_process(name) for name in targets.node_names]
        with self._lock, self.pause_processes([agent for agent in agents if agent]):
            yield


@contextlib.contextmanager
def repeat_in_background(action: Callable[[], None], interval: float = 0.02) -> Iterator[None]:
    """Run `action` once before entering, then repeatedly until the context is left."""
    stop_requested = threading.Event()

    def repeat_action() -> None:
        while not stop_requested.wait(interval):
            action()

    action()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            stop_requested.set()
        future.result()
