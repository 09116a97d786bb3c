"""The scheduler policy and the cores of a replica's threads (journal/decisions/serving-applier.md)."""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from ackctl.engines.mysql.connection.sessions import Session

MIN_REAL_TIME_CORE_COUNT = 8
"""Half of fewer cores would limit the workers more than their priority helps them."""

_THREADS_QUERY = """
    SELECT thread_os_id AS os_id, name = 'thread/sql/replica_worker' AS is_worker
    FROM performance_schema.threads WHERE name LIKE 'thread/sql/replica%'
"""


class CoreSplit(NamedTuple):
    workers: set[int]
    others: set[int]
    """No real-time worker runs here. Instances with the same cores choose the same half."""


def split_cores(cores: Iterable[int]) -> CoreSplit:
    """The low numbers, which often serve the interrupts, are left to the other threads."""
    ordered_cores = sorted(cores)
    other_count = (len(ordered_cores) + 1) // 2
    return CoreSplit(set(ordered_cores[other_count:]), set(ordered_cores[:other_count]))


def _set_policy(thread_id: int, policy: int) -> None:
    """Keep a policy that an administrator has chosen."""
    current = os.sched_getscheduler(thread_id)
    # The threads of an index build must not inherit a real-time policy. Only CAP_SYS_NICE clears the flag.
    flag = os.SCHED_RESET_ON_FORK if policy == os.SCHED_RR else current & os.SCHED_RESET_ON_FORK
    own_policies = (os.SCHED_OTHER, os.SCHED_BATCH, os.SCHED_RR | os.SCHED_RESET_ON_FORK)
    if current != policy | flag and (current in own_policies or current ^ flag in own_policies):
        os.sched_setscheduler(thread_id, policy | flag, os.sched_param(os.sched_get_priority_min(policy)))


def schedule_guard(pid: int, policy: int) -> None:
    """Each commit group waits for the guard, which is the server's child and uses a twentieth of a core."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for child_pid in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            for thread_id in os.listdir(f"/proc/{child_pid}/task"):
                _set_policy(int(thread_id), policy)


async def schedule_threads(session: Session, pid: int, policy: int) -> None:
    """Give the workers `policy`. With SCHED_RR they leave half of the cores to all other threads.

    Raises `PermissionError` if this process may not set SCHED_RR.
    """
    cores = os.sched_getaffinity(pid)
    split = split_cores(cores)
    for thread in await session.execute(_THREADS_QUERY):
        thread_id, own_cores = thread["os_id"], split.workers if thread["is_worker"] else split.others
        # The thread may have exited, or the server may have another PID namespace.
        with contextlib.suppress(ProcessLookupError):
            if not Path(f"/proc/{pid}/task/{thread_id}").exists():
                continue
            if policy == os.SCHED_RR:
                os.sched_setaffinity(thread_id, own_cores)
            if thread["is_worker"]:
                _set_policy(thread_id, policy)
            if policy != os.SCHED_RR and os.sched_getaffinity(thread_id) == own_cores:
                os.sched_setaffinity(thread_id, cores)
    schedule_guard(pid, os.SCHED_RR if policy == os.SCHED_RR else os.SCHED_OTHER)
