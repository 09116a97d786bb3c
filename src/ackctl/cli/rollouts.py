"""Commands that show and control rollouts."""

import math
import time
from pathlib import Path
from typing import Any

import click

from ackctl.api import types
from ackctl.api.client import ApiError, Client
from ackctl.api.rollouts import RolloutStatus
from ackctl.cli import options, render
from ackctl.cli.display import open_display
from ackctl.cli.errors import CommandFailedError
from ackctl.cli.render_rollouts import format_rollout, format_rollout_headline
from ackctl.cli.waiting import BLOCKED_TIMEOUT
from ackctl.config.units import format_duration

POLL_INTERVAL = 0.25

_control_options = options.combine_decorators(
    click.argument("rollout"), options.idempotency_option, options.json_option, options.config_option
)


def wait_for_rollout(client: Client, name: str, timeout: float | None) -> RolloutStatus:
    """Return once the rollout has changed every cluster. Raise `CommandFailedError` if it will not."""
    deadline = math.inf if timeout is None else time.monotonic() + timeout
    request = types.RolloutsRequest(rollout=name)
    progressed_at = time.monotonic()
    with open_display(is_progress=True) as display:
        while True:
            try:
                (rollout,) = client.call(types.ROLLOUTS, request, deadline=deadline).rollouts
                paused_names = _find_awaited_pauses(client, rollout, deadline)
            except ApiError as error:
                if error.code != "unavailable":
                    raise
                problem, progressed_at = str(error), time.monotonic()
                display(f"waiting: {problem}", None)
            else:
                if rollout.phase in ("holding", "completed"):
                    _require_changed_clusters(rollout)
                    return rollout
                problem = click.unstyle(format_rollout_headline(rollout))
                if rollout.state in ("halted", "paused", "cancelled"):
                    raise CommandFailedError(problem)
                if not paused_names:
                    progressed_at = time.monotonic()
                elif time.monotonic() - progressed_at >= BLOCKED_TIMEOUT:
                    raise CommandFailedError(
                        f"{problem}\nit waits for paused clusters: {render.format_names(paused_names)}"
                    )
                display(format_rollout_headline(rollout), rollout.state)
            if timeout is not None and time.monotonic() >= deadline:
                raise CommandFailedError(
                    f"timed out after {format_duration(timeout)}; nothing is cancelled\n{problem}"
                )
            time.sleep(POLL_INTERVAL)


def _find_awaited_pauses(client: Client, rollout: RolloutStatus, deadline: float) -> list[str]:
    """Return the clusters that `rollout` waits for, if every one of them is paused."""

    def list_clusters(state: str) -> list[str]:
        return [cluster.name for cluster in rollout.clusters if cluster.state == state]

    def is_paused(name: str) -> bool:
        response = client.call(types.STATUS, types.Selection(clusters=(name,)), deadline=deadline)
        return response.clusters[0].is_paused

    missing_canary_count = max(0, rollout.canary_count - len(list_clusters("done")))
    names = list_clusters("changing") or list_clusters("pending")[: missing_canary_count or None]
    return names if rollout.state in ("changing", "reverting") and all(map(is_paused, names)) else []


def _require_changed_clusters(rollout: RolloutStatus) -> None:
    if rollout.ready_at is None:
        raise CommandFailedError(f"rollout {rollout.name} was reverted before every cluster had changed")
    if problems := [
        f"rollout {rollout.name} skipped {cluster.name}: {cluster.skip_cause}"
        for cluster in rollout.clusters
        if cluster.state == "skipped"
    ]:
        raise CommandFailedError("\n".join(problems))


def follow_rollout(
    client: Client, rollout: RolloutStatus | None, timeout: float | None, *, uses_stderr: bool
) -> float | None:
    """Wait for the rollout of a change, if it has one. Return what remains of `timeout`."""
    if rollout is None:
        return timeout
    started_at = time.monotonic()
    rollout = wait_for_rollout(client, rollout.name, timeout)
    click.echo(format_rollout_headline(rollout), err=uses_stderr)
    return None if timeout is None else max(0.0, timeout - (time.monotonic() - started_at))


@click.group("rollout")
def rollout_group() -> None:
    """Show, pause, resume or cancel a change that reaches clusters in stages."""


@rollout_group.command("status")
@click.argument("rollout", required=False)
@options.verbose_option
@options.json_option
@options.config_option
def show_rollouts(rollout: str | None, verbose: bool, as_json: bool, config: Path | None) -> None:
    """Show the state, cause and estimate of one rollout, or of all."""
    _print_rollouts(options.create_client(config), rollout, as_json, verbose)


@rollout_group.command("wait")
@click.argument("rollout")
@options.timeout_option
@options.config_option
def wait_until_complete(rollout: str, timeout: float | None, config: Path | None) -> None:
    """Wait until every cluster has changed. Exit with code 1 if the rollout stops."""
    click.echo(format_rollout_headline(wait_for_rollout(options.create_client(config), rollout, timeout)))


@rollout_group.command("pause")
@_control_options
def pause_rollout(**arguments: Any) -> None:
    """Start no further cluster and no revert. Clusters that have started continue."""
    _control_rollout(types.PAUSE_ROLLOUT, **arguments)


@rollout_group.command("resume")
@click.option(
    "--ignore",
    "ignored_clusters",
    multiple=True,
    metavar="CLUSTER",
    help="Neither wait for this cluster nor halt because of it. Repeatable.",
)
@_control_options
def resume_rollout(**arguments: Any) -> None:
    """Continue a paused or halted rollout."""
    _control_rollout(types.RESUME_ROLLOUT, **arguments)


@rollout_group.command("cancel")
@click.option("--revert", is_flag=True, help="Declare the previous values of the changed clusters again.")
@_control_options
def cancel_rollout(**arguments: Any) -> None:
    """End a rollout and its scheduled revert. Changed clusters keep their values."""
    _control_rollout(types.CANCEL_ROLLOUT, **arguments)


def _control_rollout(
    route: types.Route[Any, types.ChangeResponse],
    rollout: str,
    as_json: bool,
    config: Path | None,
    **fields: Any,
) -> None:
    client = options.create_client(config)
    client.call(route, route.request_type(rollout=rollout, **fields))
    _print_rollouts(client, rollout, as_json, is_detailed=False)


def _print_rollouts(client: Client, name: str | None, as_json: bool, is_detailed: bool) -> None:
    response = client.call(types.ROLLOUTS, types.RolloutsRequest(rollout=name))
    sections = (format_rollout(rollout, is_detailed=is_detailed) for rollout in response.rollouts)
    click.echo(render.format_json(response) if as_json else "\n\n".join(sections) or "no rollouts")
