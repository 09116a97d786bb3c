# Encrypted pages travel in the clear, by byte position

**Problem.** An encrypted clone shrank by 1.17, so its copy took 1.02 T, and the recipient's second read another 0.10 T ([where the time goes](where-the-time-goes.md)).

**Decision.** The source decrypts and compresses, and each member encrypts again, compares a digest of the donor's bytes, and checks the pages (`relay/page_codec.py`).
CBC is a permutation, and the record transform stores every byte somewhere, so neither needs a valid page or the right key. A wrong guess costs only link bytes.

## Each change's own gain

The written pages of 700,000 payments of the reference schema on MySQL 8.4.2, in blocks of 1 MiB unless noted. The machine was shared, with a load of up to 100 on 32 cores, so CPU times vary by 30% between runs.

| Step | Reduction | Source, CPU s/GB | Member, CPU s/GB |
|---|---|---|---|
| Decryption and encryption | | 0.4 | 1.7 |
| zstd 1 on clear pages | 2.74 | 3.1 | 1.1 |
| Planes, first version | 4.66 | 4.4 | 2.5 |
| Planes without constant columns, and without differences for repetitive ones | 4.66 | 3.95 | 2.1 |
| The same in blocks of 4 MiB | 4.61 | 3.1 | 1.9 |
| The first version in blocks of 256 KiB | 4.54 | 8.4 | 3.3 |

The `orders` schema, to which nothing was tuned, goes from 2.44 to 3.50, and random rows from 1.14 to 1.16.
The prototype reached 4.49 on such pages. This version also starts each row 8 bytes before its record, which aligns a last column such as a timestamp, and gives zstd a hash table of 64 entries, so that it mostly Huffman-codes.
It finds records from the page directory, in 8 vector steps instead of one for each record. Those three were not measured apart.

The whole codec, with the digest and the check, then took 3.8 s/GB in the source and 4.6 in a member with the planes, and 3.4 and 4.1 with zstd (each the best of six runs, with a reduction of 4.85 and 2.82 on another sample of those pages).
Checking the clear pages before their encryption, instead of decrypting them again, and encrypting the pages' last 32 bytes together, lowered the member's to 4.0 and 3.4.
One run of `python -m benchmarks.reference grow --size small` copied 455 MB with 76 MB on the link, which includes empty pages, pages that were sent twice, and redo.

**Roofline.** Of a payment row's 59 bytes in the planes, 34 are its random key and token, so little is left to gain there. One CBC message cannot use parallel AES instructions, so encryption costs about 1.2 s/GB.
The prototype halved that across 512 pages, with 1,021 calls. A block has only 64 pages, so only redo, with 2,048 blocks of 31 steps, is encrypted that way.

## The choice of the method

The planes are used if a frame has waited for the link, and not for a slow member, in the last 0.25 s, and the grant has idle cores. Otherwise it is zstd, and after repeated failures nothing.
A block of pages grows with its ratio, because small blocks double the cost of the planes.

## The check in the stream

It runs in each member, not once in the source: the donor's cores serve the cluster, the result stays on the host that needs it, and pages from a basis are checked too.
The result lists only tablespaces that have **passed**, with the checkpoint and the LSN of their first page. The recipient reads every other one as before, so a missing result, a stale key,
a partial page or a system tablespace of several files costs time, and the stream can never refuse a healthy clone. Damage by the recipient's disk is no longer seen.
A read-back was not built: it needs every page from the disk again, which is the pass that this check removed, and a paced [comparison](row-verification.md) already reads them before a planned removal.

## Keys

| Option | Result |
|---|---|
| Let the preliminary clone finish | It was so at first. The start of its redo stage blocks XA until the donor has archived all redo since its checkpoint: 0.53 s for 580 MB on tmpfs, and the whole fetch 0.9 to 1.1 s. |
| Skip its redo with a second reconnection, to get the redo key from the header | The skip worked, but has that same wait. |
| Kill it at the end of the page stage, and read the redo key with the keyring file | Chosen: 0.14 s at the same redo, and no error in the donor's log. With a key server, redo stays ciphertext. |
| Read all keys with the keyring file | Not built. It fails with a key server, and for a first page that is not flushed yet. |

Two concurrent fetches once failed with "Clone Restart could not find existing clone". The likely cause is that a new clone evicts one that is reconnecting, so the whole fetch is now retried, and not only its last step.
A donor frees its clone slot only after it has answered EXIT, so `close` waits until the session's thread is gone.

**Wrong guess.** The prototype let a record's padding spill over the end of its page. With several indexes in a block, that can overwrite records that are already restored. Pages are now restored with a gap between them.

**Fuzzing.** Two runs, of 150 and 240 s, restored 3,506 generated blocks exactly, and none of their 28,048 mutated frames gave other bytes. No seed took over 1.2 s of CPU time, and the process stayed under 80 MiB. The fuzzer has no coverage guidance.

**Tests.** `tests/agent/test_page_codec.py`, `tests/mysql/test_encrypted_stream.py` and `tests/upgrade/test_old_relays.py`.
