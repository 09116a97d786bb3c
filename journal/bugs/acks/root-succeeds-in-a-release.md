# Root got a success when the agent disabled semi-sync

**Found by** independent tests of the clients' history and of failovers (models).

**Symptom.** A statement of root that was running during `ackctl failover`, waited for a row lock during a release of commits,
or began behind a closed gate, reported success without an ack and was lost.

**Cause.** `offline_mode` spares privileged sessions. The driver killed only those that were committing when the gate closed, and
disabled semi-sync while the server was still writable. One caller also passed an old status, so a release could go unrecorded.

**Fix.** Every release runs inside `Engine.exclude_clients`. It requests the global read lock, which waits for the commits but already
blocks new writes. If it has to wait, every client session is killed. The agent then reads a new status, records the release, and disables
semi-sync. `super_read_only` is set under the lock, so the queued writes get error 1290. If any of this fails or takes 10 s, the server is killed.
A primary that stays one becomes writable only after semi-sync is on again. The lock also proves that every released commit has
ended, so none can wait again.

**Failed attempt.** A pending `SET GLOBAL super_read_only = ON` blocks new writes too, but all of them then succeeded. That statement
takes the lock once for `read_only` and once more for itself, and root's writes pass in between.

**What stays.** `XA COMMIT` needs neither that lock nor a writable server, so an administrator who logs in anew can commit a prepared
transaction during a release, as on any replica.

**Cost.** A release ends the sessions of administrators and backups too. A killed statement whose rollback takes over 10 s costs a restart.

**Test.** `tests/agent/test_mysql_release.py`.
