"""What the status, the dashboard and the reports say about a cluster under load and faults."""

import asyncio
import re

import pytest
from playwright.async_api import expect

from ackctl.api import types as api
from ackctl.lab import faults
from tests.support.browser import expect_texts, open_fleet_page
from tests.support.scenario import CLUSTER, SUCCESS


def get_clone(status):
    return next((instance.clone for instance in status.instances if instance.clone), api.CloneStatus())


async def expect_reports(fleet, *texts):
    async with open_fleet_page(fleet) as page:
        await expect_texts(page.locator(".reports"), *texts)


def test_suspended_processes_are_not_shown_as_healthy(start_scenario):
    async def check_dashboard():
        async with open_fleet_page(fleet) as page:
            figures = page.locator(".figures")
            await expect_texts(figures, "Writesaccepted", "Working ackers31 spare")
            with (
                scenario.inject(faults.Pause(scenario.replicas[0])),
                scenario.inject(faults.Pause(scenario.replicas[1])),
            ):
                await expect_texts(figures, "Writesrefused", "Working ackers11 missing")
                scenario.declare(max_clone_rate="100MB/s")
                assert scenario.get_status().commit_latency is None
                assert (
                    "refused, K=2, 1 acker working"
                    in fleet.run_command("status", CLUSTER, check=False).stdout
                )
                assert scenario.write(scenario.primary) != SUCCESS
            primary = scenario.wait_until_ready().primary
            report = scenario.get_events("complete_resize")[0].details["report"]
            refused_count = report["refused_write_count"]
            assert report["closed_seconds"] > 0
            assert refused_count > 0 if scenario.engine == "sim" else refused_count is None
            with scenario.inject(faults.Pause(primary)):
                scenario.wait_for_status(lambda status: status.primary != primary and status.is_gate_open)
            await page.reload()
            await expect(page.get_by_role("img", name="with an outage")).to_be_visible()
            await expect(page.locator("line.failover").last).to_be_attached()

    # Without a spare host, no replacement ends the outage before the page has shown it.
    with start_scenario(host_count=4, replicas=3, ack_count=2, ack_floor=2) as scenario:
        fleet = scenario.fleet
        asyncio.run(check_dashboard())
        failover_time = scenario.get_events("start_failover")[-1].time
        points = fleet.client.call(api.HISTORY, api.HistoryRequest(cluster=CLUSTER)).points
        assert [point for point in points if point.time <= failover_time][-1].has_outage


@pytest.mark.parametrize("accepts_data_loss", [False, True])
def test_suspended_primary_is_killed_once_it_has_a_successor(start_scenario, accepts_data_loss):
    with start_scenario() as scenario:
        with scenario.inject(faults.Pause(scenario.primary)):
            if accepts_data_loss:
                request = api.FailoverRequest(clusters=(CLUSTER,), accept_data_loss=True)
                scenario.fleet.client.call(api.FAILOVER, request)
            scenario.wait_for_events("deposed_primary_stopped")
            scenario.wait_for_events("restart")
        assert scenario.wait_until_ready().primary != scenario.primary


def test_report_covers_a_stalled_clone_a_controller_crash_and_a_removal(start_scenario):
    with start_scenario() as scenario:
        fleet = scenario.fleet
        scenario.wait_for_writes(1000)
        scenario.wait_for_status(lambda status: status.commit_p99)
        scenario.declare_slow_clones(80, replicas=3)
        scenario.wait_for_status(lambda status: get_clone(status).rate and status.remaining_seconds)
        with scenario.inject(faults.Pause(f"{CLUSTER}-4")):
            status = scenario.wait_for_status(lambda status: get_clone(status).stalled_seconds)
            clone = get_clone(status)
            assert (clone.rate, clone.remaining_seconds, status.remaining_seconds) == (0, None, None)
            with scenario.inject(faults.Kill("controller-1")):
                scenario.wait_for_writes(200)
        # Unlike a new max_clone_rate, this begins no new generation.
        fleet.run_command("throttle", CLUSTER, "--rate", "200MB/s")
        scenario.wait_until_ready()
        scenario.resize(remove=[scenario.replicas[0]])
        events = scenario.wait_for_events("complete_resize", 2)
        print(*(event.message for event in events), sep="\n")
        growth, removal = (event.details["report"] for event in events)
        assert growth["seconds"] > clone.stalled_seconds and growth["estimated_seconds"] > 79
        assert growth["p99_before"] > 0 and growth["p99_during"] > growth["ack_wait_during"] > 0
        assert growth["transaction_count"] > 200
        assert growth["refused_write_count"] == 0 or growth["closed_seconds"] or growth["is_partial"]
        [proof] = removal["removals"]
        assert proof["instance"] == scenario.replicas[0]
        assert proof["holders"] == scenario.get_events("stop_instance")[0].details["proof"]["holders"]
        assert re.search(r"commit p99 \S+s before, \S+s during", fleet.run_command("events", CLUSTER).stdout)
        asyncio.run(expect_reports(fleet, "(estimate ", f"barrier {proof['barrier']} is applied"))
