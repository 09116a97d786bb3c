"""The steps of an import on one server. Each is idempotent, and none restarts it or refuses a client."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator, Collection

import asyncmy
from asyncmy.errors import MySQLError

from ackctl.agent.instance.instance import create_instance_context
from ackctl.agent.instance.state_file import StateFile, StoredState
from ackctl.agent.supervision.host import Host
from ackctl.agent.supervision.roles import find_differences
from ackctl.config.mysql_options import DURABILITY_OPTIONS
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.configuration import files
from ackctl.engines.mysql.configuration.imported import ImportedServer, load_imported_server
from ackctl.engines.mysql.connection.credentials import (
    ADMIN_USER,
    CLONE_USER,
    MARKER_USER,
    derive_password,
    get_replica_user,
)
from ackctl.engines.mysql.connection.sessions import Session, StatementError, log_in
from ackctl.engines.mysql.encryption.monitor import save_server_keys
from ackctl.engines.mysql.engine import MysqlEngine
from ackctl.engines.mysql.primary import ack_receiver, allow_list
from ackctl.engines.mysql.primary.remote_gate import FENCE_USER
from ackctl.engines.mysql.replica import replication
from ackctl.engines.mysql.server.dump_threads import IS_DUMP_THREAD
from ackctl.engines.mysql.server.read_only import open_local_writer
from ackctl.engines.mysql.takeover import directory as takeover
from ackctl.engines.mysql.takeover.inspection import read_variables
from ackctl.engines.mysql.takeover.messages import StepRequest
from ackctl.engines.mysql.takeover.report import StepKind
from ackctl.protocol.configuration import PrimaryRole, ReplicaRole
from ackctl.protocol.instance.provisioning import ProvisioningPhase, ProvisioningState
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.transport.addresses import parse_address

POLL_INTERVAL = 0.02
MARKER_INTERVAL = 0.2
_FALLBACK_OPTION_NAMES = {"rpl_semi_sync_source_timeout", "rpl_semi_sync_source_wait_no_replica"}
"""A primary that lacks ackers keeps its values of these until a barrier has passed."""


async def _drop_released_accounts(session: Session, replica_users: set[str]) -> None:
    """The agent's accounts on a released server have the passwords of its former cluster."""
    rows = await session.execute(
        "SELECT user AS user, host AS host FROM mysql.user WHERE user IN %s",
        (ADMIN_USER, MARKER_USER, CLONE_USER, FENCE_USER, *replica_users),
    )
    if any(row["user"] not in replica_users for row in rows):
        async with open_local_writer(session) as writer:
            # While one of the others remains, a repeated step still recognizes a released server.
            for row in sorted(rows, key=lambda row: row["user"] not in replica_users):
                await writer.execute("DROP USER %s@%s", row["user"], row["host"])


async def _read_source_status(session: Session, name: str) -> str:
    (row,) = await session.execute("SHOW GLOBAL STATUS LIKE %s", f"Rpl_semi_sync_source_{name}")
    return str(row["Value"])


async def _set_durability_options(session: Session, deferred_names: Collection[str] = ()) -> None:
    variables = await read_variables(session)
    for name, value in DURABILITY_OPTIONS.items():
        if variables.get(name) != value and name not in deferred_names:
            await session.execute(f"SET GLOBAL {name} = {value}")


async def _log_marker_table(session: Session) -> None:
    """An unlisted replica receives the markers too, and its applier would stop without their table."""
    if await session.read_value(
        "SELECT COUNT(*) FROM information_schema.tables "
        "WHERE table_schema = 'ackctl' AND table_name = 'markers'"
    ):
        return
    for statement in ("SET sql_log_bin = ON", *files.MARKER_TABLE_STATEMENTS, "SET sql_log_bin = OFF"):
        await session.execute(statement)


class ServerTakeover:
    def __init__(self, host: Host, request: StepRequest, session: Session) -> None:
        self._host, self._request, self._session = host, request, session
        self._plan, self._role = request.server, request.configuration.role
        state = StoredState(
            configuration=request.configuration,
            port=parse_address(self._plan.address)[1],
            provisioning=ProvisioningState(ProvisioningPhase.READY),
            incarnation=self._plan.server_uuid,
        )
        self._state_file = StateFile(host.get_instance_directory(self._plan.instance), state)
        self._context = create_instance_context(self._state_file, host.settings)

    async def run_step(self) -> None:
        if (server_uuid := await self._session.read_value("SELECT @@server_uuid")) != self._plan.server_uuid:
            raise EngineError(
                f"server_uuid={server_uuid} differs from the inspected {self._plan.server_uuid}"
            )
        await {
            StepKind.PREPARE: self._prepare_server,
            StepKind.MOVE_REPLICA: self._move_replica,
            StepKind.PASS_BARRIER: self._pass_barrier,
            StepKind.LOCK_ACCOUNTS: self._lock_accounts,
            StepKind.TAKE_OVER: self._take_over,
        }[self._request.kind]()

    @property
    def _allowed_replicas(self) -> frozenset[str]:
        return self._role.allowed_replicas if isinstance(self._role, PrimaryRole) else frozenset()

    def _load_server(self) -> ImportedServer:
        if server := load_imported_server(self._context.runtime_directory):
            return server
        raise EngineError(f"instance={self._plan.instance} is not prepared")

    @contextlib.asynccontextmanager
    async def _connect_engine(self) -> AsyncIterator[MysqlEngine]:
        engine = MysqlEngine(self._context)
        try:
            await engine.connect()
            yield engine
        finally:
            await engine.disconnect()

    async def _prepare_server(self) -> None:
        session, context = self._session, self._context
        variables = await read_variables(session)
        users = {get_replica_user(context, instance) for instance in self._allowed_replicas}
        lacks_ackers = False
        if isinstance(self._role, PrimaryRole):
            lacks_ackers = int(await _read_source_status(session, "clients")) < self._role.ack_count
            if not lacks_ackers or await _read_source_status(session, "status") == "OFF":
                await _log_marker_table(session)
        if is_first_attempt := load_imported_server(context.runtime_directory) is None:
            await _drop_released_accounts(session, users)
        await asyncio.to_thread(takeover.link_server_files, context, self._plan, variables)
        async with open_local_writer(session) as writer:
            plugins = await session.execute("SELECT plugin_name AS name FROM information_schema.plugins")
            for name in files.PLUGIN_LIBRARIES.keys() - {row["name"] for row in plugins}:
                await writer.execute(f"INSTALL PLUGIN {name} SONAME %s", files.PLUGIN_LIBRARIES[name])
            # A primary that lacks ackers logs the table before its first barrier.
            table_statements = () if isinstance(self._role, PrimaryRole) else files.MARKER_TABLE_STATEMENTS
            for statement in (*files.list_account_statements(context), *table_statements):
                await writer.execute(statement)
            if self._plan.replaces_certificate:
                await session.execute(
                    "SET GLOBAL ssl_ca = NULL, GLOBAL ssl_cert = %s, GLOBAL ssl_key = %s; "
                    "ALTER INSTANCE RELOAD TLS",
                    str(context.runtime_directory / files.CERTIFICATE_NAME),
                    str(context.runtime_directory / files.KEY_NAME),
                )
        await _set_durability_options(session, _FALLBACK_OPTION_NAMES if lacks_ackers else ())
        await session.execute("SET GLOBAL replica_net_timeout = %s", round(TIMEOUTS.replication))
        if isinstance(self._role, PrimaryRole):
            await allow_list.update_accounts(session, context, users)
            await session.execute("SET GLOBAL server_id = %s", int(self._plan.local_options["server_id"]))
            # A demotion would reuse the channel, with an account that is about to be locked.
            if await replication.read_channel(session):
                await session.execute("STOP REPLICA; RESET REPLICA ALL")
            # A rotation behind a commit that lacks acks would block the markers that ask for them.
            if is_first_attempt and not lacks_ackers:
                async with self._connect_engine() as engine:
                    await engine.prepare_for_reconnections()
        else:
            await session.execute(
                "SET GLOBAL rpl_semi_sync_source_enabled = OFF; SET GLOBAL super_read_only = ON"
            )

    async def _move_replica(self) -> None:
        assert isinstance(self._role, ReplicaRole) and self._role.source
        session = self._session
        address = self._host.settings.translate_address(self._role.source.address)
        await self._check_source_login(address)
        await session.execute(
            "STOP REPLICA IO_THREAD; SET GLOBAL server_id = %s", int(self._plan.local_options["server_id"])
        )
        try:
            await replication.change_account(session, self._context)
            await replication.set_source(session, self._context, address, acking=True)
        except EngineError:
            if await replication.has_stored_password(session):
                await session.execute("START REPLICA IO_THREAD")
            else:
                await replication.start_receiver(session, self._context)
            raise
        while (channel := await replication.read_channel(session)) and channel["Replica_IO_Running"] != "Yes":
            if channel["Last_IO_Error"]:
                raise EngineError(f"the receiver did not reconnect: {channel['Last_IO_Error']}")
            await asyncio.sleep(POLL_INTERVAL)

    async def _check_source_login(self, address: str) -> None:
        """A receiver that could not reconnect would stall the commits that need its acks."""
        user = get_replica_user(self._context, self._plan.instance)
        password = derive_password(self._context, user)
        tls_context = ssl.create_default_context(cafile=files.get_authority_path(self._context))
        tls_context.check_hostname, tls_context.verify_flags = False, ssl.VERIFY_DEFAULT
        host, port = parse_address(address)
        connection = asyncmy.Connection(  # type: ignore[no-untyped-call]
            host=host, port=port, user=user, password=password, ssl=tls_context
        )
        try:
            await log_in(connection)
            await connection.ensure_closed()
        except (MySQLError, OSError) as error:
            raise StatementError(f"login of {user} at {address}", error) from None
        finally:
            connection.close()

    async def _pass_barrier(self) -> None:
        """A replica that reconnects does not ack what it holds, so each further marker asks for a new ack."""
        await _log_marker_table(self._session)
        async with self._connect_engine() as engine:
            markers: set[asyncio.Task[object]] = set()
            try:
                while True:
                    is_semi_sync = (await engine.read_status()).ack_count is not None
                    markers.add(marker := asyncio.create_task(engine.write_marker()))
                    await asyncio.wait([marker], timeout=MARKER_INTERVAL * len(markers))
                    if marker.done():
                        markers.remove(marker)
                        marker.result()
                        if is_semi_sync:
                            return
                        await asyncio.sleep(MARKER_INTERVAL)
            finally:
                for pending_marker in markers:
                    pending_marker.cancel()
                await asyncio.gather(*markers, return_exceptions=True)

    async def _lock_accounts(self) -> None:
        await _set_durability_options(self._session)
        for account in self._load_server().locked_accounts:
            async with open_local_writer(self._session) as writer:
                await writer.execute("ALTER USER IF EXISTS %s@%s ACCOUNT LOCK", account.user, account.host)
            thread_ids = await self._session.list_threads(f"user = %s AND {IS_DUMP_THREAD}", account.user)
            await ack_receiver.disconnect_sessions(self._session, thread_ids, server_pid=None)
        async with self._connect_engine() as engine:
            await engine.set_allowed_replicas(self._allowed_replicas)
            while not (await engine.read_status()).connected_replicas <= self._allowed_replicas:
                await asyncio.sleep(POLL_INTERVAL)

    async def _take_over(self) -> None:
        await save_server_keys(self._context)
        async with self._connect_engine() as engine:
            await engine.set_log_retention(retains_logs=True)
            status = await engine.read_status()
        # The supervisor would close the gate to correct a difference.
        if differences := find_differences(self._host.settings, self._role, status):
            raise EngineError(f"the server changed during the import: {', '.join(differences)}")
        await asyncio.to_thread(takeover.fence_option_files, self._context, self._load_server())
        await self._state_file.flush()
        await self._host.add_instance(self._state_file).is_observed.wait()
