"""Rows that a test writes before a backup, and compares after a restore."""

import contextlib
import hashlib

import redis
from asyncmy.errors import MySQLError

from ackctl.lab.waiting import wait_until
from ackctl.transport.addresses import parse_address
from tests.support.statements import run_as_administrator

TIMEOUT = 300.0


def connect_to_sim(status, instance):
    address = next(item.address for item in status.instances if item.name == instance)
    return redis.Redis(*parse_address(address), socket_timeout=TIMEOUT, protocol=2)


def write_rows(fleet, cluster, row_count, version=0):
    """Give rows 0 to `row_count` - 1 values that depend on `version`. In MySQL each has 8 kB."""
    status = fleet.wait_for_status(cluster, lambda status: status.writes == "accepted")
    if status.spec.engine == "sim":
        with connect_to_sim(status, status.primary) as client:
            for number in range(row_count):
                client.set(f"row:{number}", f"{version}:{number}")
        return
    random_texts = ", ".join(["HEX(RANDOM_BYTES(1000))"] * 4)
    for statement in (
        "CREATE TABLE IF NOT EXISTS app.backed_up (id INT PRIMARY KEY, version INT, value TEXT)",
        f"REPLACE INTO app.backed_up WITH RECURSIVE n (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM n "
        f"WHERE id < {row_count - 1}) SELECT id, {version}, CONCAT({random_texts}) FROM n",
    ):
        run_as_administrator(fleet, status.primary, statement)


def hash_rows(fleet, cluster, instance=None):
    """The default `instance` is the primary."""
    status = fleet.wait_for_status(cluster, lambda status: status.state == "ready")
    if status.spec.engine == "sim":
        with connect_to_sim(status, instance or status.primary) as client:
            rows = client.mget(f"row:{number}" for number in range(1000))
    else:
        query = "SELECT id, version, CRC32(value) FROM app.backed_up ORDER BY id"
        rows = run_as_administrator(fleet, instance or status.primary, query)
    assert any(rows)
    return hashlib.sha256(repr(rows).encode()).hexdigest()


def wait_for_replicated_rows(fleet, cluster):
    """Return the hash of the rows once every instance has them."""
    expected = hash_rows(fleet, cluster)

    def has_rows(name):
        with contextlib.suppress(AssertionError, MySQLError, redis.RedisError):
            return hash_rows(fleet, cluster, name) == expected

    for instance in fleet.get_status(cluster).instances:
        wait_until(lambda name=instance.name: has_rows(name), f"the rows on {instance.name}", TIMEOUT)
    return expected
