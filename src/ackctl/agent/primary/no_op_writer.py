"""Adds the GTIDs of the replicas' no-ops to the primary's history, as empty transactions."""

import asyncio

from ackctl.agent.instance.instance import OPERATION_ERRORS, Instance, describe_error
from ackctl.protocol.configuration import PrimaryRole
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.node.engine_status import EngineStatus

RETRY_DELAY = 5.0


class NoOpWriter:
    """Otherwise no replica could attach to the origin of a no-op, once that has purged it from its log."""

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._task: asyncio.Task[None] | None = None

    def start_missing_commits(self, role: PrimaryRole, status: EngineStatus) -> None:
        is_idle = self._task is None or self._task.done()
        if is_idle and status.is_gate_open and (missing_set := role.no_op_set - status.held_set):
            self._task = asyncio.create_task(self._commit_transactions(missing_set))

    def cancel_commits(self) -> None:
        if self._task:
            self._task.cancel()

    async def _commit_transactions(self, gtid_set: GtidSet) -> None:
        try:
            await self._instance.engine.commit_empty_transactions(gtid_set)
        except OPERATION_ERRORS as error:
            self._instance.log.warning("no_ops_not_committed", error=describe_error(error))
            await asyncio.sleep(RETRY_DELAY)
