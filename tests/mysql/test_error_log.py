"""The scan of an error log that a stuck ack receiver floods."""

from types import SimpleNamespace

from ackctl.engines.interface import ProcessState
from ackctl.engines.mysql.configuration.files import ERROR_LOG_NAME
from ackctl.engines.mysql.server import process

PREFIX = b"2027-01-09T06:02:10.434979Z 0 "
FLOOD = 100_000 * (PREFIX + b"[ERROR] [MY-013129] [Server] Got an error reading communication packets\n")
DATA_ERROR = PREFIX + b"[ERROR] [MY-012226] [InnoDB] no key\n"
SHUTDOWN = PREFIX + b"[System] [MY-013172] [Server] Received SHUTDOWN\n"


def test_patterns_skip_a_flood_and_find_the_messages_in_it(tmp_path, monkeypatch):
    server = process.ServerProcess(SimpleNamespace(runtime_directory=tmp_path, data_directory=tmp_path), None)
    scanned_sizes, scan_messages = [], server._scan_messages

    def record_scan(text):
        scanned_sizes.append(len(text))
        scan_messages(text)

    monkeypatch.setattr(server, "_scan_messages", record_scan)
    with (tmp_path / ERROR_LOG_NAME).open("wb", buffering=0) as error_log:
        error_log.write(FLOOD + DATA_ERROR + FLOOD + SHUTDOWN[:40])
        assert server.read_data_error() == "a tablespace is unreadable: no key"
        assert server.get_state() is ProcessState.EXITED
        error_log.write(SHUTDOWN[40:] + FLOOD)
        assert server.get_state() is ProcessState.SHUT_DOWN
    assert 0 < sum(scanned_sizes) < len(FLOOD) / 10
