"""The faults that can be switched on in a running instance."""

import msgspec


class Faults(msgspec.Struct):
    full_disk: bool = False
    """Writes to the log and to a clone fail with ENOSPC."""
    stall_disk: bool = False
    """Writes to the log hang. The process still answers, sends heartbeats and keeps its connections."""
    stall_applier: bool = False
    """The replica receives and acks, but applies nothing."""
    hold_read_lock: bool = False
    """A backup holds a lock that blocks the applier, until the agent ends its session."""
    stall_receiver: bool = False
    """The replica hears nothing from its source and cannot reconnect."""
    lose_acks: bool = False
    """The replica receives and applies, but its acks are dropped."""
    stall_clone: bool = False
    """A clone from or to this instance makes no progress."""
    crash_before_send: bool = False
    """The process kills itself after the next group is fsynced, before any replica receives it."""
