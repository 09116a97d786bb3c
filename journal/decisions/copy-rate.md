# How fast relays can copy

## Problem

At a cap of 200 MB/s, a growth in 0.4 T needs 500 MB/s of data, and a regrowth in 0.25 T needs 800. The growth is near its target, and the regrowth misses it:
see [the figures](earlier-measurements.md#the-copy-alone-in-050). Before [the search for waits](#the-search-for-waits), with 5.6 GB on tmpfs of a 32-core machine, a growth took
0.68, 0.70 and 0.67 T (284 to 297 MB/s), and a regrowth 0.92, 0.89 and 0.92 T (218 to 226 MB/s).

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

## The search for waits

No thread was more than 67% busy, so I guessed that the stages wait for each other. That is mostly wrong: the source's event loop is CPU-bound. These runs copied 2.1 GB on
two 8-core AMD EPYC virtual machines, one for growths and one for regrowths. Other tenants moved unchanged code between 122 and 286 MB/s, so a single sample proves nothing.
The runs of this section's first two tables skipped the checksums.

**tmpfs was a limit of its own.** On these machines `dd` writes new tmpfs pages at 196 MB/s, pages that were just freed at 1.4 GB/s, and the disk with `O_DIRECT` at 1.7 to 2.3 GB/s.
The recipient's `mysqld` took up to 88% of a core on tmpfs, and about 30% on the disk, so the later runs write to the disk. A stock clone without relays took 5.2 to 14.3 s on tmpfs,
and 5.5 and 6.5 s on the disk, which is 390 and 330 MB/s.

Five alternating rounds, in MB/s, in the order of the rounds:

| Change, each on top of the last | Growth | Regrowth | Decision |
|---|---|---|---|
| None | 321, 333, 316, 290, 282 | 161, 122, 253, 286, 268 | |
| A read of TLS records fits one block | 310, 323, 276, 337, 301 | 163, 172, 275, 296, 321 | Kept: it wins every round of the regrowth |
| The thread reads the donor's socket ahead | 367, 320, 360, 321, 357 | 138, 239, 230, 237, 303 | Kept without a basis only: it loses four rounds of the regrowth |
| Blocks of 2 MiB, and a window of 24 | 392, 327, 306, 336, 330 | 151, 243, 339, 287, 278 | Dropped: no clear gain, and a growth's source needs 17 MiB more |

A read of 1 MiB of records, after the partial record of the last read, usually decrypted to a little over 1 MiB. The rest became a block of its own, so 2 GB took 3,643 blocks
instead of 1,975. On the other machine, the first two changes together won four of five rounds of a regrowth against none (216, 263, 218, 220, 355 against 249, 199, 191, 211, 246).

One sample each, beside the nearest sample without the change. None was kept.

| Attempt | Growth | Regrowth | Note |
|---|---|---|---|
| A member queues 48 blocks instead of 4, so that offers do not wait behind writes | | 156 against 164 | 31 MiB more. I had guessed that source and member take turns |
| A compression window of 24 and a queue of 16 | 233 against 242 | | |
| A member encrypts in the socket's thread | 232 against 242 | 138 against 228 | Its loop fell from 65 to 44% in the growth. The regrowth's pacing fell to 20 MB/s |
| TLS in the socket's thread, as before 0cfeb7d | 223 against 247 | 222 against 224 | The source's loop still took 51% in the growth |
| That, and hashing in threads | | 205 against 222 | |
| No allocation of a full block for a few records | 247 against 255 | 224, no neighbor | |
| The sender never blocks the loop in `time.sleep` | 225 against 242 | 146 against 228 | |
| No link controller | 275 against 242 | 231 against 228 | Its ramp costs 0.3 s, and up to 2 s on a busy machine |
| Blocks of 4 MiB, with both kept changes | 356 against 339 | 265 against 264 | 40 MiB more in a growth's source |
| That, without the link controller and with link chunks of 1 MiB instead of 100 KB | **467** against 356 | 299 against 265 | 507 MB/s after the start. The regrowth also encrypted in the thread |

The last row shows where the time goes. In a growth the source's loop is 80 to 86% busy. Decrypting the donor's stream is about 15% of its samples. Most of the rest is the link:
TLS and a system call for each chunk of 0.5 ms, its acknowledgement, and the controller. A round trip to a thread costs 70 to 85 µs of CPU on these machines, against
430 µs to decrypt 1 MiB. The small chunks keep a semi-synchronous ack from waiting behind the clone ([pacing](one-pacing-law.md)), and I did not measure what larger ones cost commits, so they stay.

On 32 cores and a disk, the source's loop is 80% busy in a regrowth and a member's 70%. TLS is about 35% of the samples of each, and BLAKE3 22%.

Not tried: larger chunks only while the link has headroom, local hops without TLS (the clone account and encrypted tables require it), a process for each TLS hop,
and several clone threads. 800 MB/s needs one of the last two.

## Memory

No structure grows with the data, except the source's name for each file. Pages are addressed by file and offset, and digests live only as long as their block.

| Part | Bound, MiB |
|---|---|
| Interpreter | 40 |
| Link bytes ahead of the slowest recipient | 64, and 128 while the chain measures who is slow |
| Blocks that wait for an answer to their offer | 48 |
| Freed blocks that the allocator keeps | 32 |

That is 248 MiB if all peak together, at any size. A regrowth peaked at 103 MiB with 1.6 GB of data, and at 105 with 4.1 GB. With one of two recipients
suspended for 4.5 s it was 151 and 152. Those runs were too slow to fill the probe's 64 MiB. A faster one reached 216 MiB in a member. No run had 2 TB.

## Wrong pages

A member verifies a page in its own memory, answers, and later restores the block from that memory. `test_clone_codec.py` has 120 seeded cases, with the streams of both
engines: bases that are damaged or replaced during the clone, that are overwritten around each read, and that belong to another cluster. Without the comparison of digests, 114 of them fail.
