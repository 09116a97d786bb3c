# A lost store created a second, empty cluster

After a loss of the store, a fleet file that omitted every host of a cluster created it again. The same happened later with a second
file, once the clusters of the first had been recovered. An empty store with idle agents is exactly what a first installation looks like,
so only an operator can tell them apart.

| Option | Verdict |
|---|---|
| Confirm every creation | Safe, but it changes the weekly work of an established fleet, and a routine confirmation ends up in the pipeline. |
| Agents remember that they had a controller | A file with only new hosts, as after the loss of a region, still creates the cluster. |
| A flag of `apply` | It would stay in the pipeline that also runs after the loss. |
| Confirm the list of hosts once for each store | Chosen, with the existing `adopt '*' --create`. |

The mark is a field of each host, `is_unconfirmed`. It is therefore stored in the transaction that registers the host, and the hosts of
earlier formats count as confirmed. A host that joins an unconfirmed list inherits the mark.

A restore marks every host too. At first, a fleet file with all hosts and clusters of the backup cleared that mark, on the guess that such a file also has the
newer clusters. It need not: a cluster in a second file, created after the backup on hosts that were registered after it, was then created again without a confirmation.
Nothing in a backup bounds what happened later, so that inference is removed, and a restored store is treated as a lost one. An expiry of the mark
would fail in the same way for a file that is rarely applied. `test_file_with_every_cluster_of_the_backup_does_not_confirm_a_restored_store` has the case.

The first confirmation went through the recovery, which numbered the instances of a new fleet from 1001. It now only changes the mode.

The cost is one more command at the first installation and after a recovery. Scripts that `apply` to an empty store need it too.

## K before the recovery

The status had the backup's K when no primary was observed, and a deposed primary's K when only that one was. K now comes from a primary
with an open gate, and is otherwise 0, shown as `?` and omitted from the metrics. `null` would break the `ackctl` command of 0.5.0.
