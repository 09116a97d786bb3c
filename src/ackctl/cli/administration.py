"""Commands that run daemons and manage their files. Each imports its implementation when it runs."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click
import msgspec

from ackctl.cli import render
from ackctl.cli.errors import CommandFailedError
from ackctl.cli.options import PATH
from ackctl.store.interface import StoreError

_controller_config_option = click.option(
    "--config", type=PATH, required=True, metavar="FILE", help="Controller settings."
)


@contextmanager
def _report_store_errors() -> Iterator[None]:
    try:
        yield
    except StoreError as error:
        raise CommandFailedError(str(error)) from error


@click.command("controller")
@_controller_config_option
def start_controller(config: Path) -> None:
    """Run a controller in the foreground."""
    from ackctl.controller.main import run_controller

    with _report_store_errors():
        run_controller(config)


@click.command("agent")
@click.option("--config", type=PATH, required=True, metavar="FILE", help="Agent settings.")
@click.option(
    "--stop-instances",
    "stops_instances",
    is_flag=True,
    help="For a host shutdown, after the agent has exited: close each write gate and stop the instances.",
)
def start_agent(config: Path, stops_instances: bool) -> None:
    """Run this host's agent in the foreground."""
    from ackctl.agent.main import run_agent, stop_instances

    if stops_instances:
        stop_instances(config)
    else:
        run_agent(config)


@click.command("schema")
@click.argument("name", type=click.Choice(["fleet", "openapi"]))
def print_schema(name: str) -> None:
    """Print the JSON Schema of the fleet file, or the OpenAPI description of the API."""
    from ackctl.api.schemas import create_fleet_schema, create_openapi_document

    document = create_fleet_schema() if name == "fleet" else create_openapi_document()
    click.echo(msgspec.json.format(render.format_json(document)))


@click.command("completion")
@click.argument("shell", type=click.Choice(["bash", "zsh", "fish"]))
@click.pass_context
def print_completion_script(context: click.Context, shell: str) -> None:
    """Print a shell completion script. In ~/.bashrc: eval "$(ackctl completion bash)"."""
    from click.shell_completion import shell_complete

    shell_complete(context.find_root().command, {}, "ackctl", "_ACKCTL_COMPLETE", f"{shell}_source")


@click.group("store")
def store_group() -> None:
    """Back up and restore the controllers' store."""


@store_group.command("backup")
@click.argument("backup_file", type=PATH, metavar="FILE")
@_controller_config_option
def create_backup(backup_file: Path, config: Path) -> None:
    """Write a consistent snapshot to a new file. It contains secrets and has mode 0600."""
    from ackctl.controller.state.backup import back_up_store

    with _report_store_errors():
        cluster_count = back_up_store(config, backup_file)
    click.echo(f"wrote {render.format_count(cluster_count, 'cluster')} to {backup_file}")


@store_group.command("restore")
@click.argument("backup_file", type=PATH, metavar="FILE")
@_controller_config_option
@click.option("--overwrite", "overwrites", is_flag=True, help="Replace the clusters that the store holds.")
def restore_backup(backup_file: Path, config: Path, overwrites: bool) -> None:
    """Load a backup while every controller is stopped. The databases keep running."""
    from ackctl.controller.state.backup import restore_store

    with _report_store_errors():
        cluster_count = restore_store(config, backup_file, overwrites=overwrites)
    click.echo(f"restored {render.format_count(cluster_count, 'cluster')}")
    click.echo(
        "new clusters stay blocked until you confirm the list of hosts with: ackctl adopt '*' --create"
    )
    command = "adopt '*' --wait" if cluster_count else "status"
    click.echo(f"start the controllers, apply the current fleet file, then run: ackctl {command}")
