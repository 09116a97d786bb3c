"""The arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from ackctl.api import types
from ackctl.api.client import CONFIG_VARIABLE, ApiError, Client, read_client_settings
from ackctl.core.units import parse_duration
from ackctl.transport.settings import SettingsError


def create_client(config: Path | None) -> Client:
    return Client(read_client_settings(config))


def parse_timeout(text: str) -> float:
    """Parse seconds, or a duration with a unit."""
    try:
        return parse_duration(f"{text}s" if text[-1:].isdigit() else text)
    except ValueError as error:
        raise typer.BadParameter(
            f"{text!r} is invalid; expected seconds, or a duration such as 5m"
        ) from error


def complete_cluster_name(incomplete: str) -> list[str]:
    try:
        settings = msgspec.structs.replace(read_client_settings(), request_timeout=2.0, retry_timeout=0.0)
        clusters = Client(settings).call(types.STATUS, types.Selection()).clusters
    except (ApiError, SettingsError):
        return []
    return [cluster.name for cluster in clusters if cluster.name.startswith(incomplete)]


Config = Annotated[
    Path | None,
    typer.Option("--config", metavar="FILE", help=f"Client settings. The default is ${CONFIG_VARIABLE}."),
]
FleetFile = Annotated[Path, typer.Argument(metavar="FLEET.toml", help="The fleet file, or - for stdin.")]
Cluster = Annotated[str, typer.Argument(metavar="CLUSTER", autocompletion=complete_cluster_name)]
Clusters = Annotated[
    list[str] | None,
    typer.Argument(
        metavar="CLUSTER...",
        help="Names, or quoted shell patterns such as 'orders-*'.",
        autocompletion=complete_cluster_name,
    ),
]
Labels = Annotated[
    list[str] | None,
    typer.Option(
        "--label", "-l", metavar="KEY=VALUE", help="Select by label. Repeated labels must all match."
    ),
]
Json = Annotated[bool, typer.Option("--json", help="Print JSON.")]
DryRun = Annotated[bool, typer.Option("--dry-run", help="Print the plan and change nothing.")]
Wait = Annotated[bool, typer.Option("--wait", help="Show progress until the change is complete.")]
Timeout = Annotated[
    float | None,
    typer.Option(
        "--timeout",
        metavar="SECONDS",
        parser=parse_timeout,
        help="Exit with code 1 after waiting this long. The change continues.",
    ),
]
IdempotencyKey = Annotated[
    str | None,
    typer.Option(
        "--idempotency-key", metavar="KEY", help="A repeated command with the same key changes nothing."
    ),
]
ExpectedGeneration = Annotated[
    int | None,
    typer.Option("--expected-generation", metavar="N", help="Fail unless the cluster has this generation."),
]
