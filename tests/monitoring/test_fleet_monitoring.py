"""Logins, history, event pages and certificates on real controllers."""

import asyncio
import re
import subprocess
import time
from datetime import timedelta

import pytest
from playwright.async_api import Error, expect
from prometheus_client.parser import text_string_to_metric_families

from ackctl.agent.http.server import serve_host
from ackctl.agent.settings import AgentSettings
from ackctl.agent.supervision.host import open_host
from ackctl.api import types as api
from ackctl.api.client import Client, ClientSettings
from ackctl.api.rollouts import RolloutOptions
from ackctl.config.spec import HostSpec
from ackctl.controller.main import serve_controller
from ackctl.controller.settings import ControllerSettings
from ackctl.lab.fleet import FleetOptions, LocalFleet
from ackctl.lab.local.mysql import ensure_application_account
from ackctl.lab.local.nodes import ACKCTL_COMMAND
from ackctl.lab.waiting import wait_until
from ackctl.store import StoreSettings
from ackctl.transport.addresses import parse_address
from ackctl.transport.authority import create_authority, issue_certificate
from ackctl.transport.client import create_session
from ackctl.transport.settings import SecuritySettings
from benchmarks.clients.applications import run_threads
from benchmarks.clients.deployment import Frontend
from benchmarks.fleet.in_memory.fleet import InMemoryFleet
from tests.support.browser import expect_texts, open_fleet_page, open_page
from tests.support.fleet_files import format_fleet_file


async def test_newcomer_logs_in_from_the_output_of_local_up_and_reaches_every_event(tmp_path):
    (tmp_path / "fleet.toml").write_text(format_fleet_file(sim={"data_size": "1MiB"}))
    command = [*ACKCTL_COMMAND, "local", "up", "fleet.toml", "--dir", "fleet", "--hosts", "3"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    with LocalFleet.open(tmp_path / "fleet") as fleet:
        for ack_count in (2, 1) * 45:
            fleet.client.call(api.RESIZE, api.ResizeRequest(clusters=("payments",), ack_count=ack_count))
        fleet.wait_until_ready()
        url, token_path = re.search(r"(http://\S+).* is in (\S+)", result.stdout, re.DOTALL).groups()
        async with open_page(url, token_path) as page:
            cells = page.locator(".events td:nth-child(2)")
            await expect(cells).to_have_count(40)
            messages = [event.message for event in reversed(fleet.get_events("payments"))]
            for index in range(0, len(messages), 40):
                if index:
                    await page.get_by_role("button", name="Older").click()
                await expect(cells).to_have_text(messages[index : index + 40])
            await expect(page.get_by_role("button", name="Older")).to_be_disabled()
            await page.get_by_role("button", name="Newer").click()
            await expect(cells).to_have_text(messages[index - 40 : index])

            for node in fleet.layout.get_nodes("agent"):
                fleet.find_process(node.name).suspend()
            await expect_texts(
                page.locator(".figures"), "Writesunknowncommit rate unknown", "Working ackersunknown"
            )
            output = fleet.run_command("status", "payments", check=False).stdout
            assert "unknown, K=1, ackers unknown, commit rate unknown" in output


async def test_dashboard_of_400_clusters_on_two_controllers(tmp_path):
    fleet_file = format_fleet_file(*(f"c{index}" for index in range(400)), replicas=1)
    with InMemoryFleet.start(tmp_path, fleet_file, FleetOptions(host_count=8, controller_count=2)) as fleet:
        name = next(status.name for status in fleet.get_statuses() if status.controller == "controller-2")
        fleet.client.call(api.RESIZE, api.ResizeRequest(clusters=(name,), replicas=3))
        async with open_fleet_page(fleet) as page:
            await expect(page.locator("#counts > *")).to_have_text(["400 clusters", "400 ready"])
            await page.get_by_label("Filter").fill(f"[c]{name[1:]}")
            await page.locator(".row").click()
            await expect_texts(page.locator("#detail"), "Working ackers32 spare", "Generation 2, complete")
            await expect(page.locator("path.observed")).to_have_attribute("d", re.compile("^M"))


async def test_finished_rollout_is_shown_with_its_deadline_events_and_clusters(start_fleet):
    fleet = start_fleet(format_fleet_file("a", "b", replicas=2, sim={"data_size": "1MiB"}), host_count=3)
    options = RolloutOptions(canary_duration=0, max_latency=60, ready_by=time.time() + 25)
    request = api.ResizeRequest(clusters=("*",), ack_count=2, rollout=options)
    name = fleet.client.call(api.RESIZE, request).rollout.name
    outcome = re.compile("^completed.*(on time, .* before the deadline|it was ready .* after ready_by)")
    async with open_fleet_page(fleet) as page:
        await expect(page.locator(".membership")).to_contain_text(f"Rollout {name} is ")
        await page.locator(".membership a").click()
        await expect(page.locator("#detail .rollout")).to_contain_text(outcome)
        await expect_texts(page.locator(".events"), f"rollout {name}: completed", f"b resize: rollout={name}")
        await page.locator(".entries").get_by_role("link", name="b").click()
        await expect_texts(page.locator("#detail"), "is completed; this cluster is done", "ack_count 1 → 2")
        await expect(page.locator("#rollouts")).to_contain_text(outcome)


@pytest.mark.mysql
async def test_mysql_fleet_with_autocommit_clients_shows_p99_and_the_size_of_a_suspended_replica(start_fleet):
    fleet = start_fleet(format_fleet_file(engine="mysql", ack_floor=1), host_count=3)
    primary, replica, _ = fleet.get_status("payments").instances
    host, port = parse_address(primary.address)
    frontend = Frontend(port, ensure_application_account(fleet.directory), host)
    frontend.run_query("CREATE TABLE item (id SERIAL)")

    def insert_rows(is_stopped):
        with frontend.open_connection() as connection:
            while not is_stopped.wait(0.005):
                connection.query("INSERT INTO item VALUES ()")

    async with open_fleet_page(fleet) as page:
        with run_threads(insert_rows):
            await expect(page.locator(".figures")).to_contain_text(re.compile(r"\d\d+ commits/s, p99 \d"))
            fleet.run_command("resize", "payments", "--ack-count", "2", "--wait")
            await expect(page.locator(".report")).to_contain_text(re.compile(r"Commit p99[\d.]+\sm?s before"))
        fleet.find_process(replica.name).suspend()
        card = page.locator(".instance", has_text=replica.name)
        await expect(card).to_contain_text(re.compile(r"unresponsive.*\sMB data"))


def test_hold_returns_once_it_is_in_effect_while_the_cluster_is_blocked(start_fleet):
    fleet = start_fleet(format_fleet_file(sim={"data_size": "1MiB"}), host_count=3)
    replica = fleet.get_status("payments").instances[1].name
    fleet.run_command("resize", "payments", "--replicas", "3")
    for command, expected in [("hold", True), ("unhold", False)]:
        fleet.run_command(command, "payments", replica, "--wait")
        status = fleet.get_status("payments")
        assert status.instances[1].is_held is expected and status.state != "ready"


def test_history_survives_the_move_of_a_cluster_to_another_controller(start_fleet):
    names = [f"c{index}" for index in range(4)]
    fleet = start_fleet(format_fleet_file(*names, replicas=1, sim={"data_size": "1MiB"}), host_count=2)

    def read_times(name):
        return {
            point.time for point in fleet.client.call(api.HISTORY, api.HistoryRequest(cluster=name)).points
        }

    earlier_times = {name: read_times(name) for name in names}
    moved_names = []
    while not moved_names:
        fleet.add_controller()
        statuses = fleet.wait_for_statuses((), lambda status: status.controller, 60, "an owner")
        moved_names = [status.name for status in statuses if status.controller != "controller-1"]
    name, moved_at = moved_names[0], time.time()
    wait_until(lambda: max(read_times(name)) > moved_at, "a point from the new owner")
    assert earlier_times[name] and earlier_times[name] <= read_times(name)


async def test_dashboard_and_certificate_metrics_with_mutual_tls(tmp_path):
    create_authority(tmp_path)

    def create_security(name, day_count, **fields):
        tls = issue_certificate(tmp_path, name, ["127.0.0.1"], timedelta(days=day_count))
        return SecuritySettings(token_file=str(tmp_path / "token"), tls=tls, **fields)

    operator = create_security("alice", 1)
    settings = ControllerSettings(
        store=StoreSettings(path=str(tmp_path / "store.db")),
        security=create_security("controller", 100, read_only_token_file=str(tmp_path / "read")),
        listen_address="127.0.0.1:0",
    )
    agent_settings = AgentSettings(
        state_directory=str(tmp_path / "agent"),
        security=create_security("agent", 20),
        listen_address="127.0.0.1:0",
    )
    address = asyncio.Future()
    async with (
        open_host(agent_settings) as host,
        serve_host(host) as agent_address,
        asyncio.TaskGroup() as tasks,
    ):
        controller = tasks.create_task(serve_controller(settings, address.set_result))
        origin = f"https://{await address}"
        client = Client(ClientSettings(controllers=(await address,), security=operator))
        request = api.ApplyRequest(hosts={"db-1": HostSpec(address=agent_address, zone="a", slots=1)})
        await asyncio.to_thread(client.call, api.APPLY, request)
        # Playwright cannot add an authority to Chromium's trust store.
        with pytest.raises(Error, match="net::ERR_"):
            async with open_page(f"{origin}/", tmp_path / "read", ignore_https_errors=True):
                pass
        certificate = {
            "origin": origin,
            "certPath": operator.tls.certificate_file,
            "keyPath": operator.tls.key_file,
        }
        async with open_page(
            f"{origin}/", tmp_path / "read", ignore_https_errors=True, client_certificates=[certificate]
        ) as page:
            await page.get_by_text("1 of 1 host reachable").click()
            await expect(page.locator(".hosts tbody")).to_contain_text("db-1")
        async with create_session(operator) as session, session.get(f"{origin}/metrics") as response:
            families = {
                family.name: family for family in text_string_to_metric_families(await response.text())
            }
        controller.cancel()
    assert {
        sample.labels["certificate"].removeprefix(f"{tmp_path}/"): round((sample.value - time.time()) / 86400)
        for sample in families["ackctl_certificate_expiry_timestamp_seconds"].samples
    } == {"ca.pem": 3650, "controller.pem": 100, "agent:db-1": 20}
