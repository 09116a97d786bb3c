"""Commands that change clusters."""

import sys
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, TypeVar

import typer

from ackctl.api import types
from ackctl.cli import options, render
from ackctl.cli.errors import EXIT_FAILED, CommandFailedError
from ackctl.cli.waiting import WaitTarget, format_completion, wait_until_ready
from ackctl.core.fleet_file import Fleet, parse_fleet_file
from ackctl.core.validation import ValidationError

ChangeT = TypeVar("ChangeT", bound=types.ApplyRequest | types.ClusterChange)


def read_fleet_file(path: Path) -> Fleet:
    try:
        return parse_fleet_file(sys.stdin.buffer.read() if str(path) == "-" else path.read_bytes())
    except OSError as error:
        raise ValidationError(f"{path}: cannot read the fleet file: {error.strerror}") from error


def validate_fleet_file(fleet_file: options.FleetFile, as_json: options.Json = False) -> None:
    """Check a fleet file without a controller. --json prints it with defaults and units resolved."""
    fleet = read_fleet_file(fleet_file)
    counts = (
        render.format_count(len(fleet.hosts), "host"),
        render.format_count(len(fleet.clusters), "cluster"),
    )
    typer.echo(render.format_json(fleet) if as_json else f"valid: {', '.join(counts)}")


def plan_fleet(
    fleet_file: options.FleetFile,
    as_json: options.Json = False,
    verbose: Annotated[
        bool, typer.Option("--verbose", "-v", help="List steps for many clusters too.")
    ] = False,
    config: options.Config = None,
) -> None:
    """Show the steps, hosts, time estimate and tolerated failures of an apply. Change nothing."""
    fleet = read_fleet_file(fleet_file)
    request = types.ApplyRequest(
        hosts=fleet.hosts, clusters=fleet.clusters, limits=fleet.limits, dry_run=True
    )
    _print_response(options.create_client(config).call(types.APPLY, request), as_json, verbose)


def apply_fleet(
    fleet_file: options.FleetFile,
    dry_run: options.DryRun = False,
    wait: options.Wait = False,
    timeout: options.Timeout = None,
    expected_generations: Annotated[
        list[str] | None,
        typer.Option(
            "--expected-generation",
            metavar="CLUSTER=N",
            help="Fail unless the cluster has this generation; 0 means that it does not exist.",
        ),
    ] = None,
    idempotency_key: options.IdempotencyKey = None,
    as_json: options.Json = False,
    config: options.Config = None,
) -> None:
    """Declare the hosts and clusters of a fleet file. A cluster that is not in the file is left alone."""
    fleet = read_fleet_file(fleet_file)
    request = types.ApplyRequest(
        hosts=fleet.hosts,
        clusters=fleet.clusters,
        limits=fleet.limits,
        expected_generations=dict(_parse_generation(text, fleet) for text in expected_generations or ()),
        dry_run=dry_run,
        idempotency_key=idempotency_key,
    )
    _submit_change(config, types.APPLY, request, as_json, wait, timeout)


def _parse_generation(text: str, fleet: Fleet) -> tuple[str, int]:
    name, _, generation = text.rpartition("=")
    if not name and len(fleet.clusters) == 1:
        (name,) = fleet.clusters
    if name not in fleet.clusters or not generation.isdecimal():
        raise ValidationError(
            f"--expected-generation {text} is invalid; expected CLUSTER=N with a cluster of the fleet file"
        )
    return name, int(generation)


def resize_clusters(
    clusters: options.Clusters = None,
    labels: options.Labels = None,
    replicas: Annotated[int | None, typer.Option(metavar="N", help="Replicas, without the primary.")] = None,
    ack_count: Annotated[int | None, typer.Option(metavar="K", help="Acks that each commit needs.")] = None,
    ack_floor: Annotated[int | None, typer.Option(metavar="F", help="The lowest K during failures.")] = None,
    remove: Annotated[
        list[str] | None, typer.Option(metavar="INSTANCE", help="Shrink by this instance. Repeatable.")
    ] = None,
    dry_run: options.DryRun = False,
    wait: options.Wait = False,
    timeout: options.Timeout = None,
    expected_generation: options.ExpectedGeneration = None,
    idempotency_key: options.IdempotencyKey = None,
    as_json: options.Json = False,
    config: options.Config = None,
) -> None:
    """Change the replica count, the ack count or its floor."""
    if replicas is None and ack_count is None and ack_floor is None and not remove:
        raise ValidationError(
            "resize needs at least one of --replicas, --ack-count, --ack-floor and --remove"
        )
    request = types.ResizeRequest(
        clusters=tuple(clusters or ()),
        labels=tuple(labels or ()),
        replicas=replicas,
        ack_count=ack_count,
        ack_floor=ack_floor,
        remove=tuple(remove or ()),
        dry_run=dry_run,
        expected_generation=expected_generation,
        idempotency_key=idempotency_key,
    )
    _submit_change(config, types.RESIZE, request, as_json, wait, timeout)


def replace_instance(
    cluster: options.Cluster,
    instance: Annotated[str, typer.Argument(metavar="INSTANCE")],
    to_host: Annotated[str | None, typer.Option(metavar="HOST", help="The host of the new instance.")] = None,
    dry_run: options.DryRun = False,
    wait: options.Wait = False,
    timeout: options.Timeout = None,
    expected_generation: options.ExpectedGeneration = None,
    idempotency_key: options.IdempotencyKey = None,
    as_json: options.Json = False,
    config: options.Config = None,
) -> None:
    """Add a new instance, then remove this one. Replacing the primary includes a switchover."""
    request = types.ReplaceRequest(
        clusters=(cluster,),
        instance=instance,
        to_host=to_host,
        dry_run=dry_run,
        expected_generation=expected_generation,
        idempotency_key=idempotency_key,
    )
    _submit_change(config, types.REPLACE, request, as_json, wait, timeout)


def request_switchover(
    cluster: options.Cluster,
    target: Annotated[str | None, typer.Option("--to", metavar="INSTANCE", help="The new primary.")] = None,
    dry_run: options.DryRun = False,
    wait: options.Wait = False,
    timeout: options.Timeout = None,
    expected_generation: options.ExpectedGeneration = None,
    idempotency_key: options.IdempotencyKey = None,
    as_json: options.Json = False,
    config: options.Config = None,
) -> None:
    """Promote a caught-up replica while the primary is healthy. Writes stall briefly."""
    request = types.SwitchoverRequest(
        clusters=(cluster,),
        target=target,
        dry_run=dry_run,
        expected_generation=expected_generation,
        idempotency_key=idempotency_key,
    )
    selection = types.Selection(clusters=(cluster,))
    before = options.create_client(config).call(types.STATUS, selection).clusters if wait else ()
    old_primaries = {status.name: status.primary for status in before}
    for status in _submit_change(config, types.SWITCHOVER, request, as_json, wait, timeout):
        # A switchover that was rolled back also ends in the state `ready`.
        if status.primary != target if target else status.primary == old_primaries[status.name]:
            raise CommandFailedError(
                f"{status.name}: the switchover did not complete and the primary is {status.primary}; "
                f"see: ackctl events {status.name}"
            )


def order_failover(
    cluster: options.Cluster,
    accept_data_loss: Annotated[
        bool,
        typer.Option("--accept-data-loss", help="Promote even if acknowledged writes may be missing."),
    ] = False,
    dry_run: options.DryRun = False,
    wait: options.Wait = False,
    timeout: options.Timeout = None,
    expected_generation: options.ExpectedGeneration = None,
    idempotency_key: options.IdempotencyKey = None,
    as_json: options.Json = False,
    config: options.Config = None,
) -> None:
    """Fence the cluster and promote the instance that holds every acknowledged write."""
    request = types.FailoverRequest(
        clusters=(cluster,),
        accept_data_loss=accept_data_loss,
        dry_run=dry_run,
        expected_generation=expected_generation,
        idempotency_key=idempotency_key,
    )
    _submit_change(config, types.FAILOVER, request, as_json, wait, timeout)


def _create_command(
    route: types.Route[types.ClusterChange, types.ChangeResponse], summary: str
) -> Callable[..., None]:
    """Return a command for a change that has no parameter beyond the selection."""

    def change_clusters(
        clusters: options.Clusters = None,
        labels: options.Labels = None,
        dry_run: options.DryRun = False,
        wait: options.Wait = False,
        timeout: options.Timeout = None,
        expected_generation: options.ExpectedGeneration = None,
        idempotency_key: options.IdempotencyKey = None,
        as_json: options.Json = False,
        config: options.Config = None,
    ) -> None:
        request = types.ClusterChange(
            clusters=tuple(clusters or ()),
            labels=tuple(labels or ()),
            dry_run=dry_run,
            expected_generation=expected_generation,
            idempotency_key=idempotency_key,
        )
        # A pause is complete when it is stored.
        _submit_change(config, route, request, as_json, wait and route is not types.PAUSE, timeout)

    change_clusters.__doc__ = summary
    return change_clusters


pause_clusters = _create_command(
    types.PAUSE, "Hold resize steps, new clones and deletions. Failover still runs."
)
resume_clusters = _create_command(types.RESUME, "Continue paused clusters.")
cancel_resizes = _create_command(types.CANCEL, "Declare the previous spec again.")


def adopt_clusters(
    clusters: options.Clusters = None,
    labels: options.Labels = None,
    dry_run: options.DryRun = False,
    wait: options.Wait = False,
    timeout: options.Timeout = None,
    expected_generation: options.ExpectedGeneration = None,
    idempotency_key: options.IdempotencyKey = None,
    as_json: options.Json = False,
    config: options.Config = None,
) -> None:
    """Take control of running clusters again after a restore of the store."""
    request = types.AdoptRequest(
        clusters=tuple(clusters or ()),
        labels=tuple(labels or ()),
        dry_run=dry_run,
        expected_generation=expected_generation,
        idempotency_key=idempotency_key,
    )
    _submit_change(config, types.ADOPT, request, as_json, wait, timeout)


def _submit_change(
    config: Path | None,
    route: types.Route[ChangeT, types.ChangeResponse],
    request: ChangeT,
    as_json: bool,
    wait: bool,
    timeout: float | None,
) -> list[types.ClusterStatus]:
    """Return the clusters that became ready; none without `wait`."""
    if timeout is not None and not wait:
        raise ValidationError("--timeout needs --wait")
    client = options.create_client(config)
    response = client.call(route, request)
    _print_response(response, as_json, is_detailed=False)
    generations = {
        result.name: result.generation or 0 for result in response.results if result.kind == "cluster"
    }
    if request.dry_run or not (wait and generations):
        return []
    ready = wait_until_ready(client, WaitTarget(generations=generations), timeout)
    typer.echo(format_completion(ready, generations), err=as_json)
    return ready


def _print_response(response: types.ChangeResponse, as_json: bool, is_detailed: bool) -> None:
    if as_json:
        typer.echo(render.format_json(response))
    elif response.plan:
        if others := [r for r in response.results if r.kind != "cluster" and r.outcome != "unchanged"]:
            typer.echo(f"{render.format_results(others, verb='would be ')}\n")
        typer.echo(render.format_plan(response.plan, is_detailed))
    else:
        typer.echo(render.format_results(response.results))
    if response.plan and any(cluster.blocked_reason for cluster in response.plan.clusters):
        raise typer.Exit(EXIT_FAILED)
