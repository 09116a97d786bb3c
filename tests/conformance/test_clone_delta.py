"""Each engine's own clone through relay processes, against old copies."""

import os
import shutil

from msgspec.structs import replace

from ackctl.relay.messages import RelayUpdate
from benchmarks.relay.relay_chain import clone_through_chain
from tests.support.engine_cluster import TIMEOUT, UNLIMITED_RATE, wait_until

MIB = 1024**2


async def wait_for_checkpoint(donor):
    """A clone also sends the redo after the last checkpoint, which no basis has."""

    async def read_lsn(name):
        query = "SELECT VARIABLE_VALUE FROM performance_schema.global_status WHERE VARIABLE_NAME = %s"
        return int(await donor.execute_as_root(query, f"Innodb_redo_log_{name}_lsn"))

    current_lsn = await read_lsn("current")
    # The checkpoint stays 2 MiB behind the oldest dirty page.
    await donor.execute_as_root(
        "SET GLOBAL innodb_max_dirty_pages_pct_lwm = 0, innodb_max_dirty_pages_pct = 0"
    )
    await wait_until(lambda: read_lsn("checkpoint"), lambda lsn: lsn >= current_lsn)


async def start_donor(cluster):
    """Its data is mostly random, so that compression does not explain a small stream."""
    (donor,) = await cluster.start_members(0, ack_count=None)
    if cluster.is_mysql:
        await donor.execute_as_root("CREATE TABLE app.blobs (id SERIAL, value LONGBLOB)")
        async with donor.open_root_session() as session:
            for _ in range(16):
                await session.execute("INSERT INTO app.blobs (value) VALUES (%s)", os.urandom(2 * MIB))
            await session.execute_batch("FLUSH TABLES app.blobs FOR EXPORT; UNLOCK TABLES")
        await wait_for_checkpoint(donor)
    return donor


def get_largest_file(directory):
    return directory / "bulk" if (directory / "bulk").exists() else directory / "app" / "blobs.ibd"


async def finish_clones(donor, recipients, chain):
    """Return the link bytes."""
    for recipient in recipients:
        assert (await recipient.finish_clone()).is_complete
        await recipient.engine.set_gate(is_open=True)
        assert await recipient.read_row("new") == "value"
        if get_largest_file(donor.context.data_directory).name == "bulk":
            contents = {
                get_largest_file(item.context.data_directory).read_bytes() for item in (donor, recipient)
            }
        else:
            query = "SELECT SUM(CRC32(value)) FROM app.blobs"
            contents = {await item.execute_as_root(query) for item in (donor, recipient)}
        assert len(contents) == 1
    return (await chain.source.exchange_update(RelayUpdate())).link_bytes


async def test_only_what_the_bases_lack_is_sent_and_their_loss_costs_no_clone(cluster, tmp_path):
    donor = await start_donor(cluster)
    corrupt, partial = (shutil.copytree(donor.context.data_directory, tmp_path / name) for name in "ab")
    with get_largest_file(corrupt).open("r+b") as file:
        file.seek(4 * MIB)
        file.write(os.urandom(4 * MIB))
    os.truncate(get_largest_file(partial), 16 * MIB)
    assert await donor.write_row("new")
    first, second, third = [await cluster.start_recipient() for _ in range(3)]

    bases = {first.engine: [partial, corrupt], second.engine: [tmp_path / "missing", corrupt]}
    # By default, a relay that waits 1 s for a CPU gets every page.
    async with clone_through_chain(donor.engine, bases, UNLIMITED_RATE, answer_timeout=TIMEOUT) as chain:
        link_bytes = await finish_clones(donor, [first, second], chain)
    assert 4 * MIB < link_bytes < 5 * MIB

    async with clone_through_chain(donor.engine, {third.engine: [corrupt]}, MIB // 4) as chain:
        await third.wait_for_clone(lambda status: status.copied_bytes)
        shutil.rmtree(corrupt)
        limits = replace(chain.source.read_settings().limits, version=(0, 1), max_rate=UNLIMITED_RATE)
        await wait_until(lambda: chain.source.exchange_update(RelayUpdate(limits)))
        assert await finish_clones(donor, [third], chain) > 16 * MIB


async def test_copies_are_equal_although_offers_expire(cluster, tmp_path):
    """With answer_timeout=0, each offer expires at its first answer."""
    donor = await start_donor(cluster)
    basis = shutil.copytree(donor.context.data_directory, tmp_path / "basis")
    assert await donor.write_row("new")
    recipients = [await cluster.start_recipient() for _ in range(2)]
    bases = {recipient.engine: [basis] for recipient in recipients}
    async with clone_through_chain(donor.engine, bases, UNLIMITED_RATE, answer_timeout=0) as chain:
        assert await finish_clones(donor, recipients, chain) > 16 * MIB
