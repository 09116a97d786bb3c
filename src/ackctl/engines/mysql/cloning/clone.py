"""The recipient's side of the clone plugin."""

import asyncio
from pathlib import Path

from ackctl.config.mysql_log_paths import REDO_OPTION
from ackctl.engines.interface import CloneStatus, EngineError, InstanceContext
from ackctl.engines.mysql.cloning import stream_check
from ackctl.engines.mysql.cloning.clone_stream import MAX_NETWORK_TIMEOUT, MysqlCloneEndpoint
from ackctl.engines.mysql.configuration import files
from ackctl.engines.mysql.connection.credentials import CLONE_USER, derive_password
from ackctl.engines.mysql.connection.sessions import Connector, Row, SerialSession, Session, StatementError
from ackctl.engines.mysql.formats.clone_files import (
    has_complete_clone,
)
from ackctl.protocol.instance.activity import ActivitySample
from ackctl.transport.addresses import parse_address

RESTART_FAILED_ERROR = 3707
"""The copy is complete, and the server shuts down because mysqld_safe does not supervise it."""

MAX_RATE_MIB = 4095
"""The plugin converts MiB/s to bytes in 32 bits."""

START_POLL_INTERVAL = 0.02
_STATUS_QUERIES = """
    SELECT state, error_no, error_message FROM performance_schema.clone_status;
    SELECT stage, state, estimate, data, data_speed FROM performance_schema.clone_progress
"""
_BLOCKERS_BY_STAGE = {
    "FILE COPY": "the donor's start of the page copy",
    "PAGE COPY": "the donor's start of the redo copy",
    "REDO COPY": "the sync of the copied files",
    "FILE SYNC": "the sync of the copied files",
}
"""What follows the last byte of a stage."""


def create_endpoint(context: InstanceContext, *, has_keyring: bool = False) -> MysqlCloneEndpoint:
    options, directory = files.get_user_options(context), context.runtime_directory.absolute()

    def resolve_path(path: str | Path) -> str:
        return str(context.data_directory.absolute() / path)

    return MysqlCloneEndpoint(
        has_keyring=has_keyring or context.keyring_path.exists(),
        keyring_path=str(context.keyring_path.absolute()),
        redo_directory=resolve_path(files.get_log_paths(context)[REDO_OPTION]),
        check_result_path=str(directory / stream_check.RESULT_NAME),
        user=CLONE_USER,
        password=derive_password(context, CLONE_USER),
        authority_path=resolve_path(files.get_authority_path(context)),
        certificate_path=resolve_path(options.get("ssl_cert", directory / files.CERTIFICATE_NAME)),
        key_path=resolve_path(options.get("ssl_key", directory / files.KEY_NAME)),
    )


def create_activity_sample(stages: list[Row]) -> ActivitySample:
    """`stages` are the rows of clone_progress."""
    started = [row for row in stages if row["state"] != "Not Started"]
    if not started:
        return ActivitySample()
    current = started[-1]
    # The row is updated when data arrives, at most once per second, so it can lack a stage's last bytes.
    is_received = current["estimate"] - current["data"] <= 2 * current["data_speed"]
    return ActivitySample(
        position=tuple(row["data"] for row in started),
        detail=current["stage"].lower(),
        blocker=_BLOCKERS_BY_STAGE.get(current["stage"]) if is_received else None,
    )


async def set_clone_rate(session: Session, rate_limit: int) -> None:
    """0 would mean unlimited, so the lowest limit is 1 MiB/s."""
    rate_mib = min(max(rate_limit // 1024**2, 1), MAX_RATE_MIB)
    await session.execute("SET GLOBAL clone_max_data_bandwidth = %s", rate_mib)


class CloneRecipient:
    def __init__(self, context: InstanceContext, connector: Connector) -> None:
        self._context = context
        self._connector = connector
        self._statement: asyncio.Task[StatementError | None] | None = None
        self._total_bytes = 0

    async def start_clone(self, session: Session, donor_address: str, rate_limit: int) -> None:
        """Return when the server reports the clone. The statement goes on if its session is closed."""
        if await self.read_status(session) is not None:
            return
        if executed_set := await session.read_value("SELECT @@global.gtid_executed"):
            raise EngineError(f"cannot clone over a copy that holds the transactions {executed_set}")
        host, port = parse_address(donor_address)
        await set_clone_rate(session, rate_limit)
        # A relay carries one uncompressed stream. With clone_block_ddl the donor would hold the backup lock.
        await session.execute(
            "SET GLOBAL clone_valid_donor_list = %s, GLOBAL clone_max_concurrency = 1, "
            "GLOBAL clone_enable_compression = OFF, GLOBAL clone_block_ddl = OFF",
            donor_address,
        )
        self._statement = asyncio.create_task(
            self._run_statement(await self._connector.open_session(CLONE_USER), host, port)
        )
        while not self._statement.done() and await self.read_status(session) is None:
            await asyncio.sleep(START_POLL_INTERVAL)

    async def poll_status(self, sessions: SerialSession) -> CloneStatus | None:
        """After a complete copy the server closes its sessions at any moment, also that of the statement."""
        try:
            if not self._is_copy_complete():
                async with sessions.acquire() as session:
                    return await self.read_status(session)
        except StatementError:
            if not (self._statement and has_complete_clone(self._context.data_directory)):
                raise
            await asyncio.wait([self._statement])
        return CloneStatus(copied_bytes=self._total_bytes, total_bytes=self._total_bytes, is_complete=True)

    def _is_copy_complete(self) -> bool:
        return self._get_error() is not None and has_complete_clone(self._context.data_directory)

    def _get_error(self) -> StatementError | None:
        return self._statement.result() if self._statement and self._statement.done() else None

    async def read_status(self, session: Session) -> CloneStatus | None:
        error = self._get_error()
        states, stages = await session.execute_batch(_STATUS_QUERIES)
        copied_bytes, total_bytes = (sum(row[column] for row in stages) for column in ("data", "estimate"))
        if not states or states[0]["state"] == "Not Started":
            return CloneStatus(copied_bytes=0, total_bytes=0, error=str(error)) if error else None
        state = states[0]
        self._total_bytes = max(total_bytes, copied_bytes)
        is_complete = state["state"] == "Completed" or state["error_no"] == RESTART_FAILED_ERROR
        is_failed = state["state"] == "Failed" and not is_complete
        return CloneStatus(
            copied_bytes=copied_bytes,
            total_bytes=self._total_bytes,
            recovery_size=sum(row["estimate"] for row in stages if row["stage"] == "REDO COPY"),
            is_complete=is_complete,
            error=f"error {state['error_no']}: {state['error_message']}" if is_failed else None,
            activity=create_activity_sample(stages),
        )

    def detach(self) -> None:
        if self._statement:
            self._statement.cancel()

    async def _run_statement(self, session: Session, host: str, port: int) -> StatementError | None:
        password = derive_password(self._context, CLONE_USER)
        try:
            await session.execute("SET SESSION net_read_timeout = %s", MAX_NETWORK_TIMEOUT)
            await session.execute(
                "CLONE INSTANCE FROM %s@%s:%s IDENTIFIED BY %s REQUIRE SSL", CLONE_USER, host, port, password
            )
        except StatementError as error:
            return error
        finally:
            session.close()
        return None
