"""`AgentHarness` with MySQL servers."""

import contextlib

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.connection.sessions import Session, connect_as_superuser
from tests.support.agent_harness import PRIMARY, AgentHarness
from tests.support.engine_cluster import BOOTSTRAP_SCRIPT


@contextlib.asynccontextmanager
async def run_mysql_agent(directory, mysqld_path):
    bootstrap_path = directory / "bootstrap.sql"
    bootstrap_path.write_text(BOOTSTRAP_SCRIPT)
    agent = AgentHarness(directory, mysqld_path=str(mysqld_path), mysql_bootstrap_file=str(bootstrap_path))
    agent.engine_settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS)
    await agent.start_agent()
    try:
        yield agent
    finally:
        await agent.close()


@contextlib.asynccontextmanager
async def open_root_session(agent, name=PRIMARY):
    with contextlib.closing(await connect_as_superuser(agent.get_directory(name) / "run")) as connection:
        yield Session(connection)
