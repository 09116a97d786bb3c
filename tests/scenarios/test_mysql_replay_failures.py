"""A restore whose archive fits neither the backup's data nor its spec."""

import json

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.engines.mysql.connection.sessions import connect_as_superuser
from ackctl.lab.waiting import wait_until
from ackctl.protocol.gtid import GtidSet
from tests.support.backups import TIMEOUT
from tests.support.fleet_files import format_fleet_file
from tests.support.scenario import CLUSTER
from tests.support.statements import run_as_administrator

pytestmark = pytest.mark.mysql


def run_archived_statement(fleet, statement):
    primary = fleet.wait_for_status(CLUSTER, lambda status: status.writes == "accepted", TIMEOUT).primary
    run_as_administrator(fleet, primary, statement, connect_as_superuser)
    executed_set = GtidSet.parse(run_as_administrator(fleet, primary, "SELECT @@gtid_executed")[0][0])

    def is_archived():
        listing = json.loads(fleet.run_command("backups", CLUSTER, "--json").stdout)
        return executed_set <= GtidSet.parse(listing["archived_set"])

    wait_until(is_archived, f"{executed_set} in the archive", TIMEOUT, 1.0)


def test_restore_has_later_encryption_and_blocks_at_a_refused_transaction(start_fleet, tmp_path):
    settings = {"engine": "mysql", "replicas": 1, "backup": {"url": (tmp_path / "backups").as_uri()}}
    fleet = start_fleet(format_fleet_file(**settings), host_count=4)
    fleet.wait_for_status(CLUSTER, lambda status: status.archive.restorable_since, TIMEOUT)
    mysql_settings = {"encryption": True, "options": SMALL_FOOTPRINT_OPTIONS}
    (path := tmp_path / "encrypted.toml").write_text(format_fleet_file(**settings, mysql=mysql_settings))
    fleet.run_command("apply", str(path), "--wait", timeout=TIMEOUT)
    run_archived_statement(
        fleet,
        "SET sql_log_bin = 0; CREATE TABLE app.unlogged (id INT PRIMARY KEY); "
        "SET sql_log_bin = 1; INSERT INTO app.unlogged VALUES (1)",
    )

    fleet.run_command("restore", "copy", "--from", CLUSTER, timeout=TIMEOUT)
    status = fleet.wait_for_status(
        "copy",
        lambda status: status.state == "blocked" or any(item.name != "copy-1" for item in status.instances),
        TIMEOUT,
    )
    assert (status.reason_code, status.primary) == ("restore_failed", None)
    assert "error 1146" in status.reason
    assert status.spec.mysql.encryption is True
