"""Expired revocation lists and authorities."""

from datetime import UTC, datetime, timedelta
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from ackctl.controller.monitoring.certificates import CertificateMonitor
from ackctl.transport import authority, certificates
from ackctl.transport.client import create_session
from ackctl.transport.files import write_private_file
from ackctl.transport.settings import SecuritySettings
from tests.transport.test_rotation import read_identity, serve_identities


def create_security(directory, next_update):
    """Return settings whose ca_file has a revocation list that ends at `next_update`."""
    path = authority.create_authority(directory)
    tls = authority.issue_certificate(directory, "server", ["127.0.0.1"])
    key = serialization.load_pem_private_key((directory / "ca.key").read_bytes(), None)
    issuer = x509.load_pem_x509_certificate(path.read_bytes()).subject
    builder = x509.CertificateRevocationListBuilder(issuer, next_update - timedelta(days=30), next_update)
    with Path(path).open("ab") as file:
        file.write(builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))
    write_private_file(directory / "token", "token-of-operator-alice alice\n")
    return SecuritySettings(token_file=str(directory / "token"), tls=tls)


@pytest.mark.parametrize("day_count", [7, -1])
async def test_revocation_list_is_monitored_and_admits_nobody_after_its_expiry(tmp_path, day_count):
    next_update = datetime.now(UTC).replace(microsecond=0) + timedelta(days=day_count)
    security = create_security(tmp_path, next_update)
    async with serve_identities(security) as url, create_session(security) as session:
        if day_count > 0:
            assert await read_identity(await session.ws_connect(url))
        else:
            with pytest.raises(aiohttp.ClientError, match="CRL has expired"):
                await session.ws_connect(url)
    settings = SimpleNamespace(security=security, agent_security=None, store=SimpleNamespace(tls=None))
    assert (
        CertificateMonitor(settings, {}).get_expiry_times()[security.tls.ca_file] == next_update.timestamp()
    )


def test_expired_authority_with_a_revocation_list_is_replaced(tmp_path, monkeypatch):
    authority.create_authority(tmp_path)
    authority.issue_certificate(tmp_path, "bob")
    authority.revoke_certificates(tmp_path, "bob")
    later_time = datetime.now(UTC) + certificates.AUTHORITY_VALIDITY + timedelta(days=2)
    monkeypatch.setattr(authority, "datetime", SimpleNamespace(now=lambda _: later_time))
    monkeypatch.setattr(certificates, "datetime", SimpleNamespace(now=lambda _: later_time))
    authority.rotate_authority(tmp_path)
    (remaining,) = authority.TrustBundle.read_file(authority.retire_authority(tmp_path)).authorities
    assert remaining.not_valid_after_utc > later_time
