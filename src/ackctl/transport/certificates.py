"""Creates X.509 certificates, without I/O."""

import hashlib
import hmac
import ipaddress
import re
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from ackctl.transport.settings import SettingsError

AUTHORITY_VALIDITY = timedelta(days=3650)
PINNED_NAME = "ackctl cluster"
CLOCK_SKEW_ALLOWANCE = timedelta(days=1)


def generate_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    encoding = serialization.Encoding.PEM
    return key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def sign_authority(name: str, key: ec.EllipticCurvePrivateKey) -> x509.Certificate:
    subject = create_subject(name)
    builder = _create_builder(subject, key, AUTHORITY_VALIDITY, is_authority=True)
    return builder.issuer_name(subject).sign(key, hashes.SHA256())


def sign_certificate(
    name: str,
    hosts: Sequence[str],
    key: ec.EllipticCurvePrivateKey,
    validity: timedelta,
    authority: x509.Certificate,
    authority_key: ec.EllipticCurvePrivateKey,
) -> x509.Certificate:
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = _create_builder(create_subject(name), key, validity, is_authority=False)
    if hosts:
        usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        builder = builder.add_extension(
            x509.SubjectAlternativeName(map(_convert_host, hosts)), critical=False
        )
    return (
        builder.issuer_name(authority.subject)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()), critical=False
        )
        .sign(authority_key, hashes.SHA256())
    )


def list_hosts(certificate: x509.Certificate) -> list[str]:
    names = (item.value for item in certificate.extensions)
    return [
        str(host.value) for value in names if isinstance(value, x509.SubjectAlternativeName) for host in value
    ]


def create_pinned_certificate(seed: bytes, common_name: str = PINNED_NAME) -> tuple[str, str]:
    """Return a self-signed PEM certificate and its key, which depend only on the arguments.

    OpenSSL finds only one of two trusted certificates with the same `common_name`.
    """
    # 248 bits are always below the order of the curve.
    scalar = int.from_bytes(seed[:31]) + 1
    key = ec.derive_private_key(scalar, ec.SECP256R1())
    name = create_subject(common_name)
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
    return certificate.public_bytes(serialization.Encoding.PEM).decode(), encode_key(key).decode()


def derive_pinned_certificates(secrets: Sequence[str], original_secret: str, purpose: str) -> tuple[str, str]:
    """Return the PEM certificates of all `secrets`, and the key of the first."""
    pairs = []
    for secret in secrets:
        seed = hmac.digest(secret.encode(), purpose.encode(), "sha256")
        suffix = "" if secret == original_secret else f" {hashlib.sha256(seed).hexdigest()[:8]}"
        pairs.append(create_pinned_certificate(seed, PINNED_NAME + suffix))
    return "".join(certificate for certificate, _ in pairs), pairs[0][1]


def create_subject(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _create_builder(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, validity: timedelta, *, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(now + validity)
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _convert_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        if not re.fullmatch(r"(\*\.)?[A-Za-z0-9_.-]+", host):
            raise SettingsError(f"host={host!r} is neither a DNS name nor an IP address") from None
        return x509.DNSName(host)
