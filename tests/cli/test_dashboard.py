"""The dashboard in Chromium: 400 scripted clusters behind the real authentication."""

import re
import time
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest
from aiohttp import web
from msgspec.structs import replace
from playwright.async_api import expect

from ackctl.api import types as api
from ackctl.api.rollouts import RolloutsResponse
from ackctl.controller.http import dashboard
from ackctl.controller.http.selection import select_clusters
from ackctl.transport.server import create_application, start_server
from ackctl.transport.settings import SecuritySettings
from tests.support.api_statuses import CLONE, FLEET, ROLLOUT, create_status
from tests.support.browser import expect_texts, open_page

MARKUP = "<b>bold</b>"
HISTORY = api.HistoryResponse(
    time=900,
    interval=2,
    points=tuple(
        api.HistoryPoint(time=time, has_outage=time == 100, commit_p99=0.004, commit_latency=0.0015)
        for time in (*range(0, 300, 10), *range(600, 900, 10))
    ),
)


@pytest.fixture
async def fleet(tmp_path):
    clusters = [create_status(f"orders-{index}") for index in range(397)]
    clusters = [
        replace(cluster, spec=replace(cluster.spec, labels={"shard": str(index % 100)}))
        for index, cluster in enumerate(clusters)
    ]
    clusters += [
        create_status("payments", "resizing", remaining_seconds=8100),
        create_status("search", "blocked"),
        create_status("wallet", "degraded", writes="refused", reason=MARKUP, next_action="add a host"),
    ]
    fleet = SimpleNamespace(clusters=clusters, history=HISTORY, summary=FLEET, token_path=tmp_path / "read")

    async def handle_request(request):
        cluster = request.query.get("cluster")
        event = api.Event(
            sequence=1,
            time=100,
            cluster=cluster,
            kind="start_failover",
            message=f"step of {cluster}",
            actor="alice",
        )
        responses = {
            api.STATUS.path: api.StatusResponse(clusters=fleet.clusters),
            api.FLEET.path: fleet.summary,
            api.ROLLOUTS.path: RolloutsResponse(rollouts=()),
            api.EVENTS.path: api.EventsResponse(events=(event,), cursor=1),
            api.HISTORY.path: fleet.history,
        }
        return web.Response(body=msgspec.json.encode(responses[request.path]))

    async def start_controller(address):
        security = SecuritySettings(
            token_file=str(tmp_path / "token"), read_only_token_file=str(fleet.token_path)
        )
        application = create_application(security)
        application.router.add_get("/v1/{name}", handle_request)
        dashboard.add_routes(application)
        fleet.server = await start_server(application, address, security)

    fleet.start_controller = start_controller
    await start_controller("127.0.0.1:0")
    yield fleet
    await fleet.server.close()


@pytest.fixture
async def page(fleet):
    async with open_page(f"http://{fleet.server.address}/", fleet.token_path) as page:
        await expect(page.locator(".row")).to_have_count(400)
        yield page


async def test_outages_come_first_and_the_selection_stays(page, fleet):
    await expect(page.locator("#counts > *")).to_have_text(
        ["400 clusters", "1 not taking writes", "1 blocked", "1 degraded", "1 resizing", "397 ready"]
    )
    names = await page.locator(".row strong").all_text_contents()
    assert (names[:5], len(names)) == (["wallet", "search", "payments", "orders-0", "orders-1"], 400)
    await expect(page.locator(".row .outage")).to_have_text(["writes refused"])
    await expect_texts(
        page.locator("#detail"), MARKUP, "Next action: add a host", "refused", "step of wallet"
    )
    await expect_texts(page.locator(".rollout"), "resize replicas 2->4", "halted", "399 pending, 1 changing")
    assert page.url.endswith("/#wallet")

    fleet.clusters[-1] = create_status("wallet")
    await expect(page.locator("#counts")).to_contain_text("398 ready")
    await expect(page.locator("h2")).to_contain_text("wallet")


async def test_filter_matches_every_term_and_patterns_as_the_cli_does(page, fleet):
    stored = {
        cluster.name: SimpleNamespace(record=SimpleNamespace(spec=cluster.spec, is_tombstone=False))
        for cluster in fleet.clusters
    }
    selections = [
        ([], ["shard=1"]),
        (["orders-*"], []),
        (["orders-?"], []),
        (["orders-[1-3]"], []),
        (["orders-1[!0-7]"], []),
        (["orders-1*"], ["shard=1"]),
    ]
    expected = {
        " ".join(names + labels): select_clusters(stored, names, labels) for names, labels in selections
    }
    expected |= {"db-4": ["payments"], "blocked": ["search"], "orders.1": [], "(": [], "[9-0]": [], "\\": []}
    expected |= {"ALL": ["wallet"], "refused": ["wallet"], "orders-* blocked": [], "Sea* blocked": ["search"]}
    expected |= {"Orders-39": ["orders-39", *(f"orders-{index}" for index in range(390, 397))]}
    for text, expected_names in expected.items():
        await page.get_by_label("Filter").fill(text)
        assert sorted(await page.locator(".row strong").all_text_contents()) == expected_names, text


async def test_details_are_complete_and_readable_on_a_phone(page, fleet):
    payments = fleet.clusters[-3]
    recipient = replace(payments.instances[-1], clone=replace(CLONE, chain=("payments-5", "payments-4")))
    copy = api.RetainedCopyStatus(
        instance="payments-0",
        host="db-9",
        size=2 * 10**12,
        remaining_seconds=600,
        holds_log=True,
        is_reusable=True,
        reason="it can be reused",
        reason_code="",
    )
    throttle = api.ThrottleStatus(mode="rate", rate=5 * 10**7, expires_at=0, exemption=MARKUP)
    fleet.clusters[-3] = replace(
        payments, instances=(*payments.instances[:-1], recipient), retained_copies=(copy,), throttle=throttle
    )
    await page.set_viewport_size({"width": 360, "height": 740})
    await page.locator(".row", has_text="payments").click()
    await expect_texts(
        page.locator("#detail"),
        *("K = 1", "floor 1", "lag 12 ms", "200 MB/s, 2 h 5 min left", "step of payments"),
        "70 GB sent as a delta at 30 MB/s",
        "limited by the disk of db-4",
        f"Throttle: 50 MB/s until 1970-01-01 00:00:00 UTC, but ignored while {MARKUP}",
        *("about 2 h 15 min left", "payments-2 → payments-5 → payments-4"),
    )
    await expect(page.locator(".copies td")).to_have_text(
        ["payments-0", "db-9", "2 TB", "10 min", "it can be reused"]
    )
    await expect(page.get_by_role("img", name="Commit latency, at most 4 ms, with an outage")).to_be_visible()
    # The outage and the unobserved period each break the line.
    await expect(page.locator("path.commit_p99")).to_have_attribute("d", re.compile("^(M[^M]+){3}$"))
    assert await page.evaluate("document.querySelector('.x-axis span').getBoundingClientRect().height") >= 12
    assert await page.evaluate("document.documentElement.scrollWidth") <= 360

    await page.get_by_text("1 of 1 host reachable").click()
    await expect_texts(page.locator(".hosts tbody"), "db-1", "5 TB", "8 TB")


async def test_plot_keeps_milliseconds_readable_beside_a_stall_and_has_a_readout(page, fleet):
    stall = replace(HISTORY.points[-10], commit_p99=9.0)
    fleet.history = replace(HISTORY, points=(*HISTORY.points[:-10], stall, *HISTORY.points[-9:]))
    await expect(page.locator(".y-axis span")).to_have_text(["10 s", "1 s", "100 ms", "10 ms", "1 ms"])
    await expect(page.locator("output")).to_have_text("00:14:50: commit p99 4 ms, mean ack wait 1.5 ms")
    bounds = await page.locator("svg").bounding_box()
    for seconds, text in [(805, "00:13:20: commit p99 9 s"), (105, "outage"), (450, "unobserved")]:
        await page.locator("svg").hover(position={"x": bounds["width"] * seconds / 900, "y": 10})
        await expect(page.locator("output")).to_contain_text(text)


async def test_phone_shows_a_halted_rollout_and_the_stale_banner_without_scrolling(page, fleet):
    halted = replace(ROLLOUT, ready_by=1.9e9, next_action="resume it", description="resize " + "x, " * 60)
    running = [replace(ROLLOUT, name=f"resize-{index}", state="changing") for index in range(3)]
    fleet.summary = replace(FLEET, rollouts=(*running, halted))
    await page.set_viewport_size({"width": 360, "height": 640})
    for text in ("halted", "deadline 2030-03-17", "Next action: resume it"):
        await expect(page.locator("#rollouts").get_by_text(text)).to_be_in_viewport(ratio=0.9)
    await page.get_by_role("button", name="Older").scroll_into_view_if_needed()
    await fleet.server.close()
    await expect(page.get_by_role("alert")).to_be_in_viewport(ratio=0.9)
    await fleet.start_controller(fleet.server.address)


async def test_refresh_keeps_the_selected_text_and_the_focus_and_shows_a_failover(page, fleet):
    await page.locator('.row[href="#orders-7"]').focus()
    title = await page.locator(".instance strong").nth(1).element_handle()
    await title.evaluate("element => getSelection().selectAllChildren(element)")
    wallet = fleet.clusters[-1]
    instances = tuple(replace(instance, lag_seconds=7.0) for instance in reversed(wallet.instances))
    fleet.clusters[-1] = replace(wallet, instances=instances)
    fleet.clusters[7] = create_status("orders-7", "blocked", failed_over_at=time.time() - 60)
    await expect(page.locator(".replicas")).to_contain_text("lag 7 s")
    await expect(page.locator(".row").nth(1)).to_be_focused()
    await expect(page.locator(".row", has_text="failed over at")).to_have_attribute("href", "#orders-7")
    assert await page.evaluate("getSelection().toString()") == "wallet-2"


async def test_page_distinguishes_a_stopped_controller_from_a_revoked_token(page, fleet):
    await fleet.server.close()
    await expect_texts(page.get_by_role("alert"), "does not answer", "This page shows the state at")
    fleet.clusters = []
    await fleet.start_controller(fleet.server.address)
    await expect(page.get_by_role("alert")).to_be_hidden()
    await expect(page.locator("#detail")).to_contain_text("No clusters")

    await fleet.server.close()
    fleet.token_path.unlink()
    await fleet.start_controller(fleet.server.address)
    await expect(page.get_by_role("alert")).to_contain_text("rejects the token")


async def test_login_failure_explains_the_password_and_opens_no_dialog_for_a_script(fleet):
    async with aiohttp.ClientSession(
        f"http://{fleet.server.address}", headers={"Authorization": "Basic Ong="}
    ) as session:
        response = await session.get("/", headers={"Accept": "text/html", "Sec-Fetch-Mode": "navigate"})
        assert (response.status, response.content_type) == (401, "text/plain")
        assert "read_only_token_file" in await response.text() and "WWW-Authenticate" in response.headers
        response = await session.get("/v1/status", headers={"Sec-Fetch-Mode": "cors"})
        assert response.status == 401 and "WWW-Authenticate" not in response.headers


async def test_badges_show_what_has_happened(page, fleet):
    completed = replace(ROLLOUT, state="completed", phase="completed", ready_by=1.9e9, ready_at=1.8e9)
    rollouts = (
        replace(completed, name="whole", cluster_counts={"done": 2}),
        replace(completed, name="skipped", cluster_counts={"done": 1, "skipped": 1}),
        replace(completed, name="ignored", cluster_counts={"done": 1, "ignored": 1}),
        replace(completed, name="undone", ready_at=None, revert_at=1.9e9, is_reverted=True),
    )
    host = replace(FLEET.hosts[0], is_cordoned=True, is_draining=True)
    fleet.summary = replace(FLEET, rollouts=rollouts, hosts=(host, replace(host, name="db-2", instances=())))
    fleet.clusters = [create_status("wallet", "degraded", writes="unknown")]
    await expect(page.locator(".rollout")).to_have_count(4)
    await expect(page.locator(".row")).to_have_count(1)
    badges = await page.locator(".rollout .badge").all_text_contents()
    assert badges == ["completed", "incomplete", "incomplete", "reverted"]
    await expect(page.locator(".rollout .ready")).to_have_count(1)
    await expect(page.locator(".rollout", has_text="on time")).to_have_count(1)
    await expect(page.locator("#rollouts")).not_to_contain_text("reverts")
    await expect(page.locator(".row .badge")).to_have_text("writes unknown")
    await expect(page.locator("#counts")).to_contain_text("1 with writes unknown")
    await page.get_by_text("2 of 2 hosts reachable").click()
    await expect(page.locator(".hosts .badge")).to_have_text(["draining", "drained"])
