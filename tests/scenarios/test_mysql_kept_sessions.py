"""A session that a switchover has kept ends after a refused write, or a pool would use it forever."""

import asyncio
import contextlib

import pytest

from ackctl.engines.mysql.connection.sessions import Session, StatementError
from ackctl.lab import faults
from ackctl.transport.addresses import parse_address
from tests.support.engine_cluster import wait_until
from tests.support.scenario import CLUSTER

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]


def disable_statement_history(scenario):
    """A busy session's later statements evict its refusal from the history in the same way."""
    scenario.run_as_root(scenario.primary, "UPDATE performance_schema.threads SET history = 'NO'")


def restart_agent(scenario):
    with scenario.inject(faults.Kill(f"agent:{scenario.primary}")):
        pass


@pytest.mark.parametrize("hide_refusal", [disable_statement_history, restart_agent])
def test_kept_session_ends_after_a_refused_write(start_scenario, hide_refusal):
    with start_scenario(replicas=2, ack_floor=1, host_count=3, drain_timeout="1h") as scenario:

        async def get_write_error(session):
            with pytest.raises(StatementError) as error:
                await session.execute("INSERT INTO app.single_write VALUES ('kept')")
            return error.value.code

        async def write_until_closed():
            address = parse_address(scenario.addresses[scenario.primary])
            with contextlib.closing(Session(await scenario.connect_as_application(*address))) as session:
                await asyncio.to_thread(scenario.fleet.run_command, "switchover", CLUSTER, "--wait")
                await asyncio.to_thread(hide_refusal, scenario)
                assert await get_write_error(session) == 1290
                await wait_until(lambda: get_write_error(session), lambda code: code != 1290)

        asyncio.run(write_until_closed())
