# A second `restart` skipped the instance that was starting

**Found by** an independent test of the commands (a model).

**How it showed.** After a corrected option and a second `restart --wait`, one instance kept the old value and became the
primary.

**Cause.** The command kept the phase of an instance whose shutdown was already ordered, although it may have read the old
options.

**Fix.** That instance returns to `pending` once it serves again. Resetting its phase at once was rejected, because the
planner would no longer halt at a failed start.

**Cost.** One more restart of that instance.

**Test.** `tests/protocol/test_restart_completion.py`
