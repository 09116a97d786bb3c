# Logs on a volume of their own

**Problem.** DBAs keep the binary, relay and redo logs on separate volumes, and `validate` rejected those options. The continuity
token, the fingerprint of a retained copy, the wipe check and the disk reserve all took the data directory for the unit that fails.
An adopted server could have such a layout already, without any of these checks on its logs.

## What a fault of one volume does

The first plan was a continuity token on each volume. That is not enough. A copy without continuity still catches up and then
counts again, and a copy from two moments is wrong, not only old. MySQL computes `gtid_executed` from the binary log and from a
table. With older data it claims transactions that the tables lack, and with older logs it applies some twice. With an empty binary log
directory it creates a new index and starts. This is reasoning from how MySQL starts; no test lets such a server run. Such an instance must be a failed copy.

| Option | Result |
|---|---|
| A token on each volume | Kept. It reveals a copied directory, which can lack acknowledged relay log. It misses a rollback in place. |
| The agent's last observed position | Does not outlive a reboot, and old data with a new binary log passes it. |
| Compare InnoDB's checkpoint with the pages | Needs a scan of the data, and says nothing about the binary log. |
| Compare modification times | `fdatasync` does not make them durable, so a power loss could discard every copy. |
| A stamp at each start | Misses a snapshot from the same run, which is the usual case. |
| A counter, renewed every second | A crash between two writes needs a tolerance of one, and two histories can reach the same number. |
| A random stamp, renewed every second and after the process ends (chosen) | The data directory accepts the old and the new value until every log has the new one. |

A renewal costs two fsyncs for each log directory and four for the data directory, outside the commit path. Its effect on the commit latency was not measured.
An instance with one volume writes no stamp. A snapshot that is newer than the last stamp still matches. Closing that window needs
a stamp in every commit, which only MySQL could write.

The stamp also covers the marker of unsynced writes: the marker is in the data directory, and no log from another moment starts with it.

The first version reported an absent volume as `wiped`, like a mismatch, and the planner never takes that back. A review cut the power of all
three hosts and mounted their log volumes after the agents had started. All copies were intact, but the cluster was still blocked after 180 s, with
three `wiped` instances. An absent volume now makes the instance `down`, and the stamps decide when it returns. The same holds for the linked data
directory of an adopted server. A real loss now costs what a lost host does: `replace_after`, and a restarted primary does not resume
without that acker. Taking `wiped` back on a return would avoid that, but would let a primary resume while the only other holder of a write is merely unmounted.

## Paths

The layout is stored once, at the initialization, and a changed option applies only to new instances. Moving the files at a restart
would need a crash-safe copy of up to 1 TiB between file systems, and a rewrite of both index files and of the applier's metadata.
`replace` does the same with tested means. So the options are not reported as pending, which `restart` could never resolve, but as a warning.

A subdirectory has a random suffix, and is recorded before it is created. Two agents or two clusters of one name then never share one, and
a recorded directory is always the agent's own. The agent never creates the configured directory, because that would put the logs on
the root file system when a volume is not mounted. An existing mount point can still be used that way. The later mount then hides the
stamp, and the copy fails.

A clone needs no help. With no `DATA DIRECTORY` clause, `clone0apply.cc` writes the redo files to the recipient's configured directory,
whatever the donor's is. The donor's redo archive stays in its data directory, and the raised redo capacity may take half of the redo volume's free space.

## Space

The agent reports each log volume with its instance, and decides purges by the file system of the binary log. Placement reserves twice the backlog
on each volume, and still reserves it on the data volume too, which errs on the safe side. A controller knows a volume only once an
instance on that host uses it, so the first one there is placed unchecked.
