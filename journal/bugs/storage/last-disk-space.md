# Placement can exceed a host's disk space (open)

**Found by** reading the code (a model). See [disk space](../../decisions/disk-space.md) and [log volumes](../../decisions/log-volumes.md).

| Symptom and cause | Fix considered, not built |
|---|---|
| Two controllers conflict over the last space only if they claim the same slot. They do not if one has yet to see that a lower slot is free. | A version key for each host in the transaction. Controllers of release 0.4.0 would not write it. |
| An agent reports a log volume only once an instance uses it, so the first one is placed unchecked. | Refusing an unknown volume would refuse every first instance. The controller must ask the agent before the placement. |

Refusing an unknown log volume was tried. The second test then passes, but `test_placement.py` fails, and no host could ever get its first instance with such a volume.
Asking the agent needs a new request, and a wait in the planner for its answer.

The reserve and the pressure levels remain as the protection.

**Tests.** The first two in `tests/controller/test_known_issues.py` (`xfail`).
