# The log archive

## Problem

A DBA's trial recovered a dropped table only by hand, and found that after a drain every member's oldest log was 16 s old. A point-in-time restore needs
every acknowledged transaction outside the cluster, in order, without the tail that a failover discards.

## Who knows that a transaction is acknowledged

| Option | Result |
|---|---|
| A replica's applied set | It applies what it receives, before the other acks. At K=2, or when it is cut off, a failover discards that. |
| The record's `checkpoint` | A steady cluster passes no barriers, and the archive would stop with the controller. |
| The primary's applied set | Wrong after a release of waiting commits, a manual change of semi-sync or a crash recovery. |
| **That set, between two statuses with an open gate and one guarantee** | The gate opens only after a marker has its acks, which covers all that precedes it. |

## Reading the log

| Option | Result |
|---|---|
| Upload closed files | A quiet cluster needs a rotation each minute, and a waiting commit blocks one. A closed file can have an unacknowledged tail. Not built. |
| A dump thread | Python would frame about 8 events for each transaction, and the reader would meet the allow list, the failover marks and the guard. A stopped copy cannot serve it. Not built. |
| **Read the files, and jump by the length in each GTID event** | 10 µs for each transfer of 850 bytes with decryption, zstd, AES-GCM and the write, in six runs on overloaded cores. |

The scan took 4.6 to 5.8 µs of that, and zstd at level 1 took 2.1 to 2.5 µs. Level -1 took 1.5 to 1.8 µs for the same size, too little to matter.
Merging adjacent transactions into spans removed two calls for each, and the total did not change within the noise (9.8 to 10.3 before, 10.1 to 10.7 after).

## One writer

Letting every member upload its own log would need a merge at the restore, and replicas' logs have holes from batches. Instead the primary writes one numbered sequence with
`If-None-Match`, and fetches from a peer what its own log lacks. A gap is then simply a new run, whatever its cause.

The first version deleted a removed copy without regard to the archive. With `removal_retention = "0s"` the events of a test showed the former primary deleted
0.25 s after its stop, while segments are 5 s apart. No gap occurred, but nothing prevented one, so that deletion now waits up to 20 s.

## Replay

| Option | Result |
|---|---|
| `mysqlbinlog \| mysql` | One session, and the server would have to leave `super_read_only`. Not built. |
| An imitation of a source on loopback | It needs a login, heartbeats and a dozen queries. Not built. |
| **Append to a closed relay log of the server** | About 100 lines, with the parallel applier. The server has created the file's encryption header, so no row reaches the disk in clear text. |

It replayed 3,200 and 6,800 transactions/s in two runs on overloaded cores. Batches would be faster, but a restore is the last resort, and gets MySQL's own applier.

## The end of the archive at a deletion

A deletion under load left 44 to 50 acknowledged rows out of the archive: the evidence of acks needs two statuses behind an open gate, and nothing waited for the upload.

| Option | Result |
|---|---|
| Make the primary read-only, wait for the archive, and then stop | A new phase of the deletion, which needs a healthy cluster and delays the stop. Not built. |
| Archive all that the stopped primary has logged | It includes waiting commits that the demotion has released. Rejected. |
| **Store the applied set between the gate's closure and the end of semi-sync** | The stop is not delayed, and the upload survives a restart of the agent. A primary that is down or hung leaves no such set, so the deletion blocks. |

The first version never reported the completion, because a change of a statistic waits for the next observation, and a stopped instance has none.

## A missing part

The listing of intervals saw only `log/`, so it promised a time behind a missing part, and that restore blocked. Only the segment had its count of parts.

| Option | Result |
|---|---|
| Read every segment | 600,000 objects of up to 8 MiB for 35 days, each hour. Not built. |
| Look for holes among the parts' indexes | It misses the last part, and the loss of all. Not built. |
| **An empty object beside the segment, with the count in its name** | One more PUT for a large segment, and a listing of `log-parts/`: 6 million names for 35 days of peak load. That listing's time was not measured. |

The chunks of backups are still not listed: 35 backups of 2 TB have 10 million objects or more.

## Retention and running restores

Retention could delete the backup that a restore of an old time was reading, and that time was then lost for good. The restore can run in another fleet, so the store cannot tell the primary's agent.
A lease in the bucket can. The controller writes it at the command, because the new cluster can wait for a host, and the agent renews it.

All readers of a backup share one lease, which only expires. A lease for each reader could end with it, but needs a listing and a cleanup, to save a day of storage.
Retention reads the leases and then deletes all expired manifests in one request. A restore that is ordered between the two still fails, at its start.

## Wrong guesses

- The replay first changed `server_id`, because the first instances of both clusters have the same. A test that expected skipped events got its rows: `replicate_same_server_id` is always on.
- A segment's time was first the maximum of the clock and the previous one's. One wrong clock would have ended every later restore by time at that segment.
- Retention first trusted the primary's clock alone. It now also takes the newest backup's time, from another host.
- An unreadable last segment first began a new run. With a wrong key file that would have split the archive between two keys.
- obstore's local store does not fsync, and its runtime starts a thread for each core. Files are written directly, and the runtime gets four threads.
