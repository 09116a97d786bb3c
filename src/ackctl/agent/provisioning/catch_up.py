"""Paces a replica's catch-up by its grant and by the link's queue (journal/decisions/catch-up.md)."""

import asyncio
import contextlib
import time

from msgspec.structs import replace

from ackctl.agent.instance.instance import Instance
from ackctl.agent.jobs.scheduler import Job, JobKind
from ackctl.agent.provisioning.start_pacer import pace_returning_replica
from ackctl.agent.replica.source import LocalPeer
from ackctl.agent.resources.meters import SmoothedRates, read_cpu_seconds
from ackctl.agent.resources.window_proxy import WindowProxy
from ackctl.agent.timing import align_poll_interval
from ackctl.protocol.configuration import Peer, ReplicaRole, Role
from ackctl.protocol.grant import Usage
from ackctl.protocol.instance.provisioning import ProvisioningPhase

POLL_INTERVAL = 0.5


class CatchUpPacer:
    """Routes the receiver through a proxy while the replica neither acks nor serves reads.

    No commit and no client depends on such a replica, so the agent's exit only pauses the catch-up.
    """

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._route: tuple[Peer, LocalPeer] | None = None
        """The configured source, and the proxy that leads to it."""
        self._exit_stack = contextlib.ExitStack()

    async def route_role(self, role: Role) -> Role:
        """Return the role to apply to the engine, and close a proxy that it does not use."""
        # Leaving the proxy starts a stopped applier, so it must precede the confirmation of a hold.
        is_enabled = self._instance.host.settings.paces_clones and not self._instance.configuration.is_held
        if not (is_enabled and isinstance(role, ReplicaRole) and role.source) or role.acking or role.serving:
            self.close_proxy()
            return role
        if self._route is None or self._route[0] != role.source:
            self.close_proxy()
            self._route = (role.source, await self._start_proxy(role.source))
        return replace(role, source=self._route[1])

    def close_proxy(self) -> None:
        self._route = None
        self._exit_stack.close()

    async def _start_proxy(self, source: Peer) -> LocalPeer:
        job = self._exit_stack.enter_context(self._instance.pacing.open_job(JobKind.CATCH_UP))
        upstream_address = self._instance.host.settings.translate_address(source.address)
        proxy = WindowProxy(upstream_address, lambda: job.grant)
        address = await proxy.start_listening()
        self._exit_stack.callback(proxy.close)
        self._exit_stack.callback(asyncio.create_task(self._report_progress(job, proxy)).cancel)
        if self._instance.state_file.current.provisioning.phase is ProvisioningPhase.READY:
            self._exit_stack.callback(asyncio.create_task(pace_returning_replica(self._instance)).cancel)
        return LocalPeer(source.instance, address, source.agent_address)

    async def _report_progress(self, job: Job, proxy: WindowProxy) -> None:
        instance, receive_rates = self._instance, SmoothedRates()
        while True:
            await asyncio.sleep(align_poll_interval(POLL_INTERVAL))
            cpu_seconds = read_cpu_seconds(instance.engine.find_process())
            job.report_usage(Usage(link_size=proxy.received_size, cpu_seconds=cpu_seconds))
            held_count, primary = len(instance.last_held_set), instance.pacing.write_state
            if proxy.received_size and (rates := receive_rates.add_totals((held_count,), time.monotonic())):
                proxy.window.add_progress(
                    rates[0], primary.commit_rate, primary.transaction_count - held_count
                )
                job.min_rate_factor = proxy.window.min_rate_factor
