# A plan did not say what changes

`plan` showed only steps. A buffer pool of 900G, or `removal_retention = "0s"`, was "generation 2 is complete", and the event of the `apply`
had only the counts. A job that ran `plan` needed the operator's token, with which it could also delete every cluster.

## Changed keys

The keys come from a comparison of the stored value with its successor, at the two places that store an operator's change: the request and the
rollout. A list in each command's handler was rejected, because a new command or key would be missed. A creation lists only the keys that differ from
their defaults.

A value is hidden if its key ends in a word such as `password`. Matching anywhere in the key would hide `password_history`. A secret inside
another value, such as `init_connect`, is not recognized, and the status shows the whole spec to the same token.

## The read-only token

A dry run of `apply` had two effects outside the controller: it sent the agents' token to each new address, and it ran `mysqld` with the new
options. Both would raise a read-only caller's rights, so they are omitted for that caller, with a warning. Such dry runs take turns, because each
starts a process. Basic credentials are still refused on every POST, since a browser adds them to cross-site requests.

## Lost log history

After a drain of all three members, the oldest log was 17 s old, and the plan had no warning. The plan now compares GTID sets: what a leaving member
has in its log, and every remaining one has purged. Log ages alone would miss a batched catch-up, which leaves a gap in the middle. There is no
threshold, so the removal of the oldest member also warns if it takes only minutes of history. A reused copy counts as having no log.

## A drain and a deleted cluster

The plan said that no step was needed, and `--wait` then waited for `removal_retention` without naming the cause. The copies can be neither cloned nor
deleted early. Failing the drain at once would fail an evacuation whose live members have all moved, so it succeeds with a warning, and `retire` names the cluster.
