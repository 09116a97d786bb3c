"""Reports an engine that does not answer, and stops such a primary once it is deposed."""

import asyncio
from collections.abc import Callable

from ackctl.agent.instance.instance import Instance
from ackctl.agent.storage.log_tail import stop_when_deposed
from ackctl.protocol.configuration import PrimaryRole, Role
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.observation import InstanceState

UNRESPONSIVE_TIMEOUT = 2.0


class UnresponsiveTimer:
    def __init__(
        self, instance: Instance, get_last_state: Callable[[], tuple[Role, EngineStatus | None, str | None]]
    ) -> None:
        """`get_last_state` returns the applied role, the last status and the last error."""
        self._instance = instance
        self._get_last_state = get_last_state
        self._timer: asyncio.TimerHandle | None = None
        self._stop_task: asyncio.Task[None] | None = None

    def start(self) -> None:
        """A running timer continues."""
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(
                UNRESPONSIVE_TIMEOUT, self._publish_observation
            )

    def cancel(self) -> None:
        if self._stop_task is not None:
            self._stop_task.cancel()
            self._stop_task = None
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _publish_observation(self) -> None:
        self._timer = None
        self.start()
        role, status, error = self._get_last_state()
        if self._stop_task is None and isinstance(role, PrimaryRole):
            self._stop_task = asyncio.create_task(stop_when_deposed(self._instance))
        incarnation = self._instance.state_file.current.incarnation
        self._instance.publish_observation(
            InstanceState.UNRESPONSIVE if incarnation else InstanceState.DOWN,
            incarnation=incarnation,
            held_set=status.held_set if status else EMPTY_GTID_SET,
            applied_set=status.applied_set if status else EMPTY_GTID_SET,
            error=error,
        )
