"""The route on which a controller has server options checked by this host's mysqld."""

import asyncio
import contextlib

import msgspec
from aiohttp import web

from ackctl.agent.instance.instance import OPERATION_ERRORS, Instance
from ackctl.agent.shielding import shield_operation
from ackctl.agent.supervision.host import Host
from ackctl.config.mysql_options import OptionCheck
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.configuration.option_check import find_option_error
from ackctl.engines.mysql.configuration.tls_files import find_transition_error
from ackctl.engines.mysql.engine import MysqlEngine
from ackctl.engines.mysql.server.process import resolve_program
from ackctl.protocol.configuration import PrimaryRole

VARIABLE_READ_TIMEOUT = 1.0


async def check_options(host: Host, request: web.Request) -> web.Response:
    """Answer with the cause of the rejection, or with an empty string."""
    try:
        check = msgspec.json.decode(await request.read(), type=OptionCheck)
        program = resolve_program(host.settings.mysqld_path)
        error = await asyncio.to_thread(find_option_error, program, check.options, check.accepted_names)
        if error and (variable_names := await _read_variable_names(host)):
            known_names = check.accepted_names | variable_names
            error = await asyncio.to_thread(find_option_error, program, check.options, known_names)
        for instance in list(host.instances.values()):
            if (
                not error
                and instance.configuration.cluster == check.tls_cluster
                and _is_replicating(instance)
            ):
                error = await asyncio.to_thread(find_transition_error, instance.engine.context, check.options)
    except (EngineError, OSError, msgspec.DecodeError) as failure:
        return web.json_response({"error": str(failure)}, status=409)
    return web.json_response(error or "")


def _is_replicating(instance: Instance) -> bool:
    """A replica that an earlier change has cut off must not prevent the reversal of that change."""
    observation = instance.observation
    return instance.has_process() and (
        isinstance(instance.configuration.role, PrimaryRole)
        or observation is None
        or observation.is_source_connected
    )


async def _read_variable_names(host: Host) -> set[str]:
    names: set[str] = set()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(VARIABLE_READ_TIMEOUT):
            for instance in list(host.instances.values()):
                if isinstance(instance.engine, MysqlEngine):
                    with contextlib.suppress(*OPERATION_ERRORS):
                        names |= await shield_operation(instance.engine.read_extension_variables())
    return names
