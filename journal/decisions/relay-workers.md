# One stream, with workers over shared memory

## Problem

[One thread](copy-rate.md) of each relay stopped a clone near 500 MB/s. The [page codec](page-codec.md) adds 4 to 6 CPU s/GB at each end, much of it in numpy calls
that hold the GIL. The targets are 800 MB/s of data, and 1,000 MB/s in a delta.

**All measurements here are from five cores of a machine with a load average of 60 to 130, where CPU time per byte is about twice that of a quiet one.**
No run reached a target: the best tenth of a run had 305 MB/s, with both relays and both ends on those five cores. The rates below are computed.

## Roofline

| Stage | CPU s/GB | Parallel with one connection? | Limit, MB/s |
|---|---|---|---|
| Donor's `mysqld` | 1.16, 1.08, 1.10; earlier on a quiet machine 0.8 to 1.0 | No | 860 to 1,250 |
| Source's event loop, before | 1.15, or 1.3 in a delta, on a quiet machine | No | 770 to 870 |
| Codec and digests | About 5.5 at the source, and 5 to 6.5 at a member | Yes | 800 needs 4 to 5 workers |
| Member's event loop, before | 0.9, or 1.4 in a delta, on a quiet machine | No | 710 to 1,100 |
| Recipient's `mysqld`, on tmpfs | 1.57, 1.46, 1.41 | No | **640 to 710** |

The `mysqld` rows are the busiest thread in three encrypted clones of 0.9 GB. A quiet stock clone on one connection reached 724 MB/s, and 1,055 on four.

## Options

| Option | Gain | Cost |
|---|---|---|
| More threads | None for work that holds the GIL | |
| Several clone connections, each with its own relay | A prototype's source reached 207, 392 and 750 MB/s with 1, 2 and 4. It alone lifts the limit of `mysqld` | A recipient opens its connections as it likes, and the donor deals chunks to whichever is free. Chains, offers, resumption and the cap would need a stream for each, also beside older relays |
| **One stream, and the codec in workers** | Leaves only the serial rows | A job's round trip, and memory for each worker |

I chose the last. No frame or message changed for it.

**What several connections would still gain.** The recipient's thread is now the tightest serial stage, and the donor's is next. If the recipient costs as much
on a quiet disk as here, one connection misses 800 MB/s by 10 to 20%, and 1,000 MB/s by a third. Two connections would lift both limits above the targets. They are not built.

## What each change gains

| Change | Result |
|---|---|
| Jobs in workers | The codec's 5 to 6 s/GB leave the relay's process, which keeps 1.4 to 2.0 |
| A process for the engine's TLS | A TLS stream alone, in three alternating runs: the reader's loop fell from 0.97, 1.21 and 1.22 s/GB to 0.07 or 0.08, and the writer's from 0.80, 0.89 and 1.01 to 0.06 or 0.07. The two more copies add about 0.45 and 0.2 s/GB in total, and these busy cores gave a lower rate with it. It therefore starts only when a loop uses half a core |
| Blocks of 2 MiB instead of 1 | Both loops together, without sockets, in three alternating runs: a delta 1.65, 1.66, 1.67 s/GB against 1.16, 1.17, 1.08, and a growth 0.78, 0.61, 0.68 against 0.61, 0.64, 0.56 |
| Blocks that end at page boundaries | Otherwise one page of each block would be neither decrypted nor checked |

Blocks of 4 MiB would save the codec 20% against 1 MiB, but a delta's window would hold only 12, too few for eight workers.
TLS to the local recipient stays, because the page stage carries keys in the clear. The socket pair to the TLS process has no address.

## Decisions

- **Fork, not exec.** A relay outlives an upgrade of the package, and a new interpreter would import other code. The thread that runs jobs forks, so no job holds a lock then.
- **Workers start on CPU time, not on queue length.** On a saturated machine every queue is long, and more processes gain nothing. Jobs below 0.4 cores stay in one thread.
- **A failed job runs again in the relay.** That one rule covers a killed worker, a timeout, an exception and a result that is too large. Jobs therefore only write to their output.
  Basis reads stay in threads, so a job has no I/O, and 2 s of silence is a fault.
- **A slot is freed with its last view.** A cancelled job still refers to its views, so no later block shares a slot with a worker that still writes.
- **The TLS process takes one direction, in mid-stream.** The two directions have separate keys, so the relay keeps the other with its own copy of the session.
  A key update would end the attempt. MySQL sends none. A suspended TLS process is a stalled clone, like a suspended relay.
- `ProcessPoolExecutor` was not tried: it copies each block through a pipe twice, and one killed worker breaks the pool.

## Memory

`python -m benchmarks.relay.long_stream` repeats a small server's encrypted tablespaces under new names. Its default is 2 TB in 10,000 files.
A run of 19 GB in 500 files was exact, at 203 to 251 MB/s in each tenth. With their children, the source rose from 308 MiB in the second tenth to 324, and the member from 277 to 286.
Shared slots were 36 and 58 MiB of at most 170, and each child had 26 to 41 MiB of its own. That exceeds the earlier target of 256 MiB, which was for one process.
A second run, of 24 GB in 1,000 files, was exact, but **failed** the test of flat memory (1.17 against 1.1). Its source rose in steps to 390 MiB and its member to 493, probably as the link buffers filled
and late forks kept a copy of them. In both runs memory still crept by about 0.4 MiB/GB.

**That creep is the heap's high-water mark, and no leak.** For 275 s of a stream of 1,000 files, I sampled `mallinfo2` in both relays. The bytes in use stayed between 73 and 94 MiB.
The heap grew in steps of about a block, from 96 to 116 MiB in the member and from 98 to 104 in the source, and did not grow after 107 s. What does grow is the page check's state,
about a dozen Python objects for each file and a few bits for each page. A run of 53 GB in 225 files passed, with a memory ratio of 1.03. No run has reached 2 TB.

## The worker count under a small grant

A host of four cores grants about 2.2, which gave one worker. I expected that worker to explain the 147 MB/s of the reference growth, and rounded the count up, since the granted rate enforces the budget.
It explains little. In alternating clones of 1.1 GB from an idle donor, at that grant and a cap of 40 MB/s, one worker gave 190, 196 and 206 MB/s, and two 206, 212 and 204.

The rest is probably the granted rate itself. In a growth at 63 MB/s, the donor's relay cost 11 s/GB and a recipient's host 11 to 13, so 2.2 cores permit about 180 MB/s.
Of the source's cost, the codec was half, the donor's TLS a fifth, and the paced sending most of the rest. Planes cost only 12% more than zstd, so a cheaper codec would not help a host that is short of CPU.

A test of an encrypted clone under DDL once exceeded 120 s at a load average of 150. With five runnable processes for each core, three such clones of 230 MB all completed, in 70 to 79 s.
Relays rank below the test's writers, so I take that timeout for a slow clone, and found no hang.
