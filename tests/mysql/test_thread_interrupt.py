"""The signal that ends the ack receiver's poll must never end a process."""

import asyncio
import subprocess
import sys

from ackctl.engines.mysql.server.thread_interrupts import interrupt_thread


def start_process(setup):
    code = f"import signal, sys; {setup}; print(flush=True); sys.stdin.read()"
    process = subprocess.Popen([sys.executable, "-c", code], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    process.stdout.readline()
    return process


async def test_thread_with_a_handler_is_interrupted():
    with start_process("signal.signal(signal.SIGALRM, lambda *_: __import__('os')._exit(7))") as process:
        interrupts = asyncio.create_task(interrupt_thread(process.pid, process.pid))
        assert await asyncio.to_thread(process.wait, 60) == 7
        interrupts.cancel()


async def test_process_without_a_handler_and_thread_of_another_process_get_no_signal():
    with start_process("pass") as process, start_process("signal.signal(signal.SIGALRM, print)") as other:
        async with asyncio.timeout(60):
            await interrupt_thread(process.pid, process.pid)
            await interrupt_thread(other.pid, process.pid)
    assert (process.returncode, other.returncode) == (0, 0)
