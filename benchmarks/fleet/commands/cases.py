"""The timed commands, each with the equivalent request of the API."""

import contextlib
import functools
import http.client
import shlex
import time
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from ackctl.api import types as api
from ackctl.api.rollouts import RolloutOptions
from ackctl.config.fleet_file import parse_fleet_file
from ackctl.lab.errors import LabError
from ackctl.lab.fleet import LocalFleet
from ackctl.transport.headers import create_headers
from benchmarks.fleet.commands.data import format_fleet_file

TIMEOUT = 1800.0
ALL = ("*",)
DAY = 86400.0


class Case(NamedTuple):
    name: str
    send_request: Callable[[], object] | None
    run_command: Callable[[], object] | None
    changes_fleet: bool = False
    """The clusters must become ready afterward."""


def _create_case(
    fleet: LocalFleet, name: str, command: str, route: api.Route[Any, Any], request: api.Request
) -> Case:
    send_request = functools.partial(fleet.client.call, route, request)
    return Case(name, send_request, _bind_command(fleet, command) if command else None)


def _bind_command(fleet: LocalFleet, command: str) -> Callable[[], object]:
    return functools.partial(fleet.run_command, *shlex.split(command), timeout=TIMEOUT)


def _fetch_page(fleet: LocalFleet, path: str) -> None:
    node = fleet.layout.get_nodes("controller")[0]
    with contextlib.closing(http.client.HTTPConnection(node.host, node.port, timeout=TIMEOUT)) as connection:
        connection.request("GET", path, headers=create_headers(fleet.launcher.security))
        response = connection.getresponse()
        response.read()
        if response.status != http.HTTPStatus.OK:
            raise LabError(f"GET {path} returned status={response.status}; expected 200")


def _write_fleet_file(fleet: LocalFleet, text: str) -> tuple[str, dict[str, Any]]:
    """Return the quoted path and the clusters."""
    path = fleet.directory / f"fleet-{time.monotonic_ns()}.toml"
    path.write_text(text)
    return shlex.quote(str(path)), parse_fleet_file(text.encode()).clusters


def _get_replica(fleet: LocalFleet, cluster: str) -> str:
    return [item.name for item in fleet.get_status(cluster).instances if item.role == "replica"][-1]


def list_queries(fleet: LocalFleet, cluster_count: int, backup_url: str) -> Iterator[Case]:
    """Yield the cases that change nothing. `c0` has the largest GTID sets."""
    create_case = functools.partial(_create_case, fleet)
    text = format_fleet_file(cluster_count)
    path, specs = _write_fleet_file(fleet, text)
    grown_path, grown_specs = _write_fleet_file(fleet, text.replace("replicas = 2", "replicas = 4"))
    automatic, replica, source = RolloutOptions(), _get_replica(fleet, "c0"), shlex.quote(backup_url)
    yield create_case("status of one", "status c0", api.STATUS, api.Selection(clusters=("c0",)))
    yield create_case("status of all", "status", api.STATUS, api.Selection())
    yield Case("status --verbose", None, _bind_command(fleet, "status --verbose"))
    yield create_case("wait", "wait", api.WAIT, api.WaitRequest())
    yield create_case("hosts", "hosts", api.FLEET, api.Request())
    yield create_case("events of one", "events c0", api.EVENTS, api.EventsRequest(cluster="c0"))
    yield create_case("events, 10,000", "events --limit 10000", api.EVENTS, api.EventsRequest(limit=10_000))
    milestones = api.EventsRequest(cluster="c0", kinds=("resize", "promote"))
    yield create_case("dashboard: events by kind", "", api.EVENTS, milestones)
    yield create_case("dashboard: history", "", api.HISTORY, api.HistoryRequest(cluster="c0"))
    yield Case("dashboard: page", functools.partial(_fetch_page, fleet, "/"), None)
    yield Case("metrics", functools.partial(_fetch_page, fleet, "/metrics"), None)
    yield create_case("backups", f"backups {source}", api.BACKUPS, api.BackupsRequest(cluster=backup_url))
    yield Case("validate", None, _bind_command(fleet, f"validate {path}"))
    yield Case("schema", None, _bind_command(fleet, "schema openapi"))
    apply = functools.partial(api.ApplyRequest, rollout=automatic)
    yield create_case("apply, unchanged", f"apply {path}", api.APPLY, apply(clusters=specs))
    yield create_case("plan, unchanged", f"plan {path}", api.APPLY, apply(clusters=specs, dry_run=True))
    yield create_case(
        "plan, growth", f"plan {grown_path}", api.APPLY, apply(clusters=grown_specs, dry_run=True)
    )
    resize = functools.partial(api.ResizeRequest, replicas=4, dry_run=True, rollout=automatic)
    dry_runs: dict[str, tuple[api.Route[Any, Any], api.Request]] = {
        "resize c0 --replicas 4": (api.RESIZE, resize(clusters=("c0",))),
        "resize '*' --replicas 4": (api.RESIZE, resize(clusters=ALL)),
        "resize '*' --replicas 4 --ready-by +30d": (
            api.RESIZE,
            resize(clusters=ALL, rollout=RolloutOptions(ready_after=30 * DAY)),
        ),
        f"replace c0 {replica}": (
            api.REPLACE,
            api.ReplaceRequest(clusters=("c0",), instance=replica, dry_run=True),
        ),
        "drain host-1": (api.DRAIN, api.DrainRequest(hosts=("host-1",), dry_run=True, rollout=automatic)),
        "drain --zone a": (api.DRAIN, api.DrainRequest(zones=("a",), dry_run=True, rollout=automatic)),
        "rebalance": (api.REBALANCE, api.RebalanceRequest(dry_run=True, rollout=automatic)),
        "restart '*'": (api.RESTART, api.RestartRequest(clusters=ALL, dry_run=True)),
        "delete c0": (api.DELETE, api.DeleteRequest(clusters=("c0",), dry_run=True)),
        f"restore restored --from {source}": (
            api.RESTORE,
            api.RestoreRequest(cluster="restored", source=backup_url, dry_run=True),
        ),
    }
    for command, (route, request) in dry_runs.items():
        name = command.replace(source, "URL").replace(replica, "INSTANCE")
        yield create_case(f"{name} --dry-run", f"{command} --dry-run", route, request)


def list_changes(fleet: LocalFleet, cluster_count: int, cluster: str, host: str) -> Iterator[Case]:
    """Yield cases that must run in this order, through one interface. They end with the initial specs."""

    def create_change(command: str, route: api.Route[Any, Any], request: api.Request, name: str = "") -> Case:
        case = _create_case(fleet, name or command.replace(cluster, "CLUSTER"), command, route, request)
        return case._replace(changes_fleet=route not in (api.PAUSE, api.CORDON))

    one = (cluster,)
    for clusters, selector in ((one, cluster), (ALL, "'*'")):
        for delta in (2, -2):
            request = api.ResizeRequest(clusters=clusters, replica_delta=delta)
            yield create_change(f"resize {selector} --replicas={delta:+} --all-at-once", api.RESIZE, request)
    yield create_change("pause '*'", api.PAUSE, api.PauseRequest(clusters=ALL))
    yield create_change("resume '*'", api.RESUME, api.ResumeRequest(clusters=ALL))
    yield create_change(
        "throttle '*' --unpaced", api.THROTTLE, api.ThrottleRequest(clusters=ALL, mode="unpaced")
    )
    yield create_change("throttle '*' --reset", api.THROTTLE, api.ThrottleRequest(clusters=ALL, mode="reset"))
    yield create_change("skip-wait '*'", api.SKIP_WAIT, api.SkipWaitRequest(clusters=ALL))
    yield create_change("backup '*'", api.BACKUP, api.BackupRequest(clusters=ALL))
    for lag in ("3s", "2s"):
        path, specs = _write_fleet_file(fleet, format_fleet_file(cluster_count, lag))
        name = f"apply, max_replica_lag={lag} in all"
        yield create_change(f"apply {path} --all-at-once", api.APPLY, api.ApplyRequest(clusters=specs), name)
    yield create_change("verify '*'", api.VERIFY, api.VerifyRequest(clusters=ALL))
    yield create_change(f"switchover {cluster}", api.SWITCHOVER, api.SwitchoverRequest(clusters=one))
    yield create_change(f"failover {cluster}", api.FAILOVER, api.FailoverRequest(clusters=one))
    replica = _get_replica(fleet, cluster)
    for name, duration in (("hold", 3600.0), ("unhold", 0.0)):
        hold = api.HoldRequest(clusters=one, instance=replica, duration=duration)
        yield create_change(f"{name} {cluster} {replica}", api.HOLD, hold, name)._replace(changes_fleet=False)
    replacement = api.ReplaceRequest(clusters=one, instance=replica)
    yield create_change(f"replace {cluster} {replica}", api.REPLACE, replacement, "replace")
    yield create_change(f"cordon {host}", api.CORDON, api.CordonRequest(hosts=(host,)), "cordon")
    yield create_change(f"drain {host} --all-at-once", api.DRAIN, api.DrainRequest(hosts=(host,)), "drain")
    yield create_change(f"uncordon {host}", api.UNCORDON, api.UncordonRequest(hosts=(host,)), "uncordon")
    yield create_change("rebalance --all-at-once", api.REBALANCE, api.RebalanceRequest())
    yield from _list_rollout_changes(fleet)


def _list_rollout_changes(fleet: LocalFleet) -> Iterator[Case]:
    """The rollout is cancelled before its start."""
    create_case = functools.partial(_create_case, fleet)
    command = "resize '*' --replicas 4 --ready-by +30d"
    request = api.ResizeRequest(clusters=ALL, replicas=4, rollout=RolloutOptions(ready_after=30 * DAY))
    yield create_case(command, command, api.RESIZE, request)
    name = fleet.client.call(api.FLEET, api.Request()).rollouts[0].name
    yield create_case(
        "rollout status", f"rollout status {name}", api.ROLLOUTS, api.RolloutsRequest(rollout=name)
    )
    yield create_case("status of all, with a rollout", "status", api.STATUS, api.Selection())
    changes: dict[str, tuple[api.Route[Any, Any], api.Request]] = {
        "pause": (api.PAUSE_ROLLOUT, api.PauseRolloutRequest(rollout=name)),
        "resume": (api.RESUME_ROLLOUT, api.ResumeRolloutRequest(rollout=name)),
        "cancel": (api.CANCEL_ROLLOUT, api.CancelRolloutRequest(rollout=name)),
    }
    for verb, (route, change) in changes.items():
        yield create_case(f"rollout {verb}", f"rollout {verb} {name}", route, change)
