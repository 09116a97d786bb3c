"""Commands that change clusters. Except for those of `submit_change`, an option is a field of the request."""

import re
import sys
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import msgspec

from ackctl.api import types
from ackctl.api.rollouts import RolloutOptions
from ackctl.cli import options, render
from ackctl.cli.errors import EXIT_CHANGES_PLANNED, EXIT_FAILED, CommandFailedError
from ackctl.cli.outcomes import find_unmet_results
from ackctl.cli.render_backups import format_backup
from ackctl.cli.render_changes import format_change
from ackctl.cli.rollout_options import add_rollout_options, omit_unused_default, revert_option
from ackctl.cli.rollouts import follow_rollout
from ackctl.cli.waiting import WaitTarget, format_completion, wait_until_ready
from ackctl.config.fleet_file import Fleet, parse_fleet_file
from ackctl.config.validation import ValidationError

_COUNT_PATTERN = "[0-9]{1,18}"

_fleet_file_argument = click.argument("fleet_file", type=options.PATH, metavar="FLEET.toml")
_generation_option = click.option(
    "--expected-generation", type=int, metavar="N", help="Fail unless the cluster has this generation."
)
_request_options = options.combine_decorators(
    options.idempotency_option, options.json_option, options.config_option
)
change_options = options.combine_decorators(
    options.dry_run_option, options.verbose_option, options.wait_options, _generation_option, _request_options
)


def read_fleet_file(path: Path) -> Fleet:
    """Read `path`, or stdin if it is `-`."""
    try:
        fleet = parse_fleet_file(sys.stdin.buffer.read() if str(path) == "-" else path.read_bytes())
    except OSError as error:
        raise ValidationError(f"{path}: cannot read the fleet file: {error.strerror}") from error
    if fleet == Fleet():
        raise ValidationError(f"{path}: the fleet file declares no cluster, host or limits")
    return fleet


def submit_change(
    route: types.Route[Any, types.ChangeResponse],
    *,
    config: Path | None,
    as_json: bool,
    verbose: bool = False,
    detailed_exit_code: bool = False,
    wait: bool = False,
    timeout: float | None = None,
    is_done: Callable[[types.ClusterStatus], bool] | None = None,
    **fields: Any,
) -> None:
    """Send a request with `fields` and print the result. With `wait`, fail unless it takes effect."""
    options.check_wait_options(wait, timeout)
    client = options.create_client(config)
    if fields.get("idempotency_key") is None:
        fields["idempotency_key"] = uuid.uuid4().hex  # It identifies the events of this request.
    request = route.request_type(**fields)
    response = client.call(route, request)
    click.echo(render.format_json(response) if as_json else format_change(response, verbose))
    if response.plan and any(cluster.blocked_reason for cluster in response.plan.clusters):
        sys.exit(EXIT_FAILED)
    if (
        detailed_exit_code
        and (plan := response.plan)
        and (plan.changes or any(item.changes for item in plan.clusters))
    ):
        sys.exit(EXIT_CHANGES_PLANNED)
    generations = {
        result.name: result.generation or 0
        for result in response.results
        if result.kind == "cluster" and result.outcome != "scheduled"
    }
    if fields.get("dry_run") or not wait:
        return
    timeout = follow_rollout(client, response.rollout, timeout, uses_stderr=as_json)
    if not generations:
        return
    is_resize = route.request_type in (types.ApplyRequest, types.ResizeRequest)
    changed_names = (item.name for item in response.results if is_resize and item.outcome == "changed")
    target = WaitTarget(generations=generations, is_done=is_done, resized_names=frozenset(changed_names))
    ready = wait_until_ready(client, target, timeout)
    if problems := [
        f"{status.name}: {problem}; see: ackctl events {status.name}"
        for status in ready
        for problem in find_unmet_results(client, request, generations[status.name], status)
    ]:
        raise CommandFailedError("\n".join(problems))
    if isinstance(request, types.VerifyRequest) and not request.skip:
        click.echo(render.format_verified_clusters(ready), err=as_json)
    elif isinstance(request, types.BackupRequest):
        click.echo("\n".join(f"{item.name}: {format_backup(item.backup)}" for item in ready), err=as_json)
    elif isinstance(request, types.ThrottleRequest):
        lines = (f"{item.name}: {render.format_throttle(item.throttle)}" for item in ready)
        click.echo("\n".join(lines), err=as_json)
    else:
        click.echo(format_completion(ready, generations), err=as_json)


@click.command("validate")
@_fleet_file_argument
@options.json_option
def validate_fleet_file(fleet_file: Path, as_json: bool) -> None:
    """Check a fleet file without a controller. --json prints it with defaults and units resolved."""
    fleet = read_fleet_file(fleet_file)
    counts = (
        render.format_count(len(fleet.hosts), "host"),
        render.format_count(len(fleet.clusters), "cluster"),
    )
    click.echo(render.format_json(fleet) if as_json else f"valid: {', '.join(counts)}")


@click.command("plan")
@_fleet_file_argument
@add_rollout_options
@revert_option
@click.option(
    "--detailed-exit-code",
    is_flag=True,
    help="Exit with 3 if `apply` would change a key, and otherwise with 0.",
)
@options.verbose_option
@options.json_option
@options.config_option
def plan_fleet(fleet_file: Path, **arguments: Any) -> None:
    """Show the changed keys, steps and time estimate of an apply. Read-only credentials suffice."""
    _submit_fleet(read_fleet_file(fleet_file), dry_run=True, **arguments)


@click.command("apply")
@_fleet_file_argument
@add_rollout_options
@revert_option
@options.dry_run_option
@options.verbose_option
@options.wait_options
@click.option(
    "--expected-generation",
    multiple=True,
    metavar="CLUSTER=N",
    help="Fail unless the cluster has this generation; 0 means that it does not exist. Repeatable.",
)
@_request_options
def apply_fleet(fleet_file: Path, expected_generation: tuple[str, ...], **arguments: Any) -> None:
    """Declare the hosts and clusters of a fleet file. A cluster that is not in the file is left alone."""
    fleet = read_fleet_file(fleet_file)
    generations = dict(_parse_generation(text, fleet) for text in expected_generation)
    _submit_fleet(fleet, expected_generations=generations, **arguments)


def _submit_fleet(fleet: Fleet, rollout: RolloutOptions | None, **arguments: Any) -> None:
    rollout = omit_unused_default(rollout, len(fleet.clusters))
    submit_change(types.APPLY, rollout=rollout, **msgspec.structs.asdict(fleet), **arguments)


def _parse_generation(text: str, fleet: Fleet) -> tuple[str, int]:
    name, _, generation = text.rpartition("=")
    if not name and len(fleet.clusters) == 1:
        (name,) = fleet.clusters
    if name not in fleet.clusters or not re.fullmatch(_COUNT_PATTERN, generation):
        raise ValidationError(
            f"--expected-generation {text} is invalid; expected CLUSTER=N with a cluster of the fleet file"
        )
    return name, int(generation)


def _parse_count(text: str) -> int:
    if not re.fullmatch(_COUNT_PATTERN, text.strip()):
        raise ValueError(f"{text[:40]!r} is not a count without a sign, such as 2")
    return int(text)


def _parse_replicas(text: str) -> dict[str, int]:
    """Return the request field for an absolute count, or for a relative one if it has a sign."""
    if not (match := re.fullmatch(f"([+-]?){_COUNT_PATTERN}", text.strip())):
        raise ValueError(f"{text[:40]!r} is neither a count such as 4 nor a difference such as +2 or -1")
    return {"replica_delta" if match[1] else "replicas": int(text)}


@click.command("resize")
@options.selection_options
@click.option(
    "--replicas",
    "replica_field",
    type=_parse_replicas,
    metavar="N",
    help="Replicas, without the primary. +2 or -1 is relative to the declared count.",
)
@click.option("--ack-count", type=_parse_count, metavar="K", help="Acks that each commit needs.")
@click.option("--ack-floor", type=_parse_count, metavar="F", help="The lowest K while replicas are failed.")
@click.option("--remove", multiple=True, metavar="INSTANCE", help="Shrink by this instance. Repeatable.")
@add_rollout_options
@revert_option
@change_options
def resize_clusters(replica_field: dict[str, Any] | None, **arguments: Any) -> None:
    """Change the replica count, the ack count or its floor."""
    if not replica_field and all(
        arguments[name] in (None, ()) for name in ("ack_count", "ack_floor", "remove")
    ):
        raise ValidationError(
            "resize needs at least one of --replicas, --ack-count, --ack-floor and --remove"
        )
    if not (arguments["labels"] or re.search(r"[*?[]", "".join(arguments["clusters"]))):
        arguments["rollout"] = omit_unused_default(arguments["rollout"], len(arguments["clusters"]))
    submit_change(types.RESIZE, **(replica_field or {}), **arguments)


@click.command("replace")
@options.cluster_argument
@click.argument("instance")
@click.option("--to-host", metavar="HOST", help="The host of the new instance.")
@click.option(
    "--donor", metavar="INSTANCE", help="The copy to clone. The default avoids INSTANCE and its clones."
)
@change_options
def replace_instance(cluster: str, **arguments: Any) -> None:
    """Add a new instance, then remove this one. Replacing the primary includes a switchover."""
    submit_change(types.REPLACE, clusters=(cluster,), **arguments)


@click.command("rebalance")
@options.selection_options
@click.option("--primaries-only", is_flag=True, help="Only switch over, and clone nothing.")
@add_rollout_options
@change_options
def rebalance_clusters(**arguments: Any) -> None:
    """Spread replicas and primaries over the zones, as a rollout. The default is every cluster."""
    submit_change(types.REBALANCE, **arguments)


@click.command("switchover")
@options.cluster_argument
@click.option(
    "--to", "target", metavar="INSTANCE", help="The new primary. The default is a replica without lag."
)
@click.option("--ignore-window", is_flag=True, help="Switch over outside the cluster's switchover_window.")
@change_options
def request_switchover(cluster: str, target: str | None, **arguments: Any) -> None:
    """Promote a caught-up replica while the primary is healthy. Writes stall briefly."""
    submit_change(types.SWITCHOVER, clusters=(cluster,), target=target, **arguments)


@click.command("failover")
@options.cluster_argument
@click.option("--accept-data-loss", is_flag=True, help="Promote even if acknowledged writes may be missing.")
@change_options
def order_failover(cluster: str, **arguments: Any) -> None:
    """Fence the cluster and promote an instance that holds every acknowledged write."""
    submit_change(types.FAILOVER, clusters=(cluster,), **arguments)


@click.command("pause")
@options.selection_options
@_generation_option
@_request_options
def pause_clusters(**arguments: Any) -> None:
    """Hold resize steps, new clones and deletions. Failover and the K policy still run."""
    submit_change(types.PAUSE, **arguments)


@click.command("resume")
@options.selection_options
@change_options
def resume_clusters(**arguments: Any) -> None:
    """Continue paused clusters."""
    submit_change(types.RESUME, **arguments)


@click.command("cancel")
@options.selection_options
@change_options
def cancel_resizes(**arguments: Any) -> None:
    """Declare the previous spec again, or withdraw a restart, deletion or release."""
    submit_change(types.CANCEL, **arguments)
