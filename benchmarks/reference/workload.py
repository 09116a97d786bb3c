"""The clusters of a run, their initial rows and their load."""

import asyncio
import contextlib
import math
import re
from typing import Any, NamedTuple

from ackctl.api.mysql_account import MysqlAccount
from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.lab.load import Burst, ClusterLoad
from ackctl.lab.load.mysql_session import connect_mysql, execute_statements
from benchmarks.mysql_data import ACCOUNT_COUNT, BATCH_SIZE, NUMBERS_TABLE, SCHEMAS, UNIT_SIZE, SchemaName
from benchmarks.reference.parameters import MB, Parameters

CLUSTER = "payments"
SECOND_CLUSTER = "orders"
NEIGHBOR_HOSTS = {"donor": ("host-2", "host-3"), "recipient": ("host-4", "host-5")}
SHARD_SIZE = 100 * MB
MAX_SHARD_COUNT = 16
"""Each shard has its own tables, because one table's index latches limit a parallel load."""
FIRST_NEW_ID = 1 << 40
IDLE_RATE = 2.0
"""Transactions per second at row_rate=0, so that the checker has a history."""
NEIGHBOR_CONNECTION_COUNT = 16
ROWS_PER_TRANSACTION = {"payments": 7, "uniform": 7, "incompressible": 3, "single_row": 1}
"""The lab's transfer, which the checker verifies, changes three rows."""

_NEW_ID = f"({FIRST_NEW_ID}+{{write_id}})"
_INSERT_PAYMENT = (
    f"INSERT INTO payments VALUES ({_NEW_ID},RANDOM_BYTES(16),{{key}}%{ACCOUNT_COUNT},POW(RAND(),6)*20000,"
    "{amount},'USD','captured',TO_BASE64(RANDOM_BYTES(18)),JSON_OBJECT('order_id',FLOOR(RAND()*1e9),"
    "'ip',INET_NTOA(RAND()*4e9),'channel','web','risk_score',FLOOR(RAND()*100)),NOW(6));"
    f"INSERT INTO ledger VALUES (2*{_NEW_ID},{_NEW_ID},{{key}}%{ACCOUNT_COUNT},-{{amount}},'debit',NOW(6)),"
    f"(2*{_NEW_ID}+1,{_NEW_ID},POW(RAND(),6)*20000,{{amount}},'credit',NOW(6))"
)
_UPDATE_PAYMENTS = "UPDATE payments SET status='refunded',amount=amount+1 WHERE id IN "


class Cluster(NamedTuple):
    name: str
    hosts: tuple[str, ...]
    """The first one has the primary."""
    data_size: float
    workload: str
    row_rate: float
    is_neighbor: bool

    @property
    def schema_name(self) -> SchemaName:
        return "random" if self.workload == "incompressible" else "payments"

    @property
    def shard_count(self) -> int:
        return min(math.ceil(self.data_size / SHARD_SIZE), MAX_SHARD_COUNT)

    @property
    def shard_unit_count(self) -> int:
        return math.ceil(self.data_size / self.shard_count / UNIT_SIZE / BATCH_SIZE) * BATCH_SIZE


def plan_clusters(parameters: Parameters) -> list[Cluster]:
    """`concurrent` divides the data and the load between two clusters, and verifies a large neighbor."""
    is_concurrent = parameters.operation == "concurrent"
    names = [CLUSTER, SECOND_CLUSTER] if is_concurrent else [CLUSTER]
    size, row_rate = parameters.data_size * MB / len(names), parameters.row_rate / len(names)
    hosts = tuple(parameters.host_sides)[:3]
    neighbor_size = size / 4 if is_concurrent else parameters.neighbor_data_size * MB
    return [Cluster(name, hosts, size, parameters.workload, row_rate, False) for name in names] + [
        Cluster(f"at-{side}", hosts, neighbor_size, "payments", parameters.neighbor_row_rate, True)
        for side, hosts in NEIGHBOR_HOSTS.items()
        if parameters.neighbors in (side, "both")
    ]


def create_spec(cluster: Cluster, parameters: Parameters) -> dict[str, Any]:
    options = dict(SMALL_FOOTPRINT_OPTIONS if cluster.is_neighbor or parameters.reduces_footprint else {})
    divisor = 4 if cluster.is_neighbor else 1
    options["innodb_buffer_pool_size"] = f"{parameters.buffer_pool_size / divisor:.0f}M"
    redo_capacity = parameters.neighbor_redo_capacity if cluster.is_neighbor else parameters.redo_capacity
    options["innodb_redo_log_capacity"] = f"{redo_capacity:.0f}M"
    if parameters.io_capacity:
        options["innodb_io_capacity"], options["innodb_io_capacity_max"] = map(str, parameters.io_capacities)
    return {
        "engine": "mysql",
        "replicas": len(cluster.hosts) - 1,
        "ack_count": 1,
        "ack_floor": 1,
        "max_clone_rate": f"{parameters.clone_rate * MB:.0f}B/s",
        "mysql": {"encryption": parameters.encryption, "options": options | parameters.server_options},
    } | ({} if cluster.is_neighbor else parameters.cluster_keys)


def _select_shard(statements: str, shard_index: int) -> str:
    return re.sub(r"\b(accounts|payments|ledger|blobs)\b", rf"\1_{shard_index}", statements)


async def insert_rows(cluster: Cluster, address: str, account: MysqlAccount, unit_indexes: range) -> None:
    """Fill every shard in parallel. The first call creates the tables, and a later one changes old rows."""
    schema = SCHEMAS[cluster.schema_name]

    async def execute_all(statements: list[str]) -> None:
        with contextlib.closing(await connect_mysql(address, account)) as connection:
            for statement in statements:
                await execute_statements(connection, statement)

    if is_first := unit_indexes.start == 0:
        await execute_all([NUMBERS_TABLE])
    batch = f"BEGIN; {schema.batch}; {'DO 0' if is_first else schema.changes}; COMMIT"
    statements = [schema.tables] if is_first else []
    statements += [f"SET @first = {first}; {batch}" for first in unit_indexes[::BATCH_SIZE]]
    await asyncio.gather(
        *(
            execute_all([_select_shard(statement, index) for statement in statements])
            for index in range(cluster.shard_count)
        )
    )


def format_extra_statements(cluster: Cluster) -> tuple[str, ...]:
    """`payments` also refunds an old payment, most often a recent one. `uniform` updates four of any age."""
    fractions = [f"CRC32(MD5('{{write_id}}-{index}'))/4294967296e0" for index in range(4)]
    count = cluster.shard_unit_count
    if cluster.workload == "payments":
        statements = f"{_INSERT_PAYMENT};{_UPDATE_PAYMENTS}({count - 1}-FLOOR({count}*POW({fractions[0]},2)))"
    elif cluster.workload == "uniform":
        statements = f"{_UPDATE_PAYMENTS}({','.join(f'FLOOR({count}*{item})' for item in fractions)})"
    else:
        return ()
    return tuple(_select_shard(statements, index) for index in range(cluster.shard_count))


def create_load(cluster: Cluster, parameters: Parameters, account: MysqlAccount) -> ClusterLoad:
    return ClusterLoad(
        cluster.name,
        cluster.row_rate / ROWS_PER_TRANSACTION[cluster.workload] or IDLE_RATE,
        engine="mysql",
        bursts=(Burst(0.0, 0.0, 2.0),) if parameters.change == "double_load" else (),
        mysql_account=account,
        connection_count=NEIGHBOR_CONNECTION_COUNT if cluster.is_neighbor else parameters.connection_count,
        workload="single_row" if cluster.workload == "single_row" else "production",
        is_compressible=cluster.workload != "incompressible",
        read_ratio=parameters.read_ratio,
        extra_statements=format_extra_statements(cluster),
    )
