"""Some states of an exit last only microseconds, so the test reports them for a live process."""

import os
from types import SimpleNamespace

import psutil
import pytest

from ackctl.engines.interface import ProcessState
from ackctl.engines.mysql.configuration.files import OPTION_FILE_NAME
from ackctl.engines.mysql.server.process import PID_FILE_NAME, ServerProcess


@pytest.mark.parametrize(
    ("status", "thread_count", "expected"),
    [
        (psutil.STATUS_SLEEPING, 1, ProcessState.RUNNING),
        (psutil.STATUS_ZOMBIE, 2, ProcessState.RUNNING),
        (psutil.STATUS_ZOMBIE, 1, ProcessState.EXITED),
        (psutil.STATUS_DEAD, 1, ProcessState.EXITED),
        (psutil.STATUS_DEAD, 0, ProcessState.EXITED),
    ],
)
def test_server_runs_until_its_last_thread_exits(tmp_path, monkeypatch, status, thread_count, expected):
    (tmp_path / PID_FILE_NAME).write_text(str(os.getpid()))
    monkeypatch.setattr(
        psutil.Process, "cmdline", lambda _: [f"--defaults-file={tmp_path / OPTION_FILE_NAME}"]
    )
    monkeypatch.setattr(psutil.Process, "status", lambda _: status)
    monkeypatch.setattr(psutil.Process, "num_threads", lambda _: thread_count)
    assert (
        ServerProcess(SimpleNamespace(runtime_directory=tmp_path, data_directory=tmp_path), None).get_state()
        is expected
    )
