"""`ackctl adopt`: import a running MySQL cluster, or recover clusters after a loss of the store."""

import json
from pathlib import Path
from typing import Any

import click
import msgspec

from ackctl.api import types
from ackctl.cli import options, render
from ackctl.cli.changes import change_options, submit_change
from ackctl.cli.errors import CommandFailedError
from ackctl.cli.waiting import WaitTarget, format_completion, wait_until_ready
from ackctl.config.validation import ValidationError
from ackctl.engines.mysql.takeover.report import ImportReport

_SEVERITY_TITLES = {
    "blocker": "Unsafe, and must be corrected first",
    "corrected": "Unsafe, and corrected by the adoption",
    "warning": "Warnings",
}


@click.command("adopt")
@options.selection_options
@click.option(
    "--server",
    "servers",
    multiple=True,
    metavar="HOST=LOGIN_FILE",
    help="A running MySQL server: its host, and an option file on that host with a login. Repeatable.",
)
@click.option(
    "--admin-account",
    "admin_accounts",
    multiple=True,
    metavar="USER@HOST",
    help="An account that may bypass the log or the gate, because no application uses it. Repeatable.",
)
@click.option(
    "--defer-restart",
    "defers_restart",
    is_flag=True,
    help="Omit the rolling restart that ends an adoption. The cluster is degraded until `ackctl restart`.",
)
@click.option(
    "--lost-host",
    "lost_hosts",
    multiple=True,
    metavar="HOST",
    help="Continue without this host, and lose the writes that only it holds. Repeatable.",
)
@click.option(
    "--keep-history", metavar="ID", help="Continue this one of the histories that the status lists."
)
@click.option(
    "--create",
    is_flag=True,
    help="Create the cluster if no registered host has one of that name. It is empty unless `restore` has "
    "declared it. With '*', also state that every host is registered, so that later creations need no "
    "confirmation.",
)
@change_options
def adopt_clusters(
    servers: tuple[str, ...],
    admin_accounts: tuple[str, ...],
    defers_restart: bool,
    lost_hosts: tuple[str, ...],
    keep_history: str | None,
    create: bool,
    **arguments: Any,
) -> None:
    """Take over a running MySQL cluster, or take control again after a restore of the store."""
    if not servers:
        if admin_accounts or defers_restart:
            raise ValidationError(
                f"--{'admin-account' if admin_accounts else 'defer-restart'} needs --server"
            )
        submit_change(
            types.ADOPT, lost_hosts=lost_hosts, keep_history=keep_history, create=create, **arguments
        )
        return
    if keep_history is not None or create:
        raise ValidationError(
            f"{'--create' if create else '--keep-history'} cannot be combined with --server"
        )
    if lost_hosts:
        raise ValidationError(
            "--lost-host cannot be combined with --server; omit that host's --server instead"
        )
    if len(arguments["clusters"]) != 1 or arguments["labels"] or arguments["expected_generation"] is not None:
        raise ValidationError(
            "--server needs one cluster name, and neither --label nor --expected-generation"
        )
    options.check_wait_options(arguments["wait"], arguments["timeout"])
    request = types.AdoptServersRequest(
        cluster=arguments["clusters"][0],
        servers=_parse_servers(servers),
        admin_accounts=admin_accounts,
        defers_restart=defers_restart,
        dry_run=arguments["dry_run"],
    )
    _adopt_servers(
        request, arguments["config"], arguments["as_json"], arguments["wait"], arguments["timeout"]
    )


@click.command("delete-orphan")
@options.cluster_argument
@click.argument("instance")
@click.argument("host")
@options.idempotency_option
@options.json_option
@options.config_option
def delete_orphan(cluster: str, **arguments: Any) -> None:
    """Delete the data of an orphan, including any transaction that only it holds."""
    submit_change(types.DELETE_ORPHAN, clusters=(cluster,), **arguments)


def _parse_servers(texts: tuple[str, ...]) -> dict[str, str]:
    servers: dict[str, str] = {}
    for text in texts:
        host, _, login_file = text.partition("=")
        if not host or not login_file.startswith("/"):
            raise ValidationError("--server needs HOST=LOGIN_FILE with an absolute path on that host")
        if host in servers:
            raise ValidationError(f"--server names host {host} twice; a host runs one member of a cluster")
        servers[host] = login_file
    return servers


def _adopt_servers(
    request: types.AdoptServersRequest, config: Path | None, as_json: bool, wait: bool, timeout: float | None
) -> None:
    client = options.create_client(config)
    response = client.call(types.ADOPT_SERVERS, msgspec.structs.replace(request, dry_run=True))
    if not as_json:
        click.echo(format_report(response.report, defers_restart=request.defers_restart))
    if not request.dry_run and not response.report.blockers:
        response = client.call(types.ADOPT_SERVERS, request)
    if as_json:
        click.echo(render.format_json(response))
    if blockers := response.report.blockers:
        codes = ", ".join(dict.fromkeys(finding.code for finding in blockers))
        raise CommandFailedError(f"{request.cluster}: nothing was changed, because of the findings: {codes}")
    if request.dry_run or response.result is None:
        return
    click.echo(f"{request.cluster}: adopted", err=as_json)
    if wait:
        generations = {request.cluster: response.result.generation or 0}
        ready = wait_until_ready(client, WaitTarget(generations=generations), timeout)
        click.echo(format_completion(ready, generations), err=as_json)


def format_report(report: ImportReport, *, defers_restart: bool) -> str:
    members = ", ".join(f"{instance} on {host}" for host, instance in report.instances.items())
    lines = [f"{report.cluster}: {members}"]
    for severity, title in _SEVERITY_TITLES.items():
        hosts_by_message: dict[str, list[str]] = {}
        for finding in report.findings:
            if finding.severity == severity:
                hosts_by_message.setdefault(finding.message, []).append(finding.host)
        if hosts_by_message:
            lines += ["", f"{title}:"]
            lines += (f"  {', '.join(hosts)}: {message}" for message, hosts in hosts_by_message.items())
    if report.steps:
        lines += ["", "Changes, in this order:"]
    for number, step in enumerate(report.steps, start=1):
        prefix = f"  {number:2}. {step.host}: "
        lines.append(prefix + f"\n{' ' * len(prefix)}".join(step.changes))
    if report.steps and not defers_restart:
        lines.append("  Then, given a spare acker or host, a rolling restart adds the syscall guard.")
    spec = report.spec
    lines += ["", "For the fleet file:", f"  [clusters.{report.cluster}]", '  engine = "mysql"']
    lines += (f"  {key} = {getattr(spec, key)}" for key in ("replicas", "ack_count", "ack_floor"))
    lines.append(f"  [clusters.{report.cluster}.mysql.options]")
    for name, value in spec.mysql.options.items():
        lines.append(f"  {json.dumps(name) if '.' in name else name} = {json.dumps(value)}")
    return "\n".join(lines) + "\n"
