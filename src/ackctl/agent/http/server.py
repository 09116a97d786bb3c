"""The agent's HTTP routes."""

import functools
import secrets
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import msgspec
from aiohttp import web

from ackctl.agent.archive.log_sources import LOG_CHUNK_PATH, serve_log_chunk
from ackctl.agent.http.health import check_health, is_serving_replica, is_writable_primary
from ackctl.agent.http.option_routes import check_options
from ackctl.agent.http.stream import ControllerStream
from ackctl.agent.instance.admission import ADMISSION_PATH
from ackctl.agent.instance.instance import OPERATION_ERRORS, describe_error
from ackctl.agent.instance.pacing import WRITE_STATE_PATH
from ackctl.agent.leases.channel import LeaseServer
from ackctl.agent.provisioning.donor import SOURCE_PATH, SourceRequest
from ackctl.agent.provisioning.donor_keys import MASTER_KEYS_PATH, serve_master_keys
from ackctl.agent.replica.replica_monitor import CLOCK_PATH
from ackctl.agent.supervision.host import Host
from ackctl.agent.takeover.routes import ImportRoutes
from ackctl.agent.verification.routes import RowRoutes
from ackctl.config.mysql_options import OPTION_CHECK_PATH
from ackctl.engines.interface import get_wall_time
from ackctl.protocol.clock_exchange import RestoreDetector
from ackctl.protocol.recovery.inventory import InventoryEntry
from ackctl.transport.headers import AGENT_ID_HEADER
from ackctl.transport.server import create_application, start_server

_closed_epochs_decoder = msgspec.json.Decoder(dict[str, int])


class AgentRoutes:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._id_headers = {AGENT_ID_HEADER: host.agent_id}
        self._restore_detector = RestoreDetector(secrets.randbits(63))

    async def serve_stream(self, request: web.Request) -> web.StreamResponse:
        return await ControllerStream(self._host, self._restore_detector).serve(request)

    async def list_instances(self, request: web.Request) -> web.Response:
        return web.Response(
            body=msgspec.json.encode(self._host.get_observations()), content_type="application/json"
        )

    async def read_inventory(self, request: web.Request) -> web.Response:
        """A POST route, because configurations hold secrets that the read-only role must not get."""
        if body := await request.read():
            epochs = _closed_epochs_decoder.decode(body)
            try:
                await self._host.store_closed_epochs(epochs)
            except OSError as error:
                return web.json_response({"error": f"cannot store closed_epoch: {error}"}, status=503)
        entries = [
            InventoryEntry(
                instance.configuration, instance.observation, instance.state_file.durable.record_summary
            )
            for instance in self._host.instances.values()
            if instance.observation and instance.state_file.durable
        ]
        return web.Response(
            body=msgspec.json.encode(entries), content_type="application/json", headers=self._id_headers
        )

    async def read_write_state(self, request: web.Request) -> web.Response:
        name = request.match_info["instance"]
        if (instance := self._host.instances.get(name)) is None:
            return web.json_response({"error": f"instance={name} is not on this host"}, status=404)
        state = instance.pacing.get_own_write_state()
        return web.Response(body=msgspec.json.encode(state), content_type="application/json")

    async def wait_for_admission(self, request: web.Request) -> web.Response:
        name = request.match_info["instance"]
        if (instance := self._host.instances.get(name)) is None:
            return web.json_response({"error": f"instance={name} is not on this host"}, status=404)
        return web.json_response(await instance.admissions.wait_for_replica(request.match_info["replica"]))

    async def ensure_clone_source(self, request: web.Request) -> web.Response:
        """The status 404 is left to agents that lack this route."""
        name = request.match_info["instance"]
        if (sources := self._host.clone_sources.get(name)) is None:
            return web.json_response({"error": f"instance={name} is not on this host"}, status=409)
        try:
            source_request = msgspec.json.decode(await request.read(), type=SourceRequest)
            return web.json_response(await sources.ensure_relay(source_request))
        except msgspec.DecodeError as error:
            return web.json_response({"error": f"invalid source request: {error}"}, status=400)
        except OPERATION_ERRORS as error:
            return web.json_response({"error": describe_error(error)}, status=409)

    async def read_clock(self, request: web.Request) -> web.Response:
        return web.json_response(get_wall_time())

    async def check_agent(self, request: web.Request) -> web.Response:
        return web.Response(text="ok\n", headers=self._id_headers)

    async def check_primary(self, request: web.Request) -> web.Response:
        return await check_health(self._host, request, is_writable_primary)

    async def check_replica(self, request: web.Request) -> web.Response:
        return await check_health(self._host, request, is_serving_replica)


@asynccontextmanager
async def serve_host(host: Host) -> AsyncIterator[str]:
    """Supervise the instances of `host` and yield the address on which it listens."""
    routes, security = AgentRoutes(host), host.settings.security
    public_handlers = {
        "/healthz": routes.check_agent,
        "/primary": routes.check_primary,
        "/replica": routes.check_replica,
    }
    application = create_application(security, public_paths=public_handlers)
    for path, handler in public_handlers.items():
        application.router.add_get(path, handler)
    application.router.add_get("/v1/stream", routes.serve_stream)
    application.router.add_post(OPTION_CHECK_PATH, functools.partial(check_options, host))
    application.router.add_get("/v1/instances", routes.list_instances)
    application.router.add_post("/v1/inventory", routes.read_inventory)
    application.router.add_get(ADMISSION_PATH, routes.wait_for_admission)
    application.router.add_get(CLOCK_PATH, routes.read_clock)
    application.router.add_get(WRITE_STATE_PATH, routes.read_write_state)
    application.router.add_post(SOURCE_PATH, routes.ensure_clone_source)
    application.router.add_post(MASTER_KEYS_PATH, functools.partial(serve_master_keys, host.instances))
    application.router.add_post(LOG_CHUNK_PATH, functools.partial(serve_log_chunk, host.instances))
    LeaseServer(host.leases.answer_request).add_routes(application)
    ImportRoutes(host).add_routes(application)
    RowRoutes(host.instances, host.jobs).add_routes(application)
    await host.start_supervisors()
    server = await start_server(application, host.settings.listen_address, security)
    try:
        yield server.address
    finally:
        await server.close()
