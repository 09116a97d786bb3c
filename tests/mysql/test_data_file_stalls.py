import pytest

from ackctl.engines.mysql.primary.data_files import DataFileMonitor


@pytest.mark.parametrize(
    ("pending_count", "write_rate", "commit_rate", "expected"),
    [(1, 10_000, 1, True), (0, 0, 1, False), (1, 10**6, 1, False), (1, 0, 100, False)],
)
def test_pending_fsync_is_a_stall_without_data_writes_and_client_commits(
    pending_count, write_rate, commit_rate, expected
):
    monitor = DataFileMonitor()
    for now in range(100):
        counters = {
            "Innodb_data_pending_fsyncs": str(pending_count),
            "Innodb_data_pending_writes": "0",
            "Innodb_data_written": str(write_rate * now),
        }
        assert monitor.detect_stall(counters, commit_rate * now, now) == (expected and now >= 20)
