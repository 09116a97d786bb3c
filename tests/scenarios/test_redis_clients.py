"""Stock Redis clients work against the simulator's primary while it is resized."""

import subprocess

import pytest

from ackctl.transport.addresses import parse_address
from tests.support.programs import find_utility


@pytest.fixture
def engine():
    return "sim"


def test_redis_cli_and_redis_benchmark_work_during_a_resize(start_scenario):
    with start_scenario(commit_timeout="10s") as scenario:
        host, port = parse_address(scenario.addresses[scenario.primary])

        def run_client(program, *arguments):
            command = [find_utility(program), "-h", host, "-p", str(port), *arguments]
            return subprocess.run(command, capture_output=True, text=True, check=True, timeout=120).stdout

        scenario.declare_slow_clones(5, replicas=4, ack_count=2)
        round_count = 0
        while scenario.get_status().state != "ready":
            round_count += 1
            assert run_client("redis-cli", "SET", "round", str(round_count)) == "OK\n"
            assert run_client("redis-cli", "GET", "round") == f"{round_count}\n"
            report = run_client("redis-benchmark", "-t", "set,get", "-n", "500", "--csv")
            assert '"SET"' in report and '"GET"' in report
        assert round_count > 0
        assert run_client("redis-cli", "COMMIT", "round", "last").endswith(" 2\n")
