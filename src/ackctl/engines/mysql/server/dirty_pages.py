"""Hastens a checkpoint of a server that has no clients yet."""

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.configuration.files import get_server_options
from ackctl.engines.mysql.connection.sessions import Session

_DIRTY_PAGE_LIMITS = ("innodb_max_dirty_pages_pct_lwm", "innodb_max_dirty_pages_pct")
"""Unless these are 0, a server that answers any queries can postpone its checkpoint forever."""


async def lower_dirty_page_limits(session: Session) -> None:
    await session.execute("SET GLOBAL " + ", ".join(f"{name} = 0" for name in _DIRTY_PAGE_LIMITS))


async def restore_dirty_page_limits(session: Session, context: InstanceContext) -> None:
    """An earlier agent may have lowered them."""
    if not await session.read_value(f"SELECT @@global.{_DIRTY_PAGE_LIMITS[-1]}"):
        options = get_server_options(context)
        for name in reversed(_DIRTY_PAGE_LIMITS):
            value = float(options[name]) if name in options else "DEFAULT"
            await session.execute(f"SET GLOBAL {name} = {value}")
