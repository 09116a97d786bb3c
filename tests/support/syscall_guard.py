"""Access to the guard of a MySQL instance of `engine_cluster`."""

import asyncio
import contextlib
import os
import subprocess
from pathlib import Path

import psutil

from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.syscall_guard.seccomp import get_architecture
from ackctl.lab.tools import find_program
from tests.support.engine_cluster import wait_until


def find_guard_of_process(server):
    (guard,) = (child for child in server.children() if "syscall_guard" in " ".join(child.cmdline()))
    return guard


def find_guard(instance):
    return find_guard_of_process(instance.engine.find_process())


def watch_guard(instance):
    """Supervise the guard as an agent does. Return the list that receives each event's kind and message."""
    notices = []
    instance.start_task(instance.engine.watch_guard(lambda kind, message: notices.append((kind, message))))
    return notices


async def lock_out_guard(instance):
    """End the guard's sessions and refuse its logins. The engine shares that account, so it disconnects."""
    await instance.engine.disconnect()
    async with instance.open_root_session() as session:
        await session.execute(
            "SET sql_log_bin = OFF, @was_read_only = @@super_read_only, GLOBAL super_read_only = OFF; "
            f"ALTER USER {ADMIN_USER}@localhost ACCOUNT LOCK; SET GLOBAL super_read_only = @was_read_only"
        )
        await session.end_threads(await session.list_threads("user = %s", ADMIN_USER))


def is_in_suspended_call(instance, call_name):
    prefix = f"{getattr(get_architecture(), call_name)} "
    for path in Path(f"/proc/{instance.engine.find_process().pid}/task").glob("*/syscall"):
        with contextlib.suppress(OSError):
            if path.read_text().startswith(prefix):
                return True
    return False


async def read_thread_id(session):
    return await session.read_value(
        "SELECT thread_os_id FROM performance_schema.threads WHERE processlist_id = CONNECTION_ID()"
    )


@contextlib.contextmanager
def inject_fault(thread_id, fault, *strace_options):
    """`fault` has the syntax of strace. The seccomp filter does not see a call that is made to fail."""
    options = (f"--inject={fault}", f"--output={os.devnull}", f"--attach={thread_id}", *strace_options)
    with subprocess.Popen([find_program("strace"), *options], stderr=subprocess.PIPE, text=True) as tracer:
        try:
            if "attached" not in (line := tracer.stderr.readline()):
                raise OSError(line)
            yield
        finally:
            tracer.kill()


def inject_guard_fault(instance, fault):
    return inject_fault(find_guard(instance).pid, fault, "--follow-forks")


async def start_blocked_rotation(instance):
    """Return its task once the rotation holds the log's lock and waits for a commit."""
    statement = "FLUSH LOCAL BINARY LOGS"
    rotation = instance.start_task(instance.execute_as_root(statement))
    query = "SELECT thread_os_id FROM performance_schema.threads WHERE processlist_info = %s"
    thread = psutil.Process(await wait_until(lambda: instance.execute_as_root(query, statement)))
    await wait_until(lambda: asyncio.to_thread(thread.status), lambda status: status == "sleeping")
    return rotation


async def read_final_notices(engine):
    notices = []
    await engine.examine_exit(lambda kind, message: notices.append((kind, message)))
    return notices
