"""The page check with keys from a server, and its end after the clone's recovery."""

import asyncio
import contextlib
import itertools
import subprocess
import sys

import pytest
from msgspec.structs import replace

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.cloning.page_files import CloneLayout, KeySource
from ackctl.engines.mysql.cloning.tablespace_keys import fetch_tablespace_keys
from ackctl.engines.mysql.formats.pages import MAX_PAGE_SIZE, Tablespace
from ackctl.lab.tools import install_package
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import PRIMARY, REPLICA, SECOND_REPLICA
from tests.support.engine_cluster import UNLIMITED_RATE, EngineCluster, wait_until
from tests.support.mysql_agent import open_root_session, run_mysql_agent
from tests.support.pages import overwrite_bytes, run_clone_check

pytestmark = pytest.mark.mysql

PAGE_SIZE = 16384
CLONE_TIMEOUT = 400.0
"""A clone that waits for a permit before each small write takes 40 s beside the other tests."""
OPTIONS = SMALL_FOOTPRINT_OPTIONS | {"innodb_data_file_path": "first:12M;second:1M:autoextend"}
SETTINGS = MysqlSettings(OPTIONS, encryption=True)
DOCUMENTS = (
    "CREATE TABLE app.documents (id INT PRIMARY KEY, body LONGBLOB) {} STATS_AUTO_RECALC = 0; "
    "INSERT INTO app.documents VALUES (1, REPEAT('x', 200000))"
)
VALUE_PAGE_NUMBER = 12
ROWS = "SELECT NULL, UUID(), POINT(RAND(), RAND()), REPEAT(UUID(), IF(RAND() < 0.01, 2000, 10))"
COLUMNS = "(id INT AUTO_INCREMENT PRIMARY KEY, name CHAR(36), shape POINT NOT NULL SRID 0, body LONGTEXT)"
WORKLOADS = {
    "large": ["UPDATE app.large SET name = UUID(), body = REPEAT(UUID(), 10) ORDER BY RAND() LIMIT 2000"],
    "indexed": [
        "ALTER TABLE app.indexed ADD KEY one (body(300)), ADD KEY two (name)",
        "ALTER TABLE app.indexed DROP KEY one, DROP KEY two",
    ],
    "new": [
        f"CREATE TABLE app.new {COLUMNS} ROW_FORMAT = COMPRESSED",
        f"INSERT INTO app.new {ROWS} FROM app.indexed LIMIT 300",
        "ALTER TABLE app.new ADD SPATIAL (shape)",
        "ALTER TABLE app.new ADD FULLTEXT (name)",
        "TRUNCATE app.new",
        "ALTER INSTANCE ROTATE INNODB MASTER KEY",
        "DROP TABLE app.new",
    ],
    "undo": [
        "ALTER UNDO TABLESPACE extra SET INACTIVE",
        "DO SLEEP(1)",
        "ALTER UNDO TABLESPACE extra SET ACTIVE",
    ],
}


@pytest.fixture(params=["mysql-8.4", "mysql-9"])
async def cluster(request, tmp_path, monkeypatch):
    """The page check cannot read the keyrings of its servers, like those on a key server."""
    create_layout = CloneLayout.from_context
    monkeypatch.setattr(
        CloneLayout, "from_context", lambda context: replace(create_layout(context), keyring_path="absent")
    )
    mysqld_path = install_package(request.param) / "bin" / "mysqld"
    async with EngineCluster(tmp_path, mysqld_path, tmp_path / "template") as cluster:
        yield cluster


async def start_pair(cluster):
    (donor,), recipient = await asyncio.gather(
        cluster.start_copies(1, settings=SETTINGS), cluster.start_recipient(settings=SETTINGS)
    )
    await donor.promote(ack_count=None)
    return donor, recipient


async def wait_for_clone_exit(recipient):
    """A recipient keeps running after a failed clone, so raise its error instead of a timeout."""
    exit_task = recipient.start_task(recipient.engine.wait_for_exit())
    async with asyncio.timeout(CLONE_TIMEOUT):
        while not (await asyncio.wait([exit_task], timeout=1))[0]:
            with contextlib.suppress(EngineError):
                status = await recipient.engine.read_clone_status()
                assert not (status and status.error) or recipient.engine.has_complete_clone(), status.error


async def receive_clone(recipient, donor):
    await recipient.engine.start_clone(donor.address, UNLIMITED_RATE)
    await wait_for_clone_exit(recipient)


@contextlib.asynccontextmanager
async def run_workloads(donor):
    stop_event = asyncio.Event()

    async def repeat_statements(statements):
        async with donor.open_root_session() as session:
            while not stop_event.is_set():
                for statement in statements:
                    await session.execute(statement)

    tasks = [donor.start_task(repeat_statements(statements)) for statements in WORKLOADS.values()]
    yield
    stop_event.set()
    await asyncio.gather(*tasks)


async def create_workload_tables(donor):
    await donor.execute_as_root(
        "CREATE UNDO TABLESPACE extra ADD DATAFILE 'extra.ibu'; "
        "SET GLOBAL innodb_purge_rseg_truncate_frequency = 1; "
        f"CREATE TABLE app.large {COLUMNS}; CREATE TABLE app.indexed {COLUMNS}; "
        f"INSERT INTO app.large {ROWS}; "
        + f"INSERT INTO app.large {ROWS} FROM app.large; " * 13
        + "INSERT INTO app.indexed SELECT * FROM app.large"
    )


async def test_clone_under_writes_and_ddl_is_accepted_and_every_key_is_fetched(cluster):
    donor, recipient = await start_pair(cluster)
    await create_workload_tables(donor)
    endpoint = recipient.engine.get_clone_endpoint()
    async with run_workloads(donor):
        earlier_keys = await fetch_tablespace_keys(endpoint, donor.address)
        await receive_clone(recipient, donor)
        assert await run_clone_check(recipient, donor) == (0, "")
    await recipient.start_process()
    assert await recipient.engine.find_clone_defect() is None
    assert not (recipient.context.runtime_directory / "deferred-pages.json").exists()

    await donor.execute_as_root(
        "ALTER UNDO TABLESPACE extra SET ACTIVE; "
        f"{DOCUMENTS.format('')}; FLUSH TABLES app.documents, app.large, app.indexed FOR EXPORT"
    )
    fetches = await asyncio.gather(*(fetch_tablespace_keys(endpoint, donor.address) for _ in range(2)))
    keyring = KeySource(donor.context.keyring_path, None)
    for keys, name in itertools.product(fetches, ("app/documents.ibd", "app/large.ibd", "undo_001")):
        first_page = (donor.context.data_directory / name).read_bytes()[:MAX_PAGE_SIZE]
        tablespace = Tablespace.from_first_page(first_page)
        assert keys[tablespace.space_id] == keyring.find_key(tablespace, first_page)
        if name == "app/large.ibd":
            assert earlier_keys[tablespace.space_id].matches_record(tablespace.get_key_record(first_page))


async def test_damage_is_found_with_the_keys_of_the_donor_or_after_recovery(cluster, tmp_path):
    donor, recipient = await start_pair(cluster)
    await donor.execute_as_root(
        f"{DOCUMENTS.format('')}; CREATE TABLE app.shared (body LONGBLOB) TABLESPACE innodb_system "
        "ENCRYPTION = 'N'; INSERT INTO app.shared VALUES (REPEAT('x', 7e6)), (REPEAT('x', 7e6))"
    )
    await donor.shut_down_process()
    await donor.start_process()
    await receive_clone(recipient, donor)
    directory, offset = recipient.context.data_directory, VALUE_PAGE_NUMBER * PAGE_SIZE
    path, message = (
        directory / "app/documents.ibd",
        f"page {VALUE_PAGE_NUMBER} of app/documents.ibd is damaged",
    )
    intact_content = overwrite_bytes(directory / "second.#clone", offset, bytes(PAGE_SIZE))
    expected = f"page {768 + VALUE_PAGE_NUMBER} of first is damaged"
    assert await run_clone_check(recipient, donor) == (1, expected)
    overwrite_bytes(directory / "second.#clone", offset, intact_content)
    intact_content = overwrite_bytes(path, offset + 512, b"damage")
    assert await run_clone_check(recipient, donor) == (1, message)

    await donor.shut_down_process()
    assert await run_clone_check(recipient, donor) == (0, "")
    await recipient.start_process()
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(recipient.engine.find_clone_defect(), 0.01)
    assert message in await recipient.engine.find_clone_defect()
    await recipient.restart_process()
    assert message in await recipient.engine.find_clone_defect()
    overwrite_bytes(path, offset + 512, intact_content)
    assert await recipient.engine.find_clone_defect() is None
    assert await recipient.execute_as_root("SELECT @@innodb_max_dirty_pages_pct") == 90


async def test_copy_with_a_zeroed_page_that_recovery_leaves_never_runs(tmp_path, mysqld_path, monkeypatch):
    monkeypatch.setattr("tests.support.agent_harness.WAIT_TIMEOUT", 240.0)
    async with run_mysql_agent(tmp_path, mysqld_path) as agent:
        await agent.create_cluster(SECOND_REPLICA)
        path = agent.get_directory(PRIMARY) / "data/ibdata1"
        async with open_root_session(agent) as session:
            # An empty table looks like an index build, so the check before recovery cannot decide.
            await session.execute(
                "SET GLOBAL innodb_max_dirty_pages_pct = 0; "
                "CREATE TABLE app.unused (id INT PRIMARY KEY) TABLESPACE innodb_system; "
                + DOCUMENTS.format("TABLESPACE innodb_system")
            )
            lsn_query = "SELECT variable_value FROM performance_schema.global_status WHERE variable_name = %s"
            lsn = int(await session.read_value(lsn_query, "Innodb_redo_log_current_lsn"))
            await wait_until(
                lambda: session.read_value(lsn_query, "Innodb_redo_log_checkpoint_lsn"),
                lambda value: int(value) >= lsn,
            )
        number = path.read_bytes().rindex(b"x" * 100) // PAGE_SIZE
        overwrite_bytes(path, number * PAGE_SIZE, bytes(PAGE_SIZE))
        await agent.send_configuration(REPLICA, provisioning=agent.create_clone_order())
        observation = await agent.wait_until(
            REPLICA, lambda seen: seen.state in (InstanceState.RUNNING, InstanceState.WIPED)
        )
        assert observation.state is InstanceState.WIPED
        assert f"page {number} of ibdata1 is damaged" in observation.error


def test_process_with_keys_dumps_no_memory():
    script = (
        "import resource; from ackctl.engines.mysql.cloning.page_files import read_check_input; "
        "read_check_input(); print(resource.getrlimit(resource.RLIMIT_CORE)[1] <= 1, "
        "open('/proc/self/coredump_filter').read())"
    )
    layout_argument = CloneLayout("data", "redo", "run", "keys").create_command("unused")[-1]
    output = subprocess.check_output([sys.executable, "-c", script, layout_argument], input=b"")
    assert output.split() == [b"True", b"00000000"]
