"""Fleet files, and through them the validation of specs."""

import pytest
from msgspec.structs import replace

from ackctl.config.fleet_file import Fleet, parse_fleet_file
from ackctl.config.limits import FleetLimits
from ackctl.config.spec import ClusterSpec, HostSpec, SimSettings
from ackctl.config.validation import ValidationError, validate_cluster

TEXT = """
[defaults]
engine = "sim"
ack_floor = 2
labels = { team = "core", tier = "silver" }
sim.link_bandwidth = "32MiB/s"

[limits]
mass_failure_grace = "10m"

[hosts.db-01]
address = "db-01.example.com:7400"

[clusters.payments]
replicas = 3
max_clone_rate = "200MB/s"
removal_retention = 0
labels.tier = "gold"
sim.data_size = "64MiB"
"""
EXPECTED = Fleet(
    hosts={"db-01": HostSpec(address="db-01.example.com:7400")},
    limits=FleetLimits(mass_failure_grace=600),
    clusters={
        "payments": ClusterSpec(
            engine="sim",
            replicas=3,
            ack_count=2,
            ack_floor=2,
            removal_retention=0,
            labels={"team": "core", "tier": "gold"},
            sim=SimSettings(data_size=64 * 2**20, link_bandwidth=32 * 2**20),
        )
    },
)


def get_problems(content):
    with pytest.raises(ValidationError) as error:
        parse_fleet_file(content)
    return error.value.problems


@pytest.mark.parametrize(
    "content",
    [
        TEXT.encode(),
        TEXT.replace("\n", "\r\n").encode(),
        TEXT.encode("utf-8-sig"),
        TEXT.replace("200MB/s", "200 MB/s").encode(),
        TEXT.replace("200MB/s", "200mb/s").encode(),
    ],
    ids=["plain", "crlf", "byte_order_mark", "space", "lowercase"],
)
def test_defaults_and_units_are_resolved(content):
    assert parse_fleet_file(content) == EXPECTED


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("replicas = 3", "replcas = 3", "payments: unknown key 'replcas'; did you mean 'replicas'?"),
        ("sim.data_size", "sim.datasize", "payments: unknown key 'sim.datasize'; did you mean 'data_size'?"),
        ("[clusters.", "[cluster.", "fleet file: unknown key 'cluster'; did you mean 'clusters'?"),
        ("address", "adress", "host db-01: unknown key 'adress'; did you mean 'address'?"),
        ("ack_floor = 2", "ack-floor = 2", "defaults: unknown key 'ack-floor'; did you mean 'ack_floor'?"),
        ("ack_floor = 2", "", "payments: the required key 'ack_floor' is missing"),
        ('"sim"', '"MySQL"', "defaults: engine=\"MySQL\" is invalid; did you mean 'mysql'?"),
        ("replicas = 3", 'replicas = "3"', 'payments: replicas="3" is invalid; expected an integer'),
        ("replicas = 3", "replicas =\N{NO-BREAK SPACE}3", "the character there is U+00A0 NO-BREAK SPACE"),
        ("replicas = 3", "replicas = true", "payments: replicas=true is invalid; expected an integer"),
        ('"200MB/s"', "200", "payments: max_clone_rate=200 is invalid; expected a string with a unit"),
        ('"200MB/s"', '"0MB/s"', "payments: max_clone_rate=0B/s is below the minimum"),
        (
            "replicas = 3",
            "replicas = 1",
            "payments: replicas=1 is below ack_floor=2; lower ack_floor or keep",
        ),
        ("replicas = 3", "replicas = 9", "payments: replicas=9 is outside the range 1 to 8"),
        ("ack_floor = 2", "ack_floor = 0", "payments: ack_floor=0 is below 1"),
        ("replicas = 3", "replicas = 3\nack_count = 1", "payments: ack_count=1 is below ack_floor=2"),
        ("replicas = 3", "replicas = 3\nack_count = 4", "payments: ack_count=4 is above replicas=3"),
        ("replicas = 3", 'replicas = 3\nack_count = 3\nengine = "mysql"', "Bug #109829"),
        (
            "replicas = 3",
            "replicas = 3\nmysql.options.sync_binlog = 0",
            "mysql.options.sync_binlog cannot be set",
        ),
        ("clusters.payments", 'clusters."../pay"', "name='../pay' is invalid"),
        ("clusters.payments", 'clusters."pay\\n"', "name='pay\\n' is invalid"),
        ("clusters.payments", "clusters.Payments", "name='Payments' is invalid"),
        ("hosts.db-01", 'hosts."a/b"', "host a/b: name='a/b' is invalid"),
        ("hosts.db-01", "hosts.db-01.example.com", "unknown key 'example'; a name with dots needs quotes"),
        (':7400"', ':7400"\ndisk_iops = 0', "host db-01: disk_iops=0"),
        (':7400"', ':7400"\nlink_bandwidth = "1kB/s"', "host db-01: link_bandwidth="),
        (":7400", "", "address='db-01.example.com' is invalid"),
        (":7400", ":74000", "address='db-01.example.com:74000' is invalid"),
        ('"gold"', '"a=b"', "label 'tier'='a=b' is invalid"),
        (
            "[limits]",
            "[limits]\nclones_per_host = 0",
            "limits.clones_per_host=0 is invalid; the minimum is 1",
        ),
        ("[limits]", '[hosts.b]\naddress = "DB-01.example.com:7400"\n[limits]', "also the address of host b"),
        ("[clusters.payments]", "[[clusters.payments]]", "is invalid; expected a table"),
        ("replicas = 3", "replicas = 3\nreplicas = 4", "invalid TOML: Cannot overwrite a value (at line 16"),
    ],
)
def test_mistake_gives_one_problem_that_names_it(old, new, expected):
    (problem,) = get_problems(TEXT.replace(old, new).encode())
    assert expected in problem


def test_capacities_of_a_host_have_units():
    keys = 'disk_bandwidth = "1000MB/s"\ndisk_iops = 16000\nlink_bandwidth = "1250MB/s"'
    host = parse_fleet_file(TEXT.replace(':7400"', f':7400"\n{keys}').encode()).hosts["db-01"]
    assert (host.disk_bandwidth, host.disk_iops, host.link_bandwidth) == (10**9, 16000, 1250 * 10**6)


def test_problems_of_all_clusters_are_reported_together():
    problems = get_problems(f"{TEXT}[clusters.a]\nreplica = 2\n[clusters.b]\nreplicas = 1\n".encode())
    assert [problem.partition(":")[0] for problem in problems] == ["a", "b"]


def test_other_encoding_is_named_as_the_cause():
    assert get_problems(TEXT.encode("utf-16")) == (
        "line 1 is not valid UTF-8; save the file with the encoding UTF-8",
    )


def test_mysql_options_accept_numbers_and_booleans():
    options = 'mysql.options = { max_connections = 500, slow_query_log = true, sql_mode = "ANSI" }'
    spec = parse_fleet_file(f"{TEXT}{options}".encode()).clusters["payments"]
    assert spec.mysql.options == {"max_connections": "500", "slow_query_log": "true", "sql_mode": "ANSI"}


@pytest.mark.parametrize("value", [float("nan"), float("inf"), 0.0, -1.0])
def test_unusable_commit_timeout_is_rejected(value):
    with pytest.raises(ValidationError, match=f"payments: commit_timeout={value}"):
        validate_cluster("payments", replace(EXPECTED.clusters["payments"], commit_timeout=value))
