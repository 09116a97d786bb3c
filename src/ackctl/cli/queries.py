"""Commands that read the state of clusters."""

import time
from typing import Annotated

import typer

from ackctl.api import types
from ackctl.api.client import ApiError, Client
from ackctl.cli import options, render
from ackctl.cli.display import open_display
from ackctl.cli.waiting import WaitTarget, format_completion, wait_until_ready

WATCH_INTERVAL = 1.0
FOLLOW_TIMEOUT = 10.0


def show_status(
    clusters: options.Clusters = None,
    labels: options.Labels = None,
    as_json: options.Json = False,
    watch: Annotated[bool, typer.Option("--watch", help="Refresh every second.")] = False,
    verbose: Annotated[
        bool, typer.Option("--verbose", "-v", help="List instances for many clusters too.")
    ] = False,
    config: options.Config = None,
) -> None:
    """Show clusters, problems first: state, cause, next action, lag, acks and clone progress."""
    client = options.create_client(config)
    selection = types.Selection(clusters=tuple(clusters or ()), labels=tuple(labels or ()))

    def format_response(response: types.StatusResponse) -> str:
        if as_json:
            return render.format_json(response)
        return render.format_status(response.clusters, verbose or len(response.clusters) <= 3)

    response = client.call(types.STATUS, selection)
    if not watch:
        typer.echo(format_response(response))
        return
    with open_display(is_progress=False) as display:
        while True:
            if as_json:
                typer.echo(format_response(response))
            else:
                display(text := format_response(response), text)
            time.sleep(WATCH_INTERVAL)
            response = _call_until_available(client, types.STATUS, selection)


def show_events(
    cluster: Annotated[
        str | None, typer.Argument(metavar="CLUSTER", autocompletion=options.complete_cluster_name)
    ] = None,
    as_json: options.Json = False,
    follow: Annotated[bool, typer.Option("--follow", "-f", help="Print new events as they occur.")] = False,
    limit: Annotated[int, typer.Option(min=1, max=10_000, help="The number of recent events.")] = 1000,
    config: options.Config = None,
) -> None:
    """Show the event log: each step, who ordered it, and the proof for each removal.

    --json prints one object with the key "events". With --follow it prints one event per line.
    """
    client = options.create_client(config)
    response = client.call(types.EVENTS, types.EventsRequest(cluster=cluster, limit=limit))
    if as_json and not follow:
        typer.echo(render.format_json(response))
        return
    while True:
        for event in response.events:
            typer.echo(render.format_json(event) if as_json else render.format_event(event))
        if not follow:
            return
        request = types.EventsRequest(cluster=cluster, after=response.cursor, timeout=FOLLOW_TIMEOUT)
        response = _call_until_available(client, types.EVENTS, request)


def wait_for_clusters(
    clusters: options.Clusters = None,
    labels: options.Labels = None,
    timeout: options.Timeout = None,
    config: options.Config = None,
) -> None:
    """Wait until clusters are ready. Exit with code 1 if the rest stay blocked or paused."""
    selection = types.Selection(clusters=tuple(clusters or ()), labels=tuple(labels or ()))
    ready = wait_until_ready(options.create_client(config), WaitTarget(selection=selection), timeout)
    typer.echo(format_completion(ready, {}))


def _call_until_available(
    client: Client, route: types.Route[types.RequestT, types.ResponseT], request: types.RequestT
) -> types.ResponseT:
    while True:
        try:
            return client.call(route, request)
        except ApiError as error:
            if error.code != "unavailable":
                raise
            typer.echo(f"warning: the output is stale; {error}", err=True)
            time.sleep(WATCH_INTERVAL)
