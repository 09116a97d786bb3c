"""The driver for MySQL 8.4 and 9.x with the semi-sync and clone plugins."""

from ackctl.agent.engines.mysql.engine import MysqlEngine
from ackctl.agent.engines.mysql.sessions import connect_as_root

__all__ = ["MysqlEngine", "connect_as_root"]
