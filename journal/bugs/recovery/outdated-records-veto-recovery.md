# Outdated records vetoed the steps of a recovery

**Found by** an independent test of the recovery (a model).

**How it showed.** `apply` refused the current fleet file, for a component's option or a host at a new address. A deleted cluster
in the backup blocked every later creation, and the drain of a dead host.

**Cause.** The checks of options and hosts trusted a missing or restored record. The restore marked a tombstone as awaiting a
recovery, which no pattern selects.

**Fix.** Before a recovery, options are compared with the agents' configurations and checked on the hosts that have the cluster.
Only managed records keep a host from changing its address or being retired. A tombstone awaits no recovery.

**Cost.** An `apply` that names a cluster which awaits its recovery reads the inventory, which takes 5 s if a host is silent.

**Test.** `tests/controller/test_restored_state.py`

The first version let `retire` accept a serving primary's host before the recovery, as an independent test (a model) showed. The agent's inventory now decides
(`tests/controller/test_retire_during_recovery.py`).
