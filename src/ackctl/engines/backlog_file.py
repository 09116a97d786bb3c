"""Tells the agent of a backlog that a driver's next statement could delete, before a status has shown it.

The file outlives the agent, so such a loss is never silent.
"""

from ackctl.engines.interface import InstanceContext
from ackctl.engines.page_cache import read_polled_file
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.transport.files import write_private_file

FILE_NAME = "unobserved-backlog"


def read_backlog(context: InstanceContext) -> GtidSet:
    try:
        return GtidSet.parse(read_polled_file(context.runtime_directory / FILE_NAME).decode())
    except (FileNotFoundError, ValueError):
        # Only a power loss damages the file, and the copy then counts as failed anyway.
        return EMPTY_GTID_SET


def add_backlog(context: InstanceContext, unapplied_set: GtidSet) -> None:
    write_private_file(context.runtime_directory / FILE_NAME, str(read_backlog(context) | unapplied_set))


def clear_backlog(context: InstanceContext) -> None:
    (context.runtime_directory / FILE_NAME).unlink(missing_ok=True)
