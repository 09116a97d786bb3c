# Two decisions from a partial view

## A failover without a quorum

The agents of a cluster restarted just after `begin_removal`. The detached replica was the only one observed, and it counted as proof that
the replicas had lost the primary. The failover fenced the working ackers when their agents returned, and was then aborted.

Ignoring detached replicas would have fixed only that example. A replica behind a broken link misleads in the same way. The rule is now that
a failover which the observed replicas cannot complete waits 9 s for the agents of the other ackers. It delays no promotion, because the
wait ends as soon as a quorum is observed. My first version reported a plain wait, and an existing test showed that this hid `blocked` for 9 s.

## A shrink that drops a zone

A shrink during a partition of 8 s removed the unreachable member, although it was its zone's only one.

| Option | Verdict |
|---|---|
| Remove the healthy duplicate at once | If the zone does not return, the cluster has one working replica and needs a clone. |
| **Wait for the member until `replace_after` (chosen)** | The cluster keeps a surplus copy for at most 10 minutes. No outcome needs a clone. |

Zones also outrank a hold and a short lag now. My first version ignored any lag, and a replica that lagged by an hour then blocked the shrink,
so a lag above `replace_after` still makes it the surplus. So does being an unready part of the unfinished resize, which a cancellation must remove.
