"""The API client against scripted servers on loopback."""

import json
import socket
import threading
import time
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from ackctl.api import types as api
from ackctl.api.client import ApiError, Client, ClientSettings
from ackctl.transport.settings import SecuritySettings, SettingsError
from ackctl.transport.tokens import ensure_token

SUCCESS = 200, b'{"results": []}'
UNAVAILABLE = 503, b'{"code": "unavailable", "message": "the store is down"}'
DISCONNECT = None
PAUSE_REQUEST = api.ClusterChange(clusters=("payments",))


@pytest.fixture
def start_server():
    """Return `start(*replies)`, which returns the address and the list of request bodies."""
    with ExitStack() as cleanup:

        def start(*replies):
            bodies = []

            class Handler(BaseHTTPRequestHandler):
                def do_GET(self):
                    self.send_reply(200, b"ok")

                def do_POST(self):
                    bodies.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                    if reply := replies[min(len(bodies), len(replies)) - 1]:
                        self.send_reply(*reply)

                def send_reply(self, status, body):
                    self.send_response(status)
                    self.end_headers()
                    self.wfile.write(body)

            server = cleanup.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
            threading.Thread(target=server.serve_forever, args=(0.01,)).start()
            cleanup.callback(server.shutdown)
            return f"127.0.0.1:{server.server_port}", bodies

        yield start


@pytest.fixture
def create_client(tmp_path):
    ensure_token(tmp_path / "token")
    security = SecuritySettings(token_file=str(tmp_path / "token"))
    return lambda *addresses, **settings: Client(
        ClientSettings(controllers=addresses, security=security, **settings)
    )


def test_retries_keep_one_idempotency_key_and_the_next_change_gets_another(start_server, create_client):
    first_address, first_bodies = start_server(DISCONNECT)
    second_address, second_bodies = start_server(UNAVAILABLE, (200, b"<html>"), SUCCESS)
    client = create_client(first_address, second_address, retry_timeout=60)
    client.call(api.PAUSE, PAUSE_REQUEST)
    (key,) = {body["idempotency_key"] for body in first_bodies + second_bodies}
    client.call(api.PAUSE, PAUSE_REQUEST)
    assert (len(first_bodies), len(second_bodies)) == (3, 4)
    assert None is not key != second_bodies[-1]["idempotency_key"]


def test_paused_controller_is_skipped_before_it_receives_the_change(start_server, create_client):
    address, bodies = start_server(SUCCESS)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        create_client(f"127.0.0.1:{listener.getsockname()[1]}", address).call(api.PAUSE, PAUSE_REQUEST)
        with listener.accept()[0] as connection:
            received = connection.makefile("rb").read()
    assert len(bodies) == 1
    assert received.startswith(b"GET /healthz") and b"POST" not in received


@pytest.mark.parametrize(
    ("reply", "code"),
    [
        ((409, b'{"code": "conflict", "message": "the cause"}'), "conflict"),
        ((401, b'{"error": "the cause"}'), "unauthorized"),
        ((414, b"the cause"), "invalid"),
    ],
)
def test_refusal_is_not_retried(start_server, create_client, reply, code):
    address, bodies = start_server(reply)
    with pytest.raises(ApiError, match="the cause") as error:
        create_client(address).call(api.PAUSE, PAUSE_REQUEST)
    assert (error.value.code, len(bodies)) == (code, 1)


def test_unknown_outcome_names_each_controller_and_the_key(start_server, create_client):
    address, bodies = start_server(UNAVAILABLE)
    with pytest.raises(ApiError) as error:
        create_client(address, retry_timeout=3600).call(api.PAUSE, PAUSE_REQUEST, deadline=time.monotonic())
    assert f"{address}: the store is down" in str(error.value)
    assert f"--idempotency-key {bodies[0]['idempotency_key']}" in str(error.value)


def test_address_beyond_loopback_is_refused_without_tls(create_client):
    with pytest.raises(SettingsError, match="not loopback"):
        create_client("controller.invalid:7300")
