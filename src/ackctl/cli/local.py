"""`ackctl local`: a whole fleet on this machine."""

import contextlib
import shlex
from collections.abc import Iterator
from pathlib import Path

import click

from ackctl.api.types import CONVERGED_STATES
from ackctl.cli import options, render
from ackctl.cli.errors import CommandFailedError
from ackctl.config.fleet_file import parse_fleet_file
from ackctl.config.validation import ValidationError
from ackctl.lab.errors import InvalidLabInputError, LabError, WaitTimeoutError
from ackctl.lab.fleet import FleetOptions, LocalFleet
from ackctl.lab.local.layout import MAX_CONTROLLER_COUNT, MAX_HOST_COUNT, StoreKind

INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)

_directory_option = click.option(
    "--dir",
    "directory",
    type=options.PATH,
    required=True,
    metavar="DIR",
    help="The fleet's settings, data and logs.",
)


@contextlib.contextmanager
def translate_lab_errors() -> Iterator[None]:
    try:
        yield
    except InvalidLabInputError as error:
        raise ValidationError(str(error)) from error
    except (LabError, OSError) as error:
        raise CommandFailedError(str(error)) from error


@click.group("local")
def local_group() -> None:
    """Run a whole fleet on this machine."""


@local_group.command("up")
@click.argument("fleet_path", type=INPUT_FILE, metavar="FLEET.toml")
@_directory_option
@click.option(
    "--controllers", "controller_count", type=click.IntRange(1, MAX_CONTROLLER_COUNT), default=1, metavar="N"
)
@click.option(
    "--hosts",
    "host_count",
    type=click.IntRange(2, MAX_HOST_COUNT),
    metavar="N",
    help="By default 10 or more.",
)
@click.option("--store", type=click.Choice(["sqlite", "etcd"]), default="sqlite", show_default=True)
@click.option(
    "--timeout",
    type=click.FloatRange(0),
    default=900,
    metavar="SECONDS",
    help="Limits the wait for the clusters.",
)
@translate_lab_errors()
def start_fleet(
    fleet_path: Path,
    directory: Path,
    controller_count: int,
    host_count: int | None,
    store: StoreKind,
    timeout: float,
) -> None:
    """Start a fleet, or restart the one in DIR, and wait until every cluster is ready."""
    declared = parse_fleet_file(fleet_path.read_bytes())
    fleet_options = FleetOptions(
        controller_count=controller_count, host_count=host_count, store=store, has_own_subnet=False
    )
    fleet = LocalFleet.launch(directory, declared, fleet_options)
    for name, host in declared.hosts.items():
        if (node := fleet.layout.nodes.get(name)) is None:
            click.echo(f"note: host {name} is ignored, because {directory} keeps its first hosts", err=True)
        elif node.address != host.address:
            click.echo(f"note: host {name} runs at {node.address} instead of {host.address}", err=True)
    try:
        statuses = fleet.wait_for_statuses(
            (), lambda status: status.state in (*CONVERGED_STATES, "paused"), timeout, "the state ready"
        )
    except WaitTimeoutError as error:
        advice = (
            f"the fleet keeps running; stop it with: ackctl local down --dir {shlex.quote(str(directory))}"
        )
        raise LabError(f"{error}\n{advice}") from error
    click.echo(f"dashboard: http://{fleet.layout.get_nodes('controller')[0].address}/")
    click.echo(f"log in with any user name; the password is in {fleet.launcher.read_only_token_path}")
    hosts = render.format_count(len(fleet.layout.get_nodes("agent")), "host")
    click.echo(f"{render.format_count(len(statuses), 'cluster')} up on {hosts}; for client commands, run:")
    click.echo(f"export ACKCTL_CONFIG={shlex.quote(str(fleet.launcher.client_config_path))}")


@local_group.command("ps")
@_directory_option
@options.json_option
@translate_lab_errors()
def list_processes(directory: Path, as_json: bool) -> None:
    """List the running processes."""
    entries = LocalFleet.open(directory).list_processes()
    rows = [(entry.name, entry.kind, entry.pid, entry.data_directory) for entry in entries]
    header = ("NAME", "KIND", "PID", "DATA DIRECTORY")
    click.echo(render.format_json(entries) if as_json else render.format_table(header, rows))


@local_group.command("start")
@click.argument("name")
@_directory_option
@translate_lab_errors()
def start_process(name: str, directory: Path) -> None:
    """Start a controller, agent or store member that was killed. Agents restart their instances."""
    LocalFleet.open(directory).start_process(name)
    click.echo(f"{name} is running")


@local_group.command("down")
@_directory_option
@translate_lab_errors()
def stop_fleet(directory: Path) -> None:
    """Stop every process. The data stays in DIR, and `local up` restarts the fleet."""
    LocalFleet.open(directory).stop()
    click.echo(f"stopped the fleet in {directory}")
