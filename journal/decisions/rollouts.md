# Rollouts

## Problem

`resize '*'` or one wrong line in `[defaults]` changed 400 records within a second. A shrink completes in seconds, and
a regrowth of 2 TB takes hours. Operators also had to compute the start of a growth for a sales event themselves.

## Where progress is stored

These options were compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| Declare every spec at once, pause the clusters, and resume them in stages | A paused cluster still lowers K and applies settings. A failed canary would leave 399 changed records. |
| Commit each record together with the rollout | Every start rewrites a value that lists all clusters, and the starts become serial. |
| A marker in each cluster, and no progress in the rollout | Two controllers with different views can each start clusters, and exceed the limit together. |
| Store `changing` in the rollout, then change the records | Chosen. One compare-and-swap enforces the limit. |

The second write must be repeatable. A change therefore holds the old and the new value of each field: a record
with the old values is changed, one with the new values is left, and any other is skipped. That alone cannot tell
"not changed yet" from "an operator has changed it back", so a command first marks its clusters as skipped, and each
record's transaction compares the rollout's revision.

"The later command always wins" was the first rule for overlaps, and it is wrong twice. A pipeline that repeats
`apply` after a halt would sacrifice one more canary with each run. A routine `apply` on Tuesday would drop Friday's
growth, or shrink the fleet during the sale. Both now leave the values to the rollout.

## The default

A canary for a growth costs one clone duration. For 800 clones under a budget of 128 that is 7.25 in place of 6.25
durations, or 1.16 times the bound before any other loss. A growth takes nothing away and the budgets already pace
it, so it stays immediate. Everything else becomes a rollout above 10 clusters. A confirmation prompt was rejected,
because it either breaks scripts or does not protect them.

## Halts

A poll of the status misses a gate that is closed for a second, and mistakes a switchover for an outage. The agent's
`gate_closed` notice has neither fault, and it is in the event log, so a cursor in the rollout carries it across a
takeover. The status has only the mean wait for acks, and the baseline is one sample, hours old by the end of a
clone. Twice a baseline of 1 ms would halt on the daily peak, hence the minimum bound. It has not been tuned on MySQL.

[The loss of one host](sale-on-one-machine.md) halted a growth of 400 clusters. Without a deadline, the same change is no rollout and never halts. After the canaries, a change that only adds capacity
therefore tolerates a failover from an unreachable host. The cluster's owner records that fact in the event, because the rollout's owner can notice the loss later. A shrink still halts.

## Estimates

The dry run knows budgets but not stages. Two dry runs, with and without budgets, give the fleet's duration and each
cluster's; list scheduling adds the stages and windows, and a bisection finds the latest start. The first test with
killed controllers failed on a traceback: the child of a dry run outlives its controller and writes to a closed pipe.

At 400 clusters the growth took 1.46 times its estimate, which used nearly all of the factor of 1.5. A controller was
down for half of the time, and a takeover lasts about as long as one of the benchmark's clones; no run without kills
has confirmed that this is the cause.

A test that failed once in three runs showed a real gap: a command did not take a cluster out of the rollout once that
cluster was done. A canary that an operator had undone therefore still counted as passed.

Three estimates did not hold:

- A halted rollout was on time by 27 s, and late by 15 s after `resume`, which observes the canaries again. The estimate now calls
  the transition of `resume` itself. It starts at the time of the next estimate, since a stopped rollout makes no progress until then.
- A restarted controller estimated before its agents had reported. The dry run took the unobserved primary for lost, and advised a
  failover. An owner now withholds a cluster's observations until they are complete, also from `plan`, and the last estimate stays.
- Two rollouts with one deadline each assumed the whole clone budget. Rollouts whose periods overlap now share one dry run.

## 400 clusters at 935a402

`python -m benchmarks.fleet.rollout` ran once on an idle 32-core AMD EPYC virtual machine. The checker found no violation in 435,584 successful writes.

| Rollout | Result |
|---|---|
| The replicas of the canary are paused | It halted and changed no other cluster. |
| With a deadline and a revert, while controllers are killed 23 times | It was ready 39 s before the deadline, after 112 s against an estimate of 86 s. The revert took 16 s. No write failed. |

Eight writes failed outside the second rollout, presumably on the paused canary.

## Faults with other features, from the review of 0.3.0

| Features | Fault | Change |
|---|---|---|
| Rollouts, deletion and release | A rollout expected the record to disappear, but it stays. A deleted canary stopped the rollout without a halt, and a revert could shrink a later cluster of that name. | It skips such a cluster in every phase. |
