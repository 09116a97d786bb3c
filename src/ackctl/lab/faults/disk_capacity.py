"""Gives a host a disk of its own, although the hosts of a local fleet share one file system."""

import contextlib
from collections.abc import Iterator
from typing import Annotated, ClassVar

from msgspec import Meta

from ackctl.agent.resources.files import measure_directory
from ackctl.lab.faults.base import Fault, FaultInjector, repeat_in_background
from ackctl.lab.faults.engine_hooks import get_engine_hooks
from ackctl.lab.faults.targets import Targets
from ackctl.lab.local.launcher import DISK_USAGE_FILE_NAME
from ackctl.lab.local.layout import Node
from ackctl.transport.files import write_private_file

MEASUREMENT_INTERVAL = 0.05


class LimitDisk(Fault, frozen=True):
    """The host of each target has a disk of `capacity` bytes. Its instances cannot write while it is full."""

    capacity: Annotated[int, Meta(ge=1)] = 1024**3

    needs_instrumentation: ClassVar[bool] = True

    def select_targets(self, injector: FaultInjector, cluster: str | None) -> Targets:
        return Targets(injector.resolver.expand_to_hosts(super().select_targets(injector, cluster)).nodes)

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for node in targets.nodes:
                stack.enter_context(self._limit_host(injector, node))
            yield

    @contextlib.contextmanager
    def _limit_host(self, injector: FaultInjector, node: Node) -> Iterator[None]:
        launcher = injector.fleet.launcher
        usage_path = launcher.get_node_directory(node) / DISK_USAGE_FILE_NAME
        write_failures, was_full = contextlib.ExitStack(), False

        def update_usage() -> None:
            nonlocal was_full
            used_size = min(self.capacity, measure_directory(launcher.get_data_directory(node)))
            write_private_file(usage_path, f"{self.capacity} {used_size} {self.capacity - used_size}")
            if used_size < self.capacity:
                write_failures.close()
            elif not was_full:
                for instance in injector.resolver.expand_to_hosts(Targets((node,))).instances:
                    write_failures.enter_context(get_engine_hooks(instance).fill_disk())
            was_full = used_size == self.capacity

        try:
            with write_failures, repeat_in_background(update_usage, MEASUREMENT_INTERVAL):
                yield
        finally:
            usage_path.unlink(missing_ok=True)
