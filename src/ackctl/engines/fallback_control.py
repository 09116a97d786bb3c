"""The operations that end stale reads while an instance's monitor is blocked."""

from abc import ABC, abstractmethod


class FallbackControl(ABC):
    """Usable in any thread's event loop. Each call opens its own session, and reads no file."""

    @abstractmethod
    async def has_responsive_ackers(self, max_ack_age: float) -> bool:
        """Return whether the server is a writable primary, and K ackers have answered TCP in that time."""

    @abstractmethod
    async def read_replica_positions(self) -> tuple[str, str]:
        """Return values that change with each received transaction, and with each applied one."""

    @abstractmethod
    async def close_gate(self) -> bool:
        """Return whether the gate was open."""

    @abstractmethod
    async def drain_readers(self) -> bool:
        """Like `Engine.set_draining`. Do nothing and return False, except on a replica with an open gate."""

    def kill_server(self, cause: str) -> None:  # noqa: B027
        """Required of an engine whose open sessions can read while the other calls time out."""
