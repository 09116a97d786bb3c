# Format version 2 and the order of an upgrade

**Problem.** Release 0.3.0 renames and splits fields of the record, and adds fields to configurations on which safety
depends. An agent of 0.2.0 drops unknown fields and confirms the version all the same, which makes its confirmation false
evidence. A controller of 0.2.0 drops them when it rewrites a record.

| Option | Outcome |
|---|---|
| Controllers first, as 0.2.0 documents | Rejected without building. The planner would need a second behavior for each new observation field, and would have to send every configuration again after each agent's upgrade. |
| Write version 1 until the last old controller is gone | Rejected without building. It needs a reverse migration, and a paused old controller has no lease by which to find it. |
| Agents first | Chosen. A new agent must read old configurations anyway, because its state files hold them. Old controllers exit at the first value of version 2, which is the new controller's lease key. |

Values are migrated when they are read. A pass that rewrites the store would need its own marker and crash tests, and
old backups would need the same functions anyway.

## The wrong order

Treating an old agent as unreachable is safe, but after `replace_after` the planner would rebuild its replicas. Holding
the cluster would let one forgotten host stop failovers. The controller does both: it ignores the agent, and plans only
while clients may be unable to write. While an old controller still runs, the new one exits before its first write,
since it would otherwise end the only controllers that can manage those agents.

## What the tests found

`tests/upgrade/` runs the code of f8b3790 from the history. Stored fixtures would not have shown this: a request that was
retried across the upgrade was refused as "a different request". Its idempotency key stores a digest of the encoded
request, and requests had begun to omit default values. Accepting any request under an old key would answer a reused key
wrongly, so the controller computes the old digest too, after a mismatch.

## A resize that seemed blocked on a free slot

One full run at 0.3.0 ended in "payments is blocked: no reachable host has a free slot". The first guesses were a lost `uncordon` and a cluster that
is not woken by one, but the host is edited after a catch-up of the cache, and every change of a host wakes the waiting clusters. The test cordons a host on purpose, so
that is the correct status until its `uncordon`, and every timeout before that prints it.

With the statuses traced at 0.3.0, 2 of 4 runs on a loaded machine reproduced the failure. The test declared a rate for a clone of 60 s, and waited for a status with copied bytes.
The old fleet was 0.2.0, which cloned without a relay, and the 76 MB were copied in 5 to 6 s. The status showed 0 bytes, and then either the whole size or, in the failures, no clone.
The wait thus missed a transient state. In the passing runs the copy had also ended before the first agent was upgraded. Placement had no fault.

The test is unchanged. Its old fleet is now 0.3.0, whose relay enforces the rate: in a traced run the copy advanced by about 1 MiB/s throughout the upgrade.
