"""Tells an exited process from one that still holds its files and ports."""

import psutil


def has_process_exited(process: psutil.Process) -> bool:
    """The main thread becomes a zombie while other threads run, and is dead while its parent reaps it."""
    try:
        return not process.is_running() or (
            process.status() in (psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD) and process.num_threads() <= 1
        )
    except psutil.NoSuchProcess:
        return True
