"""Commands that run daemons and manage their files. Each imports its implementation when it runs."""

from datetime import timedelta
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import msgspec
import typer

certificates_app = typer.Typer(no_args_is_help=True, help="Create the certificates for mutual TLS.")
store_app = typer.Typer(no_args_is_help=True, help="Back up and restore the controllers' store.")

ControllerConfig = Annotated[Path, typer.Option("--config", metavar="FILE", help="Controller settings.")]
AuthorityDirectory = Annotated[
    Path, typer.Option("--dir", metavar="DIR", help="The directory of the certificate authority.")
]


class SchemaName(StrEnum):
    FLEET = "fleet"
    OPENAPI = "openapi"


def start_controller(config: ControllerConfig) -> None:
    """Run a controller in the foreground."""
    from ackctl.controller.main import run_controller

    run_controller(config)


def start_agent(
    config: Annotated[Path, typer.Option(metavar="FILE", help="Agent settings.")],
    stops_instances: Annotated[
        bool, typer.Option("--stop-instances", help="Close each write gate, stop the instances and exit.")
    ] = False,
) -> None:
    """Run this host's agent in the foreground."""
    from ackctl.agent.main import run_agent, stop_instances

    if stops_instances:
        stop_instances(config)
    else:
        run_agent(config)


def print_schema(name: Annotated[SchemaName, typer.Argument(metavar="fleet|openapi")]) -> None:
    """Print the JSON Schema of the fleet file, or the OpenAPI description of the API."""
    from ackctl.api.schemas import create_fleet_schema, create_openapi_document

    document = create_fleet_schema() if name is SchemaName.FLEET else create_openapi_document()
    typer.echo(msgspec.json.format(msgspec.json.encode(document)).decode())


@certificates_app.command("init")
def initialize_authority(directory: AuthorityDirectory) -> None:
    """Create a certificate authority: ca.pem and ca.key."""
    from ackctl.transport.certificates import create_authority

    typer.echo(f"created {create_authority(directory)}; keep ca.key off the database hosts")


@certificates_app.command("issue")
def create_certificate(
    name: Annotated[str, typer.Argument(metavar="NAME", help="The holder's identity in the event log.")],
    directory: AuthorityDirectory,
    hosts: Annotated[
        list[str] | None,
        typer.Option("--host", metavar="HOST", help="A DNS name or IP address of a server. Repeatable."),
    ] = None,
    days: Annotated[int, typer.Option(min=1, max=3650, help="The validity period.")] = 825,
) -> None:
    """Create NAME.pem and NAME.key, and print their settings. Without --host they are for a client only."""
    from ackctl.transport.certificates import issue_certificate

    tls = issue_certificate(directory, name, hosts or (), timedelta(days=days))
    typer.echo("[security.tls]")
    for key, value in msgspec.structs.asdict(tls).items():
        typer.echo(f"{key} = {msgspec.json.encode(value).decode()}")
