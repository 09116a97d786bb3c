"""Commands that show and change hosts."""

from pathlib import Path
from typing import Any

import click

from ackctl.api import types
from ackctl.api.client import Client
from ackctl.api.rollouts import RolloutOptions
from ackctl.cli import options, render
from ackctl.cli.changes import submit_change
from ackctl.cli.errors import CommandFailedError
from ackctl.cli.render_changes import format_change
from ackctl.cli.rollout_options import add_rollout_options
from ackctl.cli.rollouts import follow_rollout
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
@add_rollout_options
@options.dry_run_option
@options.verbose_option
@options.json_option
@options.wait_options
@_host_options
def drain_hosts(
    hosts: tuple[str, ...],
    rollout: RolloutOptions | None,
    dry_run: bool,
    verbose: bool,
    as_json: bool,
    wait: bool,
    timeout: float | None,
    idempotency_key: str | None,
    config: Path | None,
) -> None:
    """Cordon hosts and replace every instance on them, primaries included."""
    options.check_wait_options(wait, timeout)
    if dry_run:
        submit_change(
            types.DRAIN,
            config=config,
            as_json=as_json,
            verbose=verbose,
            hosts=hosts,
            rollout=rollout,
            dry_run=True,
        )
        return
    client = options.create_client(config)

    def get_clusters() -> set[str]:
        fleet = client.call(types.FLEET, types.Request())
        return {cluster for host in fleet.hosts if host.name in hosts for cluster in host.clusters}

    def is_drained() -> bool:
        fleet = client.call(types.FLEET, types.Request())
        used_hosts = [host for host in fleet.hosts if host.name in hosts and host.clusters]
        if names := [host.name for host in used_hosts if not host.is_draining]:
            raise CommandFailedError(f"the drain of {', '.join(names)} was withdrawn")
        return not used_hosts

    clusters = get_clusters() if wait else set()
    request = types.DrainRequest(hosts=hosts, rollout=rollout, idempotency_key=idempotency_key)
    response = client.call(types.DRAIN, request)
    click.echo(render.format_json(response) if as_json else format_change(response))
    if wait:
        timeout = follow_rollout(client, response.rollout, timeout, uses_stderr=as_json)
        if clusters := clusters | get_clusters():
            target = WaitTarget(generations=dict.fromkeys(clusters, 0), is_complete=is_drained)
            wait_until_ready(client, target, timeout)
        click.echo(f"drained: {', '.join(hosts)}", err=as_json)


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
