"""A SeaweedFS bucket behind a loopback HTTP proxy that injects the faults of an object store."""

import contextlib
import http.client
import re
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from tests.support.s3_server import ACCESS_KEY_ID, SECRET_ACCESS_KEY, S3Server

BUCKET_FAULTS = ["down", "error", "hung", "lost_response"]
"""`hung` forwards each request when it ends, even if the sender has died. `lost_response` stores a PUT."""


class RequestForwarder(BaseHTTPRequestHandler):
    """Each connection carries one request, so a request without a response ends with a closed connection."""

    server: "Bucket"

    def forward_request(self) -> None:
        bucket, body = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        bucket.is_responsive.wait()
        fault, is_put = bucket.fault, self.command == "PUT"
        if fault == "down":
            return
        if fault == "error":
            self.send_error(503)
        elif is_put and bucket.should_drop_write(self.path):
            self.send_reply(200, [("ETag", '"0"')], b"")
        else:
            connection = http.client.HTTPConnection("127.0.0.1", bucket.s3_server.ports["s3.port"])
            with contextlib.closing(connection):
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                if not (is_put and fault == "lost_response"):
                    self.send_reply(response.status, response.getheaders(), response.read())

    do_GET = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815

    def send_reply(self, status: int, headers: list[tuple[str, str]], body: bytes) -> None:
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):  # A fault has killed the client.
            super().handle()

    def log_message(self, *arguments) -> None:
        """The default logs every request to stderr."""


class Bucket(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, s3_server: S3Server) -> None:
        super().__init__(("127.0.0.1", 0), RequestForwarder)
        self.s3_server = s3_server
        self.url = s3_server.create_url()
        self.fault: str | None = None
        self.is_responsive = threading.Event()
        self.is_responsive.set()
        self.drop_pattern: str | None = None
        """The next PUT whose path matches this regular expression succeeds without being stored."""

    def should_drop_write(self, path: str) -> bool:
        if is_match := bool(self.drop_pattern and re.search(self.drop_pattern, path)):
            self.drop_pattern = None
        return is_match

    def write_settings(self, path: Path) -> None:
        path.touch(0o600)
        path.write_text(
            f'access_key_id = "{ACCESS_KEY_ID}"\nsecret_access_key = "{SECRET_ACCESS_KEY}"\n'
            f'endpoint = "http://127.0.0.1:{self.server_port}"\n'
        )

    @contextlib.contextmanager
    def inject(self, fault: str) -> Iterator[None]:
        self.fault = fault
        if fault == "hung":
            self.is_responsive.clear()
        try:
            yield
        finally:
            self.fault = None
            self.is_responsive.set()


@contextlib.contextmanager
def start_bucket(directory: Path) -> Iterator[Bucket]:
    directory.mkdir()
    s3_server = S3Server(directory)
    with contextlib.ExitStack() as stack:
        stack.callback(s3_server.kill)
        s3_server.start()
        bucket = stack.enter_context(Bucket(s3_server))
        threading.Thread(target=bucket.serve_forever, daemon=True).start()
        stack.callback(bucket.shutdown)
        yield bucket
