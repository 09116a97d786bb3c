"""Drives a MySQL replica's batches as its agent does, and compares copies."""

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


async def read_contents(instance, database="app"):
    """Return each table's rows, checksum and definition, which has its auto-increment counter."""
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
            contents[name] = (sorted(map(repr, rows)), checksum, definition, checks)
    return contents
