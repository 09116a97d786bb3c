"""Applies `max_failover_lag` on a primary, from the reports of its replicas' agents. Needs no controller."""

import asyncio
import math

from ackctl.agent.instance.instance import OPERATION_ERRORS, Instance, describe_error
from ackctl.protocol.backlog import MAX_REPORT_SKEW, select_failover_backlogs
from ackctl.protocol.configuration import Disposition, PreparationKind, PrimaryRole, Role
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.node.flow_control import compute_best_rate, compute_next_delay, compute_rate_limit

MIN_SAMPLE_DURATION = 0.25
MIN_SAMPLE_GROUP_COUNT = 4
"""Delayed commits arrive in bursts, so a shorter sample would not show their rate."""
MAX_RATE_DECAY = 0.9
MEAN_RATE_WEIGHT = 0.1
"""Of each sample. A replica absorbs a short burst without a backlog, which must not count as its rate."""
NOTICE_INTERVAL = 600.0


class FlowController:
    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self.delay = 0.0
        self._error: str | None = None
        self._task: asyncio.Task[None] | None = None
        self._sample: tuple[float, int] | None = None
        """The time and the commit count at the last decision."""
        self._peak_rate = 0.0
        """A replica that reports an older set must stay a candidate while the commit rate falls."""
        self._mean_rate = self._best_rate = 0.0
        self._sample_count = 0
        self._reported_at = -math.inf

    def get_warnings(self) -> tuple[str, ...]:
        return (f"max_failover_lag has no effect: {self._error}",) if self._error else ()

    def adjust_delay(self, role: Role, status: EngineStatus, now: float) -> None:
        """Call with each status. The engine's operation runs in a task, so it delays no gate decision."""
        if self._task and not self._task.done():
            return
        if not (isinstance(role, PrimaryRole) and role.max_failover_lag):
            self._sample = None
            self._start_change(0.0)
            return
        commit_count = len(status.applied_set)
        started_at, first_count = self._sample = self._sample or (now, commit_count)
        if now - started_at < max(MIN_SAMPLE_DURATION, MIN_SAMPLE_GROUP_COUNT * self.delay):
            return
        self._sample, commit_rate = (now, commit_count), (commit_count - first_count) / (now - started_at)
        self._peak_rate = max(commit_rate, MAX_RATE_DECAY * self._peak_rate)
        ackers = (
            (progress.held_set, progress.backlog)
            for name, progress in self._instance.host.leases.get_replica_progress(self._instance.name).items()
            if name in role.allowed_replicas
            and name not in (role.unpromotable_replicas or ())
            and math.isfinite(progress.granted_at)
            and progress.answer_delay < MAX_REPORT_SKEW
            and progress.backlog
        )
        backlogs = select_failover_backlogs(ackers, status.applied_set, self._peak_rate)
        # A mean that rose from 0 would let a faulty replica set the limit, which then keeps the mean low.
        self._sample_count += 1
        self._mean_rate += max(MEAN_RATE_WEIGHT, 1 / self._sample_count) * (commit_rate - self._mean_rate)
        self._best_rate = compute_best_rate(self._best_rate, backlogs, self._mean_rate)
        max_lag = 0.0 if self._needs_current_replicas() else role.max_failover_lag
        rate_limit = compute_rate_limit(backlogs, max_lag, self._best_rate)
        delay = compute_next_delay(self.delay, commit_rate, rate_limit, role.commit_timeout)
        if delay and self.delay and now - self._reported_at >= NOTICE_INTERVAL:
            self._reported_at = now
            self._instance.add_notice(
                "commits_delayed",
                f"delaying commits to keep max_failover_lag={role.max_failover_lag:g}s: "
                f"the primary commits {commit_rate:.0f} transactions/s, and its limit is {rate_limit:.0f}/s",
            )
        self._start_change(delay)

    def cancel_change(self) -> None:
        if self._task:
            self._task.cancel()

    def _needs_current_replicas(self) -> bool:
        """A switchover and a release wait for a lag within `max_replica_lag`."""
        configuration = self._instance.configuration
        is_demoted = configuration.preparation and configuration.preparation.kind is PreparationKind.DEMOTION
        return bool(is_demoted) or configuration.disposition is Disposition.RELEASE

    def _start_change(self, delay: float) -> None:
        if not delay:
            self._error = None
        if delay or self.delay:
            self._task = asyncio.create_task(self._set_delay(delay))

    async def _set_delay(self, delay: float) -> None:
        try:
            await self._instance.engine.set_commit_delay(delay)
        except OPERATION_ERRORS as error:
            self.delay, self._error = 0.0, describe_error(error)
        else:
            self.delay, self._error = delay, None
