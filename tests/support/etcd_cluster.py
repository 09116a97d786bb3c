"""Real etcd members on loopback."""

import atexit
import contextlib
import random
import shutil
import socket
import subprocess
from pathlib import Path

from ackctl.lab.local.layout import is_port_free
from ackctl.lab.tools import find_program
from ackctl.lab.waiting import wait_until
from ackctl.store import StoreSettings
from ackctl.transport.authority import create_authority, issue_certificate


def choose_free_ports(port_count: int) -> list[int]:
    """Choose below the ephemeral range, where no outbound connection can take a port during a restart.

    A UDP socket reserves each number until this process exits, so that no other worker chooses it
    while its server is starting or down.
    """
    ports: list[int] = []
    while len(ports) < port_count:
        port = random.SystemRandom().randrange(2000, 10_000)
        with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
            cleanup.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
            if is_port_free("127.0.0.1", port):
                atexit.register(cleanup.pop_all().close)
                ports.append(port)
    return ports


class EtcdCluster:
    def __init__(self, directory: Path, member_count: int = 1, uses_tls: bool = False) -> None:
        self._directory = directory
        self._program = find_program("etcd")
        addresses = [f"127.0.0.1:{port}" for port in choose_free_ports(2 * member_count)]
        self._peer_urls = [f"http://{address}" for address in addresses[member_count:]]
        self._tls_arguments = []
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        client_tls = None
        if uses_tls:
            create_authority(directory)
            client_tls = issue_certificate(directory, "controller")
            server_tls = issue_certificate(directory, "etcd", ["127.0.0.1"])
            self._tls_arguments = [
                "--client-cert-auth",
                f"--trusted-ca-file={server_tls.ca_file}",
                f"--cert-file={server_tls.certificate_file}",
                f"--key-file={server_tls.key_file}",
            ]
        self.settings = StoreSettings(kind="etcd", endpoints=tuple(addresses[:member_count]), tls=client_tls)

    def __enter__(self) -> "EtcdCluster":
        try:
            self.start_members()
        except BaseException:
            self.kill_members()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self.kill_members()

    def start_members(self) -> None:
        initial_cluster = ",".join(f"member-{index}={url}" for index, url in enumerate(self._peer_urls))
        log_paths = []
        for index, endpoint in enumerate(self.settings.endpoints):
            client_url = f"{'https' if self.settings.tls else 'http'}://{endpoint}"
            arguments = [
                f"--name=member-{index}",
                f"--data-dir={self._directory}/data/{index}",
                f"--listen-client-urls={client_url}",
                f"--advertise-client-urls={client_url}",
                f"--listen-peer-urls={self._peer_urls[index]}",
                f"--initial-advertise-peer-urls={self._peer_urls[index]}",
                f"--initial-cluster={initial_cluster}",
                *self._tls_arguments,
            ]
            log_paths.append(self._directory / f"member-{index}.log")
            with log_paths[-1].open("wb") as log_file:
                self.processes[index] = subprocess.Popen([self._program, *arguments], stderr=log_file)
        wait_until(
            lambda: all("ready to serve client requests" in path.read_text() for path in log_paths),
            lambda: f"etcd to serve: {log_paths[0].read_text()[-2000:]}",
        )

    def kill_members(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def back_up(self) -> None:
        self.kill_members()
        shutil.copytree(self._directory / "data", self._directory / "backup")
        self.start_members()

    def restore(self) -> None:
        self.kill_members()
        shutil.rmtree(self._directory / "data")
        shutil.copytree(self._directory / "backup", self._directory / "data")
        self.start_members()
