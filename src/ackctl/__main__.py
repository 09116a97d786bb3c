"""Runs the `ackctl` program as `python -m ackctl`."""

from ackctl.cli.main import main

if __name__ == "__main__":
    main()
