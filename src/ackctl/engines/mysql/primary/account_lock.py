"""Kills a server on which an account statement that waits for acks blocks the agent.

That statement holds the ACL lock. The agent's sessions avoid the lock with a cached role, but any earlier
account statement invalidates that cache. Each of their statements then waits, as does each replica's login.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterator

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Connector, Session

CLOSURE_TIMEOUT = 0.15
"""The lease assumes that the gate closes within 0.25 s."""
STATUS_TIMEOUT = 5.0
"""Applies while the lease lasts or the gate is closed, when the acks may still arrive."""
PROBE_INTERVAL = 0.05
LOGIN_TIMEOUT = 0.5


class AccountLockWatchdog:
    """Valid for one connection to the server."""

    def __init__(self, connector: Connector, session: Session, kill_server: Callable[[str], None]) -> None:
        self._connector = connector
        self._session = session
        self._kill_server = kill_server
        self._overdue_operations: dict[object, float] = {}
        """Their timeouts."""
        self._probes: asyncio.Task[None] | None = None

    @contextlib.contextmanager
    def watch_operation(self, timeout: float) -> Iterator[None]:
        operation = object()
        timer = asyncio.get_running_loop().call_later(timeout, self._start_probes, operation, timeout)
        try:
            yield
        finally:
            timer.cancel()
            self._overdue_operations.pop(operation, None)

    def _start_probes(self, operation: object, timeout: float) -> None:
        self._overdue_operations[operation] = timeout
        if self._probes is None or self._probes.done():
            self._probes = asyncio.create_task(self._probe_server())

    async def _probe_server(self) -> None:
        """Nothing cancels this, because no login could replace the session."""
        while self._overdue_operations:
            with contextlib.suppress(EngineError):
                if await self._is_agent_blocked() and self._overdue_operations:
                    self._kill_server("an account statement waited for acks and blocked the agent")
                    return
            await asyncio.sleep(PROBE_INTERVAL)

    async def _is_agent_blocked(self) -> bool:
        if not self._session.is_open:
            # An administrator has killed the idle session. The lock blocks its replacement too,
            # but unlike a pause of the server, only after the greeting.
            await self._connector.wait_for_greeting()
            timeout = max(LOGIN_TIMEOUT, min(self._overdue_operations.values(), default=STATUS_TIMEOUT))
            try:
                async with asyncio.timeout(timeout):
                    self._session = await _open_probe_session(self._connector)
            except TimeoutError:
                return True
        states = {
            (row["User"], row["State"] or "") for row in await self._session.execute("SHOW PROCESSLIST")
        }
        is_blocked = any(
            (user, "Waiting for acl cache lock") in states for user in (ADMIN_USER, "unauthenticated user")
        )
        return is_blocked and any(state.startswith("Waiting for semi-sync ACK") for _, state in states)


async def _open_probe_session(connector: Connector) -> Session:
    """Without a role, SHOW PROCESSLIST needs neither that cache nor the lock."""
    session = await connector.open_session(ADMIN_USER)
    await session.execute("SET ROLE NONE")
    return session


async def open_watchdog(connector: Connector, kill_server: Callable[[str], None]) -> AccountLockWatchdog:
    return AccountLockWatchdog(connector, await _open_probe_session(connector), kill_server)
