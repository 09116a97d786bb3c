# A copy that missed an accepted loss was deleted unread

**Found by** an independent test (a model), once, and again in 3 of 3 runs on MySQL by a second one.

**Symptom.** A replica was down during `failover --accept-data-loss`. It returned with the only copy of 800 writes, and was never reported as errant.

**Cause.** It had been replaced meanwhile, so its agent never started it. A stopped copy reports the set that its agent last
saw, which is empty after a reboot. The model's agents always reported the true set, which hid this.

**Fix.** Such a promotion marks each instance that it misses. The mark ends with a reported set, which is then compared and
exported as usual, or with an empty disk. A marked copy that returns stopped blocks the cluster (`copy_unexamined`), and the guard refuses its deletion.

**Cost.** Writes continue, but an operator must permit that deletion, and gets the copy's files instead of an export.

**A volume that is mounted late**, found by a review (a model). An agent without state ended the mark, so the copy was deleted if its volume returned after its stop.
The mark now stays, and the deletion needs no permit only while the agent still has no state.

**Tests.** `tests/model/test_unobserved_copies.py`, `tests/protocol/test_unread_copy.py`.
