"""Selects the driver for an instance."""

from ackctl.agent.engines.interface import Engine, InstanceContext
from ackctl.core.spec import SimSettings


def create_engine(context: InstanceContext) -> Engine:
    # Imported on use: a host that runs one engine does not load the other's client library.
    if isinstance(context.settings, SimSettings):
        from ackctl.agent.engines.sim import SimEngine

        return SimEngine(context)
    from ackctl.agent.engines.mysql import MysqlEngine

    return MysqlEngine(context)
