"""A closed gate stops only writes, and both the writer and the operator learn why."""

import re

import pymysql
import pytest

from ackctl.lab.waiting import wait_until
from benchmarks.clients.deployment import CLUSTER, run_haproxy
from tests.support.fleet_files import format_fleet_file
from tests.support.programs import find_utility

pytestmark = pytest.mark.mysql

TIMEOUT = 180


def test_replica_serves_and_writer_gets_the_cause_until_the_suggested_command(start_fleet):
    fleet = start_fleet(format_fleet_file(engine="mysql", replicas=2, ack_count=2, ack_floor=2), host_count=3)
    with run_haproxy(fleet, find_utility("haproxy")) as deployment:
        status = fleet.wait_for_status(CLUSTER, lambda status: status.state == "ready")
        lost_replica = next(instance for instance in status.instances if instance.role == "replica")
        fleet.kill_nodes([fleet.layout.get_node(lost_replica.host)])

        def has_refusal():
            try:
                deployment.primary.run_query("SELECT 1")
            except pymysql.MySQLError as error:
                return error.args[0] == 3032 and "required acks=2, available acks=1" in error.args[1]
            return False

        # The refusal begins after the time at which a replica without a controller stops serving.
        wait_until(has_refusal, "the cause of the closed gate", TIMEOUT)
        status = fleet.wait_for_status(CLUSTER, lambda status: status.reason_code == "no_capacity")
        wait_until(lambda: deployment.replicas.reaches_server(is_read_only=True), "a read", TIMEOUT)

        status = fleet.wait_for_status(CLUSTER, lambda status: "--ack-floor" in (status.next_action or ""))
        fleet.run_command(*re.search(r"`ackctl (resize .*?)`", status.next_action)[1].split())
        wait_until(lambda: deployment.primary.reaches_server(is_read_only=False), "an open gate", TIMEOUT)
