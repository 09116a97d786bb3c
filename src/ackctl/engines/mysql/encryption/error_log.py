"""Keeps the rows that an applier or an event fails to write out of the error log of an encrypted cluster."""

from ackctl.config.mysql_options import needs_keyring, normalize_option_name
from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.connection.sessions import Session

_FILTER = "log_filter_dragnet"
"""log_error_suppression_list has no effect on errors."""
_RULES = (
    'IF err_code == MY-010584 THEN set msg := "replication message omitted, see SHOW REPLICA STATUS". '
    'IF err_code == MY-010045 THEN set msg := "message of a scheduled event omitted".'
)
"""Every error of an applier or an event has one of these codes in the log, whatever its cause."""


def has_encryption_option(settings: MysqlSettings) -> bool:
    """The spec of an adopted cluster has the server options instead of `encryption`."""
    options = settings.get_server_options()
    return needs_keyring({normalize_option_name(name): value for name, value in options.items()})


async def ensure_row_filter(session: Session) -> None:
    """It lasts until the server exits. An adopted server that uses the component keeps its own rules."""
    services = await session.read_value("SELECT @@global.log_error_services")
    if _FILTER not in services:
        await session.execute(
            "SET GLOBAL log_error_services = %s; SET GLOBAL dragnet.log_error_filter_rules = %s",
            f"{_FILTER}; {services.replace(',', ';')}",
            _RULES,
        )
