"""The command that lets a reader of the binary log continue after a failover."""

import math
import sys
import time
from pathlib import Path
from typing import Any

import click
from msgspec.structs import replace

from ackctl.api import types
from ackctl.api.client import Client, read_client_settings
from ackctl.cli import options, render


@click.command("resume-reader")
@options.cluster_argument
@click.option(
    "--gtid-set",
    required=True,
    metavar="SET",
    help="All that the stopped reader has received. - reads stdin.",
)
@click.option("--dry-run", is_flag=True, help="Print the result and record no event.")
@click.option("--wait", is_flag=True, help="Wait until the cluster has a primary.")
@options.timeout_option
@options.idempotency_option
@options.json_option
@options.config_option
def resume_reader(
    gtid_set: str, wait: bool, timeout: float | None, as_json: bool, config: Path | None, **fields: Any
) -> None:
    """Check a log reader that a failover has stopped, and print the GTID set with which it resumes."""
    options.check_wait_options(wait, timeout)
    settings = read_client_settings(config)
    client = Client(replace(settings, retry_timeout=math.inf) if wait else settings)
    request = types.ResumeReaderRequest(gtid_set=sys.stdin.read() if gtid_set == "-" else gtid_set, **fields)
    deadline = math.inf if timeout is None else time.monotonic() + timeout
    response = client.call(types.RESUME_READER, request, deadline=deadline)
    if as_json:
        click.echo(render.format_json(response))
        return
    action = f"add {response.missing_set} to its set" if response.missing_set else "it has every mark"
    click.echo(f"the reader has no discarded commit; {action}", err=True)
    click.echo(response.gtid_set)
