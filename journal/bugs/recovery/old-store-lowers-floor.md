# An old store committed below the floor

**Found by** independent tests of the recovery and of host faults (models).

**How it showed.** Writes succeeded at K=1 under `ack_floor = 2`, after a recovery without the primary's host, and after an SQLite
store had returned with an old disk.

**Cause.** A raise of K reached only the primary's manifest. A change of the floor or the pause gave no instance a new version, so
no agent knew of it.

**Fix.** Without an acting primary, a recovery sets K to at least the floor, and rule 12 decides when commits start. Every member
stores a numbered summary of the record (rule R5), which reveals an old store and from which a recovery takes the spec, the pause
and the holds. New configuration versions for that purpose were considered and not built: they would void every member's evidence
at each command.

**Cost.** One more fsync on each member for each command and each change of `ack_set`. A change that reached no reachable member
before the store was lost still cannot be detected.

**Test.** `tests/controller/test_outdated_store.py`
