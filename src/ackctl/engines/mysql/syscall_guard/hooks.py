"""The hooks for the creation of a file."""

from ackctl.engines.mysql.syscall_guard.calls import CreationHook
from ackctl.engines.mysql.syscall_guard.keyring import KeyringHook
from ackctl.engines.mysql.syscall_guard.log_rotation import LogRotationHook
from ackctl.engines.mysql.syscall_guard.server import GuardedServer


def create_file_hooks(server: GuardedServer) -> tuple[CreationHook, ...]:
    """Return the hooks that run for the server's whole life."""
    return (KeyringHook(server),)


def create_statement_hooks(server: GuardedServer) -> tuple[CreationHook, ...]:
    """Return the hooks that need SQL. They run from the end of the start until a release or a shutdown."""
    return (LogRotationHook(server),)
