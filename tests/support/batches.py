"""Drives a MySQL replica's batches as its agent does, and compares copies."""

from collections import defaultdict

from ackctl.engines.interface import ApplierMode
from tests.support.engine_cluster import wait_until


async def start_backlog(primary, replica):
    """Make an unsynced replica receive what the primary commits. Only batches end its applier's delay."""
    await replica.engine.set_gate(is_open=False)
    await replica.attach_to(primary, acking=False)
    await replica.engine.set_skips_fsync(skips_fsync=True)
    await replica.execute_as_root(
        "STOP REPLICA SQL_THREAD; CHANGE REPLICATION SOURCE TO SOURCE_DELAY = 86400; START REPLICA SQL_THREAD"
    )


async def advance_batches(replica, predicate):
    async def take_step():
        await replica.engine.set_applier_mode(ApplierMode.BATCHES)
        return await replica.engine.read_status()

    return await wait_until(take_step, predicate)


async def commit_scripts(primary, scripts):
    """Return the GTIDs of the scripts."""
    initial_set = (await primary.engine.read_status()).applied_set
    async with primary.open_root_session() as session:
        for script in ["USE app", *scripts]:
            await session.execute(script)
    return (await primary.engine.read_status()).applied_set - initial_set


async def finish_catch_up(primary, replica):
    await replica.engine.set_skips_fsync(skips_fsync=False)
    status = await replica.wait_until_applied(primary)
    assert status.applied_set == (await primary.engine.read_status()).applied_set
    assert status.is_applier_ordered and not (status.unsafe_settings or status.replication_error)
    return status


async def attach_replicas(cluster, schema):
    primary, *replicas = await cluster.start_members(2, ack_count=None)
    await primary.execute_as_root(schema)
    for replica in replicas:
        await replica.attach_to(primary, acking=False)
        await replica.wait_until_applied(primary)
    return primary, *replicas


async def commit_in_batches(primary, replica, scripts):
    expected_set = await commit_scripts(primary, scripts)
    status = await advance_batches(replica, lambda status: expected_set <= status.applied_set)
    assert expected_set and expected_set <= status.purged_set


async def count_index_entries(session, table_name):
    """CHECK TABLE compares only the sizes of the indexes. This looks up each row's key in each B-tree."""
    columns_by_index, counts = defaultdict(list), {}
    for row in await session.execute(
        f"SHOW INDEX FROM {table_name} WHERE index_type = 'BTREE' AND visible = 'YES'"
    ):
        columns_by_index[row["Key_name"]].append(row["Column_name"])
    for name, columns in columns_by_index.items():
        if all(columns):
            condition = " AND ".join(f"scanned.`{column}` <=> indexed.`{column}`" for column in columns)
            counts[name] = await session.read_value(
                f"SELECT COUNT(*) FROM {table_name} AS scanned USE INDEX () "
                f"STRAIGHT_JOIN {table_name} AS indexed FORCE INDEX (`{name}`) ON {condition}"
            )
    return counts


async def read_contents(instance, database="app"):
    """Return each table's rows, checksum, indexes and definition, which has its auto-increment counter."""
    contents = {}
    async with instance.open_root_session() as session:
        await session.execute(f"USE {database}; SET information_schema_stats_expiry = 0")
        for table in await session.execute("SHOW FULL TABLES WHERE table_type = 'BASE TABLE'"):
            name = next(iter(table.values()))
            rows, (checksum,), (definition,), checks = await session.execute_batch(
                f"SELECT * FROM {name}; CHECKSUM TABLE {name}; SHOW CREATE TABLE {name}; CHECK TABLE {name}"
            )
            # The checksum of a table with a multi-valued index differs between servers with equal rows.
            checksum = None if " array)" in definition["Create Table"] else checksum
            index_counts = await count_index_entries(session, name)
            contents[name] = (sorted(map(repr, rows)), checksum, definition, checks, index_counts)
    return contents
