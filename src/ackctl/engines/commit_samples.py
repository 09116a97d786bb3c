"""The activities on the path of a commit, from counters that every engine has."""

from msgspec import Struct

from ackctl.protocol.instance.activity import ActivityKind, ActivitySample


class CommitCounters(Struct, frozen=True, kw_only=True):
    commit_count: int
    log_position: int = 0
    """Bytes written to the instance's own log, since any fixed point."""
    log_file_position: int = 0
    """Where the current file starts, which bounds a commit that precedes the first read."""
    is_committing: bool = False
    """A client's transaction, or a marker, is between its commit call and the reply."""
    has_waiting_commits: bool
    is_source_connected: bool
    received_position: int = 0
    heartbeat_count: int = 0


class CommitSampler:
    """Valid for one run of the engine."""

    def __init__(self) -> None:
        self._previous: CommitCounters | None = None
        self._committed_position = 0

    def create_samples(self, counters: CommitCounters) -> dict[ActivityKind, ActivitySample]:
        previous, self._previous = self._previous, counters
        if previous is None:
            self._committed_position = counters.log_file_position
        elif counters.commit_count != previous.commit_count:
            # What was logged since the previous read can belong to a commit that is still running.
            self._committed_position = previous.log_position
        unsynced_size = counters.log_position - self._committed_position
        positions: dict[ActivityKind, tuple[int, ...]] = {}
        if counters.has_waiting_commits:
            positions[ActivityKind.ACK] = (counters.commit_count,)
        elif counters.is_committing:
            positions[ActivityKind.LOG_WRITE] = (counters.commit_count, counters.log_position)
        if counters.is_source_connected:
            # A receiver always has pending work: a source that has no transaction to send sends heartbeats.
            positions[ActivityKind.RECEIVE] = (counters.received_position, counters.heartbeat_count)
        return {
            kind: ActivitySample(position=position, unsynced_size=unsynced_size)
            for kind, position in positions.items()
        }
