"""Gives the donor's master keys to an encrypted clone that has crashed before its first checkpoint."""

import asyncio
from collections.abc import Mapping

import msgspec
from aiohttp import web

from ackctl.agent.instance.instance import OPERATION_ERRORS, OPERATION_TIMEOUT, Instance, describe_error
from ackctl.agent.peers import PeerError
from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.configuration.keyring import request_keyring
from ackctl.engines.mysql.encryption import cloned_keys
from ackctl.protocol.configuration import CloneOrder

MASTER_KEYS_PATH = "/v1/instances/{instance}/master-keys"


async def serve_master_keys(instances: Mapping[str, Instance], request: web.Request) -> web.Response:
    """A POST route, because the read-only role must not get keys. The body is the cluster's ID."""
    name, cluster_id = request.match_info["instance"], await request.text()
    instance = instances.get(name)
    if instance is None or instance.state_file.current.configuration.cluster_id != cluster_id:
        return web.json_response(
            {"error": f"instance={name} of {cluster_id=} is not on this host"}, status=404
        )
    try:
        keys = await asyncio.to_thread(cloned_keys.encode_master_keys, instance.engine.context)
    except OPERATION_ERRORS as error:
        return web.json_response({"error": describe_error(error)}, status=409)
    return web.Response(body=keys, content_type="application/json")


async def _read_donor_keys(instance: Instance, order: CloneOrder) -> bytes:
    path = MASTER_KEYS_PATH.format(instance=order.donor.instance)
    body = (instance.configuration.cluster_id or "").encode()
    keys = await instance.host.peers.call_route(
        order.donor.agent_address, path, msgspec.Raw, timeout=OPERATION_TIMEOUT, body=body
    )
    return bytes(keys)


async def match_donor_keyring(instance: Instance) -> None:
    """Call before an initialization. Undo tablespaces stay encrypted after encryption is turned off."""
    context, order = instance.engine.context, instance.configuration.provisioning
    if not (isinstance(order, CloneOrder) and isinstance(context.settings, MysqlSettings)):
        return
    try:
        if not context.settings.encryption and await _read_donor_keys(instance, order) != b"[]":
            request_keyring(context)
    except (PeerError, *OPERATION_ERRORS) as error:
        instance.log.warning("donor_keys_unavailable", error=describe_error(error))


async def fetch_donor_keys(instance: Instance) -> None:
    """Call before each start, which may also succeed without the keys."""
    context, order = instance.engine.context, instance.configuration.provisioning
    if not (isinstance(order, CloneOrder) and cloned_keys.needs_donor_keys(context)):
        return
    try:
        await asyncio.to_thread(cloned_keys.add_master_keys, context, await _read_donor_keys(instance, order))
    except (PeerError, *OPERATION_ERRORS) as error:
        instance.log.warning("donor_keys_unavailable", error=describe_error(error))
