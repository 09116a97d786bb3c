# A cluster whose hosts were lost could not be deleted

**Found by** an independent test of the commands (a model).

**How it showed.** The status stayed `resizing` without a next action, and `retire` asked for a drain that never ended.

**Cause.** The deletion waits until the members confirm their stop, and no command could say that they never will.

**Fix.** The cluster is blocked and names the hosts. `retire` accepts a cordoned host that does not answer and has only
clusters that are stopped for deletion. It notes the host in their records, where the guard reads it. Exempting every
unregistered host was rejected, because a restored store can lack a host that runs.

**Cost.** A server on a retired host that was only cut off keeps running, and its data stays.

**Test.** `tests/rollouts/test_repeated_commands.py`
