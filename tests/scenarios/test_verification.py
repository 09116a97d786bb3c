"""A row changes on one copy without a transaction, under load, and the GTID sets stay equal."""

import json

import redis

from ackctl.lab import faults
from ackctl.transport.addresses import parse_address
from tests.support.scenario import CLUSTER, SHORT_DRAIN_TIMEOUT, SUCCESS


def get_table(scenario):
    return "app.single_write" if scenario.engine == "mysql" else "data"


def change_row(scenario, name):
    """Change the first row of a table, which the load never writes, once every copy has it."""
    if scenario.engine == "sim":
        with redis.Redis(*parse_address(scenario.addresses[scenario.primary]), protocol=2) as client:
            client.set("!first", "1")
    scenario.fleet.run_command("verify", CLUSTER, "--wait")
    scenario.inject(faults.ChangeRow(name, table=get_table(scenario)))


def run_verify(scenario, *arguments):
    return scenario.fleet.run_command("verify", CLUSTER, "--wait", *arguments, check=False)


def get_instances(status):
    return {instance.name: instance for instance in status.instances}


def test_verify_names_the_copy_and_the_table_and_the_copy_is_rebuilt(start_scenario):
    with start_scenario() as scenario:
        sound, wrong = scenario.replicas
        assert scenario.get_status().verified_at is None
        change_row(scenario, wrong)
        assert scenario.get_status().verified_at is not None
        result = run_verify(scenario, "--table", "app.absent")
        assert (result.returncode, "incomplete" in result.stderr) == (1, True)

        scenario.fleet.run_command("pause", CLUSTER)
        result = run_verify(scenario, "--json")
        assert (result.returncode, json.loads(result.stdout)["results"][0]["name"]) == (1, CLUSTER)
        assert f"{wrong} differs: the rows of {get_table(scenario)}" in result.stderr
        assert f"{sound} differs" not in result.stderr
        assert get_instances(scenario.get_status())[wrong].state == "diverged"
        assert "diverged" in scenario.fleet.run_command("status", CLUSTER).stdout
        for command in ("switchover", CLUSTER, "--to", wrong), ("replace", CLUSTER, sound, "--donor", wrong):
            assert "diverged" in scenario.fleet.run_command(*command, check=False).stderr

        scenario.fleet.run_command("resume", CLUSTER)
        (successor,) = get_instances(scenario.wait_until_ready()).keys() - {scenario.primary, sound}
        assert (successor != wrong, scenario.get_donors(successor)) == (True, [sound])
        assert run_verify(scenario).returncode == 0
        assert scenario.finish() == {}


def test_replacement_clones_neither_the_replaced_copy_nor_its_clone(start_scenario):
    with start_scenario(host_count=6) as scenario:
        sound, wrong = scenario.replicas
        change_row(scenario, wrong)
        comparison_count = len(scenario.get_events("compare_rows"))
        scenario.fleet.run_command("replace", CLUSTER, wrong, "--wait")
        assert scenario.get_donors(f"{CLUSTER}-4") == [sound]
        assert len(scenario.get_events("compare_rows")) == comparison_count

        # The last original replica leaves only after its successor is verified.
        scenario.fleet.run_command("replace", CLUSTER, sound, "--donor", scenario.primary, "--wait")
        assert scenario.get_donors(f"{CLUSTER}-5") == [scenario.primary]
        verified, removal = scenario.get_events("rows_verified")[-1], scenario.get_events("begin_removal")[-1]
        assert verified.details["instance"] not in scenario.replicas and verified.sequence < removal.sequence
        assert run_verify(scenario).returncode == 0


def test_replacement_of_the_primary_does_not_promote_wrong_rows(start_scenario):
    with start_scenario(host_count=6, drain_timeout=SHORT_DRAIN_TIMEOUT) as scenario:
        wrong = scenario.replicas[0]
        change_row(scenario, wrong)
        scenario.fleet.run_command("replace", CLUSTER, scenario.primary, "--wait")
        assert not {wrong, scenario.primary} & get_instances(scenario.get_status()).keys()
        assert scenario.get_events("mark_diverged")[0].details["instance"] == wrong
        assert run_verify(scenario).returncode == 0


def test_replicas_that_all_differ_from_the_primary_ack_and_are_kept(start_scenario):
    with start_scenario(host_count=5, removal_retention="0s") as scenario:
        change_row(scenario, scenario.primary)
        result = run_verify(scenario)
        assert result.returncode == 1
        assert all(f"{name} differs" in result.stderr for name in scenario.replicas)

        def is_rebuilt(status):
            return sum(instance.state == "serving" for instance in status.instances) == 3

        status = scenario.wait_for_status(
            lambda item: item.reason_code == "copies_differ" and is_rebuilt(item)
        )
        assert [get_instances(status)[name].state for name in scenario.replicas] == ["diverged"] * 2
        assert scenario.write(scenario.primary) == SUCCESS
        assert scenario.get_events("begin_removal") == []

        for name in scenario.replicas:
            scenario.fleet.run_command("replace", CLUSTER, name)
        assert not set(scenario.replicas) & get_instances(scenario.wait_until_ready()).keys()
        assert run_verify(scenario).returncode == 0
