"""The child process of `preview_in_subprocess`."""

import pickle
import sys

import msgspec

from ackctl.controller.preview import preview_changes

if __name__ == "__main__":
    sys.stdout.buffer.write(msgspec.json.encode(preview_changes(*pickle.load(sys.stdin.buffer))))
