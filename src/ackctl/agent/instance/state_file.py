"""What the agent remembers about one instance across its own restarts."""

import asyncio
import contextlib
import os
from pathlib import Path
from typing import Any

import msgspec
from msgspec import UNSET, Struct, UnsetType, field

from ackctl.agent.instance.fingerprint import DirectoryFingerprint
from ackctl.agent.shielding import shield_operation
from ackctl.protocol.archive import FinalPosition
from ackctl.protocol.configuration import INITIAL_VERSION, Configuration, Lifecycle, Version
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.instance.provisioning import ProvisioningState
from ackctl.protocol.log.continuity import LogContinuity
from ackctl.protocol.log.tail import SemiSyncPeriod
from ackctl.protocol.migrations import FORMAT_VERSION, migrate_document, migrate_instance_state_v1
from ackctl.protocol.node.guarantee import AckGuarantee
from ackctl.protocol.observation import CloneTiming, Exposure, Notice
from ackctl.protocol.recovery.summary import RecordSummary
from ackctl.transport.files import sync_directory, write_private_file
from ackctl.transport.settings import SettingsError

STATE_FILE_NAME = "state.json"
RESERVE_FILE_NAME = "state.reserve"


class DamagedStateError(SettingsError):
    pass


class FinalRead(Struct, frozen=True):
    """The read of what the primary `incarnation` has left."""

    incarnation: str
    held_set: GtidSet | None = None
    """None while the read is pending."""


class StoredState(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int = FORMAT_VERSION
    configuration: Configuration
    record_summary: RecordSummary | None = None
    closed_epoch: int | None = None
    port: int = 0
    provisioning: ProvisioningState = ProvisioningState()
    clones_aborted_at: Version = INITIAL_VERSION
    clone_timing: CloneTiming | None = None
    incarnation: str | None = None
    """None from the start of a process until its first answer."""
    process_identity: str | None = None
    """The last process that an agent has started or checked. A UUID can return with a restored disk."""
    log_continuity: LogContinuity | None = None
    """From ackctl 0.3. It moves to the `PositionFile`."""
    fingerprint: DirectoryFingerprint | None = field(default=None, name="seal")
    """Set from the stop of a removed instance until its files have been checked for a reuse."""
    guarantee: AckGuarantee | None = None
    """Stored before the gate of a primary opens, and cleared only after no client can get a success."""
    semi_sync_period: SemiSyncPeriod | None = None
    """It outlives the process, and is cleared before a release of commits or a recovery."""
    released_at: Version | None = None
    drain_timeout: float | None = None
    """Set from the preparation of a demotion until the last session that it has kept has ended."""
    is_handed_over: bool = False
    """A released server has its standalone settings. From then on its files belong to the operator."""
    exported_set: GtidSet = EMPTY_GTID_SET
    lost_set: GtidSet = EMPTY_GTID_SET
    final_read: FinalRead | UnsetType = UNSET
    final_position: FinalPosition | UnsetType = UNSET
    """Set from the stop for a deletion until a process is supervised again."""
    is_hold_ended: bool | UnsetType = UNSET
    exposure: Exposure | None = None
    notices: tuple[Notice, ...] = ()

    @property
    def is_read_pending(self) -> bool:
        return self.final_read is not UNSET and self.final_read.held_set is None


class StateFile:
    """`current` includes every update. `durable` is what the last completed `flush` wrote."""

    def __init__(self, directory: Path, state: StoredState, *, is_durable: bool = False) -> None:
        self.directory = directory
        self.current = state
        self.durable = state if is_durable else None
        self._lock = asyncio.Lock()

    @classmethod
    def load(cls, path: Path) -> "StateFile":
        try:
            document = msgspec.json.decode(path.read_bytes(), type=dict[str, Any])
            if (format_version := document.get("format_version")) not in range(1, FORMAT_VERSION + 1):
                raise SettingsError(
                    f"{path}: format_version={format_version}; this agent reads {FORMAT_VERSION}"
                )
            state = msgspec.convert(migrate_document(document, {1: migrate_instance_state_v1}), StoredState)
            return cls(path.parent, state, is_durable=True)
        except (OSError, KeyError, msgspec.DecodeError) as error:
            raise DamagedStateError(f"{path}: cannot read the instance's state: {error}") from error

    def update(self, **changes: Any) -> None:
        self.current = msgspec.structs.replace(self.current, **changes)

    def interrupt_semi_sync_period(self) -> None:
        """End the period without a status, so that only a later one shows the primary's last transactions."""
        if period := self.current.semi_sync_period:
            self.update(semi_sync_period=None, final_read=FinalRead(period.incarnation))

    async def save(self, **changes: Any) -> None:
        self.update(**changes)
        await self.flush()

    async def flush(self) -> None:
        if self.current != self.durable:
            # Cancellation does not stop the thread, so it must not release the lock either.
            await shield_operation(self._write_current_state())

    async def _write_current_state(self) -> None:
        async with self._lock:
            state = self.current
            if state != self.durable:
                await asyncio.to_thread(self._replace_file, msgspec.json.encode(state))
                self.durable = state

    def _replace_file(self, content: bytes) -> None:
        if self.durable is None:
            self.directory.mkdir(mode=0o700, exist_ok=True)
            sync_directory(self.directory.parent)
        path, reserve_path = self.directory / STATE_FILE_NAME, self.directory / RESERVE_FILE_NAME
        if self.current.configuration.lifecycle is Lifecycle.DELETED and reserve_path.exists():
            with reserve_path.open("r+b") as file:
                file.write(content)
                file.truncate()
                file.flush()
                os.fsync(file.fileno())
            reserve_path.replace(path)
            sync_directory(self.directory)
        else:
            write_private_file(path, content, is_durable=True)

    async def reserve_space(self) -> None:
        """Allocate the blocks in which a later deletion is stored, so that it can free a full disk."""
        path, size = self.directory / RESERVE_FILE_NAME, 4 * len(msgspec.json.encode(self.current))
        if not path.exists():
            async with self._lock:
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(write_private_file, path, bytes(size), is_durable=True)
