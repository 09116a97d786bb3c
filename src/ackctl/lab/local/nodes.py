"""The files and the command line of each controller, agent and store member."""

import contextlib
import hashlib
import http.client
import shutil
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import psutil
import tomli_w

from ackctl.api.client import ClientSettings
from ackctl.api.mysql_account import MysqlAccount
from ackctl.backup.keys import create_key_file
from ackctl.lab.local.launcher import write_clock_offset
from ackctl.lab.local.layout import Layout, Node
from ackctl.lab.local.mysql import get_bootstrap_path
from ackctl.lab.local.processes import find_spawned_process, spawn_process
from ackctl.lab.tools import find_program
from ackctl.store.settings import StoreSettings
from ackctl.transport.addresses import format_address
from ackctl.transport.files import write_private_file
from ackctl.transport.settings import SecuritySettings
from ackctl.transport.tokens import ensure_token

ACKCTL_COMMAND = (sys.executable, "-m", "ackctl")
SHARED_MEMORY_DIRECTORY = Path("/dev/shm")
MIN_MEMORY_SIZE = 256 * 1024**2
"""Each instance needs 13 MiB, so a container's default of 64 MiB could not start the fifth."""


def omit_nulls(value: Any) -> Any:
    """TOML has no null, so a setting that is None is left out."""
    if isinstance(value, dict):
        return {key: omit_nulls(item) for key, item in value.items() if item is not None}
    return value


def write_toml_file(path: Path, document: Any) -> None:
    write_private_file(path, tomli_w.dumps(omit_nulls(msgspec.to_builtins(document))))


@dataclass(frozen=True)
class NodeLauncher:
    directory: Path
    layout: Layout

    @property
    def client_config_path(self) -> Path:
        return self.directory / "client.toml"

    @property
    def sqlite_path(self) -> Path:
        return self.directory / "store" / "ackctl.db"

    @property
    def evidence_directory(self) -> Path:
        return self.directory / "evidence"

    @property
    def security(self) -> SecuritySettings:
        return SecuritySettings(token_file=str(self.directory / "operator.token"))

    @property
    def read_only_token_path(self) -> Path:
        return self.directory / "read-only.token"

    @property
    def backup_key_path(self) -> Path:
        return self.directory / "backup.key"

    @property
    def s3_settings_path(self) -> Path:
        return self.directory / "s3.toml"

    @property
    def temporary_directory(self) -> Path:
        """Holds the temporary tablespaces of encrypted instances. Mounting a tmpfs would need root."""
        digest = hashlib.sha256(bytes(self.directory.resolve())).hexdigest()[:16]
        return SHARED_MEMORY_DIRECTORY / f"ackctl-{digest}"

    def _prepare_temporary_directory(self) -> str | None:
        if not self.layout.mysqld_path or shutil.disk_usage(SHARED_MEMORY_DIRECTORY).total < MIN_MEMORY_SIZE:
            return None
        self.temporary_directory.mkdir(mode=0o700, exist_ok=True)
        return str(self.temporary_directory)

    def get_node_directory(self, node: Node) -> Path:
        return self.directory / "nodes" / node.name

    def get_data_directory(self, node: Node) -> Path:
        return self.get_node_directory(node) / "state"

    def get_config_path(self, node: Node) -> Path:
        return self.get_node_directory(node) / "settings.toml"

    def get_log_path(self, node: Node) -> Path:
        return self.get_node_directory(node) / "output.log"

    def get_clock_offset_path(self, node: Node) -> Path:
        return self.get_node_directory(node) / "clock_offset"

    def find_process(self, node: Node) -> psutil.Process | None:
        return find_spawned_process(self.get_node_directory(node) / "pid")

    def write_client_settings(self, mysql_account: MysqlAccount | None) -> None:
        controllers = tuple(node.address for node in self.layout.get_nodes("controller"))
        settings = ClientSettings(controllers=controllers, security=self.security, mysql=mysql_account)
        write_toml_file(self.client_config_path, settings)

    def spawn_node(self, node: Node) -> psutil.Process:
        ensure_token(self.security.token_file)
        self.get_data_directory(node).mkdir(mode=0o700, parents=True, exist_ok=True)
        if node.kind == "store":
            arguments = self._get_etcd_arguments(node)
        else:
            config_path = self.get_config_path(node)
            write_toml_file(config_path, self._get_settings(node))
            arguments = [*self.get_ackctl_command(node), node.kind, "--config", str(config_path)]
        records_evidence = self.layout.options.records_evidence
        environment = (
            {"ACKCTL_SIM_EVIDENCE_DIRECTORY": str(self.evidence_directory)} if records_evidence else {}
        )
        return spawn_process(
            arguments, self.get_log_path(node), self.get_node_directory(node) / "pid", environment
        )

    def is_serving(self, node: Node) -> bool:
        connection = http.client.HTTPConnection(node.host, node.port, timeout=2)
        try:
            if node.kind == "store":
                # An etcd member answers requests only with a quorum, which may need other members to start.
                connection.connect()
                return True
            connection.request("GET", "/healthz")
            return connection.getresponse().status == http.HTTPStatus.OK
        except (OSError, http.client.HTTPException):
            return False
        finally:
            connection.close()

    def get_store_settings(self) -> StoreSettings:
        if members := self.layout.get_nodes("store"):
            return StoreSettings(kind="etcd", endpoints=tuple(member.address for member in members))
        self.sqlite_path.parent.mkdir(mode=0o700, exist_ok=True)
        return StoreSettings(path=str(self.sqlite_path))

    def get_ackctl_command(self, node: Node) -> tuple[str, ...]:
        if not self.layout.options.injects_faults:
            return ACKCTL_COMMAND
        offset_path = self.get_clock_offset_path(node)
        if not offset_path.exists():
            write_clock_offset(offset_path, 0.0)
        return (sys.executable, "-m", "ackctl.lab.local.launcher", str(offset_path), "ackctl")

    def _get_settings(self, node: Node) -> dict[str, Any]:
        peer_host_map = {
            target.host: self.layout.get_proxy_host(node, target)
            for target in self.layout.get_proxied_targets(node)
        }
        settings = {"listen_address": node.address, "security": self.security, "peer_host_map": peer_host_map}
        with contextlib.suppress(FileExistsError):
            create_key_file(self.backup_key_path)
        settings["backup"] = {"key_file": str(self.backup_key_path), "s3_file": str(self.s3_settings_path)}
        if node.kind == "controller":
            ensure_token(self.read_only_token_path)
            security = msgspec.structs.replace(
                self.security, read_only_token_file=str(self.read_only_token_path)
            )
            endpoints = tuple(
                format_address(peer_host_map.get(member.host, member.host), member.port)
                for member in self.layout.get_nodes("store")
            )
            store = msgspec.structs.replace(self.get_store_settings(), endpoints=endpoints)
            return settings | {"name": node.name, "security": security, "store": store}
        return settings | {
            "state_directory": str(self.get_data_directory(node)),
            "bind_host": node.host,
            "cpu_shortage_percent": None if self.layout.options.admits_by_cpu else 100,
            "port_range": (node.first_extra_port, node.ports[-1]),
            "temporary_directory": self._prepare_temporary_directory(),
            "mysqld_path": self.layout.mysqld_path,
            "mysql_bootstrap_file": self.layout.mysqld_path and str(get_bootstrap_path(self.directory)),
        }

    def _get_etcd_arguments(self, node: Node) -> list[str]:
        peer_urls = {
            member.name: f"http://{member.host}:{member.first_extra_port}"
            for member in self.layout.get_nodes("store")
        }
        options = {
            "name": node.name,
            "data-dir": str(self.get_data_directory(node)),
            "listen-client-urls": f"http://{node.address}",
            "advertise-client-urls": f"http://{node.address}",
            "listen-peer-urls": peer_urls[node.name],
            "initial-advertise-peer-urls": peer_urls[node.name],
            "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
            "auto-compaction-mode": "revision",
            "auto-compaction-retention": "10000",
            "log-level": "warn",
        }
        return [str(find_program("etcd")), *(f"--{name}={value}" for name, value in options.items())]
