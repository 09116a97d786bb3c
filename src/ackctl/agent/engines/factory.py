"""Selects the driver for an instance."""

from ackctl.agent.engines.interface import Engine, InstanceContext
from ackctl.agent.engines.mysql import MysqlEngine
from ackctl.agent.engines.sim import SimEngine
from ackctl.core.spec import SimSettings


def create_engine(context: InstanceContext) -> Engine:
    return SimEngine(context) if isinstance(context.settings, SimSettings) else MysqlEngine(context)
