"""The simulator's command line."""

import argparse
import logging
import os
import resource
import sys
from pathlib import Path

import msgspec

from ackctl.protocol.gtid import GtidSet
from ackctl.sim import process
from ackctl.sim.offline import are_markers, export_transactions, find_log_tail

MAX_OPEN_FILES = 65536


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m ackctl.sim", description="A simulated semi-sync database."
    )
    commands = parser.add_subparsers(dest="command", required=True)
    for action, description in (
        ("initialize", "create the first copy of a cluster"),
        ("initialize-empty", "create the recipient of a clone"),
        ("serve", "run an instance"),
    ):
        command = commands.add_parser(action, help=description)
        command.add_argument("runtime_directory", type=Path, help="the directory that holds sim.json")
    commands.add_parser("fork-server", help="start instances on request from standard input")
    export = commands.add_parser("export", help="write the GTID set on standard input as JSON lines")
    export.add_argument("data_directory", type=Path)
    export.add_argument("output_path", type=Path)
    find_tail = commands.add_parser("find-tail", help="locate the log from a GTID on, as JSON")
    find_tail.add_argument("data_directory", type=Path)
    find_tail.add_argument("origin")
    find_tail.add_argument("first_number", type=int)
    check = commands.add_parser("check-markers", help="print whether a GTID set consists of markers")
    check.add_argument("data_directory", type=Path)
    check.add_argument("gtid_set", type=GtidSet.parse)
    return parser.parse_args()


def raise_open_file_limit() -> None:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = MAX_OPEN_FILES if hard_limit == resource.RLIM_INFINITY else min(MAX_OPEN_FILES, hard_limit)
    if 0 <= soft_limit < limit:
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))


def main() -> int:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    raise_open_file_limit()
    try:
        if arguments.command == "fork-server":
            process.run_fork_server()
        elif arguments.command == "export":
            gtid_set = GtidSet.parse(sys.stdin.read())
            sys.stdout.write(
                str(export_transactions(arguments.data_directory, gtid_set, arguments.output_path))
            )
        elif arguments.command == "find-tail":
            tail = find_log_tail(arguments.data_directory, arguments.origin, arguments.first_number)
            sys.stdout.buffer.write(msgspec.json.encode(tail))
        elif arguments.command == "check-markers":
            sys.stdout.buffer.write(
                msgspec.json.encode(are_markers(arguments.data_directory, arguments.gtid_set))
            )
        else:
            process.write_pid(process.lock_pid_file(arguments.runtime_directory), os.getpid())
            return process.run_action(arguments.command, arguments.runtime_directory)
    except (OSError, ValueError) as error:
        print(f"{arguments.command} failed: {error}", file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
