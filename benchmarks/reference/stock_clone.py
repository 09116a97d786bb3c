"""A peer of a growth's copy: MySQL's own CLONE INSTANCE over TLS at the same cap, with no relay."""

import json
import secrets
import subprocess
from pathlib import Path

from ackctl.lab.tools import find_program
from ackctl.lab.waiting import wait_until
from benchmarks.reference.fleet import SETUP_TIMEOUT
from benchmarks.reference.hosts import ROOT_DIRECTORY, Host

MIB = 1024**2


class StockRecipient:
    """An unmanaged server. A clone requires that it has a keyring, and can load the donor's plugins."""

    def __init__(self, host: Host, output_directory: Path) -> None:
        self._directory = host.directory / "stock"
        self._password = secrets.token_hex(12)
        program = find_program("mysqld").resolve()
        self._client_command = [program.with_name("mysql"), "--no-defaults", "--user=root"]
        socket_path = ROOT_DIRECTORY / "stock.socket"
        self._client_command.append(f"--socket={socket_path}")
        command = [
            *self._link_installation(program),
            "--user=root",
            "--character-set-server=utf8mb4",
            f"--datadir={self._directory / 'data'}",
            f"--log-error={output_directory / 'stock.log'}",
        ]
        subprocess.run(host.wrap_command([*command, "--initialize-insecure"]), check=True)
        options = [f"--socket={socket_path}", "--mysqlx=OFF", "--plugin-load=mysql_clone.so"]
        subprocess.Popen(host.wrap_command([*command, *options]))
        wait_until(socket_path.exists, f"the creation of {socket_path}", SETUP_TIMEOUT)

    def format_account_statement(self) -> str:
        return f"CREATE USER stock IDENTIFIED BY '{self._password}'; GRANT BACKUP_ADMIN ON *.* TO stock"

    def clone_instance(self, donor_address: str, rate: float, timeout: float) -> None:
        host, _, port = donor_address.rpartition(":")
        statements = (
            f"SET GLOBAL clone_valid_donor_list = '{donor_address}', "
            f"GLOBAL clone_max_network_bandwidth = {max(1, round(rate / MIB))};"
            f"CLONE INSTANCE FROM stock@'{host}':{port} IDENTIFIED BY '{self._password}' "
            f"DATA DIRECTORY = '{self._directory / 'copy'}' REQUIRE SSL"
        )
        subprocess.run(self._client_command, input=statements, text=True, check=True, timeout=timeout)

    def _link_installation(self, program: Path) -> list[str]:
        """mysqld reads its manifest beside argv[0], and the keyring its settings in plugin_dir."""
        directory, base_directory = self._directory, program.parents[1]
        (plugin_directory := directory / "plugin").mkdir(parents=True)
        for path in (base_directory / "lib/plugin").glob("*.so"):
            (plugin_directory / path.name).symlink_to(path)
        (directory / "mysqld").symlink_to(program)
        (directory / "mysqld.my").write_text(json.dumps({"components": "file://component_keyring_file"}))
        settings = {"path": str(directory / "keys.json"), "read_only": False}
        (plugin_directory / "component_keyring_file.cnf").write_text(json.dumps(settings))
        options = ["--no-defaults", f"--basedir={base_directory}", f"--plugin-dir={plugin_directory}"]
        return [str(directory / "mysqld"), *options]
