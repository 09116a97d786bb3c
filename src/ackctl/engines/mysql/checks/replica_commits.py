"""Restores the guard's check of commits on a replica whose promotion was interrupted."""

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.replica.commit_check import enable_check_on_replica


class ReplicaCommitCheck:
    def __init__(self, context: InstanceContext) -> None:
        self._context = context

    async def reconcile_check(self, session: Session, *, is_gate_opening: bool) -> None:
        if is_gate_opening:
            await enable_check_on_replica(session, self._context)
