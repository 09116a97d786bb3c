"""The commands of docs/rotation.md, on a fleet in which each machine has its own files."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.client import ApiError, Client, read_client_settings
from ackctl.lab.waiting import wait_until
from tests.cli.test_guides import HOSTS, Deployment, connect_to_primary, installation, read_blocks, run_script

__all__ = ["installation", "run_script"]

MACHINES = (*HOSTS, "ctl-01")
DISTRIBUTE_FUNCTION = """
export ACKCTL_CONFIG=pki/client.toml
distribute() {
  for machine in etc/*; do
    for file in "$@"; do
      if [ -e $machine/${file##*/} ]; then cp $file $machine; fi
    done
    sleep 0.2
  done
}
"""


def give_machines_their_own_files(directory):
    for machine in MACHINES:
        own_directory = directory / "etc" / machine
        own_directory.mkdir(parents=True)
        settings_path = directory / "pki" / f"{machine if machine in HOSTS else 'controller'}.toml"
        settings = settings_path.read_text()
        for path in (directory / "pki").iterdir():
            if str(path) in settings:
                shutil.copy(path, own_directory)
        settings_path.write_text(settings.replace(str(directory / "pki"), str(own_directory)))


def create_frozen_client(directory, name, token_name):
    """It keeps the files that its holder has now, apart from ca.pem."""
    settings = read_client_settings(directory / "pki/client.toml")
    copy = shutil.copytree(directory / "pki", directory / f"copy-{name}-{token_name}")
    tls = replace(settings.security.tls, certificate_file=f"{copy}/{name}.pem", key_file=f"{copy}/{name}.key")
    security = replace(settings.security, token_file=f"{copy}/{token_name}.token", tls=tls)
    return Client(replace(settings, security=security, retry_timeout=0))


def write_until_stopped(connection, is_stopped):
    write_count = 0
    while not is_stopped.wait(0.01):
        write_count += connection.set("key", write_count)
    return write_count


def test_every_credential_is_rotated_under_writes_and_during_a_clone(run_script, installation, tmp_path):
    def run_block(keyword, page="rotation.md"):
        (block,) = (block for block in read_blocks(page) if keyword in block)
        return run_script(DISTRIBUTE_FUNCTION + deployment.translate_text(block))

    def get_status(client):
        return client.call(api.STATUS, api.Selection()).clusters[0]

    def apply_fleet(settings, arguments):
        (tmp_path / "fleet.toml").write_text(fleet_text.replace("replicas = 2", settings))
        run_script(f"ackctl apply fleet.toml --config pki/client.toml {arguments}")

    with ExitStack() as cleanup:
        deployment = Deployment(tmp_path, installation, cleanup)
        run_block("certificates init", "deployment.md")
        deployment.write_settings()
        give_machines_their_own_files(tmp_path)
        for machine in MACHINES:
            deployment.start_daemon(machine)
        fleet_text = deployment.translate_text(read_blocks("deployment.md", "toml")[0])
        data_size = 'sim.data_size = "16MiB"\n'
        run_script("ackctl wait --config pki/client.toml --timeout 120")
        apply_fleet(f"{data_size}replicas = 2", "")
        run_script("ackctl adopt '*' --create --wait --config pki/client.toml")
        alice = Client(read_client_settings(tmp_path / "pki/client.toml"))
        first_sequence = alice.call(api.EVENTS, api.EventsRequest(cluster="payments")).events[-1].sequence
        connection = cleanup.enter_context(connect_to_primary(get_status(alice))[1])
        is_stopped = threading.Event()
        writes = cleanup.enter_context(ThreadPoolExecutor()).submit(
            write_until_stopped, connection, is_stopped
        )
        cleanup.callback(is_stopped.set)
        apply_fleet(f'{data_size}replicas = 3\nmax_clone_rate = "10kB/s"', "")
        wait_until(lambda: get_status(alice).instances[-1].state == "cloning", "a clone")

        run_block("issue bob")
        revoked_clients = [
            create_frozen_client(tmp_path, *names) for names in (("bob", "operator"), ("alice", "bob"))
        ]
        former_alice = create_frozen_client(tmp_path, "alice", "operator")
        assert all(map(get_status, revoked_clients))
        run_block("revoke bob")
        for client, expected_message in zip(revoked_clients, ("bob.pem is revoked", "token"), strict=True):
            with pytest.raises(ApiError, match=expected_message):
                get_status(client)
        assert get_status(former_alice)
        for keyword in ("old=", "renew db-01", "--superseded", "rotate-authority"):
            run_block(keyword)
        with pytest.raises(ApiError):
            get_status(former_alice)

        # The controller replaces its streams from the retired authority, and has no observation meanwhile.
        wait_until(lambda: get_status(alice).instances[-1].state == "cloning", "the running clone")
        apply_fleet(f"{data_size}replicas = 3", "--wait")
        is_stopped.set()
        assert writes.result() > 0
        events = alice.call(api.EVENTS, api.EventsRequest(cluster="payments")).events
        kinds = [event.kind for event in events if event.sequence > first_sequence]
        assert kinds.count("start_clone") == 1 and "start_failover" not in kinds
