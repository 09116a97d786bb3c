"""Entry point of `python -m benchmarks`."""

import sys

from benchmarks.main import main

if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit("Interrupted")
