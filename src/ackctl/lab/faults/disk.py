"""Faults that lose or replace stored data."""

import contextlib
import shutil
import tempfile
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Annotated, ClassVar

from msgspec import Meta

from ackctl.agent.instance.log_continuity import TOKEN_FILE_NAME
from ackctl.agent.instance.position_file import LogPosition, PositionFile
from ackctl.lab.faults.base import Fault, FaultInjector
from ackctl.lab.faults.engine_hooks import delay_fsyncs, deny_file_writes, get_engine_hooks
from ackctl.lab.faults.targets import NoTargetError, Targets
from ackctl.lab.local.processes import kill_processes


def get_data_directories(injector: FaultInjector, targets: Targets) -> dict[str, Path]:
    """Return the directories by name. That of an agent includes those of its instances."""
    directories = {node.name: injector.fleet.launcher.get_data_directory(node) for node in targets.nodes}
    return directories | {
        instance.name: instance.data_directory
        for instance in targets.instances
        if instance.host not in directories
    }


def copy_directory(source: Path, destination: Path, omitted_names: tuple[str, ...] = ()) -> None:
    def list_ignored_names(directory: str, names: list[str]) -> list[str]:
        paths = [Path(directory, name) for name in names]
        return [*omitted_names, *(path.name for path in paths if not (path.is_file() or path.is_dir()))]

    shutil.copytree(source, destination, ignore=list_ignored_names, dirs_exist_ok=True)


class DiskFault(Fault, frozen=True):
    """Kills the targets and changes their files. Controllers, agents and stores restart on healing."""

    def select_targets(self, injector: FaultInjector, cluster: str | None) -> Targets:
        targets = injector.resolver.resolve_targets(self.target, cluster)
        # An agent shares its disk with its instances.
        hosted_instances = injector.resolver.expand_to_hosts(Targets(targets.nodes)).instances
        instances = {instance.name: instance for instance in targets.instances + hosted_instances}
        return Targets(targets.nodes, tuple(instances.values()))

    def change_files(self, injector: FaultInjector, targets: Targets) -> None:
        raise NotImplementedError

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        with injector.restart_nodes_afterward(targets):
            with injector.suspend_supervision(targets):
                kill_processes(Targets(instances=targets.instances).find_processes(injector.fleet))
                injector.fleet.kill_nodes(targets.nodes)
                self.change_files(injector, targets)
            yield


class PowerLoss(DiskFault, frozen=True):
    """The instances lose what they have not fsynced."""

    def change_files(self, injector: FaultInjector, targets: Targets) -> None:
        for instance in targets.instances:
            get_engine_hooks(instance).drop_unsynced_data()
            # The agent would notice a real power loss by the new boot ID.
            (instance.data_directory / TOKEN_FILE_NAME).unlink(missing_ok=True)
            PositionFile(instance.directory, LogPosition()).delete()


class Wipe(DiskFault, frozen=True):
    """The data directories become empty."""

    destroys_data: ClassVar[bool] = True

    def change_files(self, injector: FaultInjector, targets: Targets) -> None:
        for directory in get_data_directories(injector, targets).values():
            if directory.exists():
                shutil.rmtree(directory)
                directory.mkdir(mode=0o700)


class Destroy(Wipe, frozen=True):
    """The whole host of each target is lost. Healing starts an empty host with the same address."""

    def select_targets(self, injector: FaultInjector, cluster: str | None) -> Targets:
        return injector.resolver.expand_to_hosts(injector.resolver.resolve_targets(self.target, cluster))


class SnapshotDisk(Fault, frozen=True):
    """Take crash-consistent copies for `RestoreDisk`. The targets pause during the copy."""

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        hosted_instances = injector.resolver.expand_to_hosts(Targets(targets.nodes)).instances
        processes = Targets(targets.nodes, targets.instances + hosted_instances).find_processes(
            injector.fleet
        )
        snapshot_directory = Path(tempfile.mkdtemp(prefix="snapshot-", dir=injector.fleet.directory))
        injector.snapshots.clear()
        with injector.suspend_supervision(targets), injector.pause_processes(processes):
            for name, directory in get_data_directories(injector, targets).items():
                if directory.exists():
                    copy_directory(directory, snapshot_directory / name)
                    injector.snapshots[name] = snapshot_directory / name
        yield


class RestoreDisk(DiskFault, frozen=True):
    """The targets, by default all of the last `SnapshotDisk`, return to that snapshot."""

    needs_target: ClassVar[bool] = False
    destroys_data: ClassVar[bool] = True

    is_in_place: bool = False
    """As in a rollback by LVM or ZFS, an instance's token keeps its inode and change time."""

    def select_targets(self, injector: FaultInjector, cluster: str | None) -> Targets:
        targets = DiskFault(self.target or tuple(injector.snapshots)).select_targets(injector, cluster)
        names = get_data_directories(injector, targets).keys()
        if not names or names - injector.snapshots.keys():
            raise NoTargetError(
                f"restore_disk of {sorted(names)} needs a snapshot, but found {sorted(injector.snapshots)}"
            )
        return targets

    def change_files(self, injector: FaultInjector, targets: Targets) -> None:
        for name, directory in get_data_directories(injector, targets).items():
            if not directory.exists():
                continue
            kept_names = (TOKEN_FILE_NAME,) if self.is_in_place else ()
            for path in directory.iterdir():
                if path.is_dir() and not path.is_symlink():
                    shutil.rmtree(path)
                elif path.name not in kept_names:
                    path.unlink()
            copy_directory(injector.snapshots[name], directory, kept_names)


class ChangeRow(Fault, frozen=True):
    """A value in the first row of `table` changes on the running targets, without a transaction."""

    table: str = ""
    """`SCHEMA.TABLE`. By default it is the first table that has a row. The simulator has only one."""

    destroys_data: ClassVar[bool] = True

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        for instance in targets.instances:
            get_engine_hooks(instance).change_row(self.table)
        yield


class FullDisk(Fault, frozen=True):
    """Writes to files fail, for instances also after a restart."""

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for instance in targets.instances:
                stack.enter_context(get_engine_hooks(instance).fill_disk())
            for node in targets.nodes:
                stack.enter_context(deny_file_writes(partial(injector.fleet.launcher.find_process, node)))
            yield


class StallDisk(Fault, frozen=True):
    """The instances' fsync calls hang. The processes still answer and keep their connections."""

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for instance in targets.instances:
                stack.enter_context(get_engine_hooks(instance).stall_disk())
            yield


class SlowDisk(Fault, frozen=True):
    """Each fsync of the agent and the running instances of each target's host takes `latency` seconds."""

    latency: Annotated[float, Meta(gt=0)] = 0.3

    def select_targets(self, injector: FaultInjector, cluster: str | None) -> Targets:
        return injector.resolver.expand_to_hosts(super().select_targets(injector, cluster))

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for process in targets.find_processes(injector.fleet):
                stack.enter_context(delay_fsyncs(process, self.latency))
            yield
