import pytest

from ackctl.backup.access import BackupAccess
from ackctl.backup.errors import BackupError
from ackctl.config.fleet_file import parse_fleet_file
from ackctl.config.spec import BackupSpec
from ackctl.config.validation import ValidationError

CLUSTER = '[clusters.a]\nengine = "sim"\nreplicas = 1\nack_floor = 1\n[clusters.a.backup]\n'


def parse_backup(text):
    return parse_fleet_file((CLUSTER + text).encode()).clusters["a"].backup


@pytest.mark.parametrize("url", ["s3://bucket", "s3://bucket/a/b/", "file:///var/backups"])
def test_fleet_file_declares_backups(url):
    assert parse_backup(f'url = "{url}"\nretention = "7d"') == BackupSpec(url=url, retention=7 * 86400)


@pytest.mark.parametrize(
    "url",
    ["", "/var/backups", "file://host/a", "file:///", "file:///a/../b", "s3://b/a?c", "s3://u:hidden@b"],
)
def test_invalid_url_is_refused(url):
    with pytest.raises(ValidationError, match=r"backup\.url=.* is invalid") as caught:
        parse_backup(f'url = "{url}"')
    assert "hidden" not in str(caught.value)


def test_access_errors_name_the_setting_and_no_secret(tmp_path):
    with pytest.raises(BackupError, match=r"backup\.key_file"):
        BackupAccess().open_repository("file:///a", "a", "1")
    (path := tmp_path / "s3.toml").write_text('access_key_id = "a"\nsecret_access_key = ["hidden"]')
    with pytest.raises(BackupError, match=r"backup\.s3_file") as caught:
        BackupAccess(s3_file=str(path)).open_store("s3://bucket")
    assert "hidden" not in str(caught.value)


@pytest.mark.parametrize("endpoint", ["", "127.0.0.1:9"])
def test_an_endpoint_that_is_no_url_is_refused(tmp_path, endpoint):
    """An empty one, as from a template, must not select Amazon's."""
    (path := tmp_path / "s3.toml").write_text(f'access_key_id = "a"\nsecret_access_key = "b"\n{endpoint = }')
    with pytest.raises(BackupError, match="an endpoint that starts with https://"):
        BackupAccess(s3_file=str(path)).open_store("s3://bucket")
