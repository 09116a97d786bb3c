"""Warns of tables whose rows can differ between copies, because a primary ran without native foreign keys."""

import math
import time

from ackctl.engines.mysql.configuration.files import FOREIGN_KEY_VERIFICATION_VIEW, NATIVE_FOREIGN_KEYS
from ackctl.engines.mysql.connection.sessions import SerialSession

CHECK_INTERVAL = 30.0
MAX_NAMED_TABLE_COUNT = 20

_STATE_QUERY = """
    SELECT variable_value = 'ON' AS is_native, EXISTS (SELECT 1 FROM information_schema.views
        WHERE table_schema = %s AND table_name = %s) AS is_verified
    FROM performance_schema.global_variables WHERE variable_name = %s
"""
_TABLES_QUERY = """
    SELECT DISTINCT CONCAT(constraint_schema, '.', table_name) AS name
    FROM information_schema.referential_constraints
    WHERE delete_rule IN ('CASCADE', 'SET NULL') OR update_rule IN ('CASCADE', 'SET NULL') ORDER BY name
"""


class ForeignKeyCheck:
    """A difference outlives restarts and clones, so the evidence against one is a view in the data."""

    def __init__(self, session: SerialSession) -> None:
        self._session = session
        self._checked_at = -math.inf
        self._warnings: list[str] = []

    async def list_warnings(self) -> list[str]:
        if time.monotonic() - self._checked_at >= CHECK_INTERVAL:
            self._warnings = await self._read_warnings()
            self._checked_at = time.monotonic()
        return self._warnings

    async def _read_warnings(self) -> list[str]:
        async with self._session.acquire() as session:
            states = await session.execute(
                _STATE_QUERY, *FOREIGN_KEY_VERIFICATION_VIEW.split("."), NATIVE_FOREIGN_KEYS
            )
            if not states or all(states[0].values()):
                return []
            names = [row["name"] for row in await session.execute(_TABLES_QUERY)]
        if not names:
            return []
        tables = ", ".join(names[:MAX_NAMED_TABLE_COUNT])
        if len(names) > MAX_NAMED_TABLE_COUNT:
            tables += f" and {len(names) - MAX_NAMED_TABLE_COUNT} more tables with cascading foreign keys"
        restart = "" if states[0]["is_native"] else f"restart the cluster with {NATIVE_FOREIGN_KEYS} = ON, "
        return [
            f"the rows of {tables} can differ between copies if a primary has run with "
            f"{NATIVE_FOREIGN_KEYS} = OFF; {restart}compare them with pt-table-checksum, repair each "
            f"difference, and then run `CREATE OR REPLACE VIEW {FOREIGN_KEY_VERIFICATION_VIEW} AS SELECT 1` "
            "on the primary"
        ]
