"""The key-value interface that both stores implement.

Every committed transaction that changes a key gets the next store-wide revision. Reads are
linearizable. A restore from a backup can lower the revision, so consumers of a watch must accept
a snapshot whatever its revision.
"""

from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, Iterable, Mapping, Sequence
from typing import Final

from msgspec import Struct

ABSENT: Final = 0
"""The expected revision of a key that must not exist."""

MAX_TRANSACTION_OPERATIONS: Final = 128
"""The limit on a transaction's comparisons, and on its writes: etcd's default --max-txn-ops."""
MAX_BATCH_BYTES: Final = 512 * 1024
"""The size up to which writes share a transaction: a third of etcd's default --max-request-bytes."""


class StoreError(Exception):
    """The store refused a request."""


class StoreUnavailableError(StoreError):
    """The store gave no answer in time. A transaction that raises this may still have committed."""


class StoreFullError(StoreError):
    """SQLite's volume is full, or etcd has raised its NOSPACE alarm."""


class LeaseExpiredError(StoreError):
    """The lease has expired or was revoked, and its keys are deleted."""


class Entry(Struct, frozen=True):
    key: str
    value: bytes
    revision: int
    """The revision of the transaction that last wrote this key."""


class Snapshot(Struct, frozen=True):
    """Entries of one prefix at one revision, in key order. In a watch it replaces all earlier state."""

    entries: tuple[Entry, ...]
    revision: int


class Changes(Struct, frozen=True):
    """The net effect of whole transactions since the previous update. No key appears twice."""

    entries: tuple[Entry, ...]
    deleted_keys: tuple[str, ...]
    revision: int


class Put(Struct, frozen=True):
    key: str
    value: bytes
    lease_id: int | None = None
    """If set, the key is deleted when this lease ends."""


class Delete(Struct, frozen=True):
    key: str


class Store(ABC):
    """All methods except watch_prefix raise StoreUnavailableError after the request timeout."""

    @abstractmethod
    async def read_key(self, key: str) -> Entry | None: ...

    @abstractmethod
    async def read_prefix(
        self, prefix: str, *, start_key: str = "", limit: int | None = None, reverse: bool = False
    ) -> Snapshot:
        """Read up to limit entries whose key has the prefix and is at least start_key.

        With reverse, the entries are in descending key order and limit keeps the highest keys.
        """

    @abstractmethod
    async def compare_and_swap(
        self, expected_revisions: Mapping[str, int], writes: Sequence[Put | Delete]
    ) -> int | None:
        """Apply all writes atomically if every key in expected_revisions has that revision.

        Return the store's revision after the transaction, which every Put now has, or None if a
        comparison failed. Raise LeaseExpiredError if a Put names a lease that has ended.
        """

    @abstractmethod
    def watch_prefix(
        self, prefix: str, *, omitted_prefixes: Sequence[str] = ()
    ) -> AsyncGenerator[Snapshot | Changes]:
        """Yield a Snapshot, then Changes, until the caller closes the generator.

        The watch retries through outages. Whenever it cannot prove that its history is continuous
        (a reconnect, a compaction, a restore), it yields a new Snapshot. It may skip intermediate
        values of a key, and may lag behind the caller's own transactions.

        Snapshots, but not Changes, leave out the keys under omitted_prefixes. Each of these must start
        with prefix, and none with another.
        """

    @abstractmethod
    async def grant_lease(self, ttl_seconds: int) -> int:
        """Return the ID of a new lease. etcd raises a TTL below 2 seconds to that minimum."""

    @abstractmethod
    async def renew_lease(self, lease_id: int) -> None:
        """Restart the lease's TTL, or raise LeaseExpiredError."""

    @abstractmethod
    async def revoke_lease(self, lease_id: int) -> None:
        """End the lease and delete its keys. Do nothing if it has already ended."""

    @abstractmethod
    async def compact_history(self) -> None:
        """Discard old revisions if they have grown large. The caller has a watch, and calls periodically."""

    @abstractmethod
    async def close(self) -> None: ...


async def write_batches(
    store: Store,
    writes: Sequence[Put | Delete],
    batch_size: int = MAX_TRANSACTION_OPERATIONS,
    expected_revisions: Mapping[str, int] | None = None,
) -> None:
    """Write in transactions of up to `batch_size` of `writes`. Raise StoreError at a conflict."""
    for batch in _split_writes(writes, batch_size):
        if await store.compare_and_swap(expected_revisions or {}, batch) is None:
            raise StoreError(f"another process has changed a key of expected_revisions={expected_revisions}")


def _split_writes(writes: Sequence[Put | Delete], batch_size: int) -> list[list[Put | Delete]]:
    batches: list[list[Put | Delete]] = []
    byte_count = 0
    for write in writes:
        size = len(write.key) + (len(write.value) if isinstance(write, Put) else 0)
        if not batches or len(batches[-1]) == batch_size or byte_count + size > MAX_BATCH_BYTES:
            batches.append([])
            byte_count = 0
        batches[-1].append(write)
        byte_count += size
    return batches


def validate_transaction(expected_revisions: Mapping[str, int], writes: Sequence[Put | Delete]) -> None:
    """Raise ValueError for a transaction that etcd would refuse, so that both stores behave alike."""
    keys = [write.key for write in writes]
    if max(len(expected_revisions), len(keys)) > MAX_TRANSACTION_OPERATIONS:
        raise ValueError(
            f"transaction has {len(expected_revisions)} comparisons and {len(keys)} writes; "
            f"the limit for each is {MAX_TRANSACTION_OPERATIONS}"
        )
    if duplicate_keys := sorted({key for key in keys if keys.count(key) > 1}):
        raise ValueError(f"transaction writes keys more than once: {duplicate_keys}")
    if "" in keys or "" in expected_revisions:
        raise ValueError("transaction has an empty key")


def get_key_ranges(prefix: bytes, omitted_prefixes: Iterable[bytes]) -> list[tuple[bytes, bytes]]:
    """Return, in key order, the start and exclusive end of the ranges between omitted_prefixes."""
    omitted_starts = sorted(omitted_prefixes)
    starts = [prefix, *map(get_prefix_end, omitted_starts)]
    return list(zip(starts, [*omitted_starts, get_prefix_end(prefix)], strict=True))


def get_prefix_end(prefix: bytes) -> bytes:
    """Return the exclusive upper bound of the UTF-8 keys with this prefix. UTF-8 never contains 0xFF."""
    return prefix + b"\xff"
