"""Commands that show and change hosts."""

from typing import Annotated

import typer

from ackctl.api import types
from ackctl.api.client import Client
from ackctl.cli import options, render
from ackctl.cli.waiting import WaitTarget, wait_until_ready
from ackctl.core.validation import ValidationError

Hosts = Annotated[list[str], typer.Argument(metavar="HOST...")]


def show_hosts(as_json: options.Json = False, config: options.Config = None) -> None:
    """Show hosts with their slots and instances, the controllers and the clone queue."""
    fleet = options.create_client(config).call(types.FLEET, types.Request())
    typer.echo(render.format_json(fleet) if as_json else render.format_fleet(fleet))


def cordon_hosts(
    hosts: Hosts, idempotency_key: options.IdempotencyKey = None, config: options.Config = None
) -> None:
    """Keep new instances off hosts."""
    _change_hosts(options.create_client(config), types.CORDON, hosts, idempotency_key)


def uncordon_hosts(
    hosts: Hosts, idempotency_key: options.IdempotencyKey = None, config: options.Config = None
) -> None:
    """End a cordon or a drain."""
    _change_hosts(options.create_client(config), types.UNCORDON, hosts, idempotency_key)


def drain_hosts(
    hosts: Hosts,
    wait: options.Wait = False,
    timeout: options.Timeout = None,
    idempotency_key: options.IdempotencyKey = None,
    config: options.Config = None,
) -> None:
    """Cordon hosts and replace every instance on them, primaries included."""
    if timeout is not None and not wait:
        raise ValidationError("--timeout needs --wait")
    client = options.create_client(config)

    def get_clusters() -> set[str]:
        fleet = client.call(types.FLEET, types.Request())
        return {cluster for host in fleet.hosts if host.name in hosts for cluster in host.clusters}

    clusters = get_clusters() if wait else set()
    _change_hosts(client, types.DRAIN, hosts, idempotency_key)
    if wait:
        if clusters := clusters | get_clusters():
            target = WaitTarget(
                generations=dict.fromkeys(clusters, 0), is_complete=lambda: not get_clusters()
            )
            wait_until_ready(client, target, timeout)
        typer.echo(f"drained: {', '.join(hosts)}")


def _change_hosts(
    client: Client,
    route: types.Route[types.HostsRequest, types.ChangeResponse],
    hosts: list[str],
    idempotency_key: str | None,
) -> None:
    response = client.call(route, types.HostsRequest(hosts=tuple(hosts), idempotency_key=idempotency_key))
    typer.echo(render.format_results(response.results))
