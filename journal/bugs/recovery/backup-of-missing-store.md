# The backup of a lost store succeeded

**Found by** an independent test on the simulator (a model).

**How it showed.** `store backup` created the missing SQLite file, wrote an empty backup and exited with 0, so the timer went on
to delete the good ones.

**Cause.** It opened the store as a controller does, and accepted any contents.

**Fix.** It refuses a missing file. It also refuses an empty store, which covers etcd and a file that a restarted controller has
created again.

**Cost.** The timer of a new installation fails until the first `apply`.

**Test.** `tests/controller/test_restored_state.py`
