"""The dashboard in Chromium."""

import contextlib

from playwright.async_api import async_playwright, expect

from ackctl.transport.tokens import read_token
from tests.support.programs import find_utility

TIMEOUT_MS = 90_000

expect.set_options(timeout=TIMEOUT_MS)


@contextlib.asynccontextmanager
async def open_page(url, token_path, **options):
    """On exit, require that no script failed and that the page has only read from `url`."""
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=find_utility("chromium"))
        credentials = {"username": "", "password": read_token(token_path)}
        page = await browser.new_page(http_credentials=credentials, **options)
        page.set_default_timeout(TIMEOUT_MS)
        errors, requests = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: requests.append(request))
        await page.goto(url)
        yield page
        await browser.close()
    assert errors == []
    assert all(request.method == "GET" and request.url.startswith(url) for request in requests)


def open_fleet_page(fleet, **options):
    url = f"http://{fleet.layout.nodes['controller-1'].address}/"
    return open_page(url, fleet.launcher.read_only_token_path, **options)


async def expect_texts(locator, *texts):
    for text in texts:
        await expect(locator).to_contain_text(text)
