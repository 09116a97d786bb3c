"""The last copy has a backlog on which its applier keeps failing."""

import pytest

from ackctl.lab import faults
from tests.support.scenario import CLUSTER

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]


def test_accepted_data_loss_abandons_a_backlog_that_cannot_be_applied(start_scenario):
    with start_scenario(replicas=1, host_count=3) as scenario:
        (name,) = scenario.replicas
        with scenario.inject(faults.Pause("controllers")):
            scenario.run_as_root(
                scenario.primary,
                "SET sql_log_bin = OFF; CREATE DATABASE unlogged; SET sql_log_bin = ON; "
                "CREATE TABLE unlogged.items (id INT PRIMARY KEY)",
            )
            scenario.wait_for_writes()
            scenario.experiment.checker.record_fault(CLUSTER, name, destroys_data=True)
            scenario.inject(faults.Destroy(scenario.primary))
        scenario.wait_for_status(lambda status: status.state == "blocked")
        assert not scenario.get_events("relay_log_damaged")

        scenario.experiment.allows_loss = True
        scenario.fleet.run_command("failover", CLUSTER, "--accept-data-loss", check=False)
        (promotion,) = scenario.wait_for_events("promote_with_data_loss")
        assert promotion.details["abandoned_set"]
        assert scenario.wait_until_ready().primary == name
        scenario.wait_for_writes()
