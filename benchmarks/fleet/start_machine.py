"""Run the programs of this machine's role in a deployed fleet (docs/development/multi-zone.md), as root."""

import argparse
import os
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path
from typing import Any

import tomli_w

from ackctl.lab.local.mysql import get_bootstrap_path
from ackctl.lab.open_files import raise_open_file_limit
from ackctl.lab.tools import find_program
from ackctl.transport.files import write_private_file
from benchmarks.fleet.inventory import list_hosts, read_inventory
from benchmarks.fleet.measurement import MEMORY_DIRECTORY
from benchmarks.start_host import PORTS, SECRET_VARIABLE, write_settings

ETCD_CLIENT_PORT, ETCD_PEER_PORT = 7379, 7380
INSTANCE_PORT_RANGE = (7500, 7999)
AGENT_NICE = -10
CHECKER_GRANTS = "GRANT PROCESS ON *.* TO app;\nGRANT SELECT ON performance_schema.processlist TO app;\n"


def read_tls_settings(directory: Path) -> dict[str, str]:
    return dict(tomllib.loads((directory / "client.toml").read_text())["security"]["tls"])


def write_fleet_settings(directory: Path, host: str, controller_hosts: list[str], secret: str) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    write_settings(directory, host, controller_hosts[0], secret)
    with get_bootstrap_path(directory).open("a") as bootstrap_file:
        bootstrap_file.write(CHECKER_GRANTS)
    endpoints = [f"{name}:{ETCD_CLIENT_PORT}" for name in controller_hosts]
    changes: dict[str, dict[str, Any]] = {
        "agent": {
            "port_range": INSTANCE_PORT_RANGE,
            "temporary_directory": tempfile.mkdtemp(prefix="ackctl-", dir=MEMORY_DIRECTORY),
        },
        "controller": {
            "store": {"kind": "etcd", "endpoints": endpoints, "tls": read_tls_settings(directory)}
        },
        "client": {"controllers": [f"{name}:{PORTS['controller']}" for name in controller_hosts]},
    }
    for name, table in changes.items():
        path = directory / f"{name}.toml"
        write_private_file(path, tomli_w.dumps(tomllib.loads(path.read_text()) | table))
    os.sync()


def start_etcd(directory: Path, host: str, controller_hosts: list[str]) -> None:
    options = {
        "name": host,
        "data-dir": str(directory / "etcd"),
        "listen-client-urls": f"https://0.0.0.0:{ETCD_CLIENT_PORT}",
        "advertise-client-urls": f"https://{host}:{ETCD_CLIENT_PORT}",
        "listen-peer-urls": f"https://0.0.0.0:{ETCD_PEER_PORT}",
        "initial-advertise-peer-urls": f"https://{host}:{ETCD_PEER_PORT}",
        "initial-cluster": ",".join(f"{name}=https://{name}:{ETCD_PEER_PORT}" for name in controller_hosts),
        "pre-vote": "true",
        "auto-compaction-mode": "revision",
        "auto-compaction-retention": "10000",
    }
    tls = read_tls_settings(directory)
    for prefix in ("", "peer-"):
        options |= {
            f"{prefix}cert-file": tls["certificate_file"],
            f"{prefix}key-file": tls["key_file"],
            f"{prefix}trusted-ca-file": tls["ca_file"],
            f"{prefix}client-cert-auth": "true",
        }
    with (directory / "etcd.log").open("a") as log_file:
        arguments = (f"--{name}={value}" for name, value in options.items())
        subprocess.Popen([find_program("etcd"), *arguments], stderr=log_file)


def raise_agent_priority() -> None:
    """Have the effect of deploy/systemd/ackctl-agent.service. The children start at nice 0."""
    os.sched_setscheduler(0, os.SCHED_OTHER | os.SCHED_RESET_ON_FORK, os.sched_param(0))
    os.setpriority(os.PRIO_PROCESS, 0, AGENT_NICE)
    if os.getsid(0) == os.getpid() and (path := Path("/proc/self/autogroup")).exists():
        path.write_text(str(AGENT_NICE))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inventory", type=Path, help="lines of `HOST ZONE ROLE`")
    parser.add_argument("directory", type=Path, help="for the settings and the data")
    parser.add_argument("--host", required=True, help="this machine's name in the inventory")
    parser.add_argument("--omit-etcd", action="store_true", help="restart only a controller")
    options = parser.parse_args()
    inventory, directory = read_inventory(options.inventory), options.directory.absolute()
    if (role := next((item.role for item in inventory if item.host == options.host), None)) is None:
        sys.exit(f"--host={options.host} is not in {options.inventory}")
    controller_hosts = list_hosts(inventory, "controller")
    if not (directory / "client.toml").exists():
        if not (secret := os.environ.get(SECRET_VARIABLE)):
            sys.exit(f"set {SECRET_VARIABLE} to the same random text on every machine")
        write_fleet_settings(directory, options.host, controller_hosts, secret)
    raise_open_file_limit()
    if role == "load":
        return
    if role != "controller":
        raise_agent_priority()
    elif not options.omit_etcd:
        start_etcd(directory, options.host, controller_hosts)
    command = "controller" if role == "controller" else "agent"
    path = directory / f"{command}.toml"
    os.execv(sys.executable, [sys.executable, "-m", "ackctl", command, "--config", path])


if __name__ == "__main__":
    main()
