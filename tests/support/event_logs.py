"""Reads the event log of a store without a controller."""

from ackctl.controller.state.event_log import EventLog, get_entry_order
from ackctl.controller.state.schema import EVENT_PREFIX
from ackctl.store import Store


async def read_event_log(store: Store) -> EventLog:
    log = EventLog()
    for entry in sorted((await store.read_prefix(EVENT_PREFIX)).entries, key=get_entry_order):
        log.add_entry(entry)
    return log
