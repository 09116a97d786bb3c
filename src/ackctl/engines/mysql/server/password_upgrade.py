"""Moves a running server off the replication passwords that release 0.2 stored in data directories."""

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.primary import allow_list
from ackctl.engines.mysql.replica import replication
from ackctl.transport.addresses import format_address


async def switch_accounts(session: Session, context: InstanceContext, *, stores_password: bool) -> None:
    users = await allow_list.list_unlocked_users(session)
    if (
        not await allow_list.are_accounts_current(session, users, stores_password=stores_password)
        and await allow_list.update_accounts(session, context, users, stores_password=stores_password)
        and not await session.read_value("SELECT @@global.offline_mode")
    ):
        # Each replica is about to reconnect, and cannot ack while its dump thread scans the current file.
        await session.execute("FLUSH LOCAL BINARY LOGS")


async def switch_receiver(session: Session, context: InstanceContext, *, stores_password: bool) -> bool:
    """Return whether the receiver was restarted. It uses the stored password if there is one."""
    channel = await replication.read_channel(session)
    if (
        channel is None
        or channel["Replica_IO_Running"] == "No"
        or await replication.has_stored_password(session) == stores_password
    ):
        return False
    address = format_address(channel["Source_Host"], channel["Source_Port"])
    is_acking = bool(await session.read_value("SELECT @@global.rpl_semi_sync_replica_enabled"))
    await replication.set_source(session, context, address, acking=is_acking, stores_password=stores_password)
    return True
