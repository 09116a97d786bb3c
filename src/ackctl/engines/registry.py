"""Selects the driver for an instance."""

from ackctl.config.spec import SimSettings
from ackctl.engines.interface import Engine, InstanceContext
from ackctl.engines.mysql.engine import MysqlEngine
from ackctl.engines.sim.engine import SimEngine


def create_engine(context: InstanceContext) -> Engine:
    return SimEngine(context) if isinstance(context.settings, SimSettings) else MysqlEngine(context)
