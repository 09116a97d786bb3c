# A restored adopted server kept its UUID

**Found by** an independent test of suspected losses (a model).

**Symptom.** The former service started a server on a snapshot that had `auto.cnf`. It passed for the recorded incarnation, so a failover lost writes or never began.

**Cause.** The UUID alone identified an incarnation, and the agent renewed it only in its own starts.

**Fix.** The agent [recognizes a process that it has not started](../clones/unsynced-copy-loses-redo.md). If `auto.cnf` is older than that process or has the last UUID, it restarts the
process before it connects. This covers any server that is started by hand.

**Cost.** One more restart of such a server.

**Tests.** `tests/takeover/test_unsafe_layouts.py`.
