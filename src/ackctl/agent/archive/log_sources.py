"""The logs from which a primary archives: its own, or another member's for what that lacks."""

import asyncio
from collections.abc import Mapping

import msgspec
from aiohttp import web

from ackctl.agent.instance.instance import OPERATION_ERRORS, OPERATION_TIMEOUT, Instance, describe_error
from ackctl.agent.peers import PeerError
from ackctl.engines.transaction_log import LogChunk, LogCursor, MissingLogError
from ackctl.protocol.archive import get_readable_set
from ackctl.protocol.gtid import GtidSet

LOG_CHUNK_PATH = "/v1/instances/{instance}/log-chunk"


class ChunkRequest(msgspec.Struct, frozen=True):
    cluster_id: str | None
    needed_set: GtidSet
    cursor: LogCursor | None


def get_log_position(instance: Instance) -> tuple[GtidSet, GtidSet]:
    """Return the applied and the purged set. A stopped copy still has the log of its last run."""
    if position := instance.state_file.current.final_position:
        return position.acknowledged.gtid_set, position.purged_set
    if (observation := instance.last_running_observation) is None:
        raise MissingLogError("its agent has not seen it run")
    return observation.applied_set, observation.purged_set


async def _read_own_chunk(instance: Instance, needed_set: GtidSet, cursor: LogCursor | None) -> LogChunk:
    if not (cursor and cursor.pending_size):
        applied_set, purged_set = get_log_position(instance)
        readable_set = get_readable_set(needed_set, applied_set, purged_set)
        if not readable_set:
            raise MissingLogError(f"the log lacks {needed_set & purged_set or needed_set}")
        needed_set = readable_set
    try:
        return await asyncio.to_thread(instance.engine.get_transaction_log().read_chunk, needed_set, cursor)
    except OPERATION_ERRORS as error:
        raise MissingLogError(describe_error(error)) from error


async def serve_log_chunk(instances: Mapping[str, Instance], request: web.Request) -> web.Response:
    """A POST route, because the read-only role must not get rows."""
    name = request.match_info["instance"]
    try:
        body = msgspec.json.decode(await request.read(), type=ChunkRequest)
        instance = instances.get(name)
        if instance is None or instance.state_file.current.configuration.cluster_id != body.cluster_id:
            raise MissingLogError(f"instance={name} of cluster_id={body.cluster_id} is not on this host")
        chunk = await _read_own_chunk(instance, body.needed_set, body.cursor)
    except msgspec.DecodeError as error:
        return web.json_response({"error": f"invalid chunk request: {error}"}, status=400)
    except MissingLogError as error:
        return web.json_response({"error": str(error)}, status=409)
    return web.Response(body=msgspec.json.encode(chunk), content_type="application/json")


class LogSources:
    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._name = instance.name
        self._cursor: LogCursor | None = None
        self._errors: dict[str, str] = {}

    def begin_segment(self, *, keeps_cursor: bool) -> None:
        """Return to the instance's own log. `keeps_cursor` requires that every earlier chunk is archived."""
        if not keeps_cursor or self._name != self._instance.name:
            self._name, self._cursor = self._instance.name, None
        self._errors = {}

    async def read_chunk(self, needed_set: GtidSet) -> LogChunk:
        """Each member's log is tried once for a segment. Raise MissingLogError after the last."""
        instance, manifest = self._instance, self._instance.configuration.manifest
        addresses = {
            name: member.agent_address
            for name, member in (manifest.members if manifest else ())
            if member.has_data and not (member.rows and member.rows.is_diverged)
        }
        while True:
            try:
                if self._name == instance.name:
                    chunk = await _read_own_chunk(instance, needed_set, self._cursor)
                elif address := addresses.get(self._name):
                    chunk = await self._request_chunk(self._name, address, needed_set, self._cursor)
                else:
                    raise MissingLogError("it is no longer a member")
            except (MissingLogError, PeerError) as error:
                self._errors[self._name] = str(error)
                names = [name for name in addresses if name not in self._errors]
                if not names or (self._cursor and self._cursor.pending_size):
                    causes = "; ".join(f"{name}: {cause}" for name, cause in self._errors.items())
                    raise MissingLogError(causes) from error
                self._name, self._cursor = names[0], None
            else:
                self._cursor = chunk.cursor
                return chunk

    async def _request_chunk(
        self, name: str, address: str, needed_set: GtidSet, cursor: LogCursor | None
    ) -> LogChunk:
        body = msgspec.json.encode(ChunkRequest(self._instance.configuration.cluster_id, needed_set, cursor))
        path = LOG_CHUNK_PATH.format(instance=name)
        return await self._instance.host.peers.call_route(
            address, path, LogChunk, timeout=OPERATION_TIMEOUT, body=body
        )
