"""The dashboard in Chromium: 400 scripted clusters behind the real authentication."""

from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web
from playwright.async_api import async_playwright, expect

from ackctl.api import types as api
from ackctl.controller.http import dashboard
from ackctl.transport.server import create_application, start_server
from ackctl.transport.settings import SecuritySettings
from ackctl.transport.tokens import read_token
from tests.support.api_statuses import FLEET, create_status
from tests.support.programs import find_utility

MARKUP = "<b>bold</b>"

expect.set_options(timeout=60_000)


@pytest.fixture
def fleet():
    clusters = [create_status(f"orders-{index}") for index in range(397)]
    clusters += [
        create_status("payments", "resizing"),
        create_status("search", "degraded"),
        create_status("wallet", "blocked", is_gate_open=False, reason=MARKUP, next_action="add a host"),
    ]
    return SimpleNamespace(clusters=clusters, is_available=True)


@pytest.fixture
async def page(fleet, tmp_path):
    async def handle_request(request):
        if not fleet.is_available:
            raise web.HTTPServiceUnavailable
        cluster = request.query.get("cluster")
        event = api.Event(
            sequence=1, time=0, cluster=cluster, kind="", message=f"step of {cluster}", actor="alice"
        )
        responses = {
            api.STATUS.path: api.StatusResponse(clusters=fleet.clusters),
            api.FLEET.path: FLEET,
            api.EVENTS.path: api.EventsResponse(events=(event,), cursor=1),
        }
        return web.Response(body=msgspec.json.encode(responses[request.path]))

    security = SecuritySettings(
        token_file=str(tmp_path / "token"), read_only_token_file=str(tmp_path / "read")
    )
    application = create_application(security)
    application.router.add_get("/v1/{name}", handle_request)
    dashboard.add_routes(application)
    server = await start_server(application, "127.0.0.1:0", security)
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=find_utility("chromium"))
        page = await browser.new_page(
            http_credentials={"username": "", "password": read_token(tmp_path / "read")}
        )
        errors, requests = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: requests.append(request))
        await page.goto(f"http://{server.address}/")
        yield page
        await browser.close()
    await server.close()
    assert errors == []
    assert all(
        request.method == "GET" and request.url.startswith(f"http://{server.address}/")
        for request in requests
    )


async def test_problems_come_first_and_a_cluster_shows_its_details(page):
    await expect(page.locator("#counts > *")).to_have_text(
        ["400 clusters", "1 blocked", "1 degraded", "1 resizing", "397 ready"]
    )
    names = await page.locator(".row strong").all_text_contents()
    assert (names[:5], len(names)) == (["wallet", "search", "payments", "orders-0", "orders-1"], 400)
    for text in (MARKUP, "Next action: add a host", "refused", "step of wallet"):
        await expect(page.locator("#detail")).to_contain_text(text)

    await page.get_by_label("Filter").fill("db-4")
    await expect(page.locator(".row")).to_have_count(1)
    await page.locator(".row").click()
    for text in ("K = 1", "floor 1", "lag 12 ms", "200 MB/s, 2 h 5 min left", "step of payments"):
        await expect(page.locator("#detail")).to_contain_text(text)
    await expect(page.get_by_role("img", name="Commit latency, now 1.5 ms")).to_be_visible()


async def test_page_reports_an_outage_and_then_shows_the_new_state(page, fleet):
    await expect(page.locator(".row")).to_have_count(400)
    fleet.is_available = False
    await expect(page.get_by_role("alert")).to_contain_text("This page shows the state at")
    fleet.is_available, fleet.clusters = True, []
    await expect(page.get_by_role("alert")).to_be_hidden()
    await expect(page.locator("#detail")).to_contain_text("No clusters")
