"""Serves the rows of this host's instances, as hashes, to the agents that compare their copies with them."""

import asyncio
import contextlib
from collections.abc import Mapping

import msgspec
from aiohttp import web

from ackctl.agent.instance.instance import OPERATION_ERRORS, Instance, describe_error
from ackctl.agent.jobs.scheduler import JobScheduler, WorkerJob
from ackctl.agent.provisioning.disk_pacing import ensure_disk_limiter
from ackctl.agent.verification.reference import (
    ROWS_PATH,
    Call,
    CloseReader,
    FindRangeEnd,
    HashRange,
    ListTables,
    OpenReader,
    OpenSnapshot,
    ReservePosition,
    RowReply,
    RowRequest,
)
from ackctl.agent.verification.snapshot_pair import HEAD_START, MAX_LAG, MAX_PAUSE
from ackctl.agent.verification.verifier import get_row_hasher
from ackctl.engines.interface import EngineError
from ackctl.engines.row_hasher import RowReader, ScanRefusedError, UnreadableRowsError

READER_EXPIRY = max(MAX_LAG, HEAD_START) + 10.0


class _ServedReader:
    """A job that ends when its client closes it or is silent, or after a failed call."""

    def __init__(self, reader: RowReader, jobs: JobScheduler, name: str, request: OpenReader) -> None:
        self._reader = reader
        self._is_called = asyncio.Event()
        self._lock = asyncio.Lock()
        self.job = jobs.start_job(name, request.priority, self._wait_for_expiry)
        self.job.task.add_done_callback(lambda _: reader.close())

    async def _wait_for_expiry(self, job: WorkerJob) -> None:
        with contextlib.suppress(TimeoutError):
            while True:
                async with self._lock:
                    self._is_called.clear()
                async with asyncio.timeout(READER_EXPIRY):
                    await self._is_called.wait()

    async def run_call(self, call: Call) -> object:
        try:
            async with self._lock:
                self._is_called.set()
                return await self._dispatch_call(call)
        except BaseException:
            self.job.cancel()
            raise

    async def _dispatch_call(self, call: Call) -> object:
        match call:
            case ReservePosition():
                async with asyncio.timeout(2 * MAX_PAUSE):
                    return await self._reader.reserve_position(
                        call.primary_uuid, call.min_number, call.locked_table
                    )
            case OpenSnapshot():
                async with asyncio.timeout(MAX_LAG):
                    return await self._reader.open_snapshot()
            case FindRangeEnd():
                async with self.job.acquire_worker():
                    key = await self._reader.find_range_end(call.table, call.key_range, call.row_count)
                return [key] if key else []
            case HashRange():
                async with self.job.acquire_worker():
                    return await self._reader.hash_range(call.table, call.key_range)
            case _:
                self.job.cancel()
                return None


class RowRoutes:
    def __init__(self, instances: Mapping[str, Instance], jobs: JobScheduler) -> None:
        self._instances = instances
        self._jobs = jobs
        self._readers: dict[str, _ServedReader] = {}

    def add_routes(self, application: web.Application) -> None:
        """A POST route, because the read-only role must not get keys or hashes."""
        application.router.add_post(ROWS_PATH, self._serve_request)
        application.on_shutdown.append(self._close_readers)

    async def _close_readers(self, application: web.Application) -> None:
        for reader in self._readers.values():
            reader.job.cancel()

    async def _serve_request(self, request: web.Request) -> web.Response:
        try:
            row_request = msgspec.json.decode(await request.read(), type=RowRequest)
            reply = RowReply(await self._run_request(request.match_info["instance"], row_request))
        except msgspec.DecodeError as error:
            return web.json_response({"error": f"invalid row request: {error}"}, status=400)
        except OPERATION_ERRORS as error:
            return web.json_response({"error": describe_error(error)}, status=409)
        except UnreadableRowsError as error:
            reply = RowReply(read_error=str(error))
        except ScanRefusedError as error:
            reply = RowReply(refusal=str(error))
        return web.Response(body=msgspec.json.encode(reply), content_type="application/json")

    async def _run_request(self, name: str, request: RowRequest) -> object:
        call, reader_id = request.call, request.reader_id
        if isinstance(call, ListTables | OpenReader):
            instance = self._instances.get(name)
            if instance is None or instance.state_file.current.configuration.cluster_id != request.cluster_id:
                raise EngineError(f"instance={name} of cluster_id={request.cluster_id} is not on this host")
            hasher = get_row_hasher(instance)
            if isinstance(call, ListTables):
                return await hasher.list_tables()
            reader = _ServedReader(await hasher.open_reader(), self._jobs, f"reference {name}", call)
            reader.job.get_disk_socket = lambda: ensure_disk_limiter(instance)
            self._readers[reader_id] = reader
            reader.job.task.add_done_callback(lambda _: self._readers.pop(reader_id, None))
        elif reader_id not in self._readers:
            raise EngineError("its snapshot has ended")
        elif isinstance(call, CloseReader):
            self._readers[reader_id].job.cancel()
        else:
            return await self._readers[reader_id].run_call(call)
        return None
