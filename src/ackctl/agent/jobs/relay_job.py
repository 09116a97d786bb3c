"""Passes the grant of a job to its relay, and the relay's usage back."""

from msgspec.structs import replace

from ackctl.agent.jobs.scheduler import Job
from ackctl.agent.resources.relay_process import RelayProcess
from ackctl.protocol.pacing import Limit, LimitKind
from ackctl.relay.messages import RelayLimits, RelayStatus, RelayUpdate

MIN_CAP_SHARE = 0.9


class RelayJob:
    def __init__(self, job: Job, relay: RelayProcess) -> None:
        self._job = job
        self._relay = relay
        self._max_rate = 1

    async def exchange_update(
        self, disk_socket: str, limits: RelayLimits | None = None, engine_cpu_seconds: float = 0.0
    ) -> RelayStatus | None:
        """`engine_cpu_seconds` is the total of a process that only serves the relay."""
        grant = self._job.grant
        update = RelayUpdate(limits, grant.get_share(self._max_rate), grant, disk_socket)
        if status := await self._relay.exchange_update(update):
            self._max_rate = status.max_rate
            self._job.report_usage(
                replace(
                    status.usage,
                    data_size=status.offset,
                    link_size=status.link_bytes,
                    cpu_seconds=status.usage.cpu_seconds + engine_cpu_seconds,
                )
            )
            self._job.chain_limit = status.limit
            # The bursts of a suspended job can reach a low cap.
            is_suspended = status.limit is not None and status.limit.kind == LimitKind.SUSPENSION
            if not is_suspended and self._job.get_load().rate >= MIN_CAP_SHARE * status.max_rate:
                self._job.chain_limit = Limit(LimitKind.CAP, status.max_rate)
        return status
