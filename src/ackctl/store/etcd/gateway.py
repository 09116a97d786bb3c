"""HTTP requests to the members of an etcd cluster, with failover between them.

A slow member gets the whole timeout, because the others share its commit latency. A request leaves it
sooner only if it does not answer a read that another member answers promptly, or after an election.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Collection, Mapping
from typing import Any, TypeVar

import aiohttp
import msgspec

from ackctl.store.etcd.messages import ErrorResponse, RangeResponse, Response
from ackctl.store.interface import LeaseExpiredError, StoreError, StoreFullError, StoreUnavailableError
from ackctl.store.settings import StoreSettings
from ackctl.transport.client import create_connector, get_base_url

ResponseT = TypeVar("ResponseT")
Body = Mapping[str, object]

RETRY_DELAY_SECONDS = 0.05
READ_BUFFER_BYTES = 4 * 1024**2
MAX_CONCURRENT_REQUESTS_PER_ROUTE = 256
PROBE_INTERVAL_SHARE = 0.1
"""The part of the timeout between the probes of an unanswered request, and for a prompt answer."""
# The gRPC codes InvalidArgument, PermissionDenied, ResourceExhausted and Unauthenticated.
_REFUSAL_CODES = frozenset({3, 7, 8, 16})
_LEASE_NOT_FOUND = "etcdserver: requested lease not found"
_RESPONSE_TOO_LARGE = "grpc: received message larger than max"
_NO_SPACE = "etcdserver: mvcc: database space exceeded"
_OUT_OF_RANGE_CODE = 11
_NO_LEADER = "etcdserver: no leader"
_LEADER_CHANGED = "etcdserver: leader changed"


class MemberError(Exception):
    """One member failed. Another may answer."""

    def __init__(self, url: str, reason: str, *, may_have_applied: bool = True) -> None:
        super().__init__(f"{url}: {reason}")
        self.may_have_applied = may_have_applied


class LeaderChangedError(MemberError):
    """The member is healthy. The old leader may have dropped the request, which etcd then never answers."""


class ResponseTooLargeError(StoreError):
    """The response exceeds the gateway's limit, which is 4 MiB in etcd 3.4."""


class Gateway:
    def __init__(self, settings: StoreSettings) -> None:
        self._urls = [get_base_url(endpoint, settings.tls) for endpoint in settings.endpoints]
        self.current_url = self._urls[0]
        self._timeout_seconds = settings.request_timeout_seconds
        self.probe = {"key": settings.namespace.encode() + b"\0"}
        """A linearizable read. It needs the member's disk and its leader."""
        self._raft_term = 0
        self._member_checks: dict[str, asyncio.Task[bool]] = {}
        # One limit per route, so that a burst of transactions cannot delay a lease renewal.
        self._semaphores: dict[str, asyncio.Semaphore] = {}
        self._session = aiohttp.ClientSession(
            connector=create_connector(settings.tls),
            # A member without a leader then fails requests and ends its watches at once.
            headers={"Grpc-Metadata-Hasleader": "true"},
            read_bufsize=READ_BUFFER_BYTES,
            timeout=aiohttp.ClientTimeout(total=None, connect=self._timeout_seconds),
        )

    async def send_request(
        self, route: str, body: Body, response_type: type[ResponseT], *, is_repeatable: bool = True
    ) -> ResponseT:
        """Try members until the timeout. Unless is_repeatable, stop once one may have applied it."""
        semaphore = self._semaphores.setdefault(route, asyncio.Semaphore(MAX_CONCURRENT_REQUESTS_PER_ROUTE))
        reason, url = f"no answer in {self._timeout_seconds} s", None
        try:
            async with asyncio.timeout(self._timeout_seconds), semaphore:
                while True:
                    url = self.current_url
                    try:
                        return await self.send_member_request(url, route, body, response_type)
                    except MemberError as error:
                        if not isinstance(error, LeaderChangedError):
                            self.skip_member(url)
                        reason = str(error)
                        if error.may_have_applied and not is_repeatable:
                            break
                    await asyncio.sleep(RETRY_DELAY_SECONDS)
        except TimeoutError:
            # No member of a slow store answers promptly, so the probes do not find a failed one.
            self.skip_member(url)
        raise StoreUnavailableError(f"etcd is unavailable for {route}: {reason}")

    async def send_member_request(
        self, url: str, route: str, body: Body, response_type: type[ResponseT]
    ) -> ResponseT:
        request = asyncio.create_task(self._read_response(url, route, body, response_type))
        probe_delay = PROBE_INTERVAL_SHARE * self._timeout_seconds if len(self._urls) > 1 else None
        raft_term = self._raft_term
        try:
            while not (await asyncio.wait([request], timeout=probe_delay))[0]:
                if (check := self._member_checks.get(url)) is None or check.done():
                    check = self._member_checks[url] = asyncio.create_task(self._check_member(url))
                await asyncio.wait([request, check], return_when=asyncio.FIRST_COMPLETED)
                if request.done():
                    break
                if check.cancelled() or not check.result():
                    raise MemberError(url, "no answer to a probe that another member has answered")
                if raft_term not in (0, self._raft_term):
                    raise LeaderChangedError(url, f"no answer since an election in raft_term={raft_term}")
            return request.result()
        finally:
            await cancel_tasks([request])

    async def stream_responses(
        self, url: str, route: str, body: Body, response_type: type[ResponseT]
    ) -> AsyncGenerator[list[ResponseT]]:
        """Yield all responses that have arrived together, so that a busy event loop does not fall behind."""
        decoder = msgspec.json.Decoder(response_type, strict=False)
        async with self._post(url, route, body, None) as response:
            buffer = b""
            async for chunk in response.content.iter_any():
                lines, _, buffer = (buffer + chunk).rpartition(b"\n")
                yield decoder.decode_lines(lines)

    def skip_member(self, url: str | None) -> None:
        if url == self.current_url:
            self.current_url = self._urls[(self._urls.index(self.current_url) + 1) % len(self._urls)]

    @property
    def is_closed(self) -> bool:
        return self._session.closed

    async def close(self) -> None:
        await cancel_tasks(self._member_checks.values())
        await self._session.close()

    async def _check_member(self, url: str) -> bool:
        """Return False, and select that member, if another one answers promptly while `url` does not.

        A read that was sent during an election can stay unanswered, so each round sends new probes.
        """
        interval = PROBE_INTERVAL_SHARE * self._timeout_seconds
        own_probe = asyncio.create_task(self._probe_member(url, self._timeout_seconds))
        probes: list[asyncio.Task[str | None]] = []
        try:
            while not (await asyncio.wait([own_probe], timeout=interval))[0] or not own_probe.result():
                has_failed = own_probe.done()
                probes = [
                    asyncio.create_task(self._probe_member(other, interval))
                    for other in self._urls
                    if other != url
                ]
                responsive_url = next(filter(None, await asyncio.gather(*probes)), None)
                if responsive_url and not (own_probe.done() and own_probe.result()):
                    self.current_url = responsive_url if url == self.current_url else self.current_url
                    return False
                if has_failed:
                    break
            return True
        finally:
            await cancel_tasks([own_probe, *probes])

    async def _probe_member(self, url: str, timeout_seconds: float) -> str | None:
        """Return `url` if the member answers. A refusal of the account is an answer too."""
        try:
            async with asyncio.timeout(timeout_seconds):
                await self._read_response(url, "kv/range", self.probe, RangeResponse)
        except LeaderChangedError:
            return url
        except (MemberError, StoreUnavailableError, TimeoutError):
            return None
        except StoreError:
            pass
        return url

    async def _read_response(
        self, url: str, route: str, body: Body, response_type: type[ResponseT]
    ) -> ResponseT:
        async with self._post(url, route, body, self._timeout_seconds) as response:
            result = msgspec.json.decode(await response.read(), type=response_type, strict=False)
        if isinstance(result, Response):
            self._raft_term = result.header.raft_term
        return result

    @contextlib.asynccontextmanager
    async def _post(
        self, url: str, route: str, body: Body, timeout_seconds: float | None
    ) -> AsyncGenerator[aiohttp.ClientResponse]:
        if self.is_closed:
            raise StoreUnavailableError("the etcd store is closed")
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._session.post(f"{url}/v3/{route}", data=msgspec.json.encode(body)) as response,
            ):
                if not response.ok:
                    raise _convert_error(url, response.status, await response.read())
                yield response
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            raise MemberError(url, str(error), may_have_applied=False) from error
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise MemberError(url, str(error) or type(error).__name__) from error


async def cancel_tasks(tasks: Collection[asyncio.Future[Any]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


def _convert_error(url: str, status: int, body: bytes) -> Exception:
    try:
        error = msgspec.json.decode(body, type=ErrorResponse)
    except msgspec.DecodeError:
        error = ErrorResponse()
    if error.message == _LEASE_NOT_FOUND:
        return LeaseExpiredError(error.message)
    if error.message == _NO_SPACE:
        return StoreFullError(f"{url} has the alarm NOSPACE: {error.message}")
    if error.message.startswith(_RESPONSE_TOO_LARGE):
        return ResponseTooLargeError(f"{url}: {error.message}")
    if error.code == _OUT_OF_RANGE_CODE:
        return StoreUnavailableError(f"{url} was compacted or restored during a read: {error.message}")
    if error.code in _REFUSAL_CODES:
        return StoreError(f"{url} refused the request: {error.message}")
    if error.message == _LEADER_CHANGED:
        return LeaderChangedError(url, error.message)
    reason = error.message or f"HTTP {status}: {body[:200].decode(errors='replace')}"
    return MemberError(url, reason, may_have_applied=error.message != _NO_LEADER)
