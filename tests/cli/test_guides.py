"""The commands of the guides, run from a built wheel outside the checkout."""

import os
import re
import secrets
import shlex
import ssl
import subprocess
import sys
import sysconfig
import urllib.request
import venv
from contextlib import ExitStack

import pytest
import redis

from ackctl.api import types as api
from ackctl.api.client import Client, read_client_settings
from ackctl.cli.main import root_group
from ackctl.config.limits import FleetLimits
from ackctl.config.spec import ClusterSpec, HostSpec, SimSettings
from ackctl.lab.waiting import wait_until
from tests.support.programs import CHECKOUT

HOSTS = ("db-01", "db-02", "db-03", "db-04")


def read_blocks(page, language="sh"):
    return re.findall(rf"```{language}\n(.*?)```", (CHECKOUT / "docs" / page).read_text(), re.DOTALL)


@pytest.fixture(scope="module")
def installation(tmp_path_factory):
    """A virtual environment with the wheel. It finds the dependencies, but not the editable install."""
    directory = tmp_path_factory.mktemp("installation")
    venv.create(directory, symlinks=True)
    (site_packages,) = directory.glob("lib/*/site-packages")
    pip = [sys.executable, "-m", "pip", "--quiet", "--disable-pip-version-check"]
    offline = ["--no-deps", "--no-index"]
    subprocess.run([*pip, "wheel", *offline, "--no-build-isolation", "-w", directory, CHECKOUT], check=True)
    subprocess.run(
        [*pip, "--python", directory / "bin/python", "install", *offline, *directory.glob("*.whl")],
        check=True,
    )
    (site_packages / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
    return directory


@pytest.fixture
def run_script(installation, tmp_path):
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    environment["PATH"] = f"{installation}/bin:{environment['PATH']}"

    def run(script):
        result = subprocess.run(
            ["bash", "-exc", script], cwd=tmp_path, env=environment, capture_output=True, text=True
        )
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    assert run("python -c 'import ackctl; print(ackctl.__file__)'").startswith(str(installation))
    return run


def test_operations_guide(run_script, tmp_path):
    (tmp_path / "examples").symlink_to(CHECKOUT / "examples")
    script = "".join(read_blocks("operations.md")).replace("/tmp/fleet", str(tmp_path / "fleet"))
    output = run_script(f"trap 'ackctl local down --dir fleet' ERR\n{script}")
    assert "drained: host-1, host-2" in output
    assert re.search(r"orders-us is ready: primary=\S+ replicas=3 ack_count=1", output)


class Deployment:
    """The machines of the deployment guide as loopback addresses, with the commands of the systemd units."""

    def __init__(self, directory, installation, cleanup):
        self._directory, self._installation, self._cleanup = directory, installation, cleanup
        subnet = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
        self.addresses = {
            name: f"{subnet}.{number}" for number, name in enumerate((*HOSTS, "ctl-01"), start=1)
        }
        self._host_expression = f"{subnet}.${{name#db-0}}"
        self._processes = {}

    def translate_text(self, text, machine="ctl-01"):
        for name, address in (*self.addresses.items(), ("$name", self._host_expression)):
            text = text.replace(f"{name}.example.com", address)
        text = text.replace("/etc/ackctl/agent.toml", f"/etc/ackctl/{machine}.toml")
        text = text.replace("/etc/ackctl", f"{self._directory}/pki").replace(
            "/opt/ackctl", str(self._installation)
        )
        return text.replace("/var/lib/ackctl", f"{self._directory}/{machine}").replace(
            'engine = "mysql"', 'engine = "sim"'
        )

    def write_settings(self):
        for kind, machine in (
            ("controller", "ctl-01"),
            ("client", "ctl-01"),
            *(("agent", host) for host in HOSTS),
        ):
            text = (CHECKOUT / f"deploy/settings/{kind}.toml").read_text().replace("db-01", machine)
            name = machine if kind == "agent" else kind
            (self._directory / f"pki/{name}.toml").write_text(self.translate_text(text, machine))
        (self._directory / "ctl-01-controller").mkdir()

    def get_unit_command(self, unit, directive, machine):
        text = (CHECKOUT / f"deploy/systemd/ackctl-{unit}.service").read_text()
        return shlex.split(
            self.translate_text(re.search(rf"^{directive}=(.*)", text, re.MULTILINE)[1], machine)
        )

    def start_daemon(self, machine):
        command = self.get_unit_command("agent" if machine in HOSTS else "controller", "ExecStart", machine)
        self._processes[machine] = subprocess.Popen(command, cwd="/")
        self._cleanup.callback(self.stop_machine, machine)

    def stop_daemon(self, machine):
        process = self._processes.pop(machine)
        process.terminate()
        assert process.wait(60) == 0

    def stop_machine(self, machine):
        if machine not in self._processes:
            return
        try:
            self.stop_daemon(machine)
        finally:
            if machine in HOSTS:
                subprocess.run(self.get_unit_command("instances", "ExecStop", machine), check=True)


def connect_to_primary(status):
    (primary,) = (instance for instance in status.instances if instance.role == "primary")
    host, _, port = primary.address.partition(":")
    return primary.host, redis.Redis(host, int(port), retry=None, single_connection_client=True)


def test_deployment_guide(run_script, installation, tmp_path):
    def run_block(keyword, page="deployment.md"):
        (block,) = (block for block in read_blocks(page) if keyword in block)
        return run_script(deployment.translate_text(f"export ACKCTL_CONFIG=/etc/ackctl/client.toml\n{block}"))

    def get_status():
        return client.call(api.STATUS, api.Selection()).clusters[0]

    with ExitStack() as cleanup:
        deployment = Deployment(tmp_path, installation, cleanup)
        run_block("certificates init")
        deployment.write_settings()
        for machine in (*HOSTS, "ctl-01"):
            deployment.start_daemon(machine)
        (tmp_path / "fleet.toml").write_text(
            deployment.translate_text(read_blocks("deployment.md", "toml")[0])
        )
        run_script("ackctl wait --config pki/client.toml --timeout 120")
        assert "payments is ready" in run_block("ackctl apply")
        client = Client(read_client_settings(tmp_path / "pki/client.toml"))
        assert client.call(api.EVENTS, api.EventsRequest(cluster="payments")).events[0].actor == "alice"
        assert b"renderCluster" in read_as_prometheus(
            tmp_path / "pki", deployment.addresses["ctl-01"], "dashboard/main.js"
        )

        host, connection = connect_to_primary(get_status())
        cleanup.enter_context(connection)
        run_block("store backup", "store.md")
        for machine in (host, "ctl-01"):
            deployment.stop_daemon(machine)
            assert connection.set(machine, "written while it is stopped")
            deployment.start_daemon(machine)
            run_script("ackctl wait --config pki/client.toml --timeout 120")

        deployment.stop_daemon("ctl-01")
        run_block("store restore", "recovery.md")
        deployment.start_daemon("ctl-01")
        wait_until(lambda: get_status().reason_code == "adoption_required", "the need for adoption")
        run_block("ackctl apply", "recovery.md")
        assert "payments is ready" in run_block("ackctl adopt", "recovery.md")
        assert connection.set("last", "written on the first connection")

        deployment.stop_machine(host)
        wait_until(
            lambda: (status := get_status()).primary != "payments-1" and status.is_gate_open, "a failover"
        )
        with connect_to_primary(get_status())[1] as new_connection:
            assert all(new_connection.mget(host, "ctl-01", "last"))


def read_as_prometheus(directory, address, path):
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "prometheus.pem", directory / "prometheus.key")
    headers = {"Authorization": f"Bearer {(directory / 'read-only.token').read_text().strip()}"}
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    with opener.open(urllib.request.Request(f"https://{address}:7300/{path}", headers=headers)) as response:
        return response.read()


def test_reference_names_every_command_and_fleet_key():
    text = "".join(
        (CHECKOUT / "docs" / page).read_text() for page in ("reference.md", "development/simulator.md")
    )
    keys = [
        key
        for struct in (ClusterSpec, HostSpec, FleetLimits, SimSettings)
        for key in struct.__struct_fields__
    ]
    assert [
        name for name in (*root_group.list_commands(None), *keys) if not re.search(rf"[`.]{name}\b", text)
    ] == []
