# Keeping the primary in chosen zones

## Problem

A failover or a switchover could promote a replica in any zone, also one that is far from the clients. `primary_zones` had to confine both
without weakening rule 9 or delaying writes.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| A filter or a preference in the election? | A penalty of 4.05 s in the existing cost, below the 4.5 s of a rebuild, and a tie-break. | A filter blocks when only a copy elsewhere holds a write. |
| An explicit switchover to another zone | Refused. | If it is accepted, either the planner undoes it, or the record needs an exemption that outlives its purpose. |
| The key is declared while the primary is outside | The same return as after a failover, in `switchover_window`. | A clone for a missing candidate: one `apply` could start hundreds, outside a rollout. |
| Flapping | A stored exponential backoff from 15 s to 1 h. | A fixed hour keeps the primary away after a second maintenance. No delay repeats a rolled-back switchover, and its stall, at once. |
| The state while outside | `ready`, with a reason code. | `degraded` would describe the intended result of `drain --primaries-only` as a fault. |

## What failed

The first version ranked a candidate above every cost except a clone that writes wait for. One of 200 model schedules (seed 600000135)
broke the election check: the promoted candidate's log started too late for another replica, which then needed a clone. A switchover is
cheaper than a clone of 2 TB, so the preference became a penalty below that of a rebuild. The penalty ends after 5 s, so that a stale
apply rate cannot keep a failover waiting for a candidate.

The backoff's values are a judgment, not a measurement.
