"""Account names, and the passwords and TLS certificate that every agent derives from the cluster secret."""

import hmac

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.configuration.options import REPLICA_USER_PREFIX
from ackctl.transport.certificates import create_pinned_certificate

ROOT_USER = "root"
ADMIN_USER = "ackctl_admin"
MARKER_USER = "ackctl_marker"
CLONE_USER = "ackctl_clone"
MAX_PASSWORD_LENGTH = 32
"""The limit of SOURCE_PASSWORD."""


def _derive_key(context: InstanceContext, purpose: str) -> bytes:
    return hmac.digest(context.cluster_secret.encode(), f"mysql:{purpose}".encode(), "sha256")


def derive_password(context: InstanceContext, user: str) -> str:
    """The prefix has each character class that the validate_password component requires."""
    return f"Aa1-{_derive_key(context, f'password:{user}').hex()}"[:MAX_PASSWORD_LENGTH]


def derive_replica_password(context: InstanceContext, user: str, *, is_stored: bool) -> str:
    """Release 0.2 stored its password in data directories. The other one exists only in a server's memory."""
    return derive_password(context, user if is_stored else f"{user}:memory")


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
    """Return the PEM certificate and key. Both are identical on every host, so peers can pin them."""
    return create_pinned_certificate(_derive_key(context, "certificate"))
