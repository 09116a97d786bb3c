"""A private certificate authority for mutual TLS, in one directory.

ca.pem lists the trusted authorities, newest first, and their revocation lists. ca.key belongs to the newest.
The directory `superseded` keeps earlier certificates, so that they can be revoked, and the previous ca.key.
"""

import re
import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from ackctl.transport import certificates
from ackctl.transport.files import create_private_file, write_private_file
from ackctl.transport.settings import SettingsError, TlsSettings

AUTHORITY_NAME = "ca"
CERTIFICATE_VALIDITY = timedelta(days=825)

_SUPERSEDED_DIRECTORY_NAME = "superseded"
_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._@-]{0,63}")
_REVOCATION_LIST_PATTERN = re.compile(rb"-----BEGIN X509 CRL-----.*?-----END X509 CRL-----", re.DOTALL)
_PEM = serialization.Encoding.PEM


@dataclass(frozen=True)
class TrustBundle:
    """The content of a ca_file."""

    authorities: list[x509.Certificate]
    revoked: frozenset[tuple[x509.Name, int]] = frozenset()
    """The issuer and the serial number of each revoked certificate."""
    revocation_expiries: tuple[datetime, ...] = ()
    """OpenSSL rejects every certificate of an authority whose revocation list has expired."""

    @classmethod
    def read_file(cls, path: Path) -> "TrustBundle":
        try:
            content = path.read_bytes()
            lists = list(map(x509.load_pem_x509_crl, _REVOCATION_LIST_PATTERN.findall(content)))
            revoked = frozenset((entries.issuer, item.serial_number) for entries in lists for item in entries)
            expiries = tuple(entries.next_update_utc for entries in lists if entries.next_update_utc)
            return cls(x509.load_pem_x509_certificates(content), revoked, expiries)
        except (OSError, ValueError) as error:
            raise SettingsError(f"{path} has no usable certificate authority: {error}") from error

    def has_issuer_of(self, certificate: x509.Certificate) -> bool:
        return any(authority.subject == certificate.issuer for authority in self.authorities)

    def has_withdrawn_trust(self, certificate: x509.Certificate, earlier: "TrustBundle") -> bool:
        """`earlier` accepted `certificate`. One from an intermediate authority can have any of its roots."""
        if (certificate.issuer, certificate.serial_number) in self.revoked:
            return True
        is_direct = earlier.has_issuer_of(certificate)
        return any(
            authority not in self.authorities and (authority.subject == certificate.issuer or not is_direct)
            for authority in earlier.authorities
        )


def _get_paths(directory: Path, name: str) -> tuple[Path, Path]:
    return directory.absolute() / f"{name}.pem", directory.absolute() / f"{name}.key"


def _get_archive_path(directory: Path, certificate: x509.Certificate, suffix: str) -> Path:
    return directory / _SUPERSEDED_DIRECTORY_NAME / f"{certificate.serial_number:x}{suffix}"


def _read_bundle(directory: Path) -> TrustBundle:
    return TrustBundle.read_file(_get_paths(directory, AUTHORITY_NAME)[0])


def _read_key(directory: Path, authority: x509.Certificate) -> ec.EllipticCurvePrivateKey:
    for path in (_get_paths(directory, AUTHORITY_NAME)[1], _get_archive_path(directory, authority, ".key")):
        try:
            key = serialization.load_pem_private_key(path.read_bytes(), password=None)
        except (OSError, ValueError, TypeError):
            continue
        if isinstance(key, ec.EllipticCurvePrivateKey) and key.public_key() == authority.public_key():
            return key
    raise SettingsError(f"directory={directory} has no usable key of {authority.subject.rfc4514_string()}")


def _write_bundle(directory: Path, bundle: TrustBundle) -> Path:
    """With one revocation list, OpenSSL requires an unexpired one of every authority."""
    blocks = [authority.public_bytes(_PEM) for authority in bundle.authorities]
    issued_at = datetime.now(UTC) - certificates.CLOCK_SKEW_ALLOWANCE
    for authority in bundle.authorities if bundle.revoked else ():
        entries = [
            x509.RevokedCertificateBuilder(serial_number, issued_at).build()
            for issuer, serial_number in bundle.revoked
            if issuer == authority.subject
        ]
        builder = x509.CertificateRevocationListBuilder(authority.subject, revoked_certificates=entries)
        expires_at = authority.not_valid_after_utc
        builder = builder.last_update(min(issued_at, expires_at)).next_update(expires_at)
        blocks.append(builder.sign(_read_key(directory, authority), hashes.SHA256()).public_bytes(_PEM))
    path = _get_paths(directory, AUTHORITY_NAME)[0]
    _write_certificates(path, b"".join(blocks))
    return path


def _write_certificates(path: Path, content: bytes) -> None:
    write_private_file(path, content, is_durable=True)
    path.chmod(0o644)


def _create_key_file(directory: Path, name: str, key: ec.EllipticCurvePrivateKey) -> None:
    certificate_path, key_path = _get_paths(directory, name)
    if certificate_path.exists() or key_path.exists():
        raise SettingsError(f"{certificate_path} or {key_path} already exists; renew it or use another name")
    try:
        create_private_file(key_path, certificates.encode_key(key))
    except OSError as error:
        raise SettingsError(f"cannot write name={name} in directory={directory}: {error.strerror}") from error


def _sign_authority(key: ec.EllipticCurvePrivateKey) -> x509.Certificate:
    """Revocation lists name their authority, so each has its own subject."""
    return certificates.sign_authority(f"ackctl certificate authority {secrets.token_hex(4)}", key)


def create_authority(directory: Path) -> Path:
    """Write ca.pem and ca.key in directory and return the path of ca.pem. Never overwrite."""
    key = certificates.generate_key()
    _create_key_file(directory, AUTHORITY_NAME, key)
    return _write_bundle(directory, TrustBundle([_sign_authority(key)]))


def rotate_authority(directory: Path) -> Path:
    """Add an authority, which signs every later certificate."""
    bundle, key = _read_bundle(directory), certificates.generate_key()
    if len(bundle.authorities) > 1:
        raise SettingsError(f"directory={directory} has a previous authority; retire it first")
    previous, authority = bundle.authorities[0], _sign_authority(key)
    # With both keys archived first, an interruption at any point leaves a usable directory.
    for certificate, private_key in ((previous, _read_key(directory, previous)), (authority, key)):
        if not (path := _get_archive_path(directory, certificate, ".key")).exists():
            create_private_file(path, certificates.encode_key(private_key))
    bundle_path = _write_bundle(directory, TrustBundle([authority, previous], bundle.revoked))
    _get_archive_path(directory, authority, ".key").replace(_get_paths(directory, AUTHORITY_NAME)[1])
    return bundle_path


def retire_authority(directory: Path) -> Path:
    """Stop trusting the previous authority, unless a current certificate depends on it."""
    bundle = _read_bundle(directory)
    remaining = TrustBundle(bundle.authorities[:1], bundle.revoked)
    if len(bundle.authorities) == 1:
        raise SettingsError(f"directory={directory} has no previous authority")
    paths = (path for path in directory.glob("*.pem") if path.stem != AUTHORITY_NAME)
    if names := sorted(path.stem for path in paths if not remaining.has_issuer_of(_read_certificate(path))):
        raise SettingsError(f"the previous authority has signed {', '.join(names)}; renew or revoke them")
    path = _write_bundle(directory, remaining)
    for authority in bundle.authorities[1:]:
        _get_archive_path(directory, authority, ".key").unlink(missing_ok=True)
    return path


def _read_certificate(path: Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(path.read_bytes())
    except (OSError, ValueError) as error:
        raise SettingsError(f"cannot read the certificate {path}: {error}") from error


def _validate_name(name: str) -> None:
    if not _NAME_PATTERN.fullmatch(name):
        raise SettingsError(f"certificate name={name!r} must match {_NAME_PATTERN.pattern}")
    if name == AUTHORITY_NAME:
        raise SettingsError(f"name={name} already exists as the authority; use another name")


def _sign_certificate(
    directory: Path, name: str, hosts: Sequence[str], validity: timedelta
) -> tuple[bytes, ec.EllipticCurvePrivateKey]:
    authority, key = _read_bundle(directory).authorities[0], certificates.generate_key()
    certificate = certificates.sign_certificate(
        name, hosts, key, validity, authority, _read_key(directory, authority)
    )
    return certificate.public_bytes(_PEM), key


def issue_certificate(
    directory: Path, name: str, hosts: Sequence[str] = (), validity: timedelta = CERTIFICATE_VALIDITY
) -> TlsSettings:
    """Write NAME.pem and NAME.key, signed by the authority in directory. Never overwrite.

    name is the holder's identity in the event log. Without hosts the certificate is for a client only;
    with them it also identifies a server at those DNS names and IP addresses.
    """
    _validate_name(name)
    content, key = _sign_certificate(directory, name, hosts, validity)
    _create_key_file(directory, name, key)
    certificate_path, key_path = _get_paths(directory, name)
    _write_certificates(certificate_path, content)
    return TlsSettings(
        ca_file=str(_get_paths(directory, AUTHORITY_NAME)[0]),
        certificate_file=str(certificate_path),
        key_file=str(key_path),
    )


def _archive_certificate(directory: Path, certificate: x509.Certificate) -> None:
    if not (path := _get_archive_path(directory, certificate, ".pem")).exists():
        create_private_file(path, certificate.public_bytes(_PEM))


def renew_certificate(directory: Path, name: str, validity: timedelta = CERTIFICATE_VALIDITY) -> Path:
    """Replace NAME.pem and NAME.key, for the same hosts. The earlier certificate stays valid."""
    _validate_name(name)
    certificate_path, key_path = _get_paths(directory, name)
    earlier = _read_certificate(certificate_path)
    content, key = _sign_certificate(directory, name, certificates.list_hosts(earlier), validity)
    _archive_certificate(directory, earlier)
    write_private_file(key_path, certificates.encode_key(key), is_durable=True)
    _write_certificates(certificate_path, content)
    return certificate_path


def revoke_certificates(directory: Path, name: str, *, keeps_current: bool = False) -> int:
    """Add the certificates of `name` to the revocation lists in ca.pem, and return their count."""
    _validate_name(name)
    bundle, current_paths = _read_bundle(directory), () if keeps_current else _get_paths(directory, name)
    paths = (*(directory / _SUPERSEDED_DIRECTORY_NAME).glob("*.pem"), *filter(Path.exists, current_paths[:1]))
    matches = [
        certificate
        for certificate in map(_read_certificate, paths)
        if certificate.subject == certificates.create_subject(name) and bundle.has_issuer_of(certificate)
    ]
    if not matches:
        kind = "superseded certificate" if keeps_current else "certificate"
        raise SettingsError(f"directory={directory} has no {kind} with name={name}")
    revoked = {(certificate.issuer, certificate.serial_number) for certificate in matches}
    _write_bundle(directory, TrustBundle(bundle.authorities, bundle.revoked | revoked))
    for certificate in matches:
        _archive_certificate(directory, certificate)
    for path in current_paths:
        path.unlink(missing_ok=True)
    return len(revoked)
