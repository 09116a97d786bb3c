"""The command that a release reports starts the server with the declared options."""

import shlex
import subprocess

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError, ServiceState
from ackctl.protocol.configuration import Configuration, PrimaryRole
from tests.support.engine_cluster import wait_until

pytestmark = pytest.mark.mysql


async def test_server_starts_with_encryption_that_was_pending_at_its_release(mysql_cluster):
    (server,) = await mysql_cluster.start_copies(1)
    configuration = Configuration(
        cluster=server.context.cluster,
        instance=server.context.instance,
        version=1,
        engine_settings=MysqlSettings(SMALL_FOOTPRINT_OPTIONS, encryption=True),
        cluster_secret=server.context.cluster_secret,
        role=PrimaryRole(1, 1.0),
    )
    incarnation = (await server.engine.read_status()).incarnation
    command = server.engine.write_standalone_files(configuration, incarnation)
    await server.engine.stop()

    async def probe_service():
        assert process.poll() is None, server.engine.read_last_error()
        try:
            return await server.engine.probe_service()
        except EngineError:
            return None

    with subprocess.Popen(shlex.split(command)) as process:
        try:
            await wait_until(probe_service, lambda state: state is ServiceState.WRITABLE)
        finally:
            process.kill()
