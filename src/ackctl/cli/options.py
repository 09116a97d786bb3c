"""The arguments and options that several commands share."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import msgspec

from ackctl.api import types
from ackctl.api.client import CONFIG_VARIABLE, ApiError, Client, read_client_settings
from ackctl.config.units import parse_duration
from ackctl.config.validation import ValidationError
from ackctl.transport.settings import SettingsError

PATH = click.Path(path_type=Path, readable=False)

Decorator = Callable[[Callable[..., Any]], Callable[..., Any]]


def combine_decorators(*decorators: Decorator) -> Decorator:
    def decorate(function: Callable[..., Any]) -> Callable[..., Any]:
        for decorator in reversed(decorators):
            function = decorator(function)
        return function

    return decorate


def create_client(config: Path | None) -> Client:
    return Client(read_client_settings(config))


def check_wait_options(wait: bool, timeout: float | None) -> None:
    if timeout is not None and not wait:
        raise ValidationError("--timeout needs --wait")


def parse_timeout(text: str) -> float:
    try:
        return parse_duration(f"{text}s" if text[-1:].isdigit() else text)
    except ValueError:
        raise ValueError(f"{text!r} is neither a number of seconds nor a duration such as 5m") from None


def complete_cluster_name(context: click.Context, _parameter: click.Parameter, prefix: str) -> list[str]:
    try:
        settings = read_client_settings(context.params.get("config") or context.find_root().params["config"])
        client = Client(msgspec.structs.replace(settings, request_timeout=2.0, retry_timeout=0.0))
        clusters = client.call(types.STATUS, types.Selection()).clusters
    except (ApiError, SettingsError):
        return []
    return [cluster.name for cluster in clusters if cluster.name.startswith(prefix)]


config_option = click.option(
    "--config", type=PATH, metavar="FILE", help=f"Client settings. The default is ${CONFIG_VARIABLE}."
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")
dry_run_option = click.option("--dry-run", is_flag=True, help="Print the plan and change nothing.")
verbose_option = click.option("--verbose", "-v", is_flag=True, help="Print details for many clusters too.")
idempotency_option = click.option(
    "--idempotency-key", metavar="KEY", help="A repeated command with the same key changes nothing."
)
timeout_option = click.option(
    "--timeout",
    type=parse_timeout,
    metavar="SECONDS",
    help="Exit with code 1 after waiting this long. Nothing is cancelled.",
)
wait_options = combine_decorators(
    click.option("--wait", is_flag=True, help="Show progress until the change is complete."), timeout_option
)
cluster_argument = click.argument("cluster", shell_complete=complete_cluster_name)
selection_options = combine_decorators(
    click.argument(
        "clusters", nargs=-1, metavar="[CLUSTER|'PATTERN']...", shell_complete=complete_cluster_name
    ),
    click.option(
        "--label",
        "-l",
        "labels",
        multiple=True,
        metavar="KEY=VALUE",
        help="Select by label. All given labels must match.",
    ),
)
