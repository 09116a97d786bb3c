# The guard at the store writer

**Problem.** Only the planner's loop called the guard, so commands, orphans, restores and adoptions stored records
unchecked. The guard also looked only at the fields that a known step changes. It accepted K=8 with 2 replicas, a forged
`passed_barrier`, and a cleared `has_data` followed by the deletion of the primary. Tests reached 5 of its 30 checks.

## How the writer knows that steps were checked

One commit holds several steps, and the rules apply to each, not to their sum.

| Option | Outcome |
|---|---|
| The writer replays the steps | Rejected without building: every step would be applied and checked twice. |
| The guard returns a token | Rejected without building: any caller can construct one. |
| A `StepSequence` that can advance only through the guard | Chosen. The writer compares its two ends with the cached and the new record. |

Commands and recoveries are rare, so the writer runs their checks itself. `create_put` refuses a cluster, which leaves
`create_cluster_put` as the only encoder of one.

## Fields

Another check for each forged field would leave the next new field unguarded. A table now lists the kinds of transition
that may change each field, and an unlisted field never changes. The first fields that were added without an entry
stopped every clone at once, which is the intended failure. One `attrgetter` for each struct and kind reads all protected
fields, and unchanged instances are skipped by identity.

CPU time for each of 936 steps of creating, growing (2 to 5) and shrinking a cluster, in three alternating runs on a
loaded machine:

| | Guard | Planner and guard |
|---|---|---|
| f8b3790 | 22, 28, 24 µs | 153, 205, 173 µs |
| 9bccb84 | 59, 52, 57 µs | 277, 251, 274 µs |

The guard's own cost doubled, which adds about 18% to a step. The rest of the difference is the planner's, which changed
in the same commits.

## What the tests found

- A test parses the guard for `require` and `raise`, and compares those lines with the ones at which the refusal table
  fails. A check without a row fails that test.
- With the guard on, one planner mutant still broke a promise: K rose with K old ackers caught up while new replicas
  were not. The guard had counted ackers only. It now checks the new replicas too.
