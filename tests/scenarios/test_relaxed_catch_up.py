"""A replica that catches up without fsyncs."""

from asyncmy.errors import OperationalError

from ackctl.agent.replica.replica_monitor import MIN_BATCHED_BACKLOG_COUNT
from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from ackctl.protocol.gtid import GtidSet
from ackctl.sim.faults import call_admin
from tests.support.scenario import TIMEOUT

MARKER_NAME = ".ackctl-unsynced"
RUNNING_APPLIER_ERROR = 3085


def try_set_delay(scenario, name):
    """The agent can start the stopped applier between the two statements."""
    scenario.run_as_root(name, "STOP REPLICA SQL_THREAD")
    try:
        scenario.run_as_root(name, "CHANGE REPLICATION SOURCE TO SOURCE_DELAY = 86400")
    except OperationalError as error:
        if error.args[0] != RUNNING_APPLIER_ERROR:
            raise
        return False
    return True


def assert_syncs(scenario, name, sync_binlog, flush_log):
    """The subquery fails if it has two rows."""
    if scenario.engine == "mysql":
        condition = f"(@@sync_binlog, @@innodb_flush_log_at_trx_commit) != ({sync_binlog}, {flush_log})"
        condition += " OR @@sync_binlog > @@replica_preserve_commit_order"
        scenario.run_as_root(name, f"SELECT (SELECT 1 UNION SELECT 2 WHERE {condition})")


def test_unsynced_copy_survives_a_crash_but_not_a_power_loss(start_scenario):
    with start_scenario() as scenario:
        name = scenario.replicas[0]
        marker_path = scenario.fleet.get_instance(name).data_directory / MARKER_NAME

        def get_replica(status):
            return next(instance for instance in status.instances if instance.name == name)

        def restart_far_behind():
            """Return the fault that keeps the replica from catching up."""
            count = len(scenario.get_events("relax_syncs"))
            restart_count = len(scenario.get_events("register_incarnation"))
            with scenario.inject(faults.Partition(name, peers=scenario.primary)):
                scenario.inject(faults.Kill(name))
                scenario.wait_for_events("register_incarnation", restart_count + 1)
                lock = scenario.inject(faults.HoldReadLock(name))
            scenario.wait_for_events("relax_syncs", count + 1)
            wait_until(marker_path.exists, "the marker of unsynced writes", TIMEOUT)
            lag = get_replica(scenario.get_status()).lag_seconds or 0
            status = scenario.wait_for_status(lambda status: (get_replica(status).lag_seconds or 0) > lag + 1)
            assert not get_replica(status).acking
            assert_syncs(scenario, name, 0, 2)
            return lock

        with restart_far_behind():
            scenario.inject(faults.Kill(name))
        scenario.wait_for_events("mark_durable")
        assert get_replica(scenario.wait_until_ready()).acking and not marker_path.exists()
        assert_syncs(scenario, name, 1, 1)
        assert not scenario.get_events("schedule_replacement")

        with restart_far_behind():
            scenario.inject(faults.PowerLoss(f"host:{name}")).heal()
        details = scenario.wait_for_events("schedule_replacement")[0].details
        assert (details["instance"], details["cause"]) == (name, "wiped")


def test_restarted_replica_applies_its_backlog_in_batches_and_counts_again(start_scenario):
    with start_scenario(rate=1000.0) as scenario:
        name = scenario.replicas[0]

        def read_sim_status():
            return call_admin(scenario.fleet.get_instance(name).runtime_directory, "read_status")

        with scenario.inject(faults.Partition(name, peers=scenario.primary)):
            scenario.inject(faults.Kill(name))
            scenario.wait_for_events("register_incarnation")
            scenario.wait_for_writes(2 * MIN_BATCHED_BACKLOG_COUNT)
            if scenario.engine == "sim":
                stall = scenario.inject(faults.StallApplier(name))
            else:
                # Batches ignore this delay and end it.
                wait_until(lambda: try_set_delay(scenario, name), "a delayed applier", TIMEOUT)
                scenario.run_as_root(name, "START REPLICA SQL_THREAD")
        if scenario.engine == "sim":
            with stall:
                wait_until(lambda: not read_sim_status()["is_applier_ordered"], "batches", TIMEOUT)
        scenario.wait_for_events("mark_durable")
        assert all(item.acking for item in scenario.wait_until_ready().instances if item.name == name)
        if scenario.engine == "sim":
            purged_count = sum(
                last - first + 1 for _, spans in read_sim_status()["purged_set"][0] for first, last in spans
            )
        else:
            purged_count = len(GtidSet.parse(scenario.run_as_root(name, "SELECT @@gtid_purged")[0][0]))
        assert purged_count >= 2 * MIN_BATCHED_BACKLOG_COUNT
        assert not scenario.get_events("schedule_replacement") + scenario.get_events("drift")
        assert not scenario.finish()
