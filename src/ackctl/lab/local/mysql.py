"""What a local fleet adds for MySQL: the application's account and a small memory footprint."""

from pathlib import Path

import msgspec

from ackctl.api.mysql_account import MysqlAccount
from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import ClusterSpec
from ackctl.transport.files import create_private_file
from ackctl.transport.tokens import ensure_token


def get_bootstrap_path(directory: Path) -> Path:
    return directory / "bootstrap.sql"


def ensure_application_account(directory: Path) -> MysqlAccount:
    """Return the account, first writing the statements that create it in each new cluster."""
    account = MysqlAccount(user="app", password=ensure_token(directory / "mysql.password"), database="app")
    if not (path := get_bootstrap_path(directory)).exists():
        statements = (
            f"CREATE DATABASE {account.database};\n"
            f"CREATE USER {account.user} IDENTIFIED BY '{account.password}';\n"
            f"GRANT ALL ON {account.database}.* TO {account.user};\n"
        )
        create_private_file(path, statements.encode())
    return account


def reduce_footprint(spec: ClusterSpec) -> ClusterSpec:
    if spec.engine != "mysql":
        return spec
    settings = msgspec.structs.replace(spec.mysql, options=SMALL_FOOTPRINT_OPTIONS | spec.mysql.options)
    return msgspec.structs.replace(spec, mysql=settings)
