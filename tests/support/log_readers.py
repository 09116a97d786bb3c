"""Lets foreign ackers connect, as they can to a server without the guard."""

from ackctl.engines.mysql.syscall_guard.settings import FIFO_NAME


def disable_acker_check(runtime_directory):
    """The guard then behaves as on a released server."""
    (runtime_directory / FIFO_NAME).write_bytes(b"\n")
