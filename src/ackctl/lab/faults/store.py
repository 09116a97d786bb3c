"""Faults of the controllers' store as a whole. `Kill` and `Pause` reach single etcd members."""

import contextlib
import shutil
import sqlite3
from collections.abc import Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import ClassVar

from ackctl.api import types as api
from ackctl.config.spec import ClusterSpec
from ackctl.lab.faults.base import Fault, FaultInjector
from ackctl.lab.faults.network import Delay
from ackctl.lab.faults.targets import NoTargetError, Targets
from ackctl.lab.fleet import DEFAULT_TIMEOUT, LocalFleet


class StoreFault(Fault, frozen=True):
    needs_target: ClassVar[bool] = False

    def select_targets(self, injector: FaultInjector, cluster: str | None) -> Targets:
        return Targets(tuple(injector.fleet.layout.get_nodes("store")))


def get_backup_path(fleet: LocalFleet) -> Path:
    return fleet.directory / "store.backup"


def run_store_command(fleet: LocalFleet, *arguments: str) -> None:
    config_path = fleet.launcher.get_config_path(fleet.layout.get_nodes("controller")[0])
    fleet.run_command("store", *arguments, str(get_backup_path(fleet)), "--config", str(config_path))


class StoreDown(StoreFault, frozen=True):
    """Every etcd member is killed, or another process holds SQLite's write lock."""

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        if targets.nodes:
            with injector.restart_nodes_afterward(targets):
                injector.fleet.kill_nodes(targets.nodes)
                yield
            return
        path = injector.fleet.launcher.sqlite_path
        connection = sqlite3.connect(path, DEFAULT_TIMEOUT, isolation_level=None, check_same_thread=False)
        with contextlib.closing(connection):
            connection.execute("BEGIN EXCLUSIVE")
            yield


class SlowStore(StoreFault, frozen=True):
    """Every etcd member acts on a request at once, and its answer reaches the controller late."""

    latency: float = 2.0

    needs_instrumentation: ClassVar[bool] = True

    def activate(self, injector: FaultInjector, targets: Targets) -> AbstractContextManager[None]:
        if not targets.nodes:
            raise NoTargetError('slow_store needs a fleet with store="etcd"')
        controllers = injector.fleet.layout.get_nodes("controller")
        pairs = frozenset((member.name, node.name) for member in targets.nodes for node in controllers)
        return Delay(latency=self.latency).impair_links(injector, pairs)


class BackUpStore(StoreFault, frozen=True):
    """Take the backup for `RestoreStore`."""

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        get_backup_path(injector.fleet).unlink(missing_ok=True)
        run_store_command(injector.fleet, "backup")
        yield


class RestoreStore(StoreFault, frozen=True):
    """Kill the controllers, restore the last backup and restart them. Healing recovers every cluster."""

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        fleet = injector.fleet
        if not get_backup_path(fleet).exists():
            raise NoTargetError("restore_store needs an earlier back_up_store")
        controllers = Targets(tuple(fleet.layout.get_nodes("controller")))
        with injector.restart_nodes_afterward(controllers):
            fleet.kill_nodes(controllers.nodes)
            run_store_command(fleet, "restore", "--overwrite")
        yield
        recover_clusters(fleet, {status.name: status.spec for status in fleet.get_statuses()})


class LoseStore(StoreFault, frozen=True):
    """Kill the controllers and restart them on an empty store. Healing recovers every cluster."""

    @contextlib.contextmanager
    def activate(self, injector: FaultInjector, targets: Targets) -> Iterator[None]:
        fleet = injector.fleet
        specs = {status.name: status.spec for status in fleet.get_statuses()}
        nodes = (*targets.nodes, *fleet.layout.get_nodes("controller"))
        fleet.kill_nodes(nodes)
        for directory in [*map(fleet.launcher.get_data_directory, targets.nodes)] or [
            fleet.launcher.sqlite_path.parent
        ]:
            shutil.rmtree(directory)
        fleet.start_process(*(node.name for node in nodes))
        yield
        recover_clusters(fleet, specs)


def apply_fleet_file(fleet: LocalFleet, specs: dict[str, ClusterSpec]) -> None:
    fleet.client.call(api.APPLY, api.ApplyRequest(hosts=fleet.layout.get_host_specs(), clusters=specs))


def recover_clusters(fleet: LocalFleet, specs: dict[str, ClusterSpec]) -> None:
    apply_fleet_file(fleet, specs)
    fleet.run_command("adopt", "*")
