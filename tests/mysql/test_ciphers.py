"""A list of TLS 1.2 ciphers must fit the key of the cluster's certificate."""

from datetime import UTC, datetime

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import rsa

from ackctl.engines.mysql.configuration.option_check import find_option_error
from ackctl.transport import certificates

pytestmark = pytest.mark.mysql


@pytest.mark.parametrize(("key_type", "other_type"), [("RSA", "ECDSA"), ("ECDSA", "RSA")])
def test_ciphers_of_another_key_type_are_refused(mysqld_path, tmp_path, key_type, other_type):
    def find_error(cipher_type, version):
        options = dict.fromkeys(("ssl_ca", "ssl_cert", "ssl_key"), str(path))
        options |= {"tls_version": version, "ssl-cipher": f"ECDHE-{cipher_type}-AES128-GCM-SHA256"}
        return find_option_error(str(mysqld_path), options, ())

    key = rsa.generate_private_key(65537, 2048) if key_type == "RSA" else certificates.generate_key()
    name, validity = (
        certificates.create_subject("db"),
        (datetime(year, 1, 1, tzinfo=UTC) for year in (2020, 2120)),
    )
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, *validity).sign(
        key, hashes.SHA256()
    )
    path = tmp_path / "db.pem"
    path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM) + certificates.encode_key(key))

    assert f"the certificate's {key_type} key" in (find_error(other_type, "TLSv1.2") or "")
    assert find_error(key_type, "TLSv1.2") is None
    assert find_error(other_type, "TLSv1.2,TLSv1.3") is None
