# A lost store's controller split a cluster

**Found by** an independent test of suspected faults (a model).

**How it showed.** That controller returned more than 30 s after `adopt`, whose configurations a partition still delayed, and
switched over. Two primaries acknowledged writes.

**Cause.** The fence was in memory and expired, because a duplicate `adopt` could otherwise close the epoch that the first had
just opened.

**Fix.** `adopt` reads a host, checks that the record is still unmanaged, and then names the epochs to close in a second request,
so it cannot close a new one. The agent fsyncs that before it answers, and reports it. A controller whose epoch is closed stores
that its record needs a recovery. A dry run closes nothing. A controller of 0.4.0 names no epoch and still gets the 30 s. The
original reproduction now stops in its set-up, because the old controller refuses the switchover.

**Cost.** After any `adopt` on a second store, also a refused one, the first store needs an `adopt` too. An agent that cannot
write its state counts as unreachable for `adopt`.

**Test.** `tests/controller/test_outdated_store.py` and `tests/agent/test_closed_epoch.py`
