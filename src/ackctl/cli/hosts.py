"""Commands that show and change hosts."""

from pathlib import Path
from typing import Any

import click

from ackctl.api import types
from ackctl.api.client import Client
from ackctl.cli import options, render
from ackctl.cli.render_changes import format_change
from ackctl.cli.waiting import WaitTarget, wait_until_ready

_host_options = options.combine_decorators(
    click.argument("hosts", nargs=-1, required=True, metavar="HOST..."),
    options.idempotency_option,
    options.config_option,
)


@click.command("hosts")
@options.json_option
@options.config_option
def show_hosts(as_json: bool, config: Path | None) -> None:
    """Show hosts with their slots and instances, the controllers and the clone queue."""
    fleet = options.create_client(config).call(types.FLEET, types.Request())
    click.echo(render.format_json(fleet) if as_json else render.format_fleet(fleet))


@click.command("cordon")
@_host_options
def cordon_hosts(hosts: tuple[str, ...], idempotency_key: str | None, config: Path | None) -> None:
    """Keep new instances off hosts."""
    _change_hosts(options.create_client(config), types.CORDON, hosts, idempotency_key)


@click.command("uncordon")
@_host_options
def uncordon_hosts(hosts: tuple[str, ...], idempotency_key: str | None, config: Path | None) -> None:
    """End a cordon or a drain."""
    _change_hosts(options.create_client(config), types.UNCORDON, hosts, idempotency_key)


@click.command("drain")
@options.wait_options
@_host_options
def drain_hosts(
    hosts: tuple[str, ...],
    wait: bool,
    timeout: float | None,
    idempotency_key: str | None,
    config: Path | None,
) -> None:
    """Cordon hosts and replace every instance on them, primaries included."""
    options.check_wait_options(wait, timeout)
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
        click.echo(f"drained: {', '.join(hosts)}")


@click.command("retire")
@_host_options
def retire_hosts(hosts: tuple[str, ...], idempotency_key: str | None, config: Path | None) -> None:
    """Unregister drained hosts. Data that awaits deletion stays on their disks."""
    _change_hosts(options.create_client(config), types.RETIRE, hosts, idempotency_key)


def _change_hosts(
    client: Client,
    route: types.Route[Any, types.ChangeResponse],
    hosts: tuple[str, ...],
    idempotency_key: str | None,
) -> None:
    response = client.call(route, types.HostsRequest(hosts=hosts, idempotency_key=idempotency_key))
    click.echo(format_change(response))
