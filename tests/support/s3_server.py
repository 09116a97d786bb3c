"""A real S3 server (SeaweedFS) on loopback. Every client gets its endpoint and credentials explicitly."""

import json
import os
import subprocess
import uuid

import pytest

ACCESS_KEY_ID = "test-access-key"
SECRET_ACCESS_KEY = "test-secret-key"
BUCKET = "backups"
PORT_OPTIONS = [
    f"{service}.port{suffix}" for service in ("master", "volume", "filer", "s3") for suffix in ("", ".grpc")
]


class S3Server:
    def __init__(self, directory):
        from ackctl.backup.object_store import S3Settings
        from tests.support.etcd_cluster import choose_free_ports

        self.directory = directory
        self.ports = dict(zip(PORT_OPTIONS, choose_free_ports(len(PORT_OPTIONS)), strict=True))
        self.endpoint = f"http://127.0.0.1:{self.ports['s3.port']}"
        self.settings = S3Settings(
            access_key_id=ACCESS_KEY_ID, secret_access_key=SECRET_ACCESS_KEY, endpoint=self.endpoint
        )
        self.process = None

    def create_url(self):
        """Return the URL of a prefix that no other test uses."""
        return f"s3://{BUCKET}/{uuid.uuid4().hex}"

    def start(self):
        from ackctl.lab.tools import find_program
        from ackctl.lab.waiting import wait_until

        credentials = [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
        (self.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        arguments = [
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
            "-master.peers=none",
            "-master.volumeSizeLimitMB=1024",
            "-volume.max=100",
            "-volume.minFreeSpace=0",
            f"-dir={self.directory}",
            "-filer.localSocket=filer.sock",
            "-s3",
            "-s3.config=s3.json",
            "-s3.localSocket=s3.sock",
            "-s3.port.iceberg=0",
            *(f"-{option}={port}" for option, port in self.ports.items()),
        ]
        log_path = self.directory / "weed.log"
        with log_path.open("ab") as log:
            self.process = subprocess.Popen(
                [find_program("weed"), "-logtostderr", "server", *arguments],
                cwd=self.directory,
                env={"PATH": os.environ["PATH"], "GOMAXPROCS": "4"},
                stdout=log,
                stderr=log,
            )
        wait_until(self._is_writable, lambda: f"SeaweedFS: {log_path.read_text()[-2000:]}", 120, 0.2)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def _is_writable(self):
        """The first write of an administrator creates the bucket."""
        import obstore
        from obstore.exceptions import BaseError
        from obstore.store import S3Store

        store = S3Store(
            BUCKET,
            endpoint=self.endpoint,
            access_key_id=ACCESS_KEY_ID,
            secret_access_key=SECRET_ACCESS_KEY,
            client_options={"allow_http": True},
            retry_config={"max_retries": 0},
        )
        try:
            obstore.put(store, "probe", b"probe")
        except (BaseError, OSError):
            return False
        return True


@pytest.fixture(scope="session")
def s3_server(tmp_path_factory):
    """Shared by a worker's tests, so a test that stops its server must create its own S3Server."""
    server = S3Server(tmp_path_factory.mktemp("s3"))
    try:
        server.start()
        yield server
    finally:
        server.kill()
