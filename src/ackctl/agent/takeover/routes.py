"""The agent's HTTP routes for import. They are POST routes, so they require the operator role."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

import msgspec
import psutil
import structlog
from aiohttp import web

from ackctl.agent.shielding import shield_operation
from ackctl.agent.supervision.host import Host, InvalidMessageError
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.takeover import messages
from ackctl.engines.mysql.takeover.messages import STEP_TIMEOUT, InspectionRequest, ServerFacts, StepRequest

RequestT = TypeVar("RequestT")


class ImportRoutes:
    """The MySQL modules are imported on use, like the driver."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._lock = asyncio.Lock()

    def add_routes(self, application: web.Application) -> None:
        async def handle_inspection(request: web.Request) -> web.Response:
            return await self._handle_request(request, InspectionRequest, self._inspect_server)

        async def handle_step(request: web.Request) -> web.Response:
            return await self._handle_request(request, StepRequest, self._run_step)

        application.router.add_post(messages.INSPECTION_PATH, handle_inspection)
        application.router.add_post(messages.STEP_PATH, handle_step)

    async def _handle_request(
        self,
        request: web.Request,
        request_type: type[RequestT],
        handler: Callable[[RequestT], Awaitable[object]],
    ) -> web.Response:
        async def run_handler(body: RequestT) -> object:
            async with asyncio.timeout(STEP_TIMEOUT), self._lock:
                return await handler(body)

        try:
            body = msgspec.json.decode(await request.read(), type=request_type)
            # A step that stopped with its caller could leave a receiver stopped.
            result = await shield_operation(run_handler(body))
        except TimeoutError:
            return web.json_response({"error": f"it did not finish within {STEP_TIMEOUT:g}s"}, status=409)
        except (EngineError, OSError, psutil.Error, InvalidMessageError, msgspec.DecodeError) as error:
            return web.json_response({"error": str(error)}, status=409)
        return web.Response(body=msgspec.json.encode(result), content_type="application/json")

    async def _inspect_server(self, request: InspectionRequest) -> ServerFacts:
        from ackctl.engines.mysql.takeover.inspection import inspect_server
        from ackctl.engines.mysql.takeover.login import open_login_session

        async with open_login_session(request.login_file) as session:
            settings = self._host.settings
            facts = await inspect_server(session, settings.bind_host, settings.advertised_host)
        for name, instance in self._host.instances.items():
            if instance.state_file.current.is_handed_over:
                continue
            if instance.engine.context.data_directory.resolve() == Path(facts.variables["datadir"]).resolve():
                raise EngineError(f"the server is already the instance {name}")
        problems = (
            f"datadir={facts.variables['datadir']} contains {path}, which ackctl uses; move that elsewhere"
            for path in self._host.list_protected_paths()
            if path.is_relative_to(Path(facts.variables["datadir"]).resolve())
        )
        return msgspec.structs.replace(facts, host_problems=(*facts.host_problems, *problems))

    async def _run_step(self, request: StepRequest) -> None:
        from ackctl.agent.takeover.steps import ServerTakeover
        from ackctl.engines.mysql.takeover.login import open_login_session

        if instance := self._host.instances.get(request.server.instance):
            # A concurrent or repeated adoption has already handed the server to its supervisor.
            if instance.configuration.cluster_secret == request.configuration.cluster_secret:
                return
            raise EngineError(f"another cluster has an instance {instance.name} on this host")
        log = structlog.get_logger().bind(instance=request.server.instance, step=str(request.kind))
        log.info("adoption_step_started")
        async with open_login_session(request.login_file) as session:
            await ServerTakeover(self._host, request, session).run_step()
        log.info("adoption_step_finished")
