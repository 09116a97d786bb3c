"""Which options an adoption carries over, and how they change afterward."""

import shutil
from pathlib import Path

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.engines.mysql.configuration.imported import load_imported_server
from ackctl.transport.authority import create_authority, issue_certificate
from tests.support.adoption import run_adopt
from tests.takeover.test_foreign_cluster import adopt_servers

pytestmark = pytest.mark.mysql


def test_only_a_secret_option_is_a_blocker_and_its_value_is_not_reported(fleet, start_servers):
    primary, replica = servers = start_servers(1, 2)
    primary.kill()
    text = f"{primary.option_file.read_text()}password_history = 5\ndisconnect_on_expired_password = ON\n"
    primary.option_file.write_text(text)
    primary.start()
    primary.wait_until_running()
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    result = run_adopt(fleet, servers, "--dry-run")
    assert result.returncode == 0 and 'password_history = "5"' in result.stdout

    primary.option_file.write_text(f"{text}loose_keyring_encrypted_file_password = Secret-1\n")
    result = run_adopt(fleet, servers)
    assert result.returncode == 1 and "keyring_encrypted_file_password is a secret" in result.stdout
    assert "Secret-1" not in result.stdout + result.stderr


def test_certificate_changes_only_after_every_member_trusts_its_authority(fleet, tmp_path):
    def apply_options(**paths):
        lines = (f'{name} = "{value}"\n' for name, value in (SMALL_FOOTPRINT_OPTIONS | paths).items())
        (path := tmp_path / "payments.toml").write_text(
            '[clusters.payments]\nengine = "mysql"\nreplicas = 2\nack_floor = 1\ndrain_timeout = "0s"\n'
            f'warm_up_timeout = "0s"\n[clusters.payments.mysql.options]\n{"".join(lines)}'
        )
        return fleet.run_command("apply", str(path), "--wait", check=False)

    create_authority(tmp_path / "own")
    tls = issue_certificate(tmp_path / "own", "database", hosts=["localhost"])
    own_files = {"ssl_cert": tls.certificate_file, "ssl_key": tls.key_file}
    assert apply_options().returncode == 0
    directory = fleet.get_instance("payments-1").directory / "run"
    (bundle := tmp_path / "bundle.pem").write_text(
        Path(tls.ca_file).read_text() + (directory / "cluster.pem").read_text()
    )
    present_files = {
        "ssl_cert": shutil.copy(directory / "cluster.pem", tmp_path / "own"),
        "ssl_key": shutil.copy(directory / "cluster.key", tmp_path / "own"),
    }
    for authority, paths in ((tls.ca_file, own_files), (bundle, own_files), (tls.ca_file, present_files)):
        assert "cannot replicate" in apply_options(ssl_ca=authority, **paths).stderr
    for paths in (present_files, own_files):
        assert (result := apply_options(ssl_ca=bundle, **paths)).returncode == 0, result.stderr
        fleet.run_command("restart", "payments", "--wait")
    assert "cannot replicate" in apply_options().stderr
    assert apply_options(ssl_ca=tls.ca_file, **own_files).returncode == 0


def test_option_that_only_a_replica_has_is_ignored_by_a_release_that_lacks_it(fleet, start_servers):
    primary, replica = servers = start_servers(1, 2)
    replica.kill()
    replica.option_file.write_text(f"{replica.option_file.read_text()}net_write_timeout = 100\n")
    replica.start()
    replica.wait_until_running()
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    adopt_servers(fleet, servers)
    server = load_imported_server(fleet.get_instance("payments-2").directory / "run")
    assert server.add_own_options({}).get("loose_net_write_timeout") == "100"
    assert server.add_own_options({"net_write_timeout": "200"}).get("loose_net_write_timeout") is None
