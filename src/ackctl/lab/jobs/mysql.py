"""The jobs on MySQL. Their tables are in the load's database, so the checker compares their copies."""

import asyncio
import contextlib
import math
import os
import time
import uuid
from pathlib import Path

from ackctl.engines.mysql.connection.sessions import (
    ROOT_OPTION_FILE_NAME,
    SOCKET_NAME,
    SUPERUSER_OPTION_FILE_NAME,
    connect_as_superuser,
)
from ackctl.lab.errors import LabError
from ackctl.lab.fleet import LocalFleet
from ackctl.lab.load.mysql_session import connect_mysql, execute_statements
from ackctl.lab.local.instance_files import LocalInstance
from ackctl.lab.local.mysql import ensure_application_account

LOAD_TABLES = ("ackctl_entry", "ackctl_account")
BATCH_ROW_SIZE = 1000
MIGRATION_ROW_SIZE = 100
CALIBRATION_ROW_COUNT = 200
_DIGEST_EXPRESSION = "SHA2(REPEAT({}, 5000), 512)"
"""Takes about 1 ms, so that a table of 100 MB is altered for as long as one of many gigabytes."""


class MysqlJobs:
    def __init__(self, fleet: LocalFleet, instance: LocalInstance) -> None:
        self._fleet = fleet
        self._instance = instance
        self._account = ensure_application_account(fleet.directory)

    async def commit_batch(self, size: int) -> None:
        await self._execute(
            _format_filled_table("ackctl_batch", math.ceil(size / BATCH_ROW_SIZE), BATCH_ROW_SIZE)
        )

    async def change_schema(self, duration: float) -> None:
        digest = _DIGEST_EXPRESSION.format(f"RANDOM_BYTES({MIGRATION_ROW_SIZE})")
        calibration_time = await self._execute(f"DO BENCHMARK({CALIBRATION_ROW_COUNT}, {digest})")
        row_count = math.ceil(CALIBRATION_ROW_COUNT * duration / calibration_time)
        await self._execute(
            f"{_format_filled_table('ackctl_migration', row_count, MIGRATION_ROW_SIZE)};"
            "ALTER TABLE ackctl_migration "
            f"ADD digest CHAR(128) AS ({_DIGEST_EXPRESSION.format('content')}) STORED, ALGORITHM = COPY"
        )

    async def dump_tables(self) -> None:
        await self.run_program("mysqldump", "--single-transaction", self._account.database, *LOAD_TABLES)

    async def replicate_checksum(self) -> None:
        """As with pt-table-checksum, each replica runs the statement itself and stores its own result."""
        with contextlib.closing(await connect_as_superuser(self._instance.runtime_directory)) as connection:
            await execute_statements(
                connection,
                f"USE {self._account.database};"
                "CREATE TABLE IF NOT EXISTS ackctl_checksum (id CHAR(32) PRIMARY KEY, checksum BIGINT);"
                "SET binlog_format = STATEMENT, transaction_isolation = 'REPEATABLE-READ';"
                f"REPLACE INTO ackctl_checksum SELECT '{uuid.uuid4().hex}', "
                "BIT_XOR(CRC32(CONCAT_WS(',', key_index, write_id, balance))) FROM ackctl_account",
            )

    async def run_program(self, program: str, *arguments: str, is_superuser: bool = False) -> None:
        """Run a client program, from mysqld's directory or PATH, with root.cnf or superuser.cnf."""
        option_file_name = SUPERUSER_OPTION_FILE_NAME if is_superuser else ROOT_OPTION_FILE_NAME
        mysqld_directory = Path(self._fleet.layout.mysqld_path or "").parent
        process = await asyncio.create_subprocess_exec(
            program,
            f"--defaults-file={self._instance.runtime_directory / option_file_name}",
            f"--socket={SOCKET_NAME}",  # The absolute path can exceed the 107 bytes of a socket address.
            *arguments,
            cwd=self._instance.runtime_directory,
            env=os.environ | {"PATH": os.pathsep.join([str(mysqld_directory), *os.get_exec_path()])},
            stdout=asyncio.subprocess.DEVNULL,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            _, errors = await process.communicate()
        finally:
            if process.returncode is None:
                process.kill()
                await process.wait()
        if process.returncode:
            raise LabError(
                f"{program} exited with code {process.returncode} on {self._instance.name}: "
                f"{errors.decode(errors='replace').strip()}"
            )

    async def _execute(self, statements: str) -> float:
        """Run `statements` as the application, and return their duration."""
        with contextlib.closing(await connect_mysql(self._instance.address, self._account)) as connection:
            started_at = time.monotonic()
            await execute_statements(connection, statements)
            return time.monotonic() - started_at


def _format_filled_table(table: str, row_count: int, row_size: int) -> str:
    """Return the statements that replace `table` with one of random rows, inserted in one transaction."""
    return (
        f"DROP TABLE IF EXISTS {table};"
        f"CREATE TABLE {table} (id INT PRIMARY KEY, content VARBINARY({row_size}));"
        f"SET cte_max_recursion_depth = {row_count};"
        f"INSERT INTO {table} WITH RECURSIVE ids (id) AS "
        f"(SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {row_count}) "
        f"SELECT id, RANDOM_BYTES({row_size}) FROM ids"
    )
