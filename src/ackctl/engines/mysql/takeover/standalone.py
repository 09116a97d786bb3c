"""What a released server needs to keep its role without the agent, also across its restarts."""

import contextlib

from asyncmy.constants import ER

from ackctl.engines.interface import EngineError, InstanceContext, ServiceState
from ackctl.engines.mysql.checks.maintenance import is_scheduler_declared_on
from ackctl.engines.mysql.configuration import files
from ackctl.engines.mysql.configuration.imported import load_imported_server
from ackctl.engines.mysql.connection.credentials import ADMIN_USER, get_replica_user
from ackctl.engines.mysql.connection.sessions import Connector, StatementError
from ackctl.engines.mysql.replica import replication
from ackctl.engines.mysql.takeover.directory import append_options
from ackctl.protocol.configuration import PrimaryRole, Role
from ackctl.transport.files import write_private_file


def write_files(context: InstanceContext, role: Role, server_uuid: str) -> None:
    """Replace the options that fence a start. The ack timeout stays infinite."""
    options: dict[str, object] = {"offline_mode": "OFF", "binlog_expire_logs_auto_purge": "ON"}
    script = "SET sql_log_bin = 0;\n"
    if isinstance(role, PrimaryRole):
        options |= {
            "read_only": "OFF",
            "super_read_only": "OFF",
            "rpl_semi_sync_source_enabled": "ON",
            "rpl_semi_sync_source_wait_for_replica_count": role.ack_count,
            "event_scheduler": "ON" if is_scheduler_declared_on(context) else "OFF",
        }
        # A fenced start just before the release has locked these accounts.
        for name in sorted(role.allowed_replicas):
            script += f"ALTER USER IF EXISTS {get_replica_user(context, name)} ACCOUNT UNLOCK;\n"
    else:
        options |= {"skip_replica_start": "OFF", "rpl_semi_sync_replica_enabled": int(role.acking)}
    files.write_unfenced_option_files(context, script, options)
    if imported_server := load_imported_server(context.runtime_directory):
        append_options(context, imported_server, is_released=True)
        text = f"[auto]\nserver-uuid={server_uuid}\n"
        write_private_file(context.data_directory / "auto.cnf", text, is_durable=True)


class ServiceProbe:
    """Never repeats a refused login: after another adoption, the account has that cluster's password.

    The plugin connection_control would delay the logins of the managing instance for each refusal.
    """

    def __init__(self) -> None:
        self._login_refusal: str | None = None

    async def read_state(self, context: InstanceContext) -> ServiceState:
        if self._login_refusal:
            raise EngineError(self._login_refusal)
        try:
            return await probe_service(context)
        except StatementError as error:
            if error.code == ER.ACCESS_DENIED_ERROR:
                self._login_refusal = f"{error}; the probe has stopped until the agent restarts"
            raise


async def probe_service(context: InstanceContext) -> ServiceState:
    with contextlib.closing(Connector(context)) as connector:
        session = await connector.open_session(ADMIN_USER)
        (server,) = await session.execute("SELECT @@offline_mode AS is_offline, @@read_only AS is_read_only")
        channel = await replication.read_channel(session)
    if server["is_offline"]:
        return ServiceState.UNAVAILABLE
    if channel and channel["Replica_IO_Running"] == channel["Replica_SQL_Running"] == "Yes":
        return ServiceState.REPLICATING
    return ServiceState.UNAVAILABLE if server["is_read_only"] else ServiceState.WRITABLE
