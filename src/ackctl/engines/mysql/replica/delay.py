"""SOURCE_DELAY, with which an acker would keep a failover waiting for that long."""

from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.replica.replication import read_channel

DELAY_SETTING = "source_delay"


def get_removable_delay(channel: Row) -> int:
    """Without a running receiver, the change would delete the relay log. A stopped applier may be held."""
    is_running = channel.get("Replica_IO_Running") == channel.get("Replica_SQL_Running") == "Yes"
    return int(channel["SQL_Delay"]) if is_running else 0


async def remove_delay(session: Session) -> None:
    await session.execute("STOP REPLICA SQL_THREAD")
    if (channel := await read_channel(session)) and channel["Replica_IO_Running"] == "Yes":
        await session.execute("CHANGE REPLICATION SOURCE TO SOURCE_DELAY = 0")
    await session.execute("START REPLICA SQL_THREAD")
