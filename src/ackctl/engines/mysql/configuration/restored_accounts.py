"""Lets the agent log in to a restored copy, whose accounts have the passwords of another cluster."""

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.connection.credentials import (
    ADMIN_USER,
    DBA_USER,
    MARKER_USER,
    ROOT_USER,
    derive_password,
)
from ackctl.engines.mysql.connection.password_hash import create_hash
from ackctl.engines.restored_copy import get_restore_marker_path


def format_password_resets(context: InstanceContext) -> str:
    """Return statements for `init_file`. Beside `DBA_USER`, root has an operator's password and keeps it."""
    if not get_restore_marker_path(context).exists():
        return ""
    script = "SET sql_log_bin = 0;\n"
    script += f"SET @has_dba = (SELECT COUNT(*) FROM mysql.user WHERE user = '{DBA_USER}');\n"
    for user, condition in ((ADMIN_USER, "TRUE"), (MARKER_USER, "TRUE"), (ROOT_USER, "NOT @has_dba")):
        script += (
            "UPDATE mysql.user SET plugin = 'caching_sha2_password', "
            f"authentication_string = '{create_hash(derive_password(context, user))}' "
            f"WHERE user = '{user}' AND host = 'localhost' AND {condition};\n"
        )
    return script
