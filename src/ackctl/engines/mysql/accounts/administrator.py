"""Keeps the accounts of root.cnf and superuser.cnf, and keeps the former from gaining more privileges.

Each agent changes its own server, without the binary log. The restricted account is root itself, so that it
can still replace the objects that it has defined, and none of them runs with a privilege that it has lost.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from dataclasses import dataclass

from ackctl.config.mysql_options import UNLIMITED_CONNECTIONS
from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.accounts import password_rotation, procedures, schema_patterns
from ackctl.engines.mysql.accounts.look_alikes import read_look_alikes
from ackctl.engines.mysql.accounts.privileges import (
    BYPASS_PRIVILEGES,
    SCHEMA_WRITE_PRIVILEGES,
    AccountName,
    Grants,
    read_grants,
)
from ackctl.engines.mysql.clients.logins import end_pending_logins
from ackctl.engines.mysql.configuration import files
from ackctl.engines.mysql.connection.credentials import (
    ADMIN_USER,
    DBA_USER,
    ROOT_USER,
    SUPERUSER,
    derive_password,
)
from ackctl.engines.mysql.connection.password_hash import format_identification
from ackctl.engines.mysql.connection.sessions import Connector, SerialSession, Session
from ackctl.engines.mysql.server.read_only import StatementWriter, open_local_writer

CHECK_INTERVAL = 2.0
RETRY_INTERVAL = 5.0
LOCK_TIMEOUT = 1
"""Seconds for which an account statement may wait, as behind a global read lock. It delays role changes."""
OUTDATED_SESSIONS_FILE_NAME = "outdated-sessions"
"""Exists from before the revocation of a static privilege until the sessions that keep it have ended."""

PERMITTED_DYNAMIC_PRIVILEGES = frozenset(
    {
        "APPLICATION_PASSWORD_ADMIN",
        "AUTHENTICATION_POLICY_ADMIN",
        "BACKUP_ADMIN",
        "CREATE_SPATIAL_REFERENCE_SYSTEM",
        "FLUSH_OPTIMIZER_COSTS",
        "FLUSH_PRIVILEGES",
        "FLUSH_STATUS",
        "FLUSH_TABLES",
        "FLUSH_USER_RESOURCES",
        "INNODB_REDO_LOG_ARCHIVE",
        "OPTIMIZE_LOCAL_TABLE",
        "PASSWORDLESS_USER_ADMIN",
        "RESOURCE_GROUP_USER",
        "ROLE_ADMIN",
        "SHOW_ROUTINE",
        "TABLE_ENCRYPTION_ADMIN",
        "XA_RECOVER_ADMIN",
    }
)
"""An allow list, because releases and plugins add privileges."""
KEY_PRIVILEGES = frozenset({"BINLOG_ENCRYPTION_ADMIN", "ENCRYPTION_KEY_ADMIN"})
"""Withheld while any member can share its keyring file, in which a rotation erases other servers' keys."""
REVOKED_PRIVILEGES_BY_SCHEMA = {
    **dict.fromkeys(("ackctl", "mysql", "sys"), SCHEMA_WRITE_PRIVILEGES),
    # The server refuses any other write privilege on this schema, in REVOKE too.
    "performance_schema": frozenset({"DELETE", "DROP", "INSERT", "UPDATE"}),
}

_ROOT, _DBA, _SUPERUSER = (AccountName(user, "localhost") for user in (ROOT_USER, DBA_USER, SUPERUSER))
_GATE_ROLE = AccountName("ackctl_gate", "%")
_IS_ROOT = f"(user, host) = ('{ROOT_USER}', 'localhost')"
_STATE_QUERIES = f"""
    SELECT user AS user, host AS host, HEX(authentication_string) AS hash FROM mysql.user
        WHERE (user, host) IN {tuple(map(tuple, (_ROOT, _DBA, _SUPERUSER, _GATE_ROLE)))};
    SELECT 1 FROM mysql.proxies_priv WHERE {_IS_ROOT} AND proxied_user = '' AND with_grant;
    SELECT 1 FROM mysql.db WHERE NOT @@global.partial_revokes AND (
        INSTR(db, '%') OR INSTR(db, CHAR(92 USING utf8mb3)) OR EXISTS (
            SELECT 1 FROM information_schema.schemata
            WHERE schema_name COLLATE utf8mb3_bin LIKE db AND schema_name COLLATE utf8mb3_bin != db)
        ) LIMIT 1;
    SELECT CONCAT(user, '@', host, ' on ', db) AS name FROM mysql.db WHERE @@global.partial_revokes
        AND (user, host) NOT IN {tuple(map(tuple, (_ROOT, _DBA)))}
        AND (INSTR(db, '%') OR INSTR(db, CHAR(92 USING utf8mb3))) AND NOT EXISTS (
            SELECT 1 FROM information_schema.schemata WHERE schema_name COLLATE utf8mb3_bin = db
        ) ORDER BY 1 LIMIT 3
"""
"""partial_revokes takes each name literally. The last two find the grants that it would and does affect."""
_SESSION_QUERY = """
    SELECT processlist_id AS id FROM performance_schema.threads
    WHERE processlist_user IN %s AND processlist_host = 'localhost' AND name != 'thread/sql/event_worker'
"""
"""The process list would also show an application's session as root while it runs a trigger of root."""

_Statement = tuple[str, *tuple[object, ...]]


@dataclass(frozen=True)
class _ServerState:
    grants: Grants
    administrators: tuple[AccountName, ...]
    """The existing accounts to restrict. The first is that of root.cnf."""
    has_gate_role: bool
    has_root_proxy_grant: bool
    missing_patterns: dict[AccountName, frozenset[str]] | None
    """By administrator. None unless wildcard grants, which include these, rule out partial_revokes."""
    look_alikes: dict[AccountName, bool]
    """Whether each is locked."""
    ineffective_grants: tuple[str, ...]
    missing_definitions: tuple[str, ...]
    accounts_with_foreign_password: tuple[AccountName, ...]
    """The login files do not work for them, as after the adoption of a released cluster."""
    has_shared_keyring: bool


def _list_missing_accounts(state: _ServerState) -> list[str]:
    has_superuser = "SUPER" in state.grants.static_privileges[_SUPERUSER]
    return [*(() if has_superuser else (SUPERUSER,)), *(() if state.administrators else (DBA_USER,))]


def _plan_restriction(state: _ServerState, account: AccountName) -> Iterator[_Statement]:
    """Revoke only the surplus, so that the account's triggers and routines keep working throughout."""
    static_privileges = state.grants.static_privileges[account]
    dynamic_privileges = state.grants.dynamic_privileges[account]
    key_privileges = frozenset() if state.has_shared_keyring else KEY_PRIVILEGES
    surplus_privileges = (static_privileges & BYPASS_PRIVILEGES) | (
        dynamic_privileges - PERMITTED_DYNAMIC_PRIVILEGES - key_privileges
    )
    if state.missing_patterns is not None:
        yield from schema_patterns.plan_grants(account, state.missing_patterns[account])
        surplus_privileges |= static_privileges & SCHEMA_WRITE_PRIVILEGES
    if surplus_privileges:
        yield f"REVOKE {', '.join(sorted(surplus_privileges))} ON *.* FROM %s@%s", *account
    if missing_privileges := key_privileges - dynamic_privileges:
        yield f"GRANT {', '.join(sorted(missing_privileges))} ON *.* TO %s@%s WITH GRANT OPTION", *account
    for schema, privileges in REVOKED_PRIVILEGES_BY_SCHEMA.items() if state.missing_patterns is None else ():
        revoked_privileges = state.grants.revoked_privileges[account].get(schema, set())
        if names := sorted(static_privileges & privileges - revoked_privileges):
            # A server whose accounts have a partial revoke turns the variable on at each start.
            yield ("SET GLOBAL partial_revokes = ON",)
            yield f"REVOKE {', '.join(names)} ON {schema}.* FROM %s@%s", *account


def _has_static_surplus(state: _ServerState, account: AccountName) -> bool:
    privileges, revoked_privileges = (
        state.grants.static_privileges[account],
        state.grants.revoked_privileges[account],
    )
    return bool(privileges & BYPASS_PRIVILEGES) or any(
        privileges & names - revoked_privileges.get(schema, set())
        for schema, names in REVOKED_PRIVILEGES_BY_SCHEMA.items()
    )


def _plan_changes(state: _ServerState) -> Iterator[_Statement]:
    for account, is_locked in state.look_alikes.items():
        if not is_locked:
            yield "ALTER USER IF EXISTS %s@%s ACCOUNT LOCK", *account
    for account in state.administrators:
        yield from _plan_restriction(state, account)
    if state.has_root_proxy_grant and _ROOT in state.administrators:
        # Only a holder may revoke PROXY. The server reads the table at its next start.
        yield (f"UPDATE mysql.proxies_priv SET user = '{SUPERUSER}' WHERE {_IS_ROOT} AND proxied_user = ''",)
    for definition in state.missing_definitions:
        yield (definition,)
    # Without SYSTEM_USER, the administrator could set the password of such an account, or take it as a role.
    accounts = {account for account, privileges in state.grants.bypass_privileges.items() if privileges}
    for account in sorted(accounts | ({_GATE_ROLE} if state.has_gate_role else set())):
        is_protected = "SYSTEM_USER" in state.grants.dynamic_privileges[account]
        if not is_protected and account not in state.administrators:
            yield "GRANT SYSTEM_USER ON *.* TO %s@%s", *account


def _list_warnings(state: _ServerState) -> list[str]:
    warnings = [
        f"{account.user}@{account.host} has {', '.join(sorted(privileges))} through a role or a grant on "
        "the schema mysql, so root.cnf can bypass the log; revoke that with superuser.cnf"
        for account in state.administrators
        if (privileges := state.grants.bypass_privileges[account])
    ]
    warnings += [
        f"{account.user}@{account.host} has a user name of ackctl and can keep it from logging in, so it is "
        "locked; run DROP USER IF EXISTS for it on the primary"
        for account in state.look_alikes
    ]
    warnings += [
        f"{account.user}@{account.host} can write to no schema, as after a manual partial_revokes = ON; "
        f"run GRANT {', '.join(sorted(SCHEMA_WRITE_PRIVILEGES))} ON *.* for it with superuser.cnf"
        for account in state.administrators
        if state.missing_patterns is None and not state.grants.static_privileges[account]
    ]
    if state.ineffective_grants:
        warnings.append(
            f"the wildcard grants of {', '.join(state.ineffective_grants)} have no effect, because "
            "partial_revokes is on; replace them with grants on exact schema names"
        )
    return warnings


async def permit_trigger_creation(session: Session, context: InstanceContext) -> None:
    """Apply the default to a server that was started without it."""
    if not files.is_option_declared(context, files.TRUSTED_CREATORS_OPTION):
        await session.execute(f"SET GLOBAL {files.TRUSTED_CREATORS_OPTION} = ON")


class AdministratorAccounts:
    """Valid for one run of the server."""

    def __init__(
        self,
        context: InstanceContext,
        connector: Connector,
        control: SerialSession,
        has_shared_keyring: Callable[[], Awaitable[bool]],
    ) -> None:
        self._context, self._connector, self._control = context, connector, control
        self._has_shared_keyring = has_shared_keyring
        self._is_derived_by_hash: dict[str, bool] = {}
        self._warnings: list[str] = []
        self._next_check_at = 0.0
        self._outdated_sessions_path = context.runtime_directory / OUTDATED_SESSIONS_FILE_NAME

    async def reconcile_accounts(self, reader: SerialSession) -> list[str]:
        """Return the warnings. The session for role changes is taken only if an account must change."""
        if time.monotonic() >= self._next_check_at:
            try:
                self._warnings, interval = await self._check_accounts(reader), CHECK_INTERVAL
            except (EngineError, OSError) as error:
                self._warnings, interval = [f"cannot restrict root.cnf: {error}"], RETRY_INTERVAL
            self._next_check_at = time.monotonic() + interval
        return self._warnings

    async def _check_accounts(self, reader: SerialSession) -> list[str]:
        has_shared_keyring = await self._has_shared_keyring() or self._context.withholds_key_rotation()
        async with reader.acquire() as session:
            state = await self._read_state(session, has_shared_keyring=has_shared_keyring)
        if _list_missing_accounts(state) or any(_plan_changes(state)) or state.accounts_with_foreign_password:
            async with self._control.acquire() as session:
                if await password_rotation.would_block_account_statement(session, self._context):
                    return ["the restriction of root.cnf waits for a backup or for the applier"]
                state = await self._change_accounts(session, has_shared_keyring=has_shared_keyring)
        if await asyncio.to_thread(self._outdated_sessions_path.exists):
            async with reader.acquire() as session:
                await _end_sessions(session, state.administrators)
            await asyncio.to_thread(self._outdated_sessions_path.unlink)
        await self._write_login_files(state)
        return _list_warnings(state)

    async def _change_accounts(self, session: Session, *, has_shared_keyring: bool) -> _ServerState:
        state = await self._read_state(session, has_shared_keyring=has_shared_keyring)
        with contextlib.closing(await self._connector.open_session(ADMIN_USER)) as writer_session:
            if users := _list_missing_accounts(state):
                async with _open_writer(writer_session) as writer:
                    for user in users:
                        await self._create_account(writer, user)
                state = await self._read_state(session, has_shared_keyring=has_shared_keyring)
            # root loses no privilege before superuser.cnf works. A new account is not yet restricted.
            if _ROOT in state.administrators:
                await self._write_login_files(state)
            if any(_has_static_surplus(state, account) for account in state.administrators):
                await asyncio.to_thread(self._outdated_sessions_path.touch)
            async with _open_writer(writer_session) as writer:
                for statement in _plan_changes(state):
                    await writer.execute(*statement)
                for account in state.accounts_with_foreign_password:
                    # An interrupted adoption is repeated with the login file of the released cluster.
                    identification = format_identification(derive_password(self._context, account.user))
                    await writer.execute(
                        f"ALTER USER %s@%s {identification} RETAIN CURRENT PASSWORD "
                        "PASSWORD HISTORY 0 PASSWORD REUSE INTERVAL 0 DAY",
                        *account,
                    )
        return await self._read_state(session, has_shared_keyring=has_shared_keyring)

    async def _create_account(self, writer: StatementWriter, user: str) -> None:
        identification = format_identification(derive_password(self._context, user))
        await writer.execute(
            f"CREATE USER IF NOT EXISTS {user}@localhost {identification} {UNLIMITED_CONNECTIONS} "
            "PASSWORD EXPIRE NEVER"
        )
        await password_rotation.set_passwords(writer, self._context, user, "localhost")
        await writer.execute(f"GRANT ALL ON *.* TO {user}@localhost WITH GRANT OPTION")

    async def _write_login_files(self, state: _ServerState) -> None:
        for account in state.administrators[:1]:
            await asyncio.to_thread(files.ensure_login_files, self._context, account.user)

    async def _read_state(self, session: Session, *, has_shared_keyring: bool) -> _ServerState:
        results = await session.execute_batch(_STATE_QUERIES)
        accounts, proxy_grants, wildcard_grants, ineffective_grants = results
        hashes = {AccountName(row["user"], row["host"]): row["hash"] for row in accounts}
        grants = await read_grants(session)
        derived = {account for account in hashes if await self._is_derived(account.user, hashes[account])}
        # An adopted server's root, or one whose password an operator has changed, is not the agent's.
        administrators = [_ROOT] if _ROOT in derived else []
        administrators += [_DBA] if grants.static_privileges[_DBA] or grants.dynamic_privileges[_DBA] else []
        missing_patterns = {
            account: await schema_patterns.list_missing_patterns(
                session, account, REVOKED_PRIVILEGES_BY_SCHEMA
            )
            for account in (administrators if wildcard_grants else ())
        }
        return _ServerState(
            grants=grants,
            administrators=tuple(administrators),
            has_gate_role=_GATE_ROLE in hashes,
            has_root_proxy_grant=bool(proxy_grants),
            missing_patterns=missing_patterns if wildcard_grants else None,
            look_alikes=await read_look_alikes(session),
            ineffective_grants=tuple(row["name"] for row in ineffective_grants),
            missing_definitions=await procedures.list_missing_definitions(session),
            accounts_with_foreign_password=tuple(
                account for account in (_SUPERUSER, _DBA) if hashes.get(account) and account not in derived
            ),
            has_shared_keyring=has_shared_keyring,
        )

    async def _is_derived(self, user: str, stored_hash: str) -> bool:
        if stored_hash not in self._is_derived_by_hash:
            self._is_derived_by_hash[stored_hash] = await asyncio.to_thread(
                password_rotation.is_derived_hash, self._context, user, stored_hash
            )
        return self._is_derived_by_hash[stored_hash]


async def _end_sessions(session: Session, accounts: tuple[AccountName, ...]) -> None:
    await end_pending_logins(session)
    rows = await session.execute(_SESSION_QUERY, ("", *(account.user for account in accounts)))
    await session.kill_threads({row["id"] for row in rows})


@contextlib.asynccontextmanager
async def _open_writer(session: Session) -> AsyncIterator[StatementWriter]:
    async with open_local_writer(session) as writer:
        await writer.execute(f"SET SESSION lock_wait_timeout = {LOCK_TIMEOUT}")
        yield writer
