"""`ackctl local`: a whole fleet on this machine."""

import contextlib
import shlex
from collections.abc import Iterator
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from ackctl.cli.errors import CommandFailedError
from ackctl.core.fleet_file import parse_fleet_file
from ackctl.core.validation import ValidationError
from ackctl.lab.errors import InvalidLabInputError, LabError, WaitTimeoutError
from ackctl.lab.fleet import FleetOptions, LocalFleet
from ackctl.lab.local.layout import MAX_HOST_COUNT

app = typer.Typer(no_args_is_help=True)

FleetDirectory = Annotated[
    Path, typer.Option("--dir", metavar="DIR", help="The fleet's settings, data and logs.")
]


class StoreChoice(StrEnum):
    SQLITE = "sqlite"
    ETCD = "etcd"


@contextlib.contextmanager
def translate_lab_errors() -> Iterator[None]:
    try:
        yield
    except InvalidLabInputError as error:
        raise ValidationError(str(error)) from error
    except (LabError, OSError) as error:
        raise CommandFailedError(str(error)) from error


@app.command("up")
@translate_lab_errors()
def start_fleet(
    fleet_path: Annotated[Path, typer.Argument(metavar="FLEET.toml", exists=True, dir_okay=False)],
    directory: FleetDirectory,
    controller_count: Annotated[int, typer.Option("--controllers", min=1, max=16, metavar="N")] = 1,
    host_count: Annotated[
        int | None,
        typer.Option("--hosts", min=2, max=MAX_HOST_COUNT, metavar="N", help="By default at least 10."),
    ] = None,
    store: Annotated[StoreChoice, typer.Option()] = StoreChoice.SQLITE,
    timeout: Annotated[
        float, typer.Option(min=0, metavar="SECONDS", help="The wait for the clusters.")
    ] = 900,
) -> None:
    """Start a fleet, or restart the one in DIR, and wait until every cluster is ready."""
    declared = parse_fleet_file(fleet_path.read_bytes())
    options = FleetOptions(
        controller_count=controller_count,
        host_count=host_count,
        store="etcd" if store is StoreChoice.ETCD else "sqlite",
        has_own_subnet=False,
    )
    fleet = LocalFleet.launch(directory, declared, options)
    for name, host in declared.hosts.items():
        if (address := fleet.layout.get_node(name).address) != host.address:
            typer.echo(f"note: host {name} runs at {address} instead of {host.address}", err=True)
    try:
        statuses = fleet.wait_for_statuses(
            (), lambda status: status.state in ("ready", "paused"), timeout, "the state ready"
        )
    except WaitTimeoutError as error:
        raise LabError(
            f"{error}\nThe fleet keeps running; stop it with `ackctl local down --dir {directory}`"
        ) from error
    typer.echo(
        f"{len(statuses)} clusters are up on {len(fleet.layout.get_nodes('agent'))} hosts. To use them:"
    )
    typer.echo(f"export ACKCTL_CONFIG={shlex.quote(str(fleet.launcher.client_config_path))}")


@app.command("ps")
@translate_lab_errors()
def list_processes(
    directory: FleetDirectory,
    prints_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> None:
    """List the running processes."""
    entries = LocalFleet.open(directory).list_processes()
    if prints_json:
        typer.echo(msgspec.json.format(msgspec.json.encode(entries)).decode())
        return
    rows = [("NAME", "KIND", "PID", "DATA DIRECTORY")]
    rows += [(entry.name, entry.kind, str(entry.pid), entry.data_directory) for entry in entries]
    name_width = max(len(row[0]) for row in rows)
    for name, kind, pid, data_directory in rows:
        typer.echo(f"{name:<{name_width}}  {kind:<10}  {pid:>7}  {data_directory}")


@app.command("start")
@translate_lab_errors()
def start_process(name: Annotated[str, typer.Argument(metavar="NAME")], directory: FleetDirectory) -> None:
    """Start a controller, agent or store member that was killed. Agents restart their instances."""
    LocalFleet.open(directory).start_process(name)
    typer.echo(f"{name} is running")


@app.command("down")
@translate_lab_errors()
def stop_fleet(directory: FleetDirectory) -> None:
    """Stop every process. The data stays in DIR, and `local up` restarts the fleet."""
    fleet = LocalFleet.open(directory)
    process_count = len(fleet.list_processes())
    fleet.stop()
    typer.echo(f"stopped {process_count} processes")
