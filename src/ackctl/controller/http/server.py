"""The HTTP API: decoding of requests, dispatch, and encoding of responses and errors."""

from collections.abc import Awaitable, Callable
from typing import Any, get_origin, get_type_hints

import msgspec
from aiohttp import web

from ackctl.api import types as api
from ackctl.config.validation import ValidationError
from ackctl.controller.http import dashboard, metrics
from ackctl.controller.http.command_service import ChangeService, require_dry_run
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.queries import LOCAL_HISTORY, OWNED_OBSERVATIONS, OWNED_STATUS, QueryService
from ackctl.controller.monitoring.certificates import CertificateMonitor
from ackctl.protocol.commands import CommandError
from ackctl.store.interface import StoreError
from ackctl.transport.server import Role, create_application, get_caller
from ackctl.transport.settings import SecuritySettings

HEALTH_PATH = "/healthz"


def create_api(
    security: SecuritySettings,
    queries: QueryService,
    changes: ChangeService,
    certificates: CertificateMonitor,
    is_serving: Callable[[], bool],
) -> web.Application:
    dry_run_paths = [route.path for route in api.ROUTES if issubclass(route.request_type, api.Change)]
    application = create_application(
        security,
        public_paths=[HEALTH_PATH],
        dry_run_paths=dry_run_paths,
        max_request_bytes=api.MAX_REQUEST_SIZE,
    )
    query_handlers: dict[api.Route[Any, Any], Callable[[Any], Awaitable[msgspec.Struct]]] = {
        api.STATUS: queries.get_status,
        api.WAIT: queries.wait_for_clusters,
        api.EVENTS: queries.get_events,
        api.HISTORY: queries.get_history,
        api.FLEET: queries.get_fleet,
        api.ROLLOUTS: queries.get_rollouts,
        LOCAL_HISTORY: queries.get_local_history,
        OWNED_STATUS: queries.get_owned_status,
        OWNED_OBSERVATIONS: queries.get_owned_observations,
    }
    routes = {route.path: route for route in (*api.ROUTES, *query_handlers)}

    async def handle_request(http_request: web.Request) -> web.Response:
        route = routes[http_request.path]
        try:
            request = await _decode_request(route, http_request)
            if not is_serving():
                raise RequestError("unavailable", "the controller has not loaded the store yet")
            if route in query_handlers:
                return _create_response(await query_handlers[route](request))
            caller = get_caller(http_request)
            actor, is_read_only = caller.identity, caller.role is Role.READ_ONLY
            if isinstance(request, api.BackupsRequest):
                return _create_response(await changes.list_backups(request, is_read_only=is_read_only))
            if is_read_only:
                require_dry_run(route, request)
            if isinstance(request, api.ResumeReaderRequest):
                return _create_response(await changes.resume_reader(request, actor))
            if isinstance(request, api.AdoptServersRequest):
                return _create_response(await changes.adopt_servers(request, actor))
            return _create_response(
                await changes.execute_change(route, request, actor, is_read_only=is_read_only)
            )
        except RequestError as error:
            return _create_error_response(error.code, error)
        except (CommandError, ValidationError) as error:
            return _create_error_response("invalid", error)
        except StoreError as error:
            return _create_error_response("unavailable", error)

    async def check_health(_request: web.Request) -> web.Response:
        return web.Response(text="ok\n") if is_serving() else web.Response(status=503, text="starting\n")

    for route in routes.values():
        application.router.add_route(route.method, route.path, handle_request)
    application.router.add_get(HEALTH_PATH, check_health)
    metrics.add_routes(application, queries, certificates)
    dashboard.add_routes(application)
    return application


async def _decode_request(route: api.Route[api.RequestT, Any], request: web.Request) -> api.RequestT:
    try:
        if route.method == "POST":
            return msgspec.json.decode(await request.read(), type=route.request_type)
        field_types = get_type_hints(route.request_type)
        query = request.query
        fields = {
            key: query.getall(key) if get_origin(field_types.get(key)) is tuple else query[key]
            for key in query
        }
        return msgspec.convert(fields, route.request_type, strict=False)
    except web.HTTPRequestEntityTooLarge as error:
        raise RequestError(
            "invalid", f"the body exceeds the limit of {api.MAX_REQUEST_SIZE} bytes"
        ) from error
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise RequestError("invalid", f"invalid request for {route.path}: {error}") from error


def _create_response(body: msgspec.Struct, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), status=status, content_type="application/json")


def _create_error_response(code: api.ErrorCode, error: Exception) -> web.Response:
    return _create_response(api.ErrorResponse(code, str(error)), api.ERROR_STATUSES[code])
