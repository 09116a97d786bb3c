"""Signals during `ackctl lab`."""

import signal
import subprocess
import sys

PROGRAM = """
import signal
from ackctl.cli.lab import exit_on_signals

exit_on_signals()
try:
    signal.raise_signal(signal.SIGTERM)
finally:
    signal.raise_signal(signal.SIGTERM)
    print("cleanup finished")
"""


def test_second_signal_does_not_abort_the_cleanup():
    result = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True)
    assert (result.returncode, result.stdout) == (128 + signal.SIGTERM, "cleanup finished\n")
