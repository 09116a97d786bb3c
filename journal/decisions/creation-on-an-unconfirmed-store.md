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

The mark is a field of each host, `unconfirmed_after`. It is therefore stored in the transaction that registers the host, and the hosts of
earlier formats count as confirmed. A host that joins an unconfirmed list inherits the mark.

A restore marks every host. A fleet file with all hosts and clusters of the backup clears that mark, because such a file also has the
clusters that are newer than the backup, and those stay unconfirmed. That inference is wrong for a second file that is newer than the backup, has
only newer hosts, and omits all of them. A lost store has no backup to compare with, so no file confirms it.

The first confirmation went through the recovery, which numbered the instances of a new fleet from 1001. It now only changes the mode.

The cost is one more command at the first installation. Scripts that `apply` to an empty store need it too.

## K before the recovery

The status had the backup's K when no primary was observed, and a deposed primary's K when only that one was. K now comes from a primary
with an open gate, and is otherwise 0, shown as `?` and omitted from the metrics. `null` would break the `ackctl` command of 0.5.0.
