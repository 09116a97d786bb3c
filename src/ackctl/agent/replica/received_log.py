"""Keeps a replica that has lost received transactions from counting as a copy of them in a failover.

MySQL deletes the relay log on RESET REPLICA, and on a change of the source while the applier is stopped.
"""

import asyncio
import contextlib
import time

from msgspec.structs import replace

from ackctl.agent.instance.instance import Instance
from ackctl.agent.instance.log_continuity import continue_log, list_log_token_paths, renew_token
from ackctl.agent.instance.position_file import read_uptime
from ackctl.agent.peers import PeerError
from ackctl.engines.backlog_file import clear_backlog, read_backlog
from ackctl.engines.interface import EngineError
from ackctl.protocol.clock_exchange import RestoreEvidence
from ackctl.protocol.configuration import Peer, PrimaryRole, ReplicaRole, Role
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.log.continuity import (
    LogContinuity,
    assume_restore,
    bound_unknown_loss,
    expect_discard,
    has_clock_stepped,
    needs_restart,
    replace_token,
    should_discard_relay_log,
    update_continuity,
    verify_relay_log_end,
)
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.observation import InstanceState, Observation

SOURCE_REQUEST_TIMEOUT = 0.25


async def track_received_log(instance: Instance, status: EngineStatus) -> None:
    """Call with each status. Stop the process and raise if it has a loss that no source can repair."""
    previous, context = instance.position_file.current.continuity, instance.engine.context
    if (backlog := read_backlog(context)) and previous:
        previous = replace(previous, logged_set=previous.logged_set | backlog)
    if previous is None or previous.incarnation != status.incarnation:
        previous = await _renew_tokens(instance, previous, status)
    previous = _check_restore(instance, previous, status)
    continuity = update_continuity(previous, status, read_uptime())
    instance.position_file.save(continuity=continuity)
    if backlog:
        clear_backlog(context)
    if instance.state_file.current.log_continuity:
        instance.state_file.update(log_continuity=None)
    if lost_set := continuity.discarded_set - previous.discarded_set:
        instance.add_notice("relay_log_discarded", f"it has lost the received transactions {lost_set}")
    elif continuity.has_unknown_loss and not previous.has_unknown_loss:
        instance.add_notice("relay_log_discarded", "it may have lost received transactions")
    if needs_restart(continuity, instance.configuration.role):
        await instance.engine.stop()
        raise EngineError("the process was stopped, because it may lack transactions that it has received")


def _check_restore(instance: Instance, continuity: LogContinuity, status: EngineStatus) -> LogContinuity:
    # The rounding keeps an unchanged position from being written with every status.
    clock_offset = round(time.time() - time.monotonic(), 1)
    if has_clock_stepped(continuity, clock_offset) and status.is_read_only and status.ack_count is None:
        _add_restore_notice(instance, "its wall clock has jumped forward")
        instance.position_file.may_be_restored = True
    if instance.position_file.may_be_restored:
        continuity, instance.position_file.may_be_restored = assume_restore(continuity), False
    return replace(continuity, clock_offset=clock_offset)


def _add_restore_notice(instance: Instance, cause: str) -> None:
    instance.add_notice("machine_restored", f"its machine may have been restored from a snapshot: {cause}")


def record_restore(instance: Instance, evidence: RestoreEvidence) -> None:
    """A primary has acked nothing, and would be stopped. It is therefore affected only by a proof."""
    configuration, position_file = instance.state_file.current.configuration, instance.position_file
    is_exempt = isinstance(configuration.role, PrimaryRole) and evidence is not RestoreEvidence.UNKNOWN_TOKEN
    if configuration.is_supervised and not is_exempt:
        _add_restore_notice(instance, evidence.value)
        position_file.may_be_restored = True
        if continuity := position_file.current.continuity:
            position_file.save(continuity=assume_restore(continuity))
        instance.wake_up()


async def verify_log_before_start(instance: Instance) -> None:
    """The relay log reveals a rollback before the renewal of the token, and the token a later one."""
    context, position_file = instance.engine.context, instance.position_file
    if position_file.current.continuity is None:
        return
    identities = await asyncio.to_thread(renew_token, context.data_directory, list_log_token_paths(context))
    end = await instance.engine.measure_relay_log_end()
    if continuity := position_file.current.continuity:
        position_file.save(continuity=verify_relay_log_end(replace_token(continuity, *identities), end))


async def _renew_tokens(
    instance: Instance, previous: LogContinuity | None, status: EngineStatus
) -> LogContinuity:
    """A renewal outlives its caller's timeout, so that a frozen volume blocks only one thread."""
    while True:
        if instance.token_renewal is None:
            context = instance.engine.context
            instance.token_renewal = asyncio.create_task(
                asyncio.to_thread(
                    continue_log,
                    previous,
                    status.incarnation,
                    context.data_directory,
                    status.held_set,
                    status.relay_log_set,
                    list_log_token_paths(context),
                )
            )
        await asyncio.wait([renewal := instance.token_renewal])
        instance.token_renewal = None
        if renewal.result().incarnation == status.incarnation:
            return renewal.result()


def expect_relay_log_reset(instance: Instance, role: Role, unapplied_set: GtidSet = EMPTY_GTID_SET) -> None:
    """Also call before a change of the role, in which the driver may discard a fully applied relay log."""
    if continuity := instance.position_file.current.continuity:
        instance.position_file.save(continuity=expect_discard(continuity, unapplied_set, role))


async def fetch_observation(instance: Instance, source: Peer) -> Observation | None:
    with contextlib.suppress(PeerError):
        for observation in await instance.host.peers.call_route(
            source.agent_address, "/v1/instances", list[Observation], timeout=SOURCE_REQUEST_TIMEOUT
        ):
            if observation.instance == source.instance and observation.state is InstanceState.RUNNING:
                return observation
    return None


class RelayLogRepair:
    """Receives the transactions of a damaged or discarded relay log again. Valid for one incarnation."""

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._has_attempted = False
        """A second failure suggests that the source sends unreadable events."""
        self._may_have_copies = True
        self._first_source_set: GtidSet | None = None

    def is_needed(self, status: EngineStatus) -> bool:
        configuration = self._instance.configuration
        can_receive = not (self._has_attempted or self._instance.is_receiver_paused)
        is_possible = can_receive or isinstance(configuration.role, PrimaryRole)
        return is_possible and should_discard_relay_log(status, configuration)

    async def discard_log(self, status: EngineStatus) -> None:
        role = self._instance.configuration.role

        async def record_loss(lost_set: GtidSet) -> None:
            expect_relay_log_reset(self._instance, role, lost_set)

        self._has_attempted = self._may_have_copies = True
        action = "its promotion discards it" if isinstance(role, PrimaryRole) else "is received again"
        self._instance.add_notice("relay_log_damaged", f"its relay log is unreadable, and {action}")
        await self._instance.engine.discard_relay_log(record_loss)

    async def track_losses(self, role: ReplicaRole, status: EngineStatus) -> None:
        continuity = self._instance.position_file.current.continuity
        if continuity and continuity.has_unknown_loss and role.source and status.is_source_connected:
            await self._bound_unknown_loss(continuity, role.source)
        # A replica serves only after it has caught up, which covers the losses of earlier runs.
        is_complete = role.serving and status.is_applier_running and not (continuity and continuity.has_loss)
        if self._may_have_copies and is_complete:
            await self._instance.engine.delete_relay_log_copies()
            self._may_have_copies = False

    async def _bound_unknown_loss(self, continuity: LogContinuity, source: Peer) -> None:
        """The source's first answer may have been read before the discard, but a different one was not."""
        observation = await fetch_observation(self._instance, source)
        source_set = observation.held_set if observation else None
        if self._first_source_set is None:
            self._first_source_set = source_set
        elif source_set and source_set != self._first_source_set:
            self._instance.position_file.save(continuity=bound_unknown_loss(continuity, source_set))
            self._first_source_set = None
