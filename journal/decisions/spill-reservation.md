# Preventing the hole of a failed spill

**Problem.** A failed write of a binary log cache file [zeroed columns](../bugs/storage/full-tmpdir-zeroes-rows.md) on the replicas or [omitted a transaction](../bugs/storage/full-tmpdir-omits-transaction.md).
The agent polled error counters, searched the log for holes and invented a GTID that rebuilt every replica. A commit before the next poll still lost the right values.

**Which files.** MySQL opens all temporary files with `O_TMPFILE`, so the prototype suspended the writes of sorts too, and ended their sessions. The filter now fails that
flag with `EOPNOTSUPP`. MySQL then uses `mkstemp`, whose prefix `ML` marks a cache. Any other temporary file costs one suspended call, at its creation.

| Option | Result |
|---|---|
| A `memfd` for each cache | It cannot fail, but a large transaction would exhaust the memory. |
| Suspend only `lseek`, and find the hole there | No cost for each write. But `strace` shows two `lseek` calls in every later commit of a session that has once spilled, so ordinary commits would wait. |
| `fallocate` before each write | Covers a full disk, but not `EIO` or a copy-on-write file system. |
| The guard writes in the server's stead | Covers those, but [a repeated call](syscall-guard.md#repeated-calls) would append twice. |
| **`fallocate`, then the same write with `pwrite`, and then the server's own** | Idempotent, and the guard meets each error first. The bytes are copied twice. |

The reservation ends two buffers after the write, so a commit needs no new space. Before each read, the guard checks that the range was written without a gap and
that no writeback has failed.

**After an error.** Outside a commit the guard kills the session, and an applier gets the error. In a commit, MySQL would commit a group's follower without logging it, so the guard
kills the server. A call from another thread than the file's creator is always a commit. For the creator, `performance_schema` tells. If that answer were wrong, the
thread would be the group's leader, for which MySQL aborts by itself.

**Wrong guess.** A commit can need new space after all: its closing event can be the one that overflows the cache. With a full `tmpdir`, a transaction of about 1 MiB minus
30 bytes killed the server. MySQL appends that event before the commit joins a group, and rolls back if it fails, so a failed reservation at offset 0 now ends only the session.

**What stays.** The server's own last write can fail microseconds after the guard's equal write has succeeded. An encrypted cache is written in pieces of 8 KiB, each of which
is a suspended call, and a commit makes up to 128 of them under the log's lock.

**Tests.** `tests/conformance/test_mysql_failed_spill.py` gives each server a small tmpfs, and injects the other errors with `strace`.
