"""Scenarios for encryption and rotation, under the conventions of `features.py`."""

import secrets
import subprocess
import time

import pytest

from tests.independent.clients import SESSION_ERRORS
from tests.independent.feature_run import FeatureRun
from tests.independent.fleet import ACKCTL, CLUSTER, wait_until
from tests.independent.production_load import VALUE_PREFIX

CLEAR_TEXT_NAMES = {"error.log"}  # From encryption.md.
DISTRIBUTION_DELAY = 3


def list_clear_text_files(run: FeatureRun) -> list[str]:
    """Search every file of the fleet, including logs, exports, bases and the store, for a row's value."""
    directories = [run.fleet.directory, *run.log_volumes]
    command = ["grep", "-rlsF", "--devices=skip", VALUE_PREFIX, *directories]
    paths = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    return [path for path in paths if not CLEAR_TEXT_NAMES & set(path.split("/"))]


def rotate_token(run: FeatureRun) -> None:
    """All nodes of a local fleet share one token file."""
    path = run.fleet.directory / "operator.token"
    old_token, new_token = path.read_text().strip(), secrets.token_urlsafe(32)
    old_path = path.with_name("old.token")
    for tokens in ([old_token, new_token], [new_token, old_token], [new_token]):
        old_path.write_text("".join(f"{token}\n" for token in tokens))
        old_path.chmod(0o600)
        old_path.replace(path)
        time.sleep(DISTRIBUTION_DELAY)
    old_path.write_text(old_token)
    old_path.chmod(0o600)
    config_file = run.fleet.config_file.with_name("old-client.toml")
    config_file.write_text(run.fleet.config_file.read_text().replace(str(path), str(old_path)))
    result = subprocess.run([ACKCTL, "status", "--config", config_file], capture_output=True, text=True)
    assert result.returncode and "token" in result.stderr, result


def rotate_master_keys(run: FeatureRun, primary: str, replicas: list[str]) -> None:
    run.query_as_root(primary, "ALTER INSTANCE ROTATE INNODB MASTER KEY")
    for name in (primary, *replicas):
        run.query_as_root(name, "ALTER INSTANCE ROTATE BINLOG MASTER KEY")
    run.count("master keys rotated")


def rotate_during_growth(run: FeatureRun) -> None:
    experiment, is_mysql = run.experiment, run.experiment.engine == "mysql"
    primary, replicas = experiment.get_members()
    old_login = run.read_root_login(primary) if is_mysql else {}
    with experiment.record_interval(run.history.healthy_intervals.append):
        experiment.resize(replicas=len(replicas) + 1)
        if is_mysql:
            run.fleet.run_command("rotate-passwords", CLUSTER)
        if run.is_encrypted:
            time.sleep(run.random.uniform(0, 3))
            rotate_master_keys(run, primary, replicas)
        if not run.has_random_faults or run.random.random() < 0.5:
            rotate_token(run)
        if not run.has_random_faults:
            run.recover()
    run.inject_random_faults(*run.list_instances())
    run.recover()
    run.count("rotation")
    if is_mysql and primary in run.list_instances():
        wait_until(lambda: run.read_root_login(primary) != old_login, "root.cnf has a new password")
        run.query_as_root(primary, "DO 0")
        with pytest.raises(SESSION_ERRORS, match="Access denied"):
            run.query_as_root(primary, "DO 0", old_login)
    if not run.has_random_faults:
        assert run.list_instances().keys() >= {primary, *replicas}, "a healthy copy was replaced"
    experiment.resize(replicas=len(replicas))
    run.recover()
    # Every server must start with the new keys and passwords.
    for name in list(run.list_instances()):
        run.inject("kill", name)
        run.recover()
    run.audit_copies(*run.list_instances())
