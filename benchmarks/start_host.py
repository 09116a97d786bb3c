"""Run an agent or the controller of a benchmark fleet on this machine, with mutual TLS.

Every machine derives the same authority, token and MySQL account from ACKCTL_BENCHMARK_SECRET, so no file is
copied between them. DIRECTORY/client.toml has the settings for `benchmarks.mysql_hosts` and for `ackctl`.
"""

import argparse
import hmac
import os
import sys
from pathlib import Path

import msgspec
import tomli_w
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding

from ackctl.lab.local.mysql import ensure_application_account, get_bootstrap_path
from ackctl.lab.tools import find_program
from ackctl.transport.authority import AUTHORITY_NAME, issue_certificate
from ackctl.transport.certificates import encode_key, sign_authority
from ackctl.transport.files import write_private_file

SECRET_VARIABLE = "ACKCTL_BENCHMARK_SECRET"
PORTS = {"controller": 7300, "agent": 7400}
INSTANCE_PORT_RANGE = (7500, 7599)


def write_settings(directory: Path, host: str, controller_host: str, secret: str) -> None:
    def derive_secret(purpose: str) -> str:
        return hmac.digest(secret.encode(), purpose.encode(), "sha256").hex()[:48]

    # `create_authority` chooses a random subject, which the other machines would not know.
    key = ec.derive_private_key(int(derive_secret("authority"), 16), ec.SECP256R1())
    write_private_file(directory / f"{AUTHORITY_NAME}.key", encode_key(key))
    write_private_file(
        directory / f"{AUTHORITY_NAME}.pem",
        sign_authority("ackctl benchmark", key).public_bytes(Encoding.PEM),
    )
    write_private_file(directory / "token", derive_secret("token"))
    write_private_file(directory / "mysql.password", derive_secret("mysql")[:30])
    account = ensure_application_account(directory)
    with get_bootstrap_path(directory).open("a") as bootstrap_file:
        # The benchmark of a regrowth purges the log.
        bootstrap_file.write(f"GRANT RELOAD, BINLOG_ADMIN ON *.* TO {account.user};\n")
    tls = msgspec.to_builtins(issue_certificate(directory, host, [host]))
    security = {"token_file": str(directory / "token"), "tls": tls}
    settings = {
        "agent": {
            "state_directory": str(directory / "state"),
            "listen_address": f"{host}:{PORTS['agent']}",
            "bind_host": host,
            "port_range": INSTANCE_PORT_RANGE,
            "mysqld_path": str(find_program("mysqld")),
            "mysql_bootstrap_file": str(get_bootstrap_path(directory)),
        },
        "controller": {
            "name": host,
            "listen_address": f"{host}:{PORTS['controller']}",
            "store": {"kind": "sqlite", "path": str(directory / "store.db")},
            "agent_security": security,
        },
        "client": {
            "controllers": [f"{controller_host}:{PORTS['controller']}"],
            "mysql": msgspec.to_builtins(account),
        },
    }
    for name, table in settings.items():
        write_private_file(directory / f"{name}.toml", tomli_w.dumps({**table, "security": security}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=PORTS)
    parser.add_argument("directory", type=Path, help="for the settings and the data")
    parser.add_argument(
        "--host", required=True, help="the name or address at which others reach this machine"
    )
    parser.add_argument("--controller-host", required=True)
    options = parser.parse_args()
    directory = options.directory.absolute()
    path = directory / f"{options.role}.toml"
    if not path.exists():
        if not (secret := os.environ.get(SECRET_VARIABLE)):
            sys.exit(f"set {SECRET_VARIABLE} to the same random text on every machine")
        directory.mkdir(parents=True, exist_ok=True)
        write_settings(directory, options.host, options.controller_host, secret)
    os.execv(sys.executable, [sys.executable, "-m", "ackctl", options.role, "--config", path])


if __name__ == "__main__":
    main()
