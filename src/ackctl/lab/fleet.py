"""A fleet of real controllers, agents, store members and databases on this machine."""

import os
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Self

import msgspec
import psutil
from msgspec import Struct

from ackctl.api import types as api
from ackctl.api.client import ApiError, Client, read_client_settings
from ackctl.config.fleet_file import Fleet, parse_fleet_file
from ackctl.config.spec import ClusterSpec, HostSpec
from ackctl.lab.errors import InvalidLabInputError, LabError, PortInUseError
from ackctl.lab.local.instance_files import InstanceScanner, LocalInstance
from ackctl.lab.local.layout import (
    FleetOptions,
    Layout,
    Node,
    create_layout,
    has_layout,
    load_layout,
    save_layout,
)
from ackctl.lab.local.mysql import ensure_application_account, reduce_footprint
from ackctl.lab.local.nodes import ACKCTL_COMMAND, NodeLauncher
from ackctl.lab.local.processes import (
    is_listening,
    is_process_alive,
    kill_processes,
    list_descendants,
    send_signal,
)
from ackctl.lab.network.client import ProxyClient
from ackctl.lab.network.messages import Listen, Route
from ackctl.lab.tools import find_program
from ackctl.lab.waiting import wait_until

__all__ = ["FleetOptions", "LocalFleet", "ProcessEntry"]

DEFAULT_TIMEOUT = 270.0
"""Covers two paced clones on a saturated machine, but no wait for a timeout of 5 minutes."""
LAUNCH_ATTEMPT_COUNT = 3


class ProcessEntry(Struct, frozen=True):
    name: str
    kind: str
    pid: int
    data_directory: str
    host: str | None = None
    """The agent that runs an instance."""


def declare_new_fleet(client: Client, hosts: dict[str, HostSpec]) -> None:
    """Register `hosts` in an empty store, and confirm that no other host has a cluster."""
    client.call(api.APPLY, api.ApplyRequest(hosts=hosts))
    client.call(api.ADOPT, api.AdoptRequest(clusters=("*",), create=True))


def is_converged(status: api.ClusterStatus) -> bool:
    """A local fleet also runs on a machine that cannot give its servers the syscall guard."""
    return status.state == "ready" or status.reason_code == "servers_unguarded"


class LocalFleet:
    """Its processes outlive this object, except the proxy. As a context manager it stops them on exit."""

    def __init__(self, directory: Path, layout: Layout) -> None:
        self.directory = directory.resolve()
        self.layout = layout
        self.launcher = NodeLauncher(self.directory, layout)
        self.proxy: ProxyClient | None = None
        self._scanner = InstanceScanner(self.launcher)
        self._client: Client | None = None

    @classmethod
    def open(cls, directory: Path) -> Self:
        return cls(directory, load_layout(directory))

    @classmethod
    def start(
        cls,
        directory: Path,
        fleet_file: str | Fleet,
        options: FleetOptions | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Self:
        """Launch the fleet and return when every cluster is ready. A failure stops every process."""
        fleet = cls.launch(directory, fleet_file, options)
        try:
            fleet.wait_until_ready(timeout=timeout)
        except BaseException:
            fleet.stop()
            raise
        return fleet

    @classmethod
    def launch(cls, directory: Path, fleet_file: str | Fleet, options: FleetOptions | None = None) -> Self:
        """Start the nodes that are not running and declare the clusters, without waiting for them.

        An existing `directory` keeps its nodes and ignores `options`.
        """
        declared = parse_fleet_file(fleet_file.encode()) if isinstance(fleet_file, str) else fleet_file
        if has_layout(directory):
            return cls._launch_existing(directory, declared)
        if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
            raise InvalidLabInputError(f"{directory} is neither an empty directory nor a local fleet")
        for remaining_attempts in reversed(range(LAUNCH_ATTEMPT_COUNT)):
            layout = create_layout(declared, options or FleetOptions())
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            save_layout(layout, directory)
            try:
                fleet = cls._launch_existing(directory, declared)
                break
            except PortInUseError:
                # Another program took a port after it was probed. No cluster has been declared yet.
                if not remaining_attempts:
                    raise
                shutil.rmtree(directory / "nodes")
        return fleet

    @classmethod
    def _launch_existing(cls, directory: Path, declared: Fleet) -> Self:
        fleet = cls.open(directory)
        was_running = bool(fleet.list_processes())
        try:
            fleet._start_nodes(declared)
        except BaseException:
            if not was_running:
                fleet.stop()
            raise
        return fleet

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()

    # Processes

    def list_instances(self, cluster: str | None = None) -> list[LocalInstance]:
        """Return the instances that the agents' state files name, except deleted ones."""
        instances = self._scanner.scan_instances(f"{cluster}-" if cluster else "")
        return [instance for instance in instances if cluster in (None, instance.cluster)]

    def get_instance(self, name: str) -> LocalInstance:
        instances = {instance.name: instance for instance in self.list_instances()}
        if name not in instances:
            raise InvalidLabInputError(
                f"no instance is named {name!r}; expected one of {', '.join(instances)}"
            )
        return instances[name]

    def find_process(self, name: str) -> psutil.Process | None:
        """Return the running process of a controller, agent, store member or instance."""
        if node := self.layout.nodes.get(name):
            return self.launcher.find_process(node)
        return self.get_instance(name).find_process()

    def list_processes(self) -> list[ProcessEntry]:
        return [
            ProcessEntry(node.name, node.kind, process.pid, str(self.launcher.get_data_directory(node)))
            for node in self.layout.nodes.values()
            if (process := self.launcher.find_process(node))
        ] + [
            ProcessEntry(instance.name, "instance", process.pid, str(instance.data_directory), instance.host)
            for instance in self.list_instances()
            if (process := instance.find_process())
        ]

    def start_process(self, *names: str, waits: bool = True) -> None:
        """Start the named controllers, agents and store members that are not running."""
        nodes = [self.layout.get_node(name) for name in names]
        spawned = [
            (node, self.launcher.spawn_node(node)) for node in nodes if not self.launcher.find_process(node)
        ]
        for node, process in spawned if waits else ():
            self._wait_until_serving(node, process)

    def add_controller(self) -> str:
        """Start one more controller on the same store, and return its name."""
        node = self.layout.add_controller()
        save_layout(self.layout, self.directory)
        if self.proxy:
            self.proxy.send_command(Listen(self._get_routes([node])))
        self.start_process(node.name)
        self._write_client_settings()
        return node.name

    def kill_nodes(self, nodes: Sequence[Node]) -> None:
        """Kill `nodes` together with the instances on them. The data stays."""
        processes = [process for node in nodes if (process := self.launcher.find_process(node))]
        # A stopped agent starts no process between the listing and the kill.
        send_signal(processes, signal.SIGSTOP)
        processes += [descendant for process in processes for descendant in list_descendants(process)]
        hosts = {node.name for node in nodes}
        while True:
            instances = [instance for instance in self.list_instances() if instance.host in hosts]
            processes += [process for instance in instances if (process := instance.find_process())]
            processes += [process for instance in instances for process in instance.find_relay_processes()]
            if not processes:
                return
            kill_processes(processes)
            processes = []

    def stop(self) -> None:
        """Kill every process. Unlike a graceful shutdown of MySQL, SIGKILL confirms no waiting commit."""
        self.kill_nodes(self.layout.get_nodes("controller"))
        self.kill_nodes(list(self.layout.nodes.values()))
        shutil.rmtree(self.launcher.temporary_directory, ignore_errors=True)
        if self.proxy:
            self.proxy.stop()
            self.proxy = None

    # The controllers' API

    @property
    def client(self) -> Client:
        if self._client is None:
            self._client = Client(read_client_settings(self.launcher.client_config_path))
        return self._client

    @property
    def environment(self) -> dict[str, str]:
        return {**os.environ, "ACKCTL_CONFIG": str(self.launcher.client_config_path)}

    def run_command(
        self, *arguments: str, check: bool = True, timeout: float = DEFAULT_TIMEOUT
    ) -> subprocess.CompletedProcess[str]:
        """Run `ackctl ARGUMENTS` against this fleet."""
        result = subprocess.run(
            [*ACKCTL_COMMAND, *arguments],
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        if check and result.returncode:
            output = (result.stdout + result.stderr).strip()
            raise LabError(f"`ackctl {' '.join(arguments)}` exited with {result.returncode}: {output}")
        return result

    def adapt_specs(self, specs: dict[str, ClusterSpec]) -> dict[str, ClusterSpec]:
        if not self.layout.options.reduces_footprint:
            return specs
        return {name: reduce_footprint(spec) for name, spec in specs.items()}

    def get_statuses(self, *clusters: str) -> tuple[api.ClusterStatus, ...]:
        return self.client.call(api.STATUS, api.Selection(clusters=clusters)).clusters

    def get_status(self, cluster: str) -> api.ClusterStatus:
        return self.get_statuses(cluster)[0]

    def get_events(self, cluster: str | None = None) -> tuple[api.Event, ...]:
        return self.client.call(api.EVENTS, api.EventsRequest(cluster=cluster, limit=10_000)).events

    def wait_for_status(
        self, cluster: str, predicate: Callable[[api.ClusterStatus], object], timeout: float = DEFAULT_TIMEOUT
    ) -> api.ClusterStatus:
        return self.wait_for_statuses([cluster], predicate, timeout, "a matching status")[0]

    def wait_until_ready(self, *clusters: str, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Unlike `ackctl wait`, continue through the state `blocked`, which a fault can cause for a time."""
        self.wait_for_statuses(clusters, is_converged, timeout, "the state ready")

    def wait_for_statuses(
        self,
        clusters: Sequence[str],
        predicate: Callable[[api.ClusterStatus], object],
        timeout: float,
        description: str,
    ) -> tuple[api.ClusterStatus, ...]:
        """Wait until one response satisfies `predicate` for each of `clusters`, or for all if it is empty."""
        statuses: tuple[api.ClusterStatus, ...] = ()
        problems: list[str] = []

        def is_satisfied() -> bool:
            nonlocal statuses
            try:
                statuses = self.get_statuses(*clusters)
            except ApiError as error:
                if error.code != "unavailable":
                    raise
                problems[:] = [str(error)]
            else:
                problems[:] = [describe_status(status) for status in statuses if not predicate(status)]
            return not problems

        interval = 0.05 if clusters else 0.05 + len(self._read_declared_specs()) / 500
        wait_until(is_satisfied, lambda: f"{description}; {'; '.join(problems[:10])}", timeout, interval)
        return statuses

    # Startup

    def _start_nodes(self, declared: Fleet) -> None:
        if self.layout.mysqld_path is None and any(
            spec.engine == "mysql" for spec in declared.clusters.values()
        ):
            self.layout.mysqld_path = str(find_program("mysqld"))
            save_layout(self.layout, self.directory)
        if self.layout.options.injects_faults:
            self.proxy = ProxyClient(
                self._get_routes(self.layout.nodes.values()), self.directory / "proxy.log"
            )
        self._write_client_settings()
        self.start_process(*self.layout.nodes)
        # A restart with an unchanged file must not undo the resizes since it was declared.
        previous_specs = self._read_declared_specs()
        changed_specs = {
            name: spec for name, spec in declared.clusters.items() if previous_specs.get(name) != spec
        }
        if not (self.directory / "declared.json").exists():
            declare_new_fleet(self.client, self.layout.get_host_specs())
        request = api.ApplyRequest(
            hosts=self.layout.get_host_specs(),
            clusters=self.adapt_specs(changed_specs),
            limits=declared.limits,
        )
        self.client.call(api.APPLY, request)
        (self.directory / "declared.json").write_bytes(msgspec.json.encode(previous_specs | changed_specs))

    def _read_declared_specs(self) -> dict[str, ClusterSpec]:
        path = self.directory / "declared.json"
        return msgspec.json.decode(path.read_bytes(), type=dict[str, ClusterSpec]) if path.exists() else {}

    def _write_client_settings(self) -> None:
        account = ensure_application_account(self.directory) if self.layout.mysqld_path else None
        self.launcher.write_client_settings(account)
        self._client = None

    def _get_routes(self, sources: Iterable[Node]) -> tuple[Route, ...]:
        return tuple(
            Route(
                source.name,
                target.name,
                self.layout.get_proxy_host(source, target),
                target.host,
                target.ports,
            )
            for source in sources
            for target in self.layout.get_proxied_targets(source)
        )

    def _wait_until_serving(self, node: Node, process: psutil.Process) -> None:
        log_path = self.launcher.get_log_path(node)

        def is_serving() -> bool:
            if not is_process_alive(process):
                last_lines = "\n".join(log_path.read_text(errors="replace").splitlines()[-5:])
                error_type = PortInUseError if "address already in use" in last_lines.lower() else LabError
                raise error_type(f"{node.name} exited at startup; {log_path} ends with:\n{last_lines}")
            return is_listening(process, node.port) and self.launcher.is_serving(node)

        wait_until(is_serving, f"{node.name} to serve {node.address}; see {log_path}", DEFAULT_TIMEOUT)


def describe_status(status: api.ClusterStatus) -> str:
    instances = ", ".join(
        f"{instance.name} {instance.state}" + (f" ({instance.error})" if instance.error else "")
        for instance in status.instances
    )
    return f"{status.name} is {status.state}: {status.reason} [{instances}]"
