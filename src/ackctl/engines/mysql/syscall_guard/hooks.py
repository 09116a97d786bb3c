"""The hooks for the creation of a file that query the server."""

from ackctl.engines.mysql.syscall_guard.calls import CreationHook
from ackctl.engines.mysql.syscall_guard.log_rotation import LogRotationHook
from ackctl.engines.mysql.syscall_guard.server import GuardedServer
from ackctl.engines.mysql.syscall_guard.table_files import TableFileHook


def create_statement_hooks(server: GuardedServer) -> tuple[CreationHook, ...]:
    """These run from the end of the start until a release or a shutdown."""
    return (
        TableFileHook(server),
        LogRotationHook(server),
    )
