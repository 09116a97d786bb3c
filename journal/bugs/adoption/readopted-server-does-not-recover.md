# A re-adopted encrypted server did not recover from a crash during an upgrade

**Found by** a test of the fixes for adopted servers (a model).

**How it showed.** Encrypted servers were released, adopted again and linked to 9.6. After a crash all stayed `down`, with their files unchanged.

**Cause.** The recovery run needs the crashed program to have every keyring of the new one. The new path has the former instance's manifest beside it, and the resolved program of 8.4 has none.

**Fix.** An instance that has started on its own keyring gets that manifest with any program, so it counts for the crashed one.

**Still open.** Before that first start, only the new path's manifest locates the keys to import. No fix was built, because a start without those keys would be worse than the refusal. Run `restart` after an adoption.

**Test.** `test_server_of_a_released_instance_recovers_before_its_upgrade`, with an expected failure for the open case.
