"""Gives an instance its data, by bootstrap or by clone. Each call resumes from the stored attempt."""

import asyncio
import time

from msgspec.structs import replace

from ackctl.agent.instance import OPERATION_ERRORS, OPERATION_TIMEOUT, Instance, describe_error
from ackctl.agent.state_file import ProvisioningAttempt
from ackctl.agent.timing import RateMeter, get_wait_poll_interval
from ackctl.agent.transfer.clone_timer import CloneTimer
from ackctl.agent.transfer.throttle import Throttle
from ackctl.engines.interface import CloneStatus, EngineError
from ackctl.protocol.configuration import Bootstrap, CloneOrder, Lifecycle
from ackctl.protocol.observation import CloneProgress, InstanceState

CLONE_POLL_INTERVAL = 0.1
MAX_RECIPIENT_START_COUNT = 3
"""One start for the clone, one after its completion, and one after a crash."""


async def provision_instance(instance: Instance) -> None:
    """Return when the instance has data or its configuration has changed."""
    order, attempt = instance.configuration.provisioning, instance.state_file.current.attempt
    if attempt is None and instance.engine.has_data_files():
        # The agent's state was lost, but the copy was not.
        await instance.state_file.save(has_had_data=True)
    elif isinstance(order, Bootstrap):
        instance.publish_observation(InstanceState.PROVISIONING, error=_get_last_error(instance))
        await _initialize_data(instance, 0, is_first_copy=True)
        await instance.state_file.save(has_had_data=True)
    elif order is None:
        if attempt is not None:
            await _discard_partial_copy(instance, replace(attempt, is_initialized=False))
        # A controller knows an incarnation only of an instance that has had data.
        is_wiped = instance.configuration.incarnation is not None
        instance.publish_observation(InstanceState.WIPED if is_wiped else InstanceState.PROVISIONING)
        await instance.wait_for_wakeup(None)
    elif attempt and attempt.number >= order.attempt and attempt.error:
        await _discard_partial_copy(instance, replace(attempt, is_initialized=False))
        instance.publish_observation(
            InstanceState.PROVISIONING,
            clone=CloneProgress(attempt=attempt.number, error=attempt.error),
            error=attempt.error,
        )
        await instance.wait_for_wakeup(None)
    else:
        try:
            await CloneAttempt(instance, order).run()
        except OPERATION_ERRORS as error:
            instance.log.warning("clone_failed", attempt=order.attempt, error=describe_error(error))
            instance.state_file.update(
                attempt=ProvisioningAttempt(order.attempt, error=describe_error(error))
            )


def _get_last_error(instance: Instance) -> str | None:
    return instance.observation.error if instance.observation else None


async def _discard_partial_copy(instance: Instance, attempt: ProvisioningAttempt) -> None:
    assert not instance.state_file.current.has_had_data
    await instance.state_file.save(attempt=attempt)
    await instance.stop_process()
    await instance.delete_files()


async def _initialize_data(instance: Instance, attempt_number: int, *, is_first_copy: bool) -> None:
    await _discard_partial_copy(instance, ProvisioningAttempt(attempt_number))
    await instance.prepare_engine()
    await instance.engine.initialize(is_first_copy=is_first_copy)
    await instance.state_file.save(attempt=ProvisioningAttempt(attempt_number, is_initialized=True))


class CloneAttempt:
    def __init__(self, instance: Instance, order: CloneOrder) -> None:
        self._instance = instance
        self._order = order
        self._throttle = Throttle(instance, order.primary, instance.engine.clone_rate_delay)
        self._rate_limit: int | None = None
        self._rate_meter = RateMeter()
        self._copied_bytes = 0
        self._progress_at = time.monotonic()
        self._start_count = 0
        self._is_connected = False
        self._has_run_clone = True
        """The current process may be the one that received the data."""

    async def run(self) -> None:
        """Raise if the attempt fails. Return when it completes or is superseded."""
        instance = self._instance
        attempt = instance.state_file.current.attempt
        if attempt is None or attempt.number != self._order.attempt or not attempt.is_initialized:
            instance.clone_timer = CloneTimer(self._order.max_rate, time.monotonic())
            instance.publish_observation(
                InstanceState.PROVISIONING, clone=CloneProgress(attempt=self._order.attempt)
            )
            await _initialize_data(instance, self._order.attempt, is_first_copy=False)
        throttle_task = asyncio.create_task(self._throttle.run(instance.wake_up))
        try:
            await self._supervise_clone()
        finally:
            throttle_task.cancel()

    async def _supervise_clone(self) -> None:
        instance = self._instance
        self._progress_at = time.monotonic()
        while self._refresh_order():
            if not instance.has_process():
                await self._start_process()
            stall_cause = f"the clone from {self._order.donor.instance} copied no byte"
            try:
                async with asyncio.timeout(OPERATION_TIMEOUT):
                    status = await self._poll_clone()
            except OPERATION_ERRORS as error:
                self._is_connected = False
                stall_cause = f"the recipient did not answer ({describe_error(error)})"
                timeout = min(CLONE_POLL_INTERVAL, get_wait_poll_interval(self._get_stall_duration()))
                if instance.observation is None:
                    self._publish_progress(CloneStatus(copied_bytes=0, total_bytes=0))
            else:
                if status.error:
                    raise EngineError(f"the clone from {self._order.donor.instance} failed: {status.error}")
                self._publish_progress(status)
                if status.is_complete:
                    await self._complete_clone()
                    return
                timeout = CLONE_POLL_INTERVAL
            if self._get_stall_duration() >= self._order.stall_timeout:
                raise EngineError(f"{stall_cause} for clone_stall_timeout={self._order.stall_timeout:g}s")
            await instance.wait_for_wakeup(timeout)

    def _refresh_order(self) -> bool:
        configuration = self._instance.configuration
        order = configuration.provisioning
        if (
            configuration.lifecycle is Lifecycle.RUNNING
            and isinstance(order, CloneOrder)
            and order.attempt == self._order.attempt
        ):
            self._order, self._throttle.primary = order, order.primary
            return True
        return False

    def _get_stall_duration(self) -> float:
        return time.monotonic() - self._progress_at

    async def _start_process(self) -> None:
        if self._start_count >= MAX_RECIPIENT_START_COUNT:
            raise EngineError(f"the recipient's process exited {self._start_count} times during the clone")
        self._start_count += 1
        self._is_connected = self._has_run_clone = False
        await self._instance.engine.disconnect()
        await self._instance.prepare_engine()
        await self._instance.engine.start()
        self._progress_at = time.monotonic()

    async def _poll_clone(self) -> CloneStatus:
        engine = self._instance.engine
        if not self._is_connected:
            await engine.disconnect()
            await engine.connect()
            self._is_connected = True
        status = await engine.read_clone_status()
        rate_limit = max(1, int(self._order.max_rate * self._throttle.get_share()))
        if status is None:
            self._has_run_clone = True
            self._progress_at = time.monotonic() if self._rate_limit is None else self._progress_at
            donor_address = self._instance.host.settings.translate_address(self._order.donor.address)
            self._rate_limit = rate_limit
            await engine.start_clone(donor_address, rate_limit)
            return CloneStatus(copied_bytes=0, total_bytes=0)
        if rate_limit != self._rate_limit and not (status.is_complete or status.error):
            await engine.set_clone_rate(rate_limit)
            self._rate_limit = rate_limit
        return status

    def _publish_progress(self, status: CloneStatus) -> None:
        now = time.monotonic()
        if status.copied_bytes != self._copied_bytes:
            self._copied_bytes, self._progress_at = status.copied_bytes, now
        self._rate_meter.add_sample(now, status.copied_bytes)
        progress = CloneProgress(
            attempt=self._order.attempt,
            copied_bytes=status.copied_bytes,
            total_bytes=status.total_bytes,
            rate=self._rate_meter.rate,
            rate_limit=float(self._rate_limit or 0),
        )
        self._instance.publish_observation(InstanceState.PROVISIONING, clone=progress)

    async def _complete_clone(self) -> None:
        if self._has_run_clone:
            # The process that received the data still serves what it had before.
            await self._instance.stop_process()
        await self._instance.state_file.save(has_had_data=True)
