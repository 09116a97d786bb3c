# A restore erased another fleet's store

**Found by** an independent test of the operator's tools (a model).

**How it showed.** A restore into the empty etcd namespace `/ackctl/` deleted every key of a running fleet in `/ackctl/eu/`.

**Cause.** The restore looked only for its own clusters and controllers, but deleted every key under its prefix.

**Fix.** It deletes only the kinds of key that ackctl writes.

**Cost.** None.

**Test.** `test_restore_keeps_the_keys_of_a_nested_namespace`
