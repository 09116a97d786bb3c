"""The `ackctl` program: the command table, and the mapping of errors to exit codes."""

import importlib
import os
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Annotated

import typer

from ackctl.api.client import CONFIG_VARIABLE, ApiError
from ackctl.cli import administration, changes, hosts, queries
from ackctl.cli.errors import EXIT_FAILED, EXIT_INVALID_INPUT, CommandFailedError
from ackctl.core.validation import ValidationError
from ackctl.transport.settings import SettingsError

_COMMANDS: dict[str, dict[str, Callable[..., None]]] = {
    "Inspect": {
        "status": queries.show_status,
        "events": queries.show_events,
        "wait": queries.wait_for_clusters,
        "hosts": hosts.show_hosts,
        "plan": changes.plan_fleet,
        "validate": changes.validate_fleet_file,
    },
    "Change clusters": {
        "apply": changes.apply_fleet,
        "resize": changes.resize_clusters,
        "replace": changes.replace_instance,
        "switchover": changes.request_switchover,
        "failover": changes.order_failover,
        "pause": changes.pause_clusters,
        "resume": changes.resume_clusters,
        "cancel": changes.cancel_resizes,
        "adopt": changes.adopt_clusters,
    },
    "Change hosts": {
        "cordon": hosts.cordon_hosts,
        "uncordon": hosts.uncordon_hosts,
        "drain": hosts.drain_hosts,
    },
    "Administer": {
        "controller": administration.start_controller,
        "agent": administration.start_agent,
        "schema": administration.print_schema,
    },
}
_LAZY_GROUPS = {
    "local": "Run a whole fleet on this machine.",
    "lab": "Run scenarios with traffic and faults, and check the history.",
}
"""The module `ackctl.cli.<name>` is imported only if the arguments name it, because it is slow to import."""


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        typer.echo(f"ackctl {version('ackctl')}")
        raise typer.Exit


def _read_global_options(
    config: Annotated[
        Path | None, typer.Option(metavar="FILE", help=f"Client settings. Overrides {CONFIG_VARIABLE}.")
    ] = None,
    _version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version.")
    ] = False,
) -> None:
    """Resize semi-synchronous database clusters while they take writes.

    Exit codes: 0 done; 1 failed, blocked or timed out; 2 invalid input.
    """
    if config:
        os.environ[CONFIG_VARIABLE] = str(config)


def create_app(arguments: Sequence[str]) -> typer.Typer:
    # Plain tracebacks omit local variables, which can hold secrets.
    app = typer.Typer(
        callback=_read_global_options,
        no_args_is_help=True,
        pretty_exceptions_enable=False,
        context_settings={"help_option_names": ["-h", "--help"]},
    )
    for panel, commands in _COMMANDS.items():
        for name, function in commands.items():
            app.command(name, rich_help_panel=panel)(function)
    app.add_typer(administration.certificates_app, name="certificates", rich_help_panel="Administer")
    app.add_typer(administration.store_app, name="store", rich_help_panel="Administer")
    is_completing = "_ACKCTL_COMPLETE" in os.environ
    for name, summary in _LAZY_GROUPS.items():
        is_needed = is_completing or name in arguments
        group = importlib.import_module(f"ackctl.cli.{name}").app if is_needed else typer.Typer()
        app.add_typer(group, name=name, help=summary, rich_help_panel="Test")
    return app


def main() -> None:
    try:
        create_app(sys.argv[1:])(prog_name="ackctl")
    except (ValidationError, SettingsError, ApiError, CommandFailedError) as error:
        for line in str(error).splitlines():
            typer.echo(f"{typer.style('error:', fg='red')} {line}", err=True)
        sys.exit(_get_exit_code(error))


def _get_exit_code(error: Exception) -> int:
    if isinstance(error, ApiError):
        return EXIT_INVALID_INPUT if error.code in ("invalid", "not_found") else EXIT_FAILED
    return EXIT_FAILED if isinstance(error, CommandFailedError) else EXIT_INVALID_INPUT
