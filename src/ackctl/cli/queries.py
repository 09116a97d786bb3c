"""Commands that read the state of clusters."""

import time
from pathlib import Path

import click

from ackctl.api import types
from ackctl.api.client import ApiError, Client
from ackctl.cli import options, render
from ackctl.cli.display import open_display
from ackctl.cli.render_rollouts import format_rollout_headline
from ackctl.cli.waiting import WaitTarget, format_completion, wait_until_ready

WATCH_INTERVAL = 1.0
FOLLOW_TIMEOUT = 10.0
MAX_EXPANDED_CLUSTERS = 3


@click.command("status")
@options.selection_options
@click.option("--watch", is_flag=True, help="Refresh every second. With --json, print one object per line.")
@options.verbose_option
@options.json_option
@options.config_option
def show_status(
    clusters: tuple[str, ...],
    labels: tuple[str, ...],
    watch: bool,
    verbose: bool,
    as_json: bool,
    config: Path | None,
) -> None:
    """Show clusters, problems first: state, cause, next action, lag, acks and clone progress."""
    client = options.create_client(config)
    selection = types.Selection(clusters=clusters, labels=labels)

    def format_response(response: types.StatusResponse) -> str:
        if as_json:
            return render.format_json(response)
        is_detailed = verbose or len(response.clusters) <= MAX_EXPANDED_CLUSTERS
        headlines = map(format_rollout_headline, response.rollouts)
        return "\n".join([*headlines, render.format_status(response.clusters, is_detailed)])

    text = format_response(client.call(types.STATUS, selection))
    if not watch:
        click.echo(text)
        return
    with open_display(is_progress=False) as display:
        while True:
            if as_json:
                click.echo(text)
            else:
                display(text, text)
            time.sleep(WATCH_INTERVAL)
            text = format_response(_call_until_available(client, types.STATUS, selection))


@click.command("events")
@click.argument("cluster", required=False, shell_complete=options.complete_cluster_name)
@click.option("--follow", "-f", is_flag=True, help="Print new events as they occur.")
@click.option(
    "--limit", type=click.IntRange(1, 10_000), default=1000, metavar="N", help="The number of recent events."
)
@options.json_option
@options.config_option
def show_events(cluster: str | None, follow: bool, limit: int, as_json: bool, config: Path | None) -> None:
    """Show the event log: each step, who ordered it, and the proof for each removal.

    --json prints one object with the key "events". With --follow it prints one event per line.
    """
    client = options.create_client(config)
    response = client.call(types.EVENTS, types.EventsRequest(cluster=cluster, limit=limit))
    if as_json and not follow:
        click.echo(render.format_json(response))
        return
    while True:
        for event in response.events:
            click.echo(render.format_json(event) if as_json else render.format_event(event))
        if not follow:
            return
        request = types.EventsRequest(cluster=cluster, after=response.cursor, timeout=FOLLOW_TIMEOUT)
        response = _call_until_available(client, types.EVENTS, request)


@click.command("wait")
@options.selection_options
@options.timeout_option
@options.config_option
def wait_for_clusters(
    clusters: tuple[str, ...], labels: tuple[str, ...], timeout: float | None, config: Path | None
) -> None:
    """Wait until clusters are ready. Exit with code 1 if the rest stay blocked or paused."""
    target = WaitTarget(selection=types.Selection(clusters=clusters, labels=labels))
    click.echo(format_completion(wait_until_ready(options.create_client(config), target, timeout), {}))


def _call_until_available(
    client: Client, route: types.Route[types.RequestT, types.ResponseT], request: types.RequestT
) -> types.ResponseT:
    while True:
        try:
            return client.call(route, request)
        except ApiError as error:
            if error.code != "unavailable":
                raise
            click.echo(f"warning: the output is stale; {error}", err=True)
            time.sleep(WATCH_INTERVAL)
