"""Gives each scheduled event on a primary the status that its user gave it.

A replica stores every event that it receives as REPLICA_SIDE_DISABLED, whether the user enabled it or not.
"""

from msgspec import Struct

from ackctl.engines.mysql.connection.sessions import Session

_EVENT_QUERY = """
    SET SESSION time_zone = '+00:00', lock_wait_timeout = 1;
    SELECT event_schema AS schema_name, event_name AS name, definer AS definer, status AS status,
        UNIX_TIMESTAMP(last_altered) DIV 1 AS altered_at,
        UNIX_TIMESTAMP(CONVERT_TZ(execute_at, time_zone, '+00:00')) DIV 1 AS execute_at,
        UNIX_TIMESTAMP(CONVERT_TZ(last_executed, time_zone, '+00:00')) DIV 1 AS executed_at,
        character_set_client AS character_set, collation_connection AS collation_name
        FROM information_schema.events
"""

EventVersion = tuple[str, str, int]
"""The schema, the name, and the time of the last change, which is the same on every copy."""


class Event(Struct, frozen=True, kw_only=True):
    schema_name: str
    name: str
    definer: str
    status: str
    altered_at: int
    execute_at: int | None
    """None for a recurring event."""
    executed_at: int | None = None
    """When its last run on this server began."""
    character_set: str
    collation_name: str

    @property
    def version(self) -> EventVersion:
        return self.schema_name, self.name, self.altered_at

    @property
    def qualified_name(self) -> str:
        return f"{self.schema_name}.{self.name}"

    @property
    def is_enabled(self) -> bool | None:
        """None for an event that the server received as a replica."""
        return {"ENABLED": True, "DISABLED": False}.get(self.status)

    def is_due_once(self, now: int) -> bool:
        return self.execute_at is not None and self.execute_at <= now


async def read_events(session: Session) -> list[Event]:
    return [Event(**row) for row in await session.execute(_EVENT_QUERY)]


def decide_event_status(event: Event, recorded_status: bool | None, now: int) -> bool | None:
    """Return whether `event` is enabled on a primary, or None if only its user can tell."""
    if event.is_due_once(now):
        # The completion of a one-time event is not logged, so an earlier primary may have run it.
        return False if recorded_status is False else event.is_enabled
    return recorded_status if event.is_enabled is None else event.is_enabled


def _quote_identifier(name: str) -> str:
    return "`" + name.replace("`", "``") + "`"


async def alter_status(session: Session, event: Event, *, is_enabled: bool | None) -> None:
    """ALTER EVENT also stores the session's account, character set, collation and time in the event.

    MySQL plans the next run from that time too, so a running scheduler starts an enabled `event` at once
    if any run has been due since its last change.
    """
    user, _, host = event.definer.rpartition("@")
    statement = "ALTER DEFINER = {}@{} EVENT {}.{} {}".format(
        *map(_quote_identifier, (user, host, event.schema_name, event.name)),
        {True: "ENABLE", False: "DISABLE", None: "DISABLE ON REPLICA"}[is_enabled],
    )
    try:
        await session.execute(
            "SET SESSION timestamp = %s, character_set_client = %s, collation_connection = %s",
            event.altered_at,
            event.character_set,
            event.collation_name,
        )
        await session.execute(statement)
    finally:
        if session.is_open:
            await session.execute("SET NAMES utf8mb4, SESSION timestamp = DEFAULT")
