"""Faults on the processes, disks and connections of a fleet. docs/development/lab.md lists the targets."""

from ackctl.lab.faults.base import ActiveFault, Fault, FaultInjector
from ackctl.lab.faults.disk import (
    ChangeRow,
    Destroy,
    FullDisk,
    PowerLoss,
    RestoreDisk,
    SlowDisk,
    SnapshotDisk,
    StallDisk,
    Wipe,
)
from ackctl.lab.faults.disk_capacity import LimitDisk
from ackctl.lab.faults.network import Delay, HalfOpen, Hold, LimitBandwidth, LoseHost, Partition, Reset
from ackctl.lab.faults.process import (
    ClockSkew,
    CrashDuringCut,
    FailProvisioning,
    HoldReadLock,
    Kill,
    Pause,
    StallApplier,
    Terminate,
)
from ackctl.lab.faults.retained import CorruptDisk, ForeignDisk
from ackctl.lab.faults.store import BackUpStore, LoseStore, RestoreStore, SlowStore, StoreDown

AnyFault = (
    Kill
    | Terminate
    | Pause
    | StallApplier
    | HoldReadLock
    | FailProvisioning
    | ClockSkew
    | CrashDuringCut
    | PowerLoss
    | Wipe
    | Destroy
    | SnapshotDisk
    | RestoreDisk
    | CorruptDisk
    | ForeignDisk
    | FullDisk
    | LimitDisk
    | StallDisk
    | SlowDisk
    | LoseHost
    | Partition
    | Delay
    | LimitBandwidth
    | Hold
    | HalfOpen
    | Reset
    | StoreDown
    | SlowStore
    | BackUpStore
    | RestoreStore
    | LoseStore
)

__all__ = [
    "ActiveFault",
    "AnyFault",
    "BackUpStore",
    "ChangeRow",
    "ClockSkew",
    "CorruptDisk",
    "CrashDuringCut",
    "Delay",
    "Destroy",
    "FailProvisioning",
    "Fault",
    "FaultInjector",
    "ForeignDisk",
    "FullDisk",
    "HalfOpen",
    "Hold",
    "HoldReadLock",
    "Kill",
    "LimitBandwidth",
    "LimitDisk",
    "LoseHost",
    "LoseStore",
    "Partition",
    "Pause",
    "PowerLoss",
    "Reset",
    "RestoreDisk",
    "RestoreStore",
    "SlowDisk",
    "SlowStore",
    "SnapshotDisk",
    "StallApplier",
    "StallDisk",
    "StoreDown",
    "Terminate",
    "Wipe",
]
