"""Health checks for load balancers. They answer from the last observation and do not query the engine."""

import asyncio
import contextlib
import re
import time
from collections.abc import Callable

from aiohttp import web

from ackctl.agent.instance.instance import Instance
from ackctl.agent.supervision.host import Host
from ackctl.protocol.observation import InstanceState, Observation

HAPROXY_STATE_HEADER = "X-Haproxy-Server-State"
LONG_POLL_TIMEOUT = 1.0
_HAPROXY_PORT_PATTERN = re.compile(r"\bport=([0-9]+)")


def is_writable_primary(instance: Instance, observation: Observation) -> bool:
    """The lease is checked at each request, because the observation can predate a pause of the agent."""
    return observation.is_gate_open and time.monotonic() < instance.lease_expires_at


def is_serving_replica(instance: Instance, observation: Observation) -> bool:
    is_serving = instance.is_serving_reads and instance.drain_started_at is None
    return is_serving and observation.is_source_connected and not observation.is_applier_failed


async def check_health(
    host: Host, request: web.Request, predicate: Callable[[Instance, Observation], bool]
) -> web.Response:
    """With `wait=1`, delay an answer that agrees with HAProxy's state, so that a change is sent at once."""
    state = request.headers.get(HAPROXY_STATE_HEADER, "").partition(";")[0]
    known_status = {"UP": 200, "DOWN": 503}.get(state) if request.query.get("wait") == "1" else None
    if (response := _create_response(host, request, predicate)).status != known_status:
        return response
    is_changed = asyncio.Event()

    def compare_status(observation: Observation) -> None:
        is_relevant = observation.cluster == request.query.get("cluster", observation.cluster)
        if is_relevant and _create_response(host, request, predicate).status != known_status:
            is_changed.set()

    host.listeners.add(compare_status)
    try:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LONG_POLL_TIMEOUT):
                await is_changed.wait()
    finally:
        host.listeners.discard(compare_status)
    return _create_response(host, request, predicate)


def _create_response(
    host: Host, request: web.Request, predicate: Callable[[Instance, Observation], bool]
) -> web.Response:
    """Answer 200 if an instance matches every given selector and `predicate`, otherwise 503."""
    selectors = {key: request.query[key] for key in ("cluster", "instance", "port") if key in request.query}
    if match := _HAPROXY_PORT_PATTERN.search(request.headers.get(HAPROXY_STATE_HEADER, "")):
        selectors.setdefault("port", match[1])
    if not selectors:
        return web.Response(
            status=400, text="pass at least one of the parameters cluster, instance and port\n"
        )
    refusal = None
    for instance in host.instances.values():
        observation = instance.observation
        values = {
            "cluster": None if instance.state_file.current.configuration.is_name_freed else instance.cluster,
            "instance": instance.name,
            "port": str(instance.state_file.current.port),
        }
        if not (
            selectors.items() <= values.items()
            and observation is not None
            and observation.state in (InstanceState.RUNNING, InstanceState.RELEASED)
        ):
            continue
        if predicate(instance, observation):
            instance.routed_at = time.monotonic()
            manifest = instance.configuration.manifest
            deposed_names = " ".join(item.instance for item in (manifest.predecessors if manifest else ()))
            headers = {"X-Ackctl-Instance": instance.name, "X-Ackctl-Deposed": deposed_names}
            return web.Response(text=f"{instance.name}\n", headers=headers)
        if predicate is is_writable_primary and instance.write_refusal:
            refusal = f"{instance.cluster}: {instance.write_refusal}"
    if refusal:
        return web.Response(status=503, text=f"{refusal}\n", headers={"X-Ackctl-Refusal": refusal})
    return web.Response(status=503, text=f"no matching instance is available as {request.path[1:]}\n")
