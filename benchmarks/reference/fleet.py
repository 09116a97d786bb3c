"""The product under test, used only through its settings files, its CLI and the JSON of its API."""

import contextlib
import http.client
import json
import os
import site
import ssl
import subprocess
import sys
import sysconfig
import venv
from pathlib import Path
from typing import Any

import msgspec

from ackctl.lab.errors import LabError
from ackctl.lab.local.mysql import ensure_application_account, get_bootstrap_path
from ackctl.lab.local.nodes import write_toml_file
from ackctl.lab.tools import find_program
from ackctl.lab.waiting import wait_until
from ackctl.transport.authority import create_authority, issue_certificate
from ackctl.transport.headers import create_headers
from ackctl.transport.settings import SecuritySettings
from ackctl.transport.tls import create_context
from ackctl.transport.tokens import ensure_token
from benchmarks.reference.hosts import BRIDGE_ADDRESS, ROOT_DIRECTORY, Host
from benchmarks.reference.parameters import Parameters
from benchmarks.start_host import PORTS

Json = dict[str, Any]

CHECKOUT = Path(__file__).parents[2]
SETUP_TIMEOUT = 600.0


def find_interpreter(product: str | None, run_directory: Path) -> Path:
    """`product` is a virtual environment, a checkout, or a revision of this repository."""
    if product is None:
        return Path(sys.executable)
    directory = Path(product).absolute()
    if (directory / "pyvenv.cfg").exists():
        return directory / "bin/python"
    if not (directory / "src/ackctl").is_dir():
        (directory := run_directory / "product").mkdir()
        archive = subprocess.check_output(["git", "-C", CHECKOUT, "archive", product, "src"])
        subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    # PYTHONPATH would not reach a child process that clears its environment.
    venv.create(environment := run_directory / "venv", symlinks=True)
    packages = Path(sysconfig.get_path("purelib", "venv", {"base": str(environment)}))
    (packages / "product.pth").write_text("\n".join([str(directory / "src"), *site.getsitepackages()]))
    return environment / "bin/python"


class Fleet:
    def __init__(
        self, hosts: dict[str, Host], parameters: Parameters, interpreter: Path, output_directory: Path
    ) -> None:
        self.hosts = hosts
        self._controller: subprocess.Popen[bytes] | None = None
        self._agents: dict[str, subprocess.Popen[bytes]] = {}
        self.account = ensure_application_account(ROOT_DIRECTORY)
        self._parameters = parameters
        self._command = [str(interpreter), "-m", "ackctl"]
        self._output_directory = output_directory
        self._environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
        self._environment["ACKCTL_CONFIG"] = str(ROOT_DIRECTORY / "client.toml")
        create_authority(ROOT_DIRECTORY)
        self._security = self._create_security(BRIDGE_ADDRESS)
        assert self._security.tls
        self._tls_context = create_context(ssl.PROTOCOL_TLS_CLIENT, self._security.tls)

    def start(self) -> None:
        address = f"{BRIDGE_ADDRESS}:{PORTS['controller']}"
        security = {"security": self._security}
        write_toml_file(ROOT_DIRECTORY / "client.toml", security | {"controllers": [address]})
        store = {"kind": "sqlite", "path": str(ROOT_DIRECTORY / "store.db")}
        settings = {"name": "controller", "listen_address": address, "store": store}
        write_toml_file(path := ROOT_DIRECTORY / "controller.toml", settings | security)
        self._controller = self._spawn_process(
            "controller", [*self._command, "controller", "--config", str(path)]
        )
        for host in self.hosts.values():
            self._write_agent_settings(host)
            self.start_agent(host)
        wait_until(self._is_controller_listening, f"a listener on {address}", SETUP_TIMEOUT)

    def stop_controller(self) -> None:
        assert self._controller is not None
        self._controller.terminate()
        self._controller.wait()

    def declare_hosts(self) -> None:
        hosts = {
            name: {"address": f"{host.address}:{PORTS['agent']}", "zone": host.zone}
            | self._parameters.host_keys
            for name, host in self.hosts.items()
        }
        self.apply_tables({"hosts": hosts})
        wait_until(self._are_agents_reachable, "is_reachable=true for every host", SETUP_TIMEOUT)

    def start_agent(self, host: Host) -> None:
        command = [*self._command, "agent", "--config", ROOT_DIRECTORY / f"{host.name}.toml"]
        self._agents[host.name] = self._spawn_process(host.name, host.wrap_command(command))

    def run_command(self, *arguments: object) -> str:
        command = [*self._command, *map(str, arguments)]
        result = subprocess.run(command, env=self._environment, capture_output=True, text=True, check=False)
        if result.returncode:
            raise LabError(f"ackctl {arguments} exited with {result.returncode}: {result.stderr[-400:]}")
        return result.stdout

    def apply_tables(self, tables: Json) -> None:
        write_toml_file(path := ROOT_DIRECTORY / "fleet.toml", tables)
        self.run_command("apply", path)

    def call_api(self, path: str, body: Json | None = None) -> Json:
        connection = http.client.HTTPSConnection(
            BRIDGE_ADDRESS, PORTS["controller"], timeout=30, context=self._tls_context
        )
        with contextlib.closing(connection):
            headers = create_headers(self._security) | {"Content-Type": "application/json"}
            connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
            response = connection.getresponse()
            if response.status != http.HTTPStatus.OK:
                raise LabError(f"{path} answered {response.status}: {response.read()[:400]!r}")
            return msgspec.json.decode(response.read())

    def get_statuses(self) -> dict[str, Json]:
        return {status["name"]: status for status in self.call_api("/v1/status")["clusters"]}

    def wait_until_ready(self, timeout: float = SETUP_TIMEOUT) -> None:
        def list_reasons() -> dict[str, str]:
            return {name: item["reason"] for name, item in self.get_statuses().items() if not is_ready(item)}

        wait_until(lambda: not list_reasons(), lambda: f"state=ready: {list_reasons()}", timeout, 0.2)

    def restrict_placement(self, host_names: list[str]) -> None:
        self.call_api("/v1/uncordon", {"hosts": host_names})
        if other_names := [name for name in self.hosts if name not in host_names]:
            self.call_api("/v1/cordon", {"hosts": other_names})

    def _are_agents_reachable(self) -> bool:
        for name, agent in self._agents.items():
            self._require_running(name, agent)
        return all(host["is_reachable"] for host in self.call_api("/v1/fleet")["hosts"])

    def _require_running(self, name: str, process: subprocess.Popen[bytes] | None) -> None:
        if process and process.poll() is not None:
            raise LabError(
                f"{name} exited with {process.returncode}; see {self._output_directory}/{name}.log"
            )

    def _is_controller_listening(self) -> bool:
        self._require_running("controller", self._controller)
        with contextlib.suppress(OSError, LabError):
            return bool(self.call_api("/v1/fleet"))
        return False

    def _create_security(self, address: str) -> SecuritySettings:
        ensure_token(token_path := ROOT_DIRECTORY / "token")
        tls = issue_certificate(ROOT_DIRECTORY, address, [address])
        return SecuritySettings(token_file=str(token_path), tls=tls)

    def _write_agent_settings(self, host: Host) -> None:
        settings = {
            "state_directory": str(host.directory / "state"),
            "listen_address": f"{host.address}:{PORTS['agent']}",
            "bind_host": host.address,
            "mysqld_path": str(find_program("mysqld")),
            "mysql_bootstrap_file": str(get_bootstrap_path(ROOT_DIRECTORY)),
            "security": self._create_security(host.address),
        }
        write_toml_file(ROOT_DIRECTORY / f"{host.name}.toml", settings | self._parameters.agent_settings)

    def _spawn_process(self, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        with (self._output_directory / f"{name}.log").open("ab") as log:
            return subprocess.Popen(
                command, env=self._environment, stdout=log, stderr=log, cwd=ROOT_DIRECTORY
            )


def is_ready(status: Json) -> bool:
    return status["state"] == "ready" and status["completed_generation"] == status["generation"]


def get_primary(status: Json) -> Json:
    return next(instance for instance in status["instances"] if instance["name"] == status["primary"])
