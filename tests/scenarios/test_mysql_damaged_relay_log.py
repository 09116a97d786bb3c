"""A power loss leaves a replica with a relay log that its applier cannot read."""

import pytest
from asyncmy.errors import MySQLError

from ackctl.engines.mysql.replica.damaged_relay_log import COPY_DIRECTORY_NAME
from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from tests.support.scenario import CLUSTER, SUCCESS, assert_throughout

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]

HEADER_EVENT_COUNT = 3
"""The replica's format description, its previous GTIDs, and the source's format description."""
READ_FAILURE_QUERY = (
    "SELECT 1 FROM performance_schema.replication_applier_status_by_coordinator "
    "WHERE last_error_number = 13121"
)


def damage_backlog(scenario, name):
    """Call while the controllers are paused. Return the damaged file once the applier has failed on it."""

    def has_read_failure():
        try:
            return scenario.run_as_root(name, READ_FAILURE_QUERY)
        except (OSError, MySQLError):
            return False

    def list_relay_logs():
        return sorted(scenario.fleet.get_instance(name).data_directory.glob("relay.0*"))

    def rotate_relay_log():
        """Return whether the new file starts with a transaction. MySQL's recovery can drop any other."""
        scenario.run_as_root(name, "FLUSH LOCAL RELAY LOGS")
        # The next successes that the load counts may all have committed before the FLUSH.
        assert scenario.write(scenario.primary) == SUCCESS
        scenario.wait_for_writes()
        query = f"SHOW RELAYLOG EVENTS IN '{list_relay_logs()[-1].name}' LIMIT {HEADER_EVENT_COUNT}, 1"
        [(_, _, event_type, *_)] = scenario.run_as_root(name, query)
        return event_type == "Gtid"

    with scenario.inject(faults.Pause(f"agent:{name}")):
        scenario.run_as_root(name, "STOP REPLICA SQL_THREAD")
        for _ in range(2):
            wait_until(rotate_relay_log, "a rotation between two transactions")
        *_, damaged_path, last_path = list_relay_logs()
        # The power loss halves the last file. If no transaction remains in it, MySQL cuts the damage off.
        min_size = 2 * last_path.stat().st_size
        wait_until(lambda: last_path.stat().st_size >= min_size, f"{min_size} bytes in {last_path.name}")
        with damaged_path.open("r+b") as relay_log:
            relay_log.seek(damaged_path.stat().st_size // 2)
            relay_log.write(bytes(512))
        scenario.inject(faults.PowerLoss(name)).heal()
    wait_until(has_read_failure, "the applier to fail")
    return damaged_path


def test_only_acker_receives_a_damaged_relay_log_again_without_a_clone(start_scenario):
    with start_scenario(replicas=1, host_count=3) as scenario:
        (name,) = scenario.replicas
        data_directory = scenario.fleet.get_instance(name).data_directory
        with scenario.inject(faults.Pause("controllers")):
            damaged_path = damage_backlog(scenario, name)
            # Without a source, the relay log can be the only copy of a write.
            assert_throughout(1, damaged_path.exists)

        scenario.wait_for_events("relay_log_damaged")
        scenario.wait_until_ready()
        scenario.wait_for_writes()
        wait_until(lambda: not (data_directory / COPY_DIRECTORY_NAME).exists(), "the deletion of the copies")
        assert not scenario.get_events("start_clone")


def test_accepted_data_loss_promotes_the_last_copy_without_its_unreadable_backlog(start_scenario):
    with start_scenario(replicas=1, host_count=3) as scenario:
        (name,) = scenario.replicas
        with scenario.inject(faults.Pause("controllers")):
            damaged_path = damage_backlog(scenario, name)
            scenario.experiment.checker.record_fault(CLUSTER, name, destroys_data=True)
            scenario.inject(faults.Destroy(scenario.primary))
        scenario.wait_for_status(lambda status: status.state == "blocked")
        assert damaged_path.exists()

        scenario.experiment.allows_loss = True
        scenario.fleet.run_command("failover", CLUSTER, "--accept-data-loss", check=False)
        (promotion,) = scenario.wait_for_events("promote_with_data_loss")
        assert promotion.details["abandoned_set"] and "known transactions" in promotion.message
        assert scenario.wait_until_ready().primary == name
        scenario.wait_for_writes()
        assert list(damaged_path.with_name(COPY_DIRECTORY_NAME).glob(f"*/{damaged_path.name}"))
