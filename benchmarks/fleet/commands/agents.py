"""One process that answers for every host with the dry run's model of the agents. It runs until it is killed.

It reads the records from the store instead of obeying configurations. An idle cluster costs nothing, so
one machine holds thousands of hosts. Unlike real agents, it sends no report for a heartbeat or a disk.

Usage: python -m benchmarks.fleet.commands.agents FLEET_DIRECTORY IP_ADDRESS HOST_COUNT
"""

import asyncio
import contextlib
import gc
import sys
import time
from collections import defaultdict
from pathlib import Path

import msgspec
import uvloop
from aiohttp import WSMsgType, web
from msgspec.structs import replace

from ackctl.agent.timing import wait_for_event
from ackctl.config.spec import SimSettings
from ackctl.controller.main import YOUNG_GENERATION_THRESHOLD
from ackctl.controller.preview.agents import ModeledAgents
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import StoredCluster
from ackctl.lab.fleet import LocalFleet
from ackctl.lab.local.layout import FIRST_PORT
from ackctl.protocol.messages import PROTOCOL_VERSION, ControllerMessage, Report, Subscribe
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.store import open_store
from ackctl.transport.headers import AGENT_ID_HEADER
from benchmarks.fleet.commands.data import BYTES_PER_ORIGIN, create_history, get_host_name

_DECODER: msgspec.msgpack.Decoder[ControllerMessage] = msgspec.msgpack.Decoder(ControllerMessage)


def _complete_observation(cluster: StoredCluster, observation: Observation) -> Observation:
    record = cluster.record
    instance_id = record.instances[observation.instance].configuration.instance_id
    observation = replace(observation, instance_id=instance_id, summary_version=cluster.summary_version)
    if observation.state is not InstanceState.RUNNING:
        return observation
    data_size = record.spec.sim.data_size
    history = create_history(record.name, data_size // BYTES_PER_ORIGIN)
    held_set = observation.held_set | history
    return replace(
        observation,
        data_size=data_size,
        held_set=held_set,
        applied_set=held_set if observation.applied_set == observation.held_set else history,
        barrier_set=observation.barrier_set and held_set,
    )


def _get_host(request: web.Request) -> str:
    assert request.transport
    return get_host_name(request.transport.get_extra_info("sockname")[1] - FIRST_PORT)


class Stream:
    def __init__(self) -> None:
        self.socket = web.WebSocketResponse(compress=False)
        self.clusters: set[str] = set()
        self.unconfirmed_clusters: list[str] = []
        self.unsent_observations: dict[str, Observation] = {}
        self.has_report = asyncio.Event()

    async def send_reports(self) -> None:
        with contextlib.suppress(ConnectionError):
            while True:
                self.has_report.clear()
                observations, clusters = self.unsent_observations.values(), self.unconfirmed_clusters
                report = Report(tuple(observations), tuple(clusters), protocol_version=PROTOCOL_VERSION)
                self.unsent_observations, self.unconfirmed_clusters = {}, []
                await self.socket.send_bytes(msgspec.msgpack.encode(report))
                await wait_for_event(self.has_report, TIMEOUTS.keepalive_interval)


class ModeledHosts:
    def __init__(self, cache: StoreCache) -> None:
        self._clusters = cache.clusters.values
        self._models: dict[str, ModeledAgents] = {}
        self._timers: dict[str, asyncio.TimerHandle] = {}
        self._observations: defaultdict[str, dict[str, tuple[str, Observation]]] = defaultdict(dict)
        """By cluster and instance, with the instance's host."""
        self._streams: defaultdict[str, set[Stream]] = defaultdict(set)
        cache.clusters.listeners.append(self._observe_cluster)

    def _observe_cluster(self, name: str) -> None:
        cluster, now = self._clusters[name], time.time()
        if timer := self._timers.pop(name, None):
            timer.cancel()
        if name not in self._models:
            # Without data, a modeled clone takes less than a second.
            spec = replace(cluster.record.spec, sim=SimSettings())
            self._models[name] = ModeledAgents(replace(cluster.record, spec=spec), {})
        previous, self._observations[name] = self._observations[name], {}
        for instance, modeled in self._models[name].create_observations(cluster.record, now).items():
            host = cluster.record.instances[instance].placement.host
            observation = _complete_observation(cluster, modeled)
            self._observations[name][instance] = host, observation
            if previous.get(instance) != (host, observation):
                for stream in self._streams[host]:
                    if name in stream.clusters:
                        stream.unsent_observations[instance] = observation
                        stream.has_report.set()
        if (due_at := self._models[name].get_next_completion(now)) is not None:
            loop = asyncio.get_running_loop()
            self._timers[name] = loop.call_later(due_at - now, self._observe_cluster, name)

    def _update_subscriptions(self, host: str, stream: Stream, message: Subscribe) -> None:
        stream.clusters.difference_update(message.removed_clusters)
        stream.clusters.update(message.added_clusters)
        stream.unconfirmed_clusters += message.added_clusters
        for cluster in message.added_clusters:
            for instance, (instance_host, observation) in self._observations[cluster].items():
                if instance_host == host:
                    stream.unsent_observations[instance] = observation
        stream.has_report.set()

    async def serve_stream(self, request: web.Request) -> web.StreamResponse:
        host, stream = _get_host(request), Stream()
        try:
            await stream.socket.prepare(request)
        except ConnectionError:
            return web.Response(status=web.HTTPRequestTimeout.status_code)
        self._streams[host].add(stream)
        sender = asyncio.create_task(stream.send_reports())
        try:
            async for frame in stream.socket:
                message = _DECODER.decode(frame.data) if frame.type is WSMsgType.BINARY else None
                if isinstance(message, Subscribe):
                    self._update_subscriptions(host, stream, message)
        finally:
            self._streams[host].remove(stream)
            sender.cancel()
        return stream.socket


async def _identify_host(request: web.Request) -> web.Response:
    """Answer a health check or a request for the inventory, which is always empty."""
    return web.json_response([], headers={AGENT_ID_HEADER: _get_host(request)})


async def serve_hosts(directory: Path, ip_address: str, host_count: int) -> None:
    cache = StoreCache(await open_store(LocalFleet.open(directory).launcher.get_store_settings()))
    application = web.Application()
    application.router.add_get("/v1/stream", ModeledHosts(cache).serve_stream)
    application.router.add_get("/healthz", _identify_host)
    application.router.add_post("/v1/inventory", _identify_host)
    runner = web.AppRunner(application, access_log=None)
    await runner.setup()
    for index in range(host_count):
        await web.TCPSite(runner, ip_address, FIRST_PORT + index).start()
    await cache.follow_store()


if __name__ == "__main__":
    gc.set_threshold(YOUNG_GENERATION_THRESHOLD)
    uvloop.run(serve_hosts(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])))
