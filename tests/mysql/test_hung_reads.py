"""The agent polls files that have left the page cache, on a volume whose reads hang."""

import builtins
import contextlib
import errno
import io
import os
import threading
from types import SimpleNamespace

import pytest

from ackctl.engines import backlog_file, log_volumes, page_cache
from ackctl.engines.interface import ProcessState
from ackctl.engines.mysql.checks.unguarded_numbering import _list_logs
from ackctl.engines.mysql.configuration.files import ERROR_LOG_NAME
from ackctl.engines.mysql.formats.log_files import get_header_size
from ackctl.engines.mysql.server.manual_changes import ChangeTracker
from ackctl.engines.mysql.server.process import ServerProcess
from ackctl.engines.mysql.status import _read_log_number
from ackctl.engines.mysql.syscall_guard.settings import THREAD_FILE_NAME
from tests.support.known_issues import mark_known_issue

DATA_ERROR = b"2027-01-09T06:02:10.434979Z 0 [ERROR] [MY-012226] [InnoDB] no key\n"
SHUTDOWN = b"2027-01-09T06:02:10.434979Z 0 [System] [MY-013172] [Server] Received SHUTDOWN\n"
GTID = "3e11fa47-71ca-11e1-9e33-c80aa9429562:1"


def raise_cache_miss(*_):
    raise BlockingIOError(errno.EAGAIN, "not cached")


def join_loaders():
    for thread in threading.enumerate():
        if thread.name == page_cache.LOADER_THREAD_NAME:
            thread.join()


@contextlib.contextmanager
def hang_reads(directory):
    """Yield the paths whose read would have blocked this thread. The reads of other threads do block."""
    test_thread, is_released, blocking_paths = threading.current_thread(), threading.Event(), []
    open_file, read_range = open, os.pread

    def record_read(descriptor):
        if (path := os.readlink(f"/proc/self/fd/{descriptor}")).startswith(str(directory.resolve())):
            if threading.current_thread() is test_thread:
                blocking_paths.append(path)
            else:
                is_released.wait()

    def open_recorded_file(file, mode="r", buffering=-1, *arguments, **options):
        result = open_file(file, mode, buffering, *arguments, **options)
        if buffering and "r" in mode:
            record_read(result.fileno())
        return result

    def read_recorded_range(descriptor, size, offset):
        record_read(descriptor)
        return read_range(descriptor, size, offset)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(builtins, "open", open_recorded_file)
        patch.setattr(io, "open", open_recorded_file)
        patch.setattr(os, "pread", read_recorded_range)
        patch.setattr(os, "preadv", raise_cache_miss)
        try:
            yield blocking_paths
        finally:
            is_released.set()
            join_loaders()


def create_server(directory, log_content, *, is_guarded):
    (directory / ERROR_LOG_NAME).write_bytes(log_content)
    if is_guarded:
        (directory / THREAD_FILE_NAME).symlink_to("1/task/1")
    return ServerProcess(SimpleNamespace(data_directory=directory, runtime_directory=directory), None)


@pytest.mark.parametrize(
    ("name", "content", "poll_file"),
    [
        ("binlog.index", "./binlog.000006\n" * 9 + "./binlog.000007\n", _read_log_number),
        ("changes", '{"changed_at":1,"count":3}', lambda path: ChangeTracker(path, "").get_accepted_count()),
        ("stamp", "a b", log_volumes.read_stamps),
        ("relay.index", "./binlog.000007\n", _list_logs),
        (log_volumes.LAYOUT_FILE_NAME, '{"log_base":"/a/b"}', log_volumes.load_layout),
        (
            backlog_file.FILE_NAME,
            GTID,
            lambda path: backlog_file.read_backlog(SimpleNamespace(runtime_directory=path.parent)),
        ),
    ],
    ids=["log_number", "changes", "stamp", "log_list", "layout", "backlog"],
)
def test_poll_of_an_unchanged_file_does_not_block(tmp_path, name, content, poll_file):
    (path := tmp_path / name).write_text(content)
    assert (expected_value := poll_file(path))
    with hang_reads(tmp_path) as blocking_paths:
        assert [poll_file(path) for _ in range(3)] == 3 * [expected_value]
    assert not blocking_paths


def test_poll_of_a_growing_log_does_not_block(tmp_path):
    (log_path := tmp_path / "binlog.000007").write_bytes(b"\xfdbin" + bytes(600))
    assert get_header_size(log_path) == 512
    os.truncate(log_path, 700)
    with hang_reads(tmp_path) as blocking_paths:
        assert get_header_size(log_path) == 512
    assert not blocking_paths


def test_changed_file_is_read_although_it_is_not_cached(tmp_path):
    (path := tmp_path / "file").write_bytes(b"old")
    assert page_cache.read_polled_file(path) == b"old"
    path.write_bytes(b"newer")
    with hang_reads(tmp_path):
        assert page_cache.read_polled_file(path) == b"newer"


def test_error_of_the_reload_is_raised(tmp_path, monkeypatch):
    def raise_read_error(*_):
        raise OSError(errno.EIO, "failed volume")

    (path := tmp_path / "file").write_bytes(b"content")
    page_cache.read_polled_file(path)
    monkeypatch.setattr(os, "preadv", raise_cache_miss)
    monkeypatch.setattr(os, "pread", raise_read_error)
    assert page_cache.read_polled_file(path) == b"content"
    join_loaders()
    with pytest.raises(OSError, match="failed volume"):
        page_cache.read_polled_file(path)


def test_error_log_of_a_guarded_server_is_scanned_once_it_is_readable(tmp_path):
    server = create_server(tmp_path, DATA_ERROR, is_guarded=True)
    with hang_reads(tmp_path) as blocking_paths:
        assert (server.get_state(), server.count_data_errors()) == (ProcessState.EXITED, 0)
    assert not blocking_paths
    assert server.count_data_errors() == 1


def test_shutdown_of_an_unguarded_server_is_never_overlooked(tmp_path):
    server = create_server(tmp_path, SHUTDOWN, is_guarded=False)
    with hang_reads(tmp_path):
        assert server.get_state() is ProcessState.SHUT_DOWN


@mark_known_issue(
    "a read that has no earlier result blocks the event loop (journal/bugs/storage/hung-reads.md)"
)
def test_error_log_of_an_unguarded_server_does_not_block(tmp_path):
    server = create_server(tmp_path, DATA_ERROR, is_guarded=False)
    with hang_reads(tmp_path) as blocking_paths:
        server.get_state()
    assert not blocking_paths
