"""Relative counts and oversized input, through the command line and the API."""

import pytest

from ackctl.api import types as api
from ackctl.api.client import ApiError
from ackctl.config.fleet_file import parse_fleet_file
from ackctl.config.validation import ValidationError
from tests.cli.test_commands import run_ackctl
from tests.support.fleet_files import format_fleet_file


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("replace_after = " + "9" * 5000, "exceeds 64 bits"),
        ("replace_after = [0x" + "f" * 5000 + "]", "exceeds 64 bits"),
        ("#" * 7_000_000, "the limit is 4194304"),
        ("z" * 100_000 + " = 1", "unknown key"),
        (f'mysql.options.init_connect = "{"z" * 100_000}"', "the limit is 32768"),
    ],
    ids=["decimal", "hexadecimal", "file", "key", "option"],
)
def test_oversized_fleet_file_gets_a_short_error(line, message):
    with pytest.raises(ValidationError, match=message) as error:
        parse_fleet_file(f'[clusters.a]\nengine = "sim"\nreplicas = 1\nack_floor = 1\n{line}'.encode())
    assert len(str(error.value)) < 1000


def test_oversized_request_is_refused_before_any_matching(start_fleet):
    client = start_fleet(format_fleet_file(replicas=1)).client
    for fields, message in [
        ({"clusters": ("z" * 7_000_000,)}, "length <= 253"),
        ({"clusters": ("*",) * 100_000}, "length <= 20000"),
        ({"clusters": tuple(f"[p{index}]*" for index in range(5000))}, "limit of 100"),
        ({"labels": ("a=b",) * 100_000}, "length <= 64"),
    ]:
        with pytest.raises(ApiError, match=message):
            client.call(api.PAUSE, api.PauseRequest(**fields))


def test_signed_replica_count_is_relative_and_applies_once(start_fleet):
    fleet = start_fleet(format_fleet_file(replicas=3))
    for arguments, expected_exit_code, expected_count in [
        ("--replicas +2 --idempotency-key grow", 0, 5),
        ("--replicas +2 --idempotency-key grow", 0, 5),
        ("--replicas +4", 2, 5),
        ("--ack-count +1", 2, 5),
        ("--replicas -1", 0, 4),
        ("--replicas 2", 0, 2),
    ]:
        result = run_ackctl("resize", "payments", "--wait", *arguments.split(), environment=fleet.environment)
        assert result.returncode == expected_exit_code, result.stderr
        (status,) = fleet.client.call(api.STATUS, api.Selection()).clusters
        assert status.spec.replicas == len(status.instances) - 1 == expected_count
