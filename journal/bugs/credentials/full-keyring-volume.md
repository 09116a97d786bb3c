# A full keyring volume erased the keys

**Found by** an independent test of clones and encryption (a model).

**Symptom.** The volume was full during a rotation or a restart. `keys.json` stayed empty, the cluster was `ready`, and no copy started again.

**Cause.** `component_keyring_file` writes a backup and then the keyring through a buffered stream, and does not check the final flush. With a small
keyring both writes fail unnoticed, and the server uses a key that is only in memory. The agent rotated the key once, and took the result as saved.

**Fix.**
- Before each start the agent adds an element of 16 KiB to the keyring. Every write then exceeds the stream's buffer, so the component sees the failure of the
  backup, leaves the keyring alone, and fails the statement with error 3185. With the backup linked to `/dev/full`, a rotation succeeds without that element.
- The agent keeps an atomically written `keys.json.copy`, and restores from it before a start. This alone would lose the newest key in a crash on the full volume.
- A server with an unsaved key counts as failed until a rewrite has succeeded. That covers servers that started without the element.

**Cost.** On a full keyring volume a rotation fails, which stops a replica's applier, and a server does not start.

**Open.** On a file system without `chattr +S`, a power loss within a second of a rotation can still lose the new key. MySQL uses the key right after its unsynced
write, so no other process can sync it in time. The copy saves only the earlier keys.

**Tests.** `tests/conformance/test_mysql_keyring_writes.py`. Its last test is the open case.

`test_start_restores_a_truncated_keyring` failed once under load. The copy lacked the binary log key of the current run, because the monitor had not polled yet.
The driver now copies the keys when it connects (`test_keys_of_a_start_are_copied_before_the_monitors_first_poll`).

**Later.** [The guard](../../decisions/syscall-guard.md) closes the open case.
