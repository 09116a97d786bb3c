"""Machines that derive their settings from one secret must trust each other."""

import pytest
from cryptography import x509
from cryptography.exceptions import InvalidSignature

from benchmarks.start_host import write_settings


def test_authority_of_each_machine_has_issued_the_certificates_of_those_with_its_secret(tmp_path):
    def read_certificate(host, name):
        return x509.load_pem_x509_certificate((tmp_path / host / f"{name}.pem").read_bytes())

    for host, secret in (("db-1", "shared"), ("db-2", "shared"), ("db-3", "other")):
        (tmp_path / host).mkdir()
        write_settings(tmp_path / host, host, "db-1", secret)
    read_certificate("db-2", "db-2").verify_directly_issued_by(read_certificate("db-1", "ca"))
    with pytest.raises(InvalidSignature):
        read_certificate("db-3", "db-3").verify_directly_issued_by(read_certificate("db-1", "ca"))
