"""Account names, and the passwords and TLS certificate that derive from the cluster's secrets."""

import hmac

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.connection.secret_file import read_secrets
from ackctl.transport.certificates import derive_pinned_certificates

ROOT_USER = "root"
DBA_USER = "ackctl_dba"
"""The account of root.cnf on a server whose root has an operator's password."""
SUPERUSER = "ackctl_superuser"
ADMIN_USER = "ackctl_admin"
MARKER_USER = "ackctl_marker"
CLONE_USER = "ackctl_clone"
MAX_PASSWORD_LENGTH = 32
"""The limit of SOURCE_PASSWORD."""


REPLICA_USER_PREFIX = "ackctl_replica_"
IS_REPLICA_USER = f"REGEXP_LIKE(user, '^{REPLICA_USER_PREFIX}[0-9]+$', 'c')"
IS_OWN_USER = (
    f"(user IN ('ackctl_admin', 'ackctl_clone', 'ackctl_fence', 'ackctl_gate', 'ackctl_marker') "
    f"OR {IS_REPLICA_USER})"
)
"""By exact name, because a DBA's account can have the same prefix."""


def derive_password(context: InstanceContext, user: str, secret: str | None = None) -> str:
    """The default is the secret in use. The prefix has each character class of validate_password."""
    # ackctl 0.2 stored the password of a replica account without this suffix in data directories.
    purpose = f"mysql:password:{user}{':memory' if user.startswith(REPLICA_USER_PREFIX) else ''}"
    key = hmac.digest((secret or read_secrets(context).accepted[0]).encode(), purpose.encode(), "sha256")
    return f"Aa1-{key.hex()}"[:MAX_PASSWORD_LENGTH]


def get_instance_number(context: InstanceContext, instance: str) -> int:
    cluster, _, number = instance.rpartition("-")
    if cluster != context.cluster or not number.isdecimal():
        raise EngineError(f"instance={instance!r} does not have the form {context.cluster}-NUMBER")
    return int(number)


def get_replica_user(context: InstanceContext, instance: str) -> str:
    return f"{REPLICA_USER_PREFIX}{get_instance_number(context, instance)}"


def get_replica_instance(context: InstanceContext, user: str) -> str:
    return f"{context.cluster}-{user.removeprefix(REPLICA_USER_PREFIX)}"


def derive_certificate(context: InstanceContext) -> tuple[str, str]:
    """Return the PEM certificates and key. Both are identical on every host, so peers can pin them."""
    return derive_pinned_certificates(
        read_secrets(context).accepted, context.cluster_secret, "mysql:certificate"
    )
