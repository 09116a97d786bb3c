"""Runs `ackctl adopt --server` and reads its report."""

import json
import subprocess

from ackctl.lab.fleet import LocalFleet
from tests.support.foreign_cluster import ForeignServer


def run_adopt(
    fleet: LocalFleet, servers: list[ForeignServer], *options: str, defers_restart: bool = True
) -> subprocess.CompletedProcess:
    """Most tests examine the servers that their former service has started."""
    options += ("--defer-restart",) if defers_restart else ()
    arguments = [f"--server={server.directory.name}={server.login_file}" for server in servers]
    return fleet.run_command("adopt", "payments", *arguments, *options, check=False)


def read_findings(result: subprocess.CompletedProcess) -> set[tuple[str, str, str]]:
    assert result.stdout, result.stderr
    findings = json.loads(result.stdout)["report"]["findings"]
    return {(finding["severity"], finding["code"], finding["host"]) for finding in findings}
