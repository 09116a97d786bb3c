# Base backups and restores

## Problem

ackctl had no backup. A DBA who tried it needed `hold`, `CLONE LOCAL`, a hand-written option file and an adoption to get one table back, and named that as the first reason not to deploy it.
A backup of 2 TB takes hours, on hosts whose disks, links and CPUs also serve commits.

## The stored form

| Option | For | Against |
|---|---|---|
| XtraBackup | Well known | Another program for each MySQL series, outside the relay's pacing. Encrypted pages do not compress. Not for the simulator. |
| `CLONE LOCAL`, and upload the files | Simple files | 2 TB of scratch space and a second read. The keys stay under the donor's master key. |
| **Record the clone's stream** | No scratch space. The recipient's `mysqld` handles keys, DDL and redo, with an empty keyring. One path for both engines. | The relay must speak the recipient's side too, and the codec's frames become a stored format. |

An experiment had replayed such a recording to a stock server at 658 to 837 MB/s. Writing the files from the relay gave 682 to 916 MB/s, which did not justify a second path.

The two relays reuse the codec, the block cutter, the workers, the page check and the pacing. They do not join a chain: a backup as a chain member would slow a growth whenever the bucket is slow.
The record transform is always on. [Its measurement](page-codec.md) has a reduction of 4.85 against 2.82 for zstd alone, for 12% more CPU time on each side, and 35 backups are kept.
The cost is that its encoding, too, must stay readable. A stored chunk in the tests enforces that.

Each block records how many requests preceded it, and the replay waits for as many. That keeps the replay free of any engine's stages.

## Resumption

MySQL cannot continue a clone after its donor has restarted or served another recipient, so each attempt reads everything. What can be saved is the upload.

- Chunks named by their content would be simplest, but one changed page would cost a whole chunk, and index pages change all over a file. This was not measured.
- **Chosen:** each chunk has an index with the delta's page digests, and a later attempt refers to the equal pages. References go only to blocks without references, so a restore never recurses.
  It decodes the resumed part up to twice.

The agent writes the manifest, because only it can read the GTID set after the copy. The exact set is known only after a recovery, so the manifest has two bounds.

## Passwords

The restored accounts have the source's passwords. Storing the source's secret in the manifest would have needed no new code, since the driver tries earlier secrets. But each staging host would then hold production's
credentials. Instead `init_file` resets the three local accounts that the agent needs, and the rotation's code updates the others.

## A restore is a bootstrap

The order is a field of `Bootstrap`, and the instance reports `provisioning` until the archive is applied. No rule of the protocol changes: before the first promotion nothing is acknowledged.
The record keeps the order, and a recovery of the store finds it again, because the replacement of a failed restore would otherwise be an empty database.
A defect of the backup blocks the cluster at once. Other failures use the ordinary replacement, which tries up to four hosts.

## What yields

A backup produces only steps and timers, never a wait, so it keeps no cluster from `ready`. The donor's agent stops the backup's relay before it starts a clone's source, without waiting for the planner.
A backup spans one term: the GTIDs that a clone omits can be inferred only from one primary's numbering.

A scheduled backup waits for the archive's first segment. Otherwise a new cluster's first backup could precede the archive, and need a second one at once.

## Seeding

The backup is one more basis of a member's relay, behind the local ones. The offers' digests have a key of their own, so the index only locates a page, which is then decoded and verified like any other.
A stale, damaged or foreign backup can therefore cost time, but no data. Digests under the backup's key would have spared the download of changed pages, but a donor's relay would have needed that key, and trust in the index.

A seed earns the link time of each offered block, found or not, and spends the time during which any lookup runs. Crediting only the found pages would have abandoned it in every hot file.
Waiting until the indexes cover each offered region would have stalled on a file that has grown since the backup, so lookups wait only for the first 256.

On six shared cores at a load average of about 100, a chain of two copied 200 MB of encrypted MySQL 8.4 under a cap of 2 MB/s. One pair of runs: with a seed that was usable for three quarters of its chunks,
about 75 s, 26 MB on the link and 7 CPU s in each member's relay; with a deleted backup, about 50 s, 30 MB and 4 to 5 CPU s. The seed's `max_delay` of 20 s did not end it.

In the scenario test a seeded clone sent 2.2 and 2.3 MB against 7.7 and 7.6 MB on a small encrypted MySQL (8.4 and 9.6), and 1.7 and 1.1 MB against 22.7 MB on the simulator.
The time of a large growth and the download's effect on commits were not measured.

### Off by default

Seeding was first automatic, and was omitted only for a clone that writes already waited for. Its only timing was the slower one above, and a hung bucket could delay any other repair by 30 s.

`benchmarks.seeding` then measured its best case, with a cap of 1 MB/s: [50 to 83 s against 120 to 139 s](../../docs/backups.md#measurements), in three alternating pairs on a busy machine.
The seeded time rose with the rows that were added after the backup, by 14 MB on the link in 7 minutes. The relay needed 6 to 20% more CPU time, at rates so low that its fixed costs dominate.
The run's own latency verdict means nothing, because its baseline of 426 ms includes the loading of the data.

| Option | Result |
|---|---|
| Keep it automatic, except for repairs | The gain is shown only at 1/200 of the default cap, where CPU is no limit, and without a real bucket. A growth can also become the only possible acker after it has started. |
| Drop the seed when writes begin to wait | A new message from the planner to a running relay. Not built. |
| **`backup.seed_clones`, off by default, and never for a repair** | By default no clone reads the bucket. A run at the default cap against S3 could justify another default. |

## Measurement

One run of `benchmarks.backup` on 12 cores at a load average of about 60 stored 790 MB as 134 MB. The backups took 10.5 and 27 s at 10 to 13 CPU s/GB, and the restores' copies 10.5 and 5.1 s at 9 to 10 CPU s/GB.
That is twice the codec's cost in its own measurement, and the cause was not separated from the load. Even at 4.6 s/GB, 800 MB/s needs about four cores. If a quiet run misses that rate, try zstd alone first.
