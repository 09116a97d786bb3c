"""The workers of a serving replica get a real-time policy only with the privilege, on half of the cores."""

import os
import subprocess
import sys

import pytest

from ackctl.engines.mysql.replica import backlog_tuning
from ackctl.engines.mysql.replica.thread_scheduling import split_cores
from tests.support.engine_cluster import wait_until
from tests.support.syscall_guard import find_guard

pytestmark = pytest.mark.mysql

THREADS_QUERY = "SELECT thread_os_id AS id FROM performance_schema.threads WHERE name LIKE %s"


def has_real_time_privilege():
    script = "import os; os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(1))"
    return subprocess.run([sys.executable, "-c", script], capture_output=True).returncode == 0


def refuse_real_time(monkeypatch):
    set_scheduler = os.sched_setscheduler

    def set_ordinary_scheduler(thread_id, policy, parameters):
        if parameters.sched_priority:
            raise PermissionError
        set_scheduler(thread_id, policy, parameters)

    monkeypatch.setattr(os, "sched_setscheduler", set_ordinary_scheduler)


@pytest.mark.parametrize("case", ["promotion", "agent_restart", "unprivileged", "not_serving"])
async def test_real_time_workers_leave_half_of_the_cores(mysql_cluster, monkeypatch, case):
    monkeypatch.setattr(backlog_tuning, "MIN_BACKLOG_COUNT", 2)
    monkeypatch.setattr(backlog_tuning, "MIN_REAL_TIME_PROGRESS", 0)
    monkeypatch.setattr(backlog_tuning, "MIN_REAL_TIME_CORE_COUNT", 2)
    if case == "unprivileged":
        refuse_real_time(monkeypatch)
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await replica.engine.set_gate(is_open=case != "not_serving")
    guard = find_guard(replica)
    cores = frozenset(os.sched_getaffinity(replica.engine.find_process().pid))

    async def read_scheduling():
        """Return the guard's policy, and the policies and cores of the workers and of the other threads."""
        await replica.engine.read_status()
        async with replica.open_root_session() as session:
            groups = [
                await session.execute(THREADS_QUERY, pattern)
                for pattern in ("%/replica_worker", "thread/sql/replica_sql", "thread/sql/replica_io")
            ]
        guard_policy = os.sched_getscheduler(guard.pid) & ~os.SCHED_RESET_ON_FORK
        return guard_policy, *[
            {
                (
                    os.sched_getscheduler(row["id"]) & ~os.SCHED_RESET_ON_FORK,
                    frozenset(os.sched_getaffinity(row["id"])),
                )
                for row in rows
            }
            for rows in (groups[0], [*groups[1], *groups[2]])
        ]

    default = os.SCHED_OTHER, {(os.SCHED_OTHER, cores)}, {(os.SCHED_OTHER, cores)}
    expected = os.SCHED_OTHER, {(os.SCHED_BATCH, cores)}, default[2]
    if case in ("promotion", "agent_restart") and len(cores) > 1 and has_real_time_privilege():
        worker_cores, other_cores = map(frozenset, split_cores(cores))
        assert len(worker_cores) <= len(other_cores) and worker_cores.isdisjoint(other_cores)
        expected = os.SCHED_RR, {(os.SCHED_RR, worker_cores)}, {(os.SCHED_OTHER, other_cores)}
    async with replica.open_root_session() as lock_holder:
        await lock_holder.execute("LOCK TABLES app.items READ LOCAL")
        assert await primary.write_row("first") and await primary.write_row("second")
        await wait_until(read_scheduling, lambda scheduling: scheduling == expected)
    await replica.wait_until_applied(primary)
    if case == "agent_restart":
        await replica.engine.connect()
    else:
        await replica.detach()
        await replica.engine.set_read_only(is_read_only=False)
    await wait_until(read_scheduling, lambda scheduling: scheduling == default)
