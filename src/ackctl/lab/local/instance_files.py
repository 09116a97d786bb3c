"""Finds the instances of a local fleet in the agents' state directories."""

import contextlib
import os
from dataclasses import dataclass
from pathlib import Path

import psutil

from ackctl.agent.instance.state_file import STATE_FILE_NAME, StateFile
from ackctl.agent.resources.relay_process import list_relays
from ackctl.config.spec import EngineName, SimSettings
from ackctl.engines.sim import process as sim_process
from ackctl.lab.instances import InstanceLocation
from ackctl.lab.local.layout import Node
from ackctl.lab.local.nodes import NodeLauncher
from ackctl.lab.local.processes import is_process_alive
from ackctl.protocol.configuration import Configuration, Lifecycle
from ackctl.transport.addresses import format_address
from ackctl.transport.settings import SettingsError


@dataclass(frozen=True, kw_only=True)
class LocalInstance:
    host: str
    address: str
    directory: Path
    configuration: Configuration
    """The last one that the agent accepted."""
    has_data: bool

    @property
    def name(self) -> str:
        return self.configuration.instance

    @property
    def cluster(self) -> str:
        return self.configuration.cluster

    @property
    def engine(self) -> EngineName:
        return "sim" if isinstance(self.configuration.engine_settings, SimSettings) else "mysql"

    @property
    def data_directory(self) -> Path:
        return self.directory / "data"

    @property
    def runtime_directory(self) -> Path:
        return self.directory / "run"

    @property
    def location(self) -> InstanceLocation:
        return InstanceLocation(
            cluster=self.cluster,
            name=self.name,
            engine=self.engine,
            address=self.address,
            data_directory=str(self.data_directory),
            runtime_directory=str(self.runtime_directory),
        )

    def find_relay_processes(self) -> list[psutil.Process]:
        return [process for relay in list_relays(self.runtime_directory) if (process := relay.find_process())]

    def find_process(self) -> psutil.Process | None:
        with contextlib.suppress(psutil.Error, FileNotFoundError, ValueError):
            if self.engine == "sim":
                pid = sim_process.find_pid(self.runtime_directory)
                return psutil.Process(pid) if pid else None
            process = psutil.Process(int((self.runtime_directory / "mysqld.pid").read_text()))
            # The PID file of a killed server stays, and its PID may have been reused.
            if is_process_alive(process) and any(str(self.directory) in item for item in process.cmdline()):
                return process
        return None


class InstanceScanner:
    """Thread-safe. It parses a state file only after a change."""

    def __init__(self, launcher: NodeLauncher) -> None:
        self._launcher = launcher
        self._cache: dict[str, tuple[tuple[int, int], LocalInstance]] = {}

    def scan_instances(self, name_prefix: str) -> list[LocalInstance]:
        return [
            instance
            for node in self._launcher.layout.get_nodes("agent")
            for instance in self._scan_host(node, name_prefix)
            if instance.configuration.lifecycle is not Lifecycle.DELETED or instance.data_directory.exists()
        ]

    def _scan_host(self, node: Node, name_prefix: str) -> list[LocalInstance]:
        parent = self._launcher.get_data_directory(node) / "instances"
        try:
            names = sorted(name for name in os.listdir(parent) if name.startswith(name_prefix))
        except FileNotFoundError:
            return []
        instances = []
        for name in names:
            # A directory has no state file while an agent creates it or a fault replaces it.
            with contextlib.suppress(FileNotFoundError, SettingsError):
                instances.append(self._read_instance(node, f"{parent}/{name}/{STATE_FILE_NAME}"))
        return instances

    def _read_instance(self, node: Node, path: str) -> LocalInstance:
        file_status = os.stat(path)
        file_version = (file_status.st_ino, file_status.st_mtime_ns)
        if (cached := self._cache.get(path)) and cached[0] == file_version:
            return cached[1]
        state = StateFile.load(Path(path)).current
        instance = LocalInstance(
            host=node.name,
            address=format_address(node.host, state.port),
            directory=Path(path).parent,
            configuration=state.configuration,
            has_data=state.provisioning.has_had_data,
        )
        self._cache[path] = (file_version, instance)
        return instance
