"""The commands of docs/recovery.md."""

import json
import subprocess

from tests.independent.experiment import Experiment
from tests.independent.fleet import ACKCTL, CLUSTER, TIMEOUT, wait_until


def run_store_command(experiment: Experiment, action: str, *options: str) -> None:
    directory = experiment.fleet.directory
    controller_config = directory / "nodes" / "controller-1" / "settings.toml"
    command = [ACKCTL, "store", action, directory.parent / "backup", "--config", controller_config, *options]
    subprocess.run(command, check=True, timeout=TIMEOUT)


def list_hosts(experiment: Experiment) -> list[dict]:
    return json.loads(experiment.fleet.run_command("hosts", "--json").stdout)["hosts"]


def apply_fleet_file(
    experiment: Experiment, hosts: list[dict], settings: str = "", **spec_overrides: int
) -> None:
    """Declare `hosts`, from `list_hosts`, and the cluster's last declared spec."""
    tables = {
        f"hosts.{host['name']}": {key: host[key] for key in ("address", "zone", "slots")} for host in hosts
    }
    spec = experiment.history.declared_spec | spec_overrides
    tables[f"clusters.{CLUSTER}"] = {"engine": experiment.engine, **spec}
    lines = []
    for name, table in tables.items():
        lines += [f"[{name}]", *(f"{key} = {json.dumps(value)}" for key, value in table.items())]
    experiment.fleet.fleet_file.write_text("\n".join([*lines, settings]))
    # `apply` waits for a silent host longer than the short request_timeout of `config_file`.
    config_file = experiment.fleet.directory / "client.toml"
    command = [ACKCTL, "apply", experiment.fleet.fleet_file, "--config", config_file]
    subprocess.run(command, check=True, timeout=TIMEOUT)


def wait_until_adopted(experiment: Experiment) -> None:
    """`adopt` is refused until the restarted instances and the reconnected hosts answer."""
    command = [ACKCTL, "adopt", CLUSTER, "--config", experiment.fleet.config_file]
    wait_until(lambda: subprocess.run(command, timeout=TIMEOUT).returncode == 0, "adopt succeeds")
