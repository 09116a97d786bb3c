"""What changed credential files do to open connections."""

import asyncio
import contextlib
from pathlib import Path

import aiohttp
import pytest
from aiohttp import web
from msgspec.structs import replace

from ackctl.transport import authority
from ackctl.transport.client import create_session, get_base_url
from ackctl.transport.files import write_private_file
from ackctl.transport.server import create_application, get_caller, start_server
from ackctl.transport.settings import SecuritySettings, SettingsError

TIMEOUT = 30.0


@contextlib.asynccontextmanager
async def serve_identities(security):
    async def answer_messages(request):
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        async for _ in socket:
            await socket.send_str(get_caller(request).identity)
        return socket

    application = create_application(security)
    application.router.add_get("/", answer_messages)
    server = await start_server(application, "127.0.0.1:0", security)
    try:
        yield get_base_url(server.address, security.tls)
    finally:
        await server.close()


async def read_identity(socket):
    with contextlib.suppress(aiohttp.ClientError, ConnectionError):
        await socket.send_str("")
        message = await socket.receive(TIMEOUT)
        return message.data if message.type is aiohttp.WSMsgType.TEXT else None


async def wait_until_closed(socket):
    async with asyncio.timeout(TIMEOUT):
        while await read_identity(socket):
            await asyncio.sleep(0.05)


async def test_withdrawn_token_ends_only_its_own_stream(tmp_path):
    lines = {name: f"token-of-operator-{name} {name}\n" for name in ("alice", "bob")}
    for name, text in (*lines.items(), ("server", "".join(lines.values()))):
        write_private_file(tmp_path / name, text)
    async with (
        serve_identities(SecuritySettings(token_file=f"{tmp_path}/server")) as url,
        create_session(SecuritySettings(token_file=f"{tmp_path}/alice")) as alice,
        create_session(SecuritySettings(token_file=f"{tmp_path}/bob")) as bob,
    ):
        write_private_file(tmp_path / "server", "")
        sockets = [await session.ws_connect(url) for session in (alice, bob)]
        assert [await read_identity(socket) for socket in sockets] == ["alice", "bob"]
        write_private_file(tmp_path / "server", lines["alice"])
        await wait_until_closed(sockets[1])
        assert await read_identity(sockets[0]) == "alice"
        with pytest.raises(aiohttp.WSServerHandshakeError, match="401"):
            await bob.ws_connect(url)


@pytest.mark.parametrize("revoked_name", ["bob", "server"])
async def test_revocation_ends_the_open_connections_of_a_client_or_a_server(tmp_path, revoked_name):
    authority.create_authority(tmp_path)
    settings = {}
    for name in ("alice", "bob", "server"):
        tls = authority.issue_certificate(tmp_path, name, ["127.0.0.1"])
        # A revocation deletes the authority's copies, but not the holder's.
        copies = {key: f"{getattr(tls, key)}.copy" for key in ("certificate_file", "key_file")}
        for key, path in copies.items():
            Path(path).hardlink_to(getattr(tls, key))
        settings[name] = SecuritySettings(token_file=f"{tmp_path}/token", tls=replace(tls, **copies))
    async with (
        serve_identities(settings["server"]) as url,
        create_session(settings["alice"]) as alice,
        create_session(settings["bob"]) as bob,
    ):
        alice_socket, bob_socket = [await session.ws_connect(url) for session in (alice, bob)]
        assert await read_identity(bob_socket) == "bob"
        assert authority.revoke_certificates(tmp_path, revoked_name) == 1
        await wait_until_closed(bob_socket)
        with pytest.raises(aiohttp.ClientError):
            await bob.ws_connect(url)
        if revoked_name == "bob":
            assert await read_identity(alice_socket) == "alice"


def test_authority_is_retired_only_after_every_renewal_and_keeps_its_revocations(tmp_path):
    bundle_path = authority.create_authority(tmp_path)
    for name in ("alice", "bob", "carol"):
        authority.issue_certificate(tmp_path, name)
    authority.revoke_certificates(tmp_path, "bob")
    authority.rotate_authority(tmp_path)
    authority.renew_certificate(tmp_path, "alice")
    assert len(authority.TrustBundle.read_file(bundle_path).revoked) == 1
    for change, message in (
        (authority.retire_authority, "has signed carol;"),
        (authority.rotate_authority, "retire it first"),
        (lambda directory: authority.revoke_certificates(directory, "dave"), "no certificate with name=dave"),
        (lambda directory: authority.renew_certificate(directory, "../alice"), "must match"),
    ):
        with pytest.raises(SettingsError, match=message):
            change(tmp_path)
    authority.revoke_certificates(tmp_path, "carol")
    assert authority.revoke_certificates(tmp_path, "alice") == 2
    authority.retire_authority(tmp_path)
    bundle = authority.TrustBundle.read_file(bundle_path)
    assert (len(bundle.authorities), len(bundle.revoked)) == (1, 1)
    assert not list(tmp_path.glob("superseded/*.key"))


async def test_revocation_ends_the_stream_of_a_client_that_only_reads(tmp_path):
    async def send_messages(request):
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        with contextlib.suppress(ConnectionError):
            while True:
                await socket.send_str("observation")
                await asyncio.sleep(0.05)
        return socket

    authority.create_authority(tmp_path)
    client_settings, server_settings = (
        SecuritySettings(
            token_file=f"{tmp_path}/token", tls=authority.issue_certificate(tmp_path, name, ["127.0.0.1"])
        )
        for name in ("client", "server")
    )
    application = create_application(server_settings)
    application.router.add_get("/", send_messages)
    server = await start_server(application, "127.0.0.1:0", server_settings)
    try:
        async with create_session(client_settings) as session, asyncio.timeout(TIMEOUT):
            socket = await session.ws_connect(get_base_url(server.address, server_settings.tls))
            assert await socket.receive_str() == "observation"
            authority.revoke_certificates(tmp_path, "client")
            async for _ in socket:
                pass
            assert socket.closed
    finally:
        await server.close()
