"""The parent's side of the writer process."""

import asyncio
import contextlib
import sys
from collections import deque
from pathlib import Path
from typing import Self

import msgspec

from ackctl.store.interface import StoreError
from ackctl.store.sqlite import writer
from ackctl.store.sqlite.writer import Request, Response

_EXITED = Response(error="the writer process exited")


class WriterProcess:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        assert process.stdin is not None
        assert process.stdout is not None
        self._process = process
        self._stdin = process.stdin
        self._pending: deque[asyncio.Future[Response]] = deque()
        self._receiver = asyncio.create_task(self._receive_responses(process.stdout))

    @classmethod
    async def start(cls, path: Path, busy_timeout_seconds: float) -> Self:
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", writer.__name__, str(path), str(busy_timeout_seconds)),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            # A stop signal for the controller's process group must not reach the lock holder.
            start_new_session=True,
        )
        self = cls(process)
        try:
            if error := (await self._expect_response()).error:
                raise StoreError(f"cannot open the store at path={path}: {error}")
        except BaseException:
            await self.stop()
            raise
        return self

    @property
    def is_running(self) -> bool:
        return not self._receiver.done()

    async def send_request(self, request: Request) -> Response:
        try:
            await self._stdin.drain()
        except OSError:
            return _EXITED
        if not self.is_running or self._stdin.is_closing():
            return _EXITED
        self._stdin.write(msgspec.json.encode(request) + b"\n")
        return await self._expect_response()

    async def stop(self) -> None:
        """Every confirmed write is already durable, so the process needs no orderly shutdown."""
        self._stdin.close()
        if self.is_running:
            with contextlib.suppress(ProcessLookupError):
                self._process.terminate()
        await self._process.wait()
        await asyncio.wait([self._receiver])

    def _expect_response(self) -> asyncio.Future[Response]:
        self._pending.append(asyncio.get_running_loop().create_future())
        return self._pending[-1]

    async def _receive_responses(self, stdout: asyncio.StreamReader) -> None:
        decoder = msgspec.json.Decoder(Response)
        try:
            while (line := await stdout.readline()).endswith(b"\n"):
                self._resolve_oldest_request(decoder.decode(line))
        finally:
            while self._pending:
                self._resolve_oldest_request(_EXITED)

    def _resolve_oldest_request(self, response: Response) -> None:
        future = self._pending.popleft()
        if not future.done():
            future.set_result(response)
