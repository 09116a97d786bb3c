# A restart blocked with `cross_zone_acks`

**Found by** an independent test of the commands (a model).

**How it showed.** A healthy cluster with K=2 in three zones reported `no_spare_acker` before its first instance.

**Cause.** The temporary replica could be placed in the primary's zone, where it cannot ack. The switchover could also choose
a target that needed the former primary's acks.

**Fix.** Placement counts the spare acker, and the switchover prefers a target with K other ackers.

**Cost.** None.

**Test.** `tests/protocol/test_restart_completion.py`
