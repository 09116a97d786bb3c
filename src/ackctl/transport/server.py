"""An authenticated aiohttp server."""

import asyncio
import hmac
import ssl
import time
from collections.abc import Collection
from enum import StrEnum

from aiohttp import BasicAuth, hdrs, web
from aiohttp.typedefs import Handler, Middleware
from msgspec import Struct

from ackctl.transport.addresses import format_address, parse_address, require_tls_beyond_loopback
from ackctl.transport.headers import USER_HEADER
from ackctl.transport.reloading import RECHECK_INTERVAL, FileBackedValue
from ackctl.transport.reloading_tls import ReloadingContext
from ackctl.transport.settings import SecuritySettings, SettingsError
from ackctl.transport.tokens import ensure_token, read_tokens

MAX_REQUEST_BYTES = 4 * 1024 * 1024
MAX_USER_LENGTH = 64
READ_ONLY_METHODS = frozenset({hdrs.METH_GET, hdrs.METH_HEAD})
LOGIN_INSTRUCTIONS = """ackctl needs a login. Reload this page and enter any user name.
The password is the content of the controller's read_only_token_file.
After `ackctl local up --dir DIR`, that file is DIR/read-only.token.
"""


class Role(StrEnum):
    READ_ONLY = "read-only"
    OPERATOR = "operator"


class Caller(Struct, frozen=True):
    identity: str
    """The certificate's common name. Without TLS, the token's name, or "local:" and the user's."""
    role: Role


class _Grant(Struct, frozen=True):
    role: Role
    holder: str | None


class RunningServer(Struct, frozen=True):
    address: str
    """host:port with the bound port, which differs from the requested one if that was 0."""
    runner: web.AppRunner

    async def close(self) -> None:
        await self.runner.cleanup()


_CALLER_KEY = web.RequestKey("caller", Caller)


def get_caller(request: web.Request) -> Caller:
    return request[_CALLER_KEY]


def create_application(
    security: SecuritySettings,
    *,
    public_paths: Collection[str] = (),
    dry_run_paths: Collection[str] = (),
    max_request_bytes: int = MAX_REQUEST_BYTES,
) -> web.Application:
    """Return an application that requires a token for all but public_paths.

    Missing token files are generated. The read-only role is refused on every method that can change
    state, and on WebSocket upgrades. On `dry_run_paths` the handler must check the role of a bearer token.
    """
    paths = list(filter(None, (security.token_file, security.read_only_token_file)))
    for path in paths:
        ensure_token(path)
    grants = FileBackedValue(paths, lambda: _read_grants(security))
    middleware = _create_authentication_middleware(grants, frozenset(public_paths), frozenset(dry_run_paths))
    return web.Application(middlewares=[middleware], client_max_size=max_request_bytes)


async def start_server(
    application: web.Application, address: str, security: SecuritySettings
) -> RunningServer:
    """Listen on address. A handler is cancelled when its client disconnects."""
    require_tls_beyond_loopback(address, security.tls)
    host, port = parse_address(address)
    ssl_context = ReloadingContext(ssl.PROTOCOL_TLS_SERVER, security.tls) if security.tls else None
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.5, handler_cancellation=True)
    await runner.setup()
    try:
        await web.TCPSite(runner, host, port, ssl_context=ssl_context, backlog=1024).start()
    except OSError as error:
        await runner.cleanup()
        raise SettingsError(f"cannot listen on address={address}: {error.strerror}") from error
    return RunningServer(format_address(host, runner.addresses[0][1]), runner)


def _read_grants(security: SecuritySettings) -> dict[str, _Grant]:
    grants = {token: _Grant(Role.OPERATOR, name) for token, name in read_tokens(security.token_file).items()}
    if security.read_only_token_file is not None:
        names = read_tokens(security.read_only_token_file)
        if names.keys() & grants.keys():
            raise SettingsError(
                f"token_file={security.token_file} and "
                f"read_only_token_file={security.read_only_token_file} hold the same token"
            )
        grants |= {token: _Grant(Role.READ_ONLY, name) for token, name in names.items()}
    return grants


async def _abort_when_withdrawn(request: web.Request, grants: FileBackedValue[dict[str, _Grant]]) -> None:
    while (grant := _find_grant(request, grants.get_value())) and grant.role is Role.OPERATOR:
        # An agent has a socket for each peer. Their checks share one wake-up.
        await asyncio.sleep(RECHECK_INTERVAL - time.time() % RECHECK_INTERVAL)
    if request.transport:
        request.transport.abort()


def _create_authentication_middleware(
    grants: FileBackedValue[dict[str, _Grant]], public_paths: frozenset[str], dry_run_paths: frozenset[str]
) -> Middleware:
    @web.middleware
    async def authenticate_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path in public_paths:
            return await handler(request)
        if (grant := _find_grant(request, grants.get_value())) is None:
            return _create_unauthorized_response(request)
        role = grant.role
        is_bearer = request.headers[hdrs.AUTHORIZATION].lower().startswith("bearer ")
        may_be_read = request.method in READ_ONLY_METHODS or (is_bearer and request.path in dry_run_paths)
        is_read = may_be_read and hdrs.UPGRADE not in request.headers
        if role is Role.READ_ONLY and not is_read:
            message = f"{request.method} {request.path} requires role=operator; the caller has role={role}"
            return web.json_response({"error": message}, status=403)
        request[_CALLER_KEY] = Caller(_get_identity(request, grant), role)
        if hdrs.UPGRADE not in request.headers:
            return await handler(request)
        watcher = asyncio.create_task(_abort_when_withdrawn(request, grants))
        try:
            return await handler(request)
        finally:
            watcher.cancel()

    return authenticate_request


def _create_unauthorized_response(request: web.Request) -> web.Response:
    # A challenge would suspend a script's request behind a login dialog, until it looks like a timeout.
    is_rejected_script = (
        hdrs.AUTHORIZATION in request.headers and request.headers.get("Sec-Fetch-Mode") == "cors"
    )
    headers = {} if is_rejected_script else {hdrs.WWW_AUTHENTICATE: 'Basic realm="ackctl"'}
    if "text/html" in request.headers.get(hdrs.ACCEPT, ""):
        return web.Response(text=LOGIN_INSTRUCTIONS, status=401, headers=headers)
    return web.json_response(
        {"error": "the token is missing or wrong; check token_file"}, status=401, headers=headers
    )


def _find_grant(request: web.Request, grants: dict[str, _Grant]) -> _Grant | None:
    authorization = request.headers.get(hdrs.AUTHORIZATION, "")
    scheme, _, presented_token = authorization.partition(" ")
    is_basic = scheme.lower() == "basic"
    if is_basic:
        try:
            presented_token = BasicAuth.decode(authorization).password
        except ValueError:
            return None
    elif scheme.lower() != "bearer":
        return None
    for token, grant in grants.items():
        if hmac.compare_digest(token.encode(), presented_token.encode(errors="replace")):
            # A browser adds basic credentials to cross-site requests too, so they never permit a change.
            return _Grant(Role.READ_ONLY, grant.holder) if is_basic else grant
    return None


def _get_identity(request: web.Request, grant: _Grant) -> str:
    certificate = request.get_extra_info("peercert")
    if certificate is None:
        return grant.holder or f"local:{request.headers.get(USER_HEADER, 'unknown')[:MAX_USER_LENGTH]}"
    subject = dict(attribute for name in certificate["subject"] for attribute in name)
    return str(subject.get("commonName", f"serial:{certificate['serialNumber']}"))
