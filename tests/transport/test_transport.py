import base64
import contextlib
import io
import ssl
import subprocess
import sys
from pathlib import Path

import aiohttp
import pytest
from aiohttp import web
from msgspec.structs import replace

from ackctl.transport.addresses import parse_address, require_tls_beyond_loopback
from ackctl.transport.authority import create_authority, issue_certificate
from ackctl.transport.client import create_session, get_base_url
from ackctl.transport.server import create_application, get_caller, start_server
from ackctl.transport.settings import SecuritySettings, SettingsError, load_settings
from ackctl.transport.tokens import ensure_token, read_token


@pytest.fixture
def security(tmp_path):
    return SecuritySettings(token_file=f"{tmp_path}/operator", read_only_token_file=f"{tmp_path}/read-only")


@contextlib.asynccontextmanager
async def serve_callers(security):
    async def describe_caller(request):
        await request.read()
        return web.json_response([get_caller(request).identity, get_caller(request).role])

    async def report_health(request):
        return web.Response()

    application = create_application(security, public_paths=["/healthz"], max_request_bytes=1000)
    application.add_routes([web.route("*", "/", describe_caller), web.get("/healthz", report_health)])
    server = await start_server(application, "127.0.0.1:0", security)
    try:
        yield get_base_url(server.address, security.tls)
    finally:
        await server.close()


async def test_roles_and_request_size_limit(security):
    async with serve_callers(security) as url, aiohttp.ClientSession() as session:
        operator = {"Authorization": f"Bearer {read_token(security.token_file)}"}
        reader = {"Authorization": f"Bearer {read_token(security.read_only_token_file)}"}
        basic_credentials = base64.b64encode(f"user:{read_token(security.token_file)}".encode()).decode()
        browser = {"Authorization": f"Basic {basic_credentials}"}
        for method, path, headers, body_size, expected_status in [
            ("GET", "/healthz", {}, 0, 200),
            ("GET", "/", {}, 0, 401),
            ("GET", "/", {"Authorization": "Bearer é"}, 0, 401),
            ("GET", "/", {"Authorization": "Basic !"}, 0, 401),
            ("GET", "/", reader, 0, 200),
            ("GET", "/", {**reader, "Upgrade": "websocket"}, 0, 403),
            ("POST", "/", reader, 0, 403),
            ("GET", "/", browser, 0, 200),
            ("POST", "/", browser, 0, 403),
            ("POST", "/", operator, 900, 200),
            ("POST", "/", operator, 1001, 413),
        ]:
            body = io.BytesIO(bytes(body_size))
            async with session.request(method, url + path, headers=headers, data=body) as response:
                assert response.status == expected_status, (method, path, list(headers), body_size)


async def test_mutual_tls_identifies_the_caller_and_refuses_other_certificates(security, tmp_path):
    ca_path = create_authority(tmp_path / "trusted")
    create_authority(tmp_path / "other")
    server_tls = issue_certificate(tmp_path / "trusted", "controller", ["127.0.0.1", "localhost"])
    client_tls = issue_certificate(tmp_path / "trusted", "alice")
    other_tls = replace(issue_certificate(tmp_path / "other", "bob"), ca_file=str(ca_path))
    async with serve_callers(replace(security, tls=server_tls)) as url:
        async with create_session(replace(security, tls=client_tls)) as session:
            assert await (await session.post(url)).json() == ["alice", "operator"]
        async with create_session(replace(security, tls=other_tls)) as session:
            with pytest.raises(aiohttp.ClientConnectionError):
                await session.get(url)
            with pytest.raises(aiohttp.ClientConnectionError):
                await session.get(url, ssl=ssl.create_default_context(cafile=ca_path))
    async with (
        serve_callers(replace(security, tls=client_tls)) as url,
        create_session(replace(security, tls=client_tls)) as session,
    ):
        with pytest.raises(aiohttp.ClientConnectorCertificateError):
            await session.get(url)


async def test_plaintext_is_confined_to_loopback(security):
    for address in ("127.3.0.1:1", "[::1]:1", "localhost:1"):
        require_tls_beyond_loopback(address, None)
    with pytest.raises(SettingsError, match="not loopback"):
        await start_server(create_application(security), "0.0.0.0:0", security)
    with pytest.raises(SettingsError, match="not loopback"):
        get_base_url("db.invalid:7400", None)


@pytest.mark.parametrize("address", ["host", ":1", "host:", "host:65536", "http://host:1"])
def test_malformed_address_is_refused(address):
    with pytest.raises(SettingsError, match="not host:port"):
        parse_address(address)


def test_token_is_generated_once_and_must_be_private(tmp_path):
    path = tmp_path / "secrets" / "token"
    assert ensure_token(path) == ensure_token(path) != ensure_token(tmp_path / "other")
    assert path.stat().st_mode & 0o777 == 0o600
    path.write_text("\n")
    with pytest.raises(SettingsError, match="at least 16"):
        ensure_token(path)
    path.chmod(0o644)
    with pytest.raises(SettingsError, match="chmod 600"):
        read_token(path)


def test_certificate_creation_overwrites_nothing(tmp_path):
    with pytest.raises(SettingsError, match="no usable certificate authority"):
        issue_certificate(tmp_path, "alice")
    create_authority(tmp_path)
    assert Path(issue_certificate(tmp_path, "alice").key_file).stat().st_mode & 0o777 == 0o600
    for name, message in [("alice", "already exists"), ("ca", "already exists"), ("a/b", "must match")]:
        with pytest.raises(SettingsError, match=message):
            issue_certificate(tmp_path, name)


@pytest.mark.parametrize(
    ("content", "message"),
    [('token_file = "a"\ntoken_flie = "b"', "token_flie"), ("token_file = 1", "token_file"), ("=", "line 1")],
)
def test_settings_errors_name_the_file_and_the_key(tmp_path, content, message):
    path = tmp_path / "settings.toml"
    path.write_text(content)
    with pytest.raises(SettingsError, match=rf"settings\.toml.*{message}"):
        load_settings(path, SecuritySettings)


@pytest.mark.parametrize(("message", "is_logged"), [("the handler is closed", False), ("a defect", True)])
def test_write_to_a_closed_tls_connection_logs_no_traceback(message, is_logged):
    program = f"""
import uvloop
from ackctl.transport.logs import configure_logging
configure_logging()
context = dict(message="Fatal error on SSL protocol", exception=RuntimeError("{message}"))
uvloop.new_event_loop().call_exception_handler(context)
"""
    process = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=True)
    assert ("RuntimeError" in process.stderr) == is_logged


def test_logging_to_a_full_disk_raises_nothing():
    program = """
import logging, structlog
from ackctl.transport.logs import configure_logging
configure_logging()
for _ in range(1000):
    structlog.get_logger().exception("failure")
    logging.error("failure")
print("finished", flush=True)
"""
    with open("/dev/full", "w") as full_device:
        process = subprocess.run([sys.executable, "-c", program], stdout=subprocess.PIPE, stderr=full_device)
    assert process.stdout == b"finished\n"
