"""A synchronous client of the controllers' HTTP API.

It uses `http.client`, because importing aiohttp would double the run time of a short command.
"""

import http.client
import math
import os
import ssl
import time
import uuid
from pathlib import Path
from typing import Annotated
from urllib.parse import urlencode

import msgspec
from msgspec import Meta, Struct

from ackctl.api.mysql_account import MysqlAccount
from ackctl.api.types import (
    ERROR_STATUSES,
    AdoptRequest,
    AdoptServersRequest,
    Change,
    ErrorCode,
    Request,
    RequestT,
    ResponseT,
    Route,
)
from ackctl.transport.addresses import parse_address, require_tls_beyond_loopback
from ackctl.transport.headers import create_headers
from ackctl.transport.reloading import FileBackedValue
from ackctl.transport.settings import SecuritySettings, SettingsError, load_settings
from ackctl.transport.tls import create_context

CONFIG_VARIABLE = "ACKCTL_CONFIG"
PROBE_TIMEOUT = 1.0
RETRY_INTERVAL = 0.2
LONG_REQUEST_TIMEOUT = 300.0
_DISCONNECTION_ERRORS = (ConnectionResetError, BrokenPipeError, ssl.SSLEOFError)
_ERROR_CODES = {status: code for code, status in ERROR_STATUSES.items()}


class ClientSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    controllers: Annotated[tuple[str, ...], Meta(min_length=1)]
    """The host:port of each controller."""
    security: SecuritySettings
    request_timeout: Annotated[float, Meta(gt=0, le=3600)] = 30.0
    """Seconds that one controller may take to answer, beyond the duration of a long poll."""
    retry_timeout: Annotated[float, Meta(ge=0, le=3600)] = 10.0
    """Seconds for which a request is repeated while no controller is available."""
    mysql: MysqlAccount | None = None


class ApiError(Exception):
    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(message)
        self.code = code


class _ErrorBody(Struct):
    """An `ErrorResponse`, or the answer of the authentication middleware."""

    message: str = ""
    error: str = ""


def read_client_settings(path: Path | None = None) -> ClientSettings:
    """Read `path`, or else the file that `ACKCTL_CONFIG` names."""
    if not (chosen_path := path or os.environ.get(CONFIG_VARIABLE)):
        raise SettingsError(f"no client settings; pass --config FILE or set {CONFIG_VARIABLE}")
    return load_settings(chosen_path, ClientSettings)


class Client:
    """Thread-safe. Each request starts at the controller that answered last."""

    def __init__(self, settings: ClientSettings) -> None:
        tls = settings.security.tls
        for address in settings.controllers:
            require_tls_beyond_loopback(address, tls)
        self._settings = settings
        # A command that waits for a resize can outlast a rotation.
        self._credentials = FileBackedValue(
            (settings.security.token_file, *(msgspec.structs.astuple(tls) if tls else ())),
            lambda: (
                create_headers(settings.security) | {"Content-Type": "application/json"},
                create_context(ssl.PROTOCOL_TLS_CLIENT, tls) if tls else None,
            ),
            is_logged=False,
        )
        self._preferred_index = 0

    def call(
        self, route: Route[RequestT, ResponseT], request: RequestT, *, deadline: float = math.inf
    ) -> ResponseT:
        """Return the first answer of any controller, or raise `ApiError`.

        A change without an idempotency key gets a random one, so that a retry cannot apply it twice.
        `deadline`, in `time.monotonic()`, shortens the timeouts of the settings.
        """
        if isinstance(request, Change) and request.idempotency_key is None:
            request = msgspec.structs.replace(request, idempotency_key=uuid.uuid4().hex)
        addresses = self._settings.controllers
        retry_deadline = min(deadline, time.monotonic() + self._settings.retry_timeout)
        timeout = self._settings.request_timeout + getattr(request, "timeout", 0.0)
        rollout = getattr(request, "rollout", None)
        has_deadline = getattr(rollout, "ready_by", None) or getattr(rollout, "ready_after", None)
        if (
            getattr(request, "dry_run", False)
            or has_deadline
            or isinstance(request, AdoptRequest | AdoptServersRequest)
        ):
            timeout += LONG_REQUEST_TIMEOUT
        failures: dict[str, str] = {}
        while True:
            first_index = self._preferred_index
            for offset in range(len(addresses)):
                index = (first_index + offset) % len(addresses)
                timeout = min(timeout, max(0.0, deadline - time.monotonic()) + PROBE_TIMEOUT)
                try:
                    response = self._call_controller(addresses[index], route, request, timeout)
                except ApiError as error:
                    if error.code != "unavailable":
                        raise
                    failures[addresses[index]] = str(error)
                else:
                    self._preferred_index = index
                    return response
            if time.monotonic() >= retry_deadline:
                raise ApiError("unavailable", _describe_failures(failures, request))
            time.sleep(RETRY_INTERVAL)

    def _call_controller(
        self, address: str, route: Route[RequestT, ResponseT], request: RequestT, timeout: float
    ) -> ResponseT:
        try:
            status, body = self._exchange(address, route, request, timeout)
        except ssl.SSLCertVerificationError as error:
            raise ApiError(
                "unavailable", f"its certificate is not trusted: {error.verify_message}"
            ) from error
        except (OSError, http.client.HTTPException) as error:
            message = getattr(error, "strerror", None) or str(error)
            # asyncio closes the connection of a rejected certificate without a TLS alert.
            if (tls := self._settings.security.tls) and isinstance(error, _DISCONNECTION_ERRORS):
                message = (
                    "it closed the connection, as it does if "
                    f"certificate_file={tls.certificate_file} is revoked, expired or from another authority"
                )
            raise ApiError("unavailable", message) from error
        if status != http.HTTPStatus.OK:
            raise _decode_error(status, body)
        try:
            return msgspec.json.decode(body, type=route.response_type)
        except msgspec.DecodeError as error:
            raise ApiError("unavailable", f"invalid response to {route.path}: {error}") from error

    def _exchange(
        self, address: str, route: Route[RequestT, ResponseT], request: RequestT, timeout: float
    ) -> tuple[int, bytes]:
        host, port = parse_address(address)
        headers, ssl_context = self._credentials.get_value()
        connection = (
            http.client.HTTPSConnection(host, port, timeout=PROBE_TIMEOUT, context=ssl_context)
            if ssl_context
            else http.client.HTTPConnection(host, port, timeout=PROBE_TIMEOUT)
        )
        try:
            if len(self._settings.controllers) > 1:
                # The kernel accepts connections for a paused controller; only an answer shows that it runs.
                connection.request("GET", "/healthz")
                connection.getresponse().read()
            if connection.sock is None:
                connection.connect()
            connection.sock.settimeout(timeout)
            if route.method == "GET":
                connection.request("GET", f"{route.path}?{_encode_query(request)}", headers=headers)
            else:
                connection.request("POST", route.path, msgspec.json.encode(request), headers)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()


def _encode_query(request: Request) -> str:
    fields = msgspec.structs.asdict(request)
    return urlencode({name: value for name, value in fields.items() if value is not None}, doseq=True)


def _decode_error(status: int, body: bytes) -> ApiError:
    try:
        decoded = msgspec.json.decode(body, type=_ErrorBody)
    except msgspec.DecodeError:
        decoded = _ErrorBody()
    code = _ERROR_CODES.get(status, "unavailable" if status >= 500 else "invalid")
    message = (
        decoded.message or decoded.error or f"HTTP status {status}: {body[:200].decode(errors='replace')}"
    )
    return ApiError(code, message)


def _describe_failures(failures: dict[str, str], request: Request) -> str:
    message = "no controller is available (" + "; ".join(map(": ".join, failures.items())) + ")"
    if isinstance(request, Change) and not getattr(request, "dry_run", False):
        message += (
            "; the change may have been stored; repeat the command with "
            f"--idempotency-key {request.idempotency_key}"
        )
    return message
