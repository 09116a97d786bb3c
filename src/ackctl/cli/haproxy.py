"""`ackctl haproxy`: keeps the server slots of a running HAProxy equal to the clusters' instances."""

import socket
import time
from collections.abc import Iterator, Mapping
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import NamedTuple

import click

from ackctl.api import types
from ackctl.api.client import ApiError, Client
from ackctl.cli import options
from ackctl.cli.errors import CommandFailedError
from ackctl.cli.listeners import ListenerResolver

SYNC_INTERVAL = 1.0
SOCKET_TIMEOUT = 5.0
BACKEND_SUFFIXES = ("primary", "replicas")
_FORCED_MAINTENANCE = 0x01
_FORCED_DRAIN = 0x08
_UNVERIFIED_CODES = ("adoption_required", "conflicting_histories", "store_unavailable", "unobserved")
_UNLISTED_INSTANCE = ""
"""Stands for the members that a status may omit. Its endpoint is unknown."""


class Endpoint(NamedTuple):
    address: str
    port: int
    agent_address: str
    agent_port: int


Slots = dict[str, Endpoint | None]
"""By server name. A free slot has None."""


def run_commands(socket_path: Path, *commands: str) -> str:
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(SOCKET_TIMEOUT)
        connection.connect(str(socket_path))
        connection.sendall(f"{'; '.join(commands)}\n".encode())
        with connection.makefile() as reply:
            return reply.read()


def read_backends(socket_path: Path) -> dict[str, Slots]:
    lines = run_commands(socket_path, "show servers state").strip().splitlines()
    if len(lines) < 2 or not lines[1].startswith("# be_id"):
        raise CommandFailedError(f"socket={socket_path} does not answer like an HAProxy stats socket")
    backends: dict[str, Slots] = {}
    for line in lines[2:]:
        row = dict(zip(lines[1].split()[1:], line.split(), strict=False))
        endpoint = Endpoint(
            row["srv_addr"], int(row["srv_port"]), row["srv_check_addr"], int(row["srv_check_port"])
        )
        is_free = int(row["srv_admin_state"]) & (_FORCED_MAINTENANCE | _FORCED_DRAIN)
        if row["be_name"].rpartition("-")[2] in BACKEND_SUFFIXES and row["srv_name"].startswith("ackctl"):
            backends.setdefault(row["be_name"], {})[row["srv_name"]] = None if is_free else endpoint
    return backends


def plan_slot_changes(
    slots: Slots, endpoints: Mapping[str, Endpoint | None]
) -> Iterator[tuple[str, Endpoint | None]]:
    """An instance whose endpoint is unknown may be in any slot, so none is freed then."""
    free_names = [name for name, endpoint in slots.items() if endpoint is None]
    for name, endpoint in slots.items():
        if endpoint and endpoint not in endpoints.values() and all(endpoints.values()):
            free_names.append(name)
            yield name, None
    for instance, endpoint in endpoints.items():
        if endpoint and endpoint not in slots.values():
            if not free_names:
                raise CommandFailedError(
                    f"none of {len(slots)} slots is free for {instance}; enlarge server-template"
                )
            yield free_names.pop(0), endpoint


def _assign_slot(socket_path: Path, backend: str, name: str, endpoint: Endpoint | None) -> str:
    """Return the reply, which has no fixed form for errors."""
    settings = ["state maint"]
    if endpoint:
        # A server that leaves maintenance counts as up until its first check.
        settings += [
            f"addr {endpoint.address} port {endpoint.port}",
            f"check-addr {endpoint.agent_address} port {endpoint.agent_port}",
            "state drain",
            "health down",
            "state ready",
        ]
    return run_commands(socket_path, *(f"set server {backend}/{name} {setting}" for setting in settings))


class BackendSynchronizer:
    """Keeps the last known endpoints, to refill a reloaded HAProxy while no controller answers."""

    def __init__(self, client: Client, socket_path: Path) -> None:
        self._client = client
        self._socket_path = socket_path
        self._resolver = ListenerResolver()
        self._endpoints: dict[str, dict[str, Endpoint | None]] = {}

    def synchronize_backends(self) -> list[str]:
        """Return the errors. An error of one cluster or instance does not affect the others."""
        return list(dict.fromkeys(self.refresh_endpoints() + self.fill_slots()))

    def _read_backends(self, errors: list[str]) -> dict[str, Slots]:
        try:
            backends = read_backends(self._socket_path)
        except (OSError, CommandFailedError) as error:
            errors.append(f"cannot read the servers from socket={self._socket_path}: {error}")
            return {}
        if not backends:
            errors.append("no backend CLUSTER-primary or CLUSTER-replicas has `server-template ackctl`")
        return backends

    def refresh_endpoints(self) -> list[str]:
        """Ask a controller and the name service, either of which can block. Return the errors."""
        errors: list[str] = []
        for cluster in dict.fromkeys(backend.rpartition("-")[0] for backend in self._read_backends(errors)):
            try:
                self._read_endpoints(cluster, errors)
            except ApiError as error:
                errors.append(f"{cluster}: {error}")
                if error.code == "unavailable":
                    break
        return errors

    def fill_slots(self) -> list[str]:
        """Assign the last known endpoints, and return the errors."""
        errors: list[str] = []
        changes = {}
        for backend, slots in self._read_backends(errors).items():
            if (endpoints := self._endpoints.get(backend.rpartition("-")[0])) is None:
                continue
            try:
                for name, endpoint in plan_slot_changes(slots, endpoints):
                    reply = _assign_slot(self._socket_path, backend, name, endpoint)
                    changes[backend, name] = endpoint, reply
            except (OSError, CommandFailedError) as error:
                errors.append(f"{backend}: {error}")
        backends = self._read_backends(errors) if changes else {}
        for (backend, name), (endpoint, reply) in changes.items():
            if backends.get(backend, {}).get(name) == endpoint:
                target = f"{endpoint.address} port {endpoint.port}" if endpoint else "free"
                click.echo(f"{backend}/{name}: {target}")
            else:
                errors.append(f"HAProxy did not change {backend}/{name}: {' '.join(reply.split())}")
        return errors

    def _read_endpoints(self, cluster: str, errors: list[str]) -> None:
        (status,) = self._client.call(types.STATUS, types.Selection(clusters=(cluster,))).clusters
        known_endpoints = self._endpoints.get(cluster, {})
        endpoints = {instance.name: known_endpoints.get(instance.name) for instance in status.instances}
        for instance in status.instances:
            if instance.address and instance.agent_address:
                try:
                    endpoints[instance.name] = Endpoint(
                        *self._resolver.resolve_address(instance.address),
                        *self._resolver.resolve_address(instance.agent_address),
                    )
                except (OSError, UnicodeError) as error:
                    errors.append(f"{instance.name}: cannot resolve address={instance.address}: {error}")
        # A record from a backup or an empty store can lack any member, also the primary.
        if status.writes != "accepted" or status.reason_code in _UNVERIFIED_CODES:
            endpoints = known_endpoints | endpoints | {_UNLISTED_INSTANCE: None}
        self._endpoints[cluster] = endpoints


@click.command("haproxy")
@click.argument("socket_path", type=options.PATH, metavar="SOCKET")
@click.option("--once", is_flag=True, help="Update the servers once and exit.")
@options.config_option
def follow_backends(socket_path: Path, once: bool, config: Path | None) -> None:
    """Keep the servers of HAProxy's backends CLUSTER-primary and CLUSTER-replicas up to date.

    SOCKET is a stats socket with `level admin`. Read-only credentials suffice.
    """
    synchronizer = BackendSynchronizer(options.create_client(config), socket_path)
    if once:
        if errors := synchronizer.synchronize_backends():
            raise CommandFailedError("\n".join(errors))
        return
    errors, refresh_errors, refresh = [], [], None
    # The pool's thread is a daemon, so a request that blocks delays neither a refill nor the exit.
    with ThreadPool(1) as pool:
        while True:
            deadline = time.monotonic() + SYNC_INTERVAL
            refresh = refresh or pool.apply_async(synchronizer.refresh_endpoints)
            refresh.wait(SYNC_INTERVAL)
            if refresh.ready():
                refresh_errors, refresh = refresh.get(), None
            previous_errors, errors = errors, refresh_errors + synchronizer.fill_slots()
            for error in dict.fromkeys(errors):
                if error not in previous_errors:
                    click.echo(f"warning: {error}", err=True)
            time.sleep(max(0.0, deadline - time.monotonic()))
