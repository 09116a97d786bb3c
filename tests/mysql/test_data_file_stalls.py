import pytest

from ackctl.engines.mysql.primary.data_files import DataFileMonitor


@pytest.mark.parametrize(
    ("pending_count", "page_rate", "commit_rate", "expected"),
    [(1, 0, 1, True), (0, 0, 1, False), (1, 1, 1, False), (1, 0, 100, False)],
)
def test_pending_fsync_is_a_stall_without_page_writes_and_client_commits(
    pending_count, page_rate, commit_rate, expected
):
    monitor = DataFileMonitor()
    for now in range(100):
        counters = {
            "Innodb_data_pending_fsyncs": str(pending_count),
            "Innodb_data_pending_writes": "0",
            "Innodb_pages_written": str(page_rate * now),
        }
        assert monitor.detect_stall(counters, commit_rate * now, now) == (expected and now >= 20)
