"""The child process of `preview_in_subprocess`."""

import contextlib
import pickle
import sys

import msgspec

from ackctl.controller.preview import preview_changes

if __name__ == "__main__":
    # A controller that is killed closes both pipes.
    with contextlib.suppress(EOFError, pickle.UnpicklingError, BrokenPipeError), sys.stdout.buffer as output:
        output.write(msgspec.json.encode(preview_changes(*pickle.load(sys.stdin.buffer))))
