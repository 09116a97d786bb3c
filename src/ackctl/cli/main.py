"""The `ackctl` program: the command table, and the mapping of errors to exit codes."""

import importlib
import os
import sys

import click

from ackctl.api.client import CONFIG_VARIABLE, ApiError
from ackctl.cli.errors import EXIT_FAILED, EXIT_INVALID_INPUT, CommandFailedError
from ackctl.config.validation import ValidationError
from ackctl.transport.settings import SettingsError

_SECTIONS = {
    "Inspect": {
        "status": "queries.show_status",
        "events": "queries.show_events",
        "wait": "queries.wait_for_clusters",
        "hosts": "hosts.show_hosts",
        "backups": "backups.show_backups",
        "validate": "changes.validate_fleet_file",
        "plan": "changes.plan_fleet",
    },
    "Change clusters": {
        "apply": "changes.apply_fleet",
        "resize": "changes.resize_clusters",
        "replace": "changes.replace_instance",
        "rebalance": "changes.rebalance_clusters",
        "verify": "verify.verify_clusters",
        "throttle": "throttle.throttle_clusters",
        "backup": "backup.back_up_clusters",
        "restore": "backup.restore_cluster",
        "switchover": "changes.request_switchover",
        "failover": "changes.order_failover",
        "restart": "lifecycle.restart_clusters",
        "rotate-passwords": "lifecycle.rotate_passwords",
        "pause": "changes.pause_clusters",
        "resume": "changes.resume_clusters",
        "cancel": "changes.cancel_resizes",
        "rollout": "rollouts.rollout_group",
        "skip-wait": "maintenance.skip_waits",
        "hold": "maintenance.hold_instance",
        "unhold": "maintenance.end_hold",
        "resume-reader": "log_readers.resume_reader",
        "delete": "lifecycle.delete_cluster",
        "release": "lifecycle.release_cluster",
        "adopt": "adopt.adopt_clusters",
        "delete-orphan": "adopt.delete_orphan",
    },
    "Change hosts": {
        "cordon": "hosts.cordon_hosts",
        "uncordon": "hosts.uncordon_hosts",
        "drain": "hosts.drain_hosts",
        "retire": "hosts.retire_hosts",
    },
    "Administer": {
        "controller": "administration.start_controller",
        "agent": "administration.start_agent",
        "haproxy": "haproxy.follow_backends",
        "certificates": "certificates.certificates_group",
        "backup-key": "backup.backup_key_group",
        "store": "administration.store_group",
        "schema": "administration.print_schema",
        "completion": "administration.print_completion_script",
    },
    "Test": {"local": "local.local_group", "lab": "lab.lab_group"},
}
_COMMAND_PATHS = {name: path for commands in _SECTIONS.values() for name, path in commands.items()}


class _LazyGroup(click.Group):
    """Imports only the module of the invoked command, which keeps startup short."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_COMMAND_PATHS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _COMMAND_PATHS:
            return None
        module, _, attribute = _COMMAND_PATHS[cmd_name].partition(".")
        command: click.Command = getattr(importlib.import_module(f"ackctl.cli.{module}"), attribute)
        return command

    def resolve_command(
        self, ctx: click.Context, args: list[str]
    ) -> tuple[str | None, click.Command | None, list[str]]:
        if args[0] not in _COMMAND_PATHS and not ctx.resilient_parsing:
            raise click.NoSuchCommand(args[0], possibilities=list(_COMMAND_PATHS), ctx=ctx)
        return super().resolve_command(ctx, args)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        for title, names in _SECTIONS.items():
            commands = ((name, self.get_command(ctx, name)) for name in names)
            with formatter.section(title):
                formatter.write_dl(
                    [
                        (name.ljust(12), command.get_short_help_str(90))
                        for name, command in commands
                        if command
                    ]
                )


@click.group(
    cls=_LazyGroup, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 110}
)
@click.option(
    "--config", type=click.Path(), metavar="FILE", help=f"Client settings. Overrides {CONFIG_VARIABLE}."
)
@click.version_option(package_name="ackctl", message="%(prog)s %(version)s")
def root_group(config: str | None) -> None:
    """Resize semi-synchronous database clusters while they take writes.

    Exit codes: 0 done; 1 failed, blocked or timed out; 2 invalid input.
    """
    if config:
        os.environ[CONFIG_VARIABLE] = config


def main(arguments: list[str] | None = None) -> None:
    try:
        root_group(arguments, prog_name="ackctl")
    except (ValidationError, SettingsError, ApiError, CommandFailedError) as error:
        for line in str(error).splitlines():
            click.echo(f"{click.style('error:', fg='red')} {line}", err=True)
        sys.exit(_get_exit_code(error))


def _get_exit_code(error: Exception) -> int:
    if isinstance(error, ApiError):
        return EXIT_INVALID_INPUT if error.code in ("invalid", "not_found") else EXIT_FAILED
    return EXIT_FAILED if isinstance(error, CommandFailedError) else EXIT_INVALID_INPUT
