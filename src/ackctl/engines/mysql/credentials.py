"""Account names, and the passwords and TLS certificate that every agent derives from the cluster secret."""

import hmac
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.options import REPLICA_USER_PREFIX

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
    # 248 bits are always below the order of the curve.
    scalar = int.from_bytes(_derive_key(context, "certificate")[:31]) + 1
    key = ec.derive_private_key(scalar, ec.SECP256R1())
    name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "ackctl cluster")])
    certificate = (
        x509.CertificateBuilder()
        .subject_name(name)
        .issuer_name(name)
        .public_key(key.public_key())
        .serial_number(1)
        .not_valid_before(datetime(2020, 1, 1, tzinfo=UTC))
        .not_valid_after(datetime(2120, 1, 1, tzinfo=UTC))
        .sign(key, hashes.SHA256(), ecdsa_deterministic=True)
    )
    encoding = serialization.Encoding.PEM
    key_pem = key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return certificate.public_bytes(encoding).decode(), key_pem.decode()
