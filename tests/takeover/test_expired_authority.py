"""The replacement of a cluster's authority that has already expired."""

import shutil
from datetime import timedelta
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import serialization

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.engines.mysql.configuration.imported import find_server_process
from ackctl.transport import certificates
from ackctl.transport.authority import create_authority, issue_certificate

pytestmark = pytest.mark.mysql


def create_tls_options(directory):
    create_authority(directory)
    tls = issue_certificate(directory, "database", hosts=["localhost"])
    return {"ssl_ca": tls.ca_file, "ssl_cert": tls.certificate_file, "ssl_key": tls.key_file}


def test_expired_authority_is_replaced_by_the_steps_that_apply_names(fleet, tmp_path, monkeypatch):
    def apply_options(options):
        lines = (f'{name} = "{value}"\n' for name, value in (SMALL_FOOTPRINT_OPTIONS | options).items())
        (path := tmp_path / "payments.toml").write_text(
            '[clusters.payments]\nengine = "mysql"\nreplicas = 2\nack_floor = 1\n'
            f"[clusters.payments.mysql.options]\n{''.join(lines)}"
        )
        return fleet.run_command("apply", str(path), "--wait", check=False)

    old_options, new_options = map(create_tls_options, (tmp_path / "old", tmp_path / "new"))
    assert apply_options(old_options).returncode == 0
    authority_path = Path(old_options["ssl_ca"])
    (name,) = x509.load_pem_x509_certificate(authority_path.read_bytes()).subject
    key = serialization.load_pem_private_key(authority_path.with_suffix(".key").read_bytes(), None)
    monkeypatch.setattr(certificates, "AUTHORITY_VALIDITY", timedelta(hours=-1))
    expired_authority = certificates.sign_authority(name.value, key)
    authority_path.write_bytes(expired_authority.public_bytes(serialization.Encoding.PEM))
    find_server_process(fleet.get_instance("payments-3").directory / "data").kill()
    fleet.wait_for_status("payments", lambda status: "SSL" in str(status))

    assert "overwrite those files" in apply_options(new_options).stderr
    for option, path in old_options.items():
        shutil.copy(new_options[option], path)
    fleet.run_command("rotate-passwords", "payments", "--wait")
    assert fleet.get_status("payments").state == "ready"
