"""A private certificate authority for mutual TLS."""

import ipaddress
import re
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from ackctl.transport.files import create_private_file
from ackctl.transport.settings import SettingsError, TlsSettings

AUTHORITY_NAME = "ca"
AUTHORITY_VALIDITY = timedelta(days=3650)
CERTIFICATE_VALIDITY = timedelta(days=825)
CLOCK_SKEW_ALLOWANCE = timedelta(days=1)
_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._@-]{0,63}")


def create_authority(directory: Path, key: ec.EllipticCurvePrivateKey | None = None) -> Path:
    """Write ca.pem and ca.key in directory and return the path of ca.pem. Never overwrite."""
    key = key or ec.generate_private_key(ec.SECP256R1())
    subject = _create_subject("ackctl certificate authority")
    certificate = (
        _create_builder(subject, key, AUTHORITY_VALIDITY, is_authority=True)
        .issuer_name(subject)
        .sign(key, hashes.SHA256())
    )
    return _write_pair(directory, AUTHORITY_NAME, certificate, key)[0]


def issue_certificate(
    directory: Path, name: str, hosts: Sequence[str] = (), validity: timedelta = CERTIFICATE_VALIDITY
) -> TlsSettings:
    """Write NAME.pem and NAME.key, signed by the authority in directory. Never overwrite.

    name is the holder's identity in the event log. Without hosts the certificate is for a client only;
    with them it also identifies a server at those DNS names and IP addresses.
    """
    if not _NAME_PATTERN.fullmatch(name):
        raise SettingsError(f"certificate name={name!r} must match {_NAME_PATTERN.pattern}")
    authority, authority_key = _read_authority(directory)
    key = ec.generate_private_key(ec.SECP256R1())
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = _create_builder(_create_subject(name), key, validity, is_authority=False)
    if hosts:
        usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        builder = builder.add_extension(
            x509.SubjectAlternativeName(map(_convert_host, hosts)), critical=False
        )
    certificate = (
        builder.issuer_name(authority.subject)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()), critical=False
        )
        .sign(authority_key, hashes.SHA256())
    )
    certificate_path, key_path = _write_pair(directory, name, certificate, key)
    return TlsSettings(
        ca_file=str(_get_paths(directory, AUTHORITY_NAME)[0]),
        certificate_file=str(certificate_path),
        key_file=str(key_path),
    )


def create_pinned_certificate(seed: bytes) -> tuple[str, str]:
    """Return a self-signed PEM certificate and its key, which depend only on the 32 bytes of `seed`."""
    # 248 bits are always below the order of the curve.
    scalar = int.from_bytes(seed[:31]) + 1
    key = ec.derive_private_key(scalar, ec.SECP256R1())
    name = _create_subject("ackctl cluster")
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


def _create_subject(common_name: str) -> x509.Name:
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


def _get_paths(directory: Path, name: str) -> tuple[Path, Path]:
    return directory.absolute() / f"{name}.pem", directory.absolute() / f"{name}.key"


def _read_authority(directory: Path) -> tuple[x509.Certificate, ec.EllipticCurvePrivateKey]:
    certificate_path, key_path = _get_paths(directory, AUTHORITY_NAME)
    try:
        certificate = x509.load_pem_x509_certificate(certificate_path.read_bytes())
        key = serialization.load_pem_private_key(key_path.read_bytes(), password=None)
    except (OSError, ValueError, TypeError) as error:
        raise SettingsError(f"directory={directory} has no usable certificate authority: {error}") from error
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise SettingsError(f"{key_path} is not an elliptic curve key")
    return certificate, key


def _write_pair(
    directory: Path, name: str, certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey
) -> tuple[Path, Path]:
    certificate_path, key_path = _get_paths(directory, name)
    if certificate_path.exists() or key_path.exists():
        raise SettingsError(f"{certificate_path} or {key_path} already exists; move both or use another name")
    encoding = serialization.Encoding.PEM
    try:
        create_private_file(
            key_path,
            key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()),
        )
        certificate_path.write_bytes(certificate.public_bytes(encoding))
    except OSError as error:
        raise SettingsError(f"cannot write name={name} in directory={directory}: {error.strerror}") from error
    return certificate_path, key_path
