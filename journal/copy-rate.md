# How fast relays can copy

## Problem

At a cap of 200 MB/s, a growth in 0.4 T needs 500 MB/s of data, and a regrowth in 0.25 T needs 800. Both targets are missed:
[the figures](../docs/performance.md#the-copy-alone) are 0.70 and 0.92 T.

## What the encoding gains

On the schema of `benchmarks/relay/payments.py`, compression alone sends 3.1 to 3.3 times fewer bytes. With a basis that lacks 10% of the payments, the delta
sends a further 2.1 to 2.3 times fewer. Where the link is the limit, those are the gains in time.

## Roofline

The costs are from `/proc`, for each thread, on a 32-core machine in a quiet minute. An 8-core machine, and the 32-core machine of the published figures, needed about twice as much CPU time.

| Resource | Cost | At 500 MB/s (growth) | At 800 MB/s (regrowth) |
|---|---|---|---|
| Donor's disk | Every byte is read once | 500 MB/s | 800 MB/s |
| Donor's `mysqld` | 0.8 to 1.0 s/GB, one thread | 0.4 cores | 0.8 cores |
| zstd in the source | 1.8 s/GB, or 1.0 in a regrowth; four threads | 0.9 cores | 0.8 cores |
| The source's event loop: TLS, BLAKE3, pacing | 1.15 s/GB, or 1.3 in a regrowth; one thread | 0.6 cores | **1.1 cores** |
| A member's event loop | 0.9 s/GB, or 1.4; one thread | 0.45 cores | **1.1 cores** |
| Recipient's `mysqld`, writing to new tmpfs pages | 1.9 to 2.4 s/GB, one thread | **0.95 cores** | **1.9 cores** |

AES-GCM takes 0.24 s/GB and BLAKE3 0.19, so most of an event loop's time is copies and calls for each 16 KiB. The donor's host gives about two cores at 500 MB/s.
That machine reached 539 MB/s in a growth and 362 in a regrowth, in one sample of 3 s each, with the recipient's `mysqld` as the limit. On the 8-core machine
the source's loop was the busiest thread, at 60 to 67%: it also waits for each read of the donor's socket.

## What each change gains

| Change | Result |
|---|---|
| One allocator arena that keeps freed blocks | Page faults in the source fell from 78,000 for each GB to under 1,000. Growth went from 291 to 300 MB/s and regrowth from 176 to 219, in one sample each. |
| No congestion from a busy relay's late acknowledgements | A regrowth's limit rose from 25 to 200 MB/s ([pacing](one-pacing-law.md)). |
| TLS and hashing in the event loop (0cfeb7d) instead of in threads | No gain in rate: growth 284 to 297 MB/s against 290 to 304, and regrowth 218 to 226 against 204 to 252, in three alternating runs. A regrowth's source takes 4.7 s/GB instead of 5.2. It stays for that. |

I had guessed that passing the GIL for each TLS record was the limit. The last row refutes that: one thread does the same work no sooner than two.

Not tried: reading the donor's socket ahead, local hops without TLS (the clone account and encrypted tables require it), a process for each TLS hop,
and several clone threads, which 800 MB/s needs in any case if the recipient writes as it did here.

## Memory

No structure grows with the data, except the source's name for each file. Pages are addressed by file and offset, and digests live only as long as their block.

| Part | Bound, MiB |
|---|---|
| Interpreter | 40 |
| Link bytes ahead of the slowest recipient | 64, and 128 while the chain measures who is slow |
| Blocks that wait for an answer to their offer | 48 |
| Freed blocks that the allocator keeps | 32 |

That is 248 MiB if all peak together, at any size. A regrowth peaked at 103 MiB with 1.6 GB of data, and at 105 with 4.1 GB. With one of two recipients
suspended for 4.5 s it was 151 and 152. Those runs were too slow to fill the probe's 64 MiB, and no run had 2 TB.

## Wrong pages

A member verifies a page in its own memory, answers, and later restores the block from that memory. `test_clone_codec.py` has 120 seeded cases, with the streams of both
engines: bases that are damaged or replaced during the clone, that are overwritten around each read, and that belong to another cluster. Without the comparison of digests, 114 of them fail.
