# A released primary passed the health check of a new cluster

**Found by** an independent test of security and adoption (a model).

**How it showed.** After `release`, `delete` and `apply` of one name, two primaries passed `/primary?cluster=NAME`, and 808 writes
went to the released one.

**Cause.** The deletion of a released cluster dropped its record and told no agent.

**Fix.** The deletion sends each released instance the disposition `deletion`, which the agent stores. The instance then matches
no `cluster` selector. It leaves the record, and so frees the name, only after its agent has accepted that. `retire` refuses a
host whose running agent still has a released member. The scan for orphans sends the same disposition to a released instance of a
predecessor, which covers a name that 0.4.0 has freed and a host that is registered again. An agent that an operator starts on a
retired host has no controller, and cannot be told.

**Cost.** Health checks by `cluster` fail for a released server after `delete`. Those by `instance` or `port` still pass.

**Test.** `tests/controller/test_freed_name.py`
