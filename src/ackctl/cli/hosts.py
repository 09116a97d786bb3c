"""Commands that show and change hosts."""

from pathlib import Path
from typing import Any

import click

from ackctl.api import types
from ackctl.cli import options, render
from ackctl.cli.changes import submit_change
from ackctl.cli.errors import CommandFailedError
from ackctl.cli.render_changes import format_change
from ackctl.cli.rollout_options import add_rollout_options
from ackctl.cli.rollouts import follow_rollout
from ackctl.cli.waiting import WaitTarget, wait_until_ready

_selection_options = options.combine_decorators(
    click.argument("hosts", nargs=-1, metavar="[HOST]..."),
    click.option("--zone", "zones", multiple=True, metavar="ZONE", help="Add this zone's hosts. Repeatable."),
    click.option(
        "--label",
        "host_labels",
        multiple=True,
        metavar="KEY=VALUE",
        help="Select hosts by label, within --zone if given. All given labels must match.",
    ),
    options.dry_run_option,
    options.verbose_option,
    options.json_option,
    options.wait_options,
    options.idempotency_option,
    options.config_option,
)


def _require_selection(arguments: dict[str, Any]) -> None:
    if not (arguments["hosts"] or arguments["zones"] or arguments["host_labels"]):
        raise click.UsageError("Missing argument 'HOST...' or option '--zone' or '--label'.")


@click.command("hosts")
@options.json_option
@options.config_option
def show_hosts(as_json: bool, config: Path | None) -> None:
    """Show hosts with their slots and instances, the controllers and the clone queue."""
    fleet = options.create_client(config).call(types.FLEET, types.Request())
    click.echo(render.format_json(fleet) if as_json else render.format_fleet(fleet))


@click.command("cordon")
@_selection_options
def cordon_hosts(**arguments: Any) -> None:
    """Keep new instances off hosts."""
    _require_selection(arguments)
    submit_change(types.CORDON, **arguments)


@click.command("uncordon")
@_selection_options
def uncordon_hosts(**arguments: Any) -> None:
    """End a cordon or a drain."""
    _require_selection(arguments)
    submit_change(types.UNCORDON, **arguments)


@click.command("drain")
@click.option("--primaries-only", is_flag=True, help="Switch their primaries over, and replace nothing.")
@add_rollout_options
@_selection_options
def drain_hosts(
    verbose: bool, as_json: bool, wait: bool, timeout: float | None, config: Path | None, **fields: Any
) -> None:
    """Cordon hosts and replace every instance on them, primaries included."""
    _require_selection(fields)
    options.check_wait_options(wait, timeout)
    request = types.DrainRequest(**fields)
    if request.dry_run:
        submit_change(types.DRAIN, config=config, as_json=as_json, verbose=verbose, **fields)
        return
    client = options.create_client(config)
    initial_hosts = client.call(types.FLEET, types.Request()).hosts if wait else ()
    response = client.call(types.DRAIN, request)
    click.echo(render.format_json(response) if as_json else format_change(response))
    if not wait:
        return
    names = dict.fromkeys((*request.hosts, *(item.name for item in response.results if item.kind == "host")))

    def list_clusters(host: types.HostStatus) -> tuple[str, ...]:
        clusters = host.primaries if request.primaries_only else host.clusters
        return clusters if host.name in names else ()

    def is_drained() -> bool:
        used_hosts = list(filter(list_clusters, client.call(types.FLEET, types.Request()).hosts))
        if withdrawn_names := [
            host.name
            for host in used_hosts
            if not (host.is_cordoned if request.primaries_only else host.is_draining)
        ]:
            raise CommandFailedError(f"the drain of {', '.join(withdrawn_names)} was withdrawn")
        return not used_hosts

    def has_primary_settled(status: types.ClusterStatus) -> bool:
        has_moved = any(item.role == "primary" and item.host not in names for item in status.instances)
        return status.completed_generation == status.generation or (has_moved and status.writes == "accepted")

    timeout = follow_rollout(client, response.rollout, timeout, uses_stderr=as_json)
    hosts = (*initial_hosts, *client.call(types.FLEET, types.Request()).hosts)
    if generations := {cluster: 0 for host in hosts for cluster in list_clusters(host)}:
        target = WaitTarget(generations=generations, is_complete=is_drained)
        if request.primaries_only:
            target = WaitTarget(generations=generations, is_done=has_primary_settled)
        wait_until_ready(client, target, timeout)
    if request.primaries_only and not is_drained():
        raise CommandFailedError("a primary is still on a drained host; repeat the drain")
    click.echo(f"drained: {', '.join(names)}", err=as_json)


@click.command("retire")
@click.argument("hosts", nargs=-1, required=True, metavar="HOST...")
@options.idempotency_option
@options.config_option
def retire_hosts(config: Path | None, **fields: Any) -> None:
    """Unregister drained hosts. Data that awaits deletion stays on their disks."""
    click.echo(format_change(options.create_client(config).call(types.RETIRE, types.RetireRequest(**fields))))
